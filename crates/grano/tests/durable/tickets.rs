use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{ErrorKind, Node, Peer, Result, Ticket};
use grano_vat::untyped::Raw;

use crate::objects::{Note, Reader, Shelf, Tally, builder, eventually};
use crate::sites::Site;

/// Carol on a node with a disk, and Alice on another.
pub async fn pair() -> Result<(Site, [Node; 2], Peer, Peer)> {
    let site = Site::new();
    let (host, client) = (site.start().await, builder().start().await?);
    let (carol, alice) = (host.peer("carol").await?, client.transient_peer());
    Ok((site, [host, client], carol, alice))
}

pub async fn assert_refused(peer: &Peer, ticket: &Ticket) {
    let error = peer.open::<Note>(ticket).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Refused, "{error}");
}

#[tokio::test]
async fn mints_and_revocations_survive_a_restart() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let (kept, revoked) =
        (carol.mint::<Note>("kept").outright().await?, carol.mint::<Note>("revoked").outright().await?);
    let ticket: Ticket = format!("  \"{}\"\n", kept.ticket()).parse()?;
    let before = alice.open::<Note>(&ticket).await?;
    assert!(carol.revoke(revoked.id()).await?);
    assert!(!carol.revoke(revoked.id()).await?);
    host.shutdown().await;
    assert!(alice.open::<Note>(&ticket).await.unwrap_err().is_broken());

    let _host = site.start().await;
    assert_eq!(alice.open::<Note>(&ticket).key().await?, "kept");
    assert!(before.key().await.unwrap_err().is_broken());
    assert_refused(&alice, revoked.ticket()).await;
    assert_refused(&alice, &ticket.with_random_secret()).await;
    Ok(())
}

#[tokio::test]
async fn the_disk_holds_no_secret() -> Result<()> {
    let (site, [host, _client], carol, _) = pair().await?;
    let grant = carol.mint::<Note>("a key to look for").outright().await?;
    let backup = site.scratch.path().join("backup");
    host.backup(&backup).await?;
    let disk = std::fs::read(backup).unwrap();
    let holds = |bytes: &[u8]| disk.windows(bytes.len()).any(|window| window == bytes);
    let ticket =
        data_encoding::BASE32_NOPAD_NOCASE.decode(&grant.ticket().to_string().as_bytes()[6..]).unwrap();
    assert!(holds(b"a key to look for"));
    assert!(!holds(&ticket[32..48]) && !holds(&ticket[48..64]));
    Ok(())
}

#[tokio::test]
async fn opens_share_one_object_which_is_freed_afterwards() -> Result<()> {
    let (_site, [host, _client], carol, alice) = pair().await?;
    let idle = carol.raw().stats().objects;
    let grants = try_join_all((0..50).map(|_| carol.mint::<Note>("plan").outright())).await?;
    let neighbour = host.peer("dave").await?;
    let openers = [&alice, &carol, &neighbour].into_iter().cycle();
    let notes: Vec<_> =
        grants.iter().zip(openers).map(|(grant, peer)| peer.open::<Note>(grant.ticket())).collect();
    try_join_all(notes.iter().map(|note| note.push(1))).await?;
    assert_eq!(notes[0].lines().await?.len(), 50);
    drop(notes);
    eventually("the note is freed", async || carol.raw().stats().objects == idle).await;
    assert!(alice.open::<Note>(grants[0].ticket()).lines().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn nothing_starts_after_a_revocation_is_acknowledged() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    for _ in 0..20 {
        let calls = Arc::new(AtomicU64::new(0));
        let tally = carol.host(Tally(calls.clone()));
        let grant = carol.mint_for(&tally, &format!("{}", rand::random::<u64>())).outright().await?;
        let remote = alice.open::<Tally>(grant.ticket()).await?;
        let flood = alice.spawn(async move {
            loop {
                if let Err(error) = try_join_all((0..100).map(|_| remote.add())).await {
                    return error;
                }
            }
        });
        eventually("calls flow", async || calls.load(SeqCst) > 0).await;
        carol.revoke(grant.id()).await?;
        let at_acknowledgement = calls.load(SeqCst);
        assert_eq!(flood.await?.kind(), ErrorKind::Revoked);
        assert_eq!(tally.add().await?, at_acknowledgement + 1);
    }
    Ok(())
}

#[tokio::test]
async fn an_open_that_races_a_revocation_gets_nothing_lasting() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    for _ in 0..50 {
        let grant = carol.mint::<Note>("plan").outright().await?;
        let (opener, ticket) = (carol.clone(), grant.ticket().clone());
        let racing = carol.spawn(async move {
            let mut last = None;
            loop {
                // Held only now and then, so that the gate is freed and made again.
                match opener.open::<Note>(&ticket).await {
                    Ok(note) => last = rand::random::<bool>().then_some(note),
                    Err(_) => return last,
                }
            }
        });
        carol.revoke(grant.id()).await?;
        assert_refused(&carol, grant.ticket()).await;
        if let Some(note) = racing.await? {
            assert_eq!(note.key().await.unwrap_err().kind(), ErrorKind::Revoked);
        }
    }
    Ok(())
}

#[tokio::test]
async fn revocation_reaches_copies_and_tickets_minted_from_them() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let (parent, sibling) =
        (carol.mint::<Note>("plan").outright().await?, carol.mint::<Note>("plan").outright().await?);
    let copy = alice.open::<Note>(parent.ticket()).itself().await?;
    let child = copy.mint_again().await?;
    let grandchild = alice.open::<Note>(&child).mint_again().await?;
    let disowned = copy.mint_again().await?;
    carol.revoke(disowned.grant_id()).await?;
    assert_eq!(copy.key().await?, "plan");
    host.shutdown().await;

    let host = site.start().await;
    let carol = host.peer("carol").await?;
    let derived = alice.open::<Note>(&grandchild).itself().await?;
    assert_eq!(carol.grants().await?.len(), 4);
    carol.revoke(parent.id()).await?;
    assert_eq!(derived.key().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_refused(&alice, &child).await;
    assert_refused(&alice, &grandchild).await;
    assert_eq!(alice.open::<Note>(sibling.ticket()).key().await?, "plan");
    let listed = carol.grants().await?;
    let listed: Vec<_> = listed.iter().map(|grant| (grant.id, &*grant.type_name, &*grant.key)).collect();
    assert_eq!(listed, [(sibling.id(), "Note", "plan")]);
    Ok(())
}

#[tokio::test]
async fn an_expired_grant_ends_its_references_too() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let lasting = carol.mint::<Note>("plan").expires_in(Duration::MAX).outright().await?;
    // On a busy machine a short grant can expire before it is opened.
    let mut lifetime = Duration::from_millis(250);
    let (grant, note) = loop {
        let grant = carol.mint::<Note>("plan").expires_in(lifetime).outright().await?;
        match alice.open::<Note>(grant.ticket()).await {
            Ok(note) => break (grant, note),
            Err(_) => lifetime *= 2,
        }
    };
    tokio::time::sleep(lifetime).await;
    assert_eq!(note.key().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_refused(&alice, grant.ticket()).await;
    assert_eq!(alice.open::<Note>(lasting.ticket()).key().await?, "plan");
    assert_eq!(carol.grants().await?.iter().map(|grant| grant.id).collect::<Vec<_>>(), [lasting.id()]);
    Ok(())
}

#[tokio::test]
async fn no_ticket_is_minted_that_could_not_keep_its_promise() -> Result<()> {
    let (_site, [host, _client], carol, alice) = pair().await?;
    let why = |minted: Result<grano::Grant>| minted.unwrap_err().to_string();
    let tally = carol.host(Tally::default());
    let grant = carol.mint_for(&tally, "tally").outright().await?;
    assert!(why(carol.mint::<Tally>("tally").outright().await).contains("register"));
    assert!(
        why(carol.mint_for(&carol.host(Tally::default()), "tally").outright().await)
            .contains("another live object")
    );
    assert!(why(carol.mint_for(&tally.revocable()?.0, "tally").outright().await).contains("only in memory"));
    assert!(why(host.peer("dave").await?.mint_for(&tally, "tally").outright().await).contains("host"));
    assert_eq!(carol.grants().await?.len(), 1);

    drop(tally);
    let error = alice.open::<Tally>(grant.ticket()).await.unwrap_err();
    assert!(error.to_string().contains("no longer in memory"), "{error}");
    let error =
        alice.open::<Note>(carol.mint::<Note>("missing").outright().await?.ticket()).key().await.unwrap_err();
    assert!(error.to_string().contains("no such note"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_restore_without_keepers_closes_every_grant_until_it_is_reopened() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let [revoked, first, second] =
        try_join_all(["a", "b", "c"].map(|key| carol.mint::<Note>(key).outright()))
            .await?
            .try_into()
            .unwrap();
    let backup = site.scratch.path().join("backup");
    host.backup(&backup).await?;
    carol.revoke(revoked.id()).await?;
    host.shutdown().await;
    site.wipe();
    grano::restore_backup(&backup, site.data(), grano::Purpose::Live)?;

    let host = site.start().await;
    let carol = host.peer("carol").await?;
    let fresh = carol.mint::<Note>("fresh").outright().await?;
    assert_eq!(carol.grants().await?.iter().filter(|grant| grant.closed).count(), 3);
    assert_refused(&alice, revoked.ticket()).await;
    assert!(carol.reopen(first.id()).await?);
    host.shutdown().await;

    let host = site.start().await;
    assert_eq!(alice.open::<Note>(fresh.ticket()).key().await?, "fresh");
    assert_eq!(alice.open::<Note>(first.ticket()).key().await?, "b");
    assert_refused(&alice, second.ticket()).await;
    host.peer("carol").await?.revoke(revoked.id()).await?;
    assert_eq!(host.reopen_grants().await?, 1);
    assert_eq!(alice.open::<Note>(second.ticket()).key().await?, "c");
    assert_refused(&alice, revoked.ticket()).await;
    Ok(())
}

/// In a takeover a peer is on the node an instant before its bootstrap object is. Only a broken reply makes an
/// opener try again; a refusal would lose a good ticket.
#[tokio::test]
async fn a_peer_without_its_bootstrap_object_refuses_nothing() -> Result<()> {
    let (_site, [host, _client], carol, alice) = pair().await?;
    let arriving = host.transient_peer();
    for opener in [alice, carol] {
        let bootstrap = opener.raw().root_of(&host.contact(), arriving.key());
        let error = bootstrap.call(grano_vat::Payload::call("open")).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::NotDelivered, "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn a_ticket_and_its_grants_id_survive_chat_mail_and_markup() -> Result<()> {
    let node = builder().temporary().start().await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    let (ticket, id) = (grant.ticket().to_string(), grant.id().to_string());
    let forms = "X! X? X: X?! X… X。 [X] {X} **X** *X* _X_ __X__ ~~X~~ ||X|| ```X``` „X“ 「X」 ([X]). **X**! \u{200e}X\u{200f}";
    for form in forms.split(' ').chain(["> X", "> > X", "- X", "• X", "# X", "| X |", "X 👍"]) {
        assert_eq!(
            form.replace('X', &ticket).parse::<Ticket>().as_ref().ok(),
            Some(grant.ticket()),
            "{form}"
        );
        assert_eq!(form.replace('X', &id).parse().ok(), Some(grant.id()), "{form}");
    }
    let lines: Vec<_> = ticket.as_bytes().chunks(60).map(String::from_utf8_lossy).collect();
    for gap in
        ["\n> ", "\r\n>> ", " \n> > ", "\n| ", "\n# ", "\n// ", " \\\n", "=\r\n", "-\n", " │\n│ ", "\u{2060}"]
    {
        let pasted = format!("> {}", lines.join(gap));
        assert_eq!(pasted.parse::<Ticket>().as_ref().ok(), Some(grant.ticket()), "{gap:?}");
    }

    let why = |text: String| text.parse::<Ticket>().unwrap_err().to_string();
    assert!(why(format!("> {}\n> {}", lines[0], lines[2])).contains("damaged"));
    assert!(why(format!("{ticket}\n{ticket}")).contains("more than one ticket"));
    assert!(why(format!("Here it is: {ticket}")).contains("other text"));
    Ok(())
}

#[tokio::test]
async fn a_key_that_anyone_can_sign_for_names_no_keeper_and_no_home() {
    let weak = grano::Contact { key: grano::PublicKey([0; 32]), hints: Vec::new() };
    let site = Site::new();
    for builder in [builder().keepers([Site::new().contact(), weak.clone()]), builder().keeps_for([weak])] {
        let error = builder.key(site.key()).data_dir(site.data()).start().await.unwrap_err();
        assert!(error.message().contains("anyone can sign"), "{error}");
    }
}

pub async fn restore(site: &Site, host: Node) -> Result<Node> {
    let backup = site.scratch.path().join("backup");
    host.backup(&backup).await?;
    host.shutdown().await;
    site.wipe();
    grano::restore_backup(&backup, site.data(), grano::Purpose::Live)?;
    let host = site.start().await;
    host.peers().await?;
    Ok(host)
}

#[tokio::test]
async fn reopening_all_leaves_out_a_grant_that_was_left_closed_after_an_earlier_restore() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let (kept, left) =
        (carol.mint::<Note>("kept").outright().await?, carol.mint::<Note>("left").outright().await?);
    let host = restore(&site, host).await?;
    assert!(host.peer("carol").await?.reopen(kept.id()).await?);
    // Nothing is reopened between these two.
    let host = restore(&site, restore(&site, host).await?).await?;
    assert_eq!(host.reopen_grants().await?, 1);
    assert_eq!(alice.open::<Note>(kept.ticket()).key().await?, "kept");
    assert_refused(&alice, left.ticket()).await;
    assert!(host.peer("carol").await?.reopen(left.id()).await?);

    let host = restore(&site, host).await?;
    host.peer("carol").await?.mint::<Note>("new").outright().await?;
    assert_eq!(restore(&site, host).await?.reopen_grants().await?, 1);
    Ok(())
}

#[tokio::test]
async fn a_ticket_that_is_kept_open_outlasts_its_closing() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let grant = carol.mint::<Note>("plan").outright().await?;
    let host = restore(&site, host).await?;
    assert_refused(&alice, grant.ticket()).await;
    let kept = alice.keep_open::<Note>(grant.ticket());
    assert!(tokio::time::timeout(Duration::from_millis(300), kept.get()).await.is_err());
    host.reopen_grants().await?;
    assert_eq!(kept.get().await?.key().await?, "plan");
    Ok(())
}

#[tokio::test]
async fn a_facet_whose_object_has_yet_to_be_created_is_not_refused() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let grant = carol.mint::<Reader>("shelf").outright().await?;
    let kept = alice.keep_open::<Reader>(grant.ticket());
    assert_eq!(alice.open::<Reader>(grant.ticket()).await.unwrap_err().kind(), ErrorKind::Failed);
    carol.create("shelf", Shelf::default()).await?;
    assert_eq!(kept.get().await?.count().await?, 0);
    carol.delete::<Shelf>("shelf").await?;
    assert_refused(&alice, grant.ticket()).await;
    assert_refused(&alice, carol.mint::<Reader>("shelf").outright().await?.ticket()).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_is_refused_if_its_grant_is_revoked_while_its_object_is_restored() -> Result<()> {
    let restoring = Arc::new(tokio::sync::Barrier::new(2));
    let barrier = restoring.clone();
    let restore = move |_, _| {
        let barrier = barrier.clone();
        async move {
            barrier.wait().await;
            barrier.wait().await;
            Ok(Tally::default())
        }
    };
    let node = builder().temporary().restore_with(restore).start().await?;
    let carol = node.peer("carol").await?;
    let grant = carol.mint::<Tally>("tally").outright().await?;
    let opening = node.transient_peer().open::<Tally>(grant.ticket());
    restoring.wait().await;
    carol.revoke(grant.id()).await?;
    restoring.wait().await;
    // Only this kind waits for the revocation to be saved.
    assert_eq!(opening.await.unwrap_err().kind(), ErrorKind::Refused);
    Ok(())
}

#[tokio::test]
async fn a_grant_that_has_expired_does_not_count_as_closed() -> Result<()> {
    let (site, [host, _client], carol, _) = pair().await?;
    carol.mint::<Note>("brief").expires_in(Duration::from_millis(1)).outright().await?;
    let lasting = carol.mint::<Note>("lasting").outright().await?;
    let host = restore(&site, host).await?;
    let carol = host.peer("carol").await?;
    assert!(host.are_grants_closed());
    carol.revoke(lasting.id()).await?;
    assert!(!host.are_grants_closed());
    Ok(())
}
