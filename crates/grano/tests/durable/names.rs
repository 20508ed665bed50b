//! A ticket never opens another object that has come to share a name with its own.

use grano::{ErrorKind, Node, Ref, Result};

use crate::objects::{Tally, builder, eventually};
use crate::tickets::pair;

/// Types that are named like those in [`crate::objects`].
mod other {
    #[derive(Default, grano::Data)]
    pub struct Shelf;

    #[grano::object]
    impl Shelf {}

    pub struct Note;

    #[grano::object]
    impl Note {}

    #[derive(Default, grano::Data)]
    pub struct Tally;

    #[grano::object]
    impl Tally {}
}

#[tokio::test]
async fn a_ticket_for_a_live_object_opens_no_later_one_of_that_name() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let first = carol.host(Tally::default());
    let (old, twin) = (
        carol.mint_for(&first, "draft").outright().await?,
        carol.mint_for(&first, "draft").outright().await?,
    );
    let opened = Ref::identity(&carol.open::<Tally>(old.ticket())).await?;
    assert_eq!(opened, Ref::identity(&carol.open::<Tally>(twin.ticket())).await?);
    drop(first);
    let second = carol.host(Tally::default());
    eventually("the name is free", async || carol.mint_for(&second, "draft").outright().await.is_ok()).await;
    let new = carol.mint_for(&second, "draft").outright().await?;
    assert!(alice.open::<Tally>(old.ticket()).await.is_err());
    assert_eq!(alice.open::<Tally>(new.ticket()).add().await?, 1);
    host.shutdown().await;

    let host = site.start().await;
    let carol = host.peer("carol").await?;
    let third = carol.host(Tally::default());
    let newest = carol.mint_for(&third, "draft").outright().await?;
    assert_eq!(Ref::identity(&carol.open::<Tally>(newest.ticket())).await?, Ref::identity(&third).await?);
    assert!(carol.open::<Tally>(old.ticket()).await.is_err());
    assert!(carol.open::<Tally>(new.ticket()).await.is_err());
    Ok(())
}

#[tokio::test]
async fn nor_does_it_open_one_that_a_later_program_saves() -> Result<()> {
    let (site, [host, _client], carol, _) = pair().await?;
    let grant = carol.mint_for(&carol.host(Tally::default()), "draft").outright().await?;
    let key = host.key();
    host.shutdown().await;

    let host = site.builder().saved::<other::Tally>().start().await?;
    assert_eq!(host.key(), key);
    let carol = host.peer("carol").await?;
    carol.create("draft", other::Tally).await?;
    let error = carol.open::<other::Tally>(grant.ticket()).await.unwrap_err();
    assert!(error.to_string().contains("no longer in memory"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_type_cannot_stand_in_for_a_registered_one_of_its_name() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    carol.create("shelf", crate::objects::Shelf::default()).await?;
    let outcomes = [
        carol.mint::<other::Note>("plan").outright().await.map(drop),
        carol.mint_for(&carol.host(other::Note), "plan").outright().await.map(drop),
        carol.mint::<other::Shelf>("shelf").outright().await.map(drop),
        carol.load::<other::Shelf>("shelf").await.map(drop),
        carol.delete::<other::Shelf>("shelf").await.map(drop),
        carol.create("other", other::Shelf).await.map(drop),
    ];
    for outcome in outcomes {
        let error = outcome.unwrap_err();
        assert!(error.kind() == ErrorKind::Invalid && error.message().contains("names::other"), "{error}");
    }
    for twice in [builder().saved::<other::Shelf>(), builder().restore(|_| Ok(other::Note))] {
        assert_eq!(twice.start().await.map(drop::<Node>).unwrap_err().kind(), ErrorKind::Invalid);
    }
    Ok(())
}
