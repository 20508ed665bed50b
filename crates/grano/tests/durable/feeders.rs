//! A move refuses the calls whose dropped replies keep its tenant behind, and no others.

use std::time::Duration;

use grano::{Data, ErrorKind, Ref, Result, SavedRef, This, Trace};
use tokio::time::sleep;

use crate::rehoming::Estate;

#[derive(Default, Data, Trace)]
struct Office {
    jobs: u32,
    other: Option<SavedRef<Office>>,
}

#[grano::object]
impl Office {
    pub fn add(&mut self) -> u32 {
        self.jobs += 1;
        self.jobs
    }

    pub fn delegate(&mut self, seconds: u64) {
        drop(Ref::new(Clerk).work(seconds));
    }

    pub async fn link(this: &This<Self>, other: Ref<Office>) -> Result<()> {
        let other = Ref::save(&Ref::outright(&other)).await?;
        this.update(|office| office.other = Some(other)).await
    }

    pub fn tell(&mut self) {
        drop(self.other.as_ref().unwrap().get().add());
    }
}

struct Clerk;

#[grano::object]
impl Clerk {
    pub async fn work(&self, seconds: u64) {
        sleep(Duration::from_secs(seconds)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn tickets_and_saved_references_open_while_dropped_replies_keep_their_host_behind() -> Result<()> {
    let it = Estate::with(3, |_, builder| builder.saved::<Office>().allow_saved_refs::<Office>()).await?;
    let (dave, carol) = (it.nodes[0].peer("dave").await?, it.nodes[2].peer("carol").await?);
    let make = async |host: &grano::Peer, name: &str| {
        host.create(name, Office::default()).await?;
        let ticket = host.mint::<Office>(name).outright().await?.into_ticket();
        it.alice.open::<Office>(&ticket).await.map(|office| (office, ticket))
    };
    let ((busy, _), (idle, ticket)) = (make(&dave, "busy").await?, make(&dave, "idle").await?);
    let (hers, _) = make(&carol, "hers").await?;
    hers.link(&idle).await?;
    busy.delegate(30).await?;

    let (moved, told) = tokio::join!(it.send(&dave, 1), async {
        while busy.delegate(0).await.map_err(|it| it.kind()) == Ok(()) {
            sleep(Duration::from_millis(200)).await;
        }
        assert_eq!(busy.delegate(0).await.unwrap_err().kind(), ErrorKind::Overloaded);
        hers.tell().await?;
        it.alice.open::<Office>(&ticket).await?.add().await
    });
    moved.and(told)?;
    assert_eq!(it.alice.open::<Office>(&ticket).add().await?, 3);
    Ok(())
}
