//! Parents, labels, and the listings of what has been shared.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::try_join_all;
use grano::{ErrorKind, Grant, GrantId, GrantInfo, Peer, Ref, Result, Ticket};

use crate::objects::{Cabinet, Note, Reader, Shelf, eventually};
use crate::sites::Cluster;
use crate::tickets::{assert_refused, pair, restore};

async fn assert_revoked(note: &Ref<Note>) {
    assert_eq!(note.key().await.unwrap_err().kind(), ErrorKind::Revoked);
}

fn ids(grants: &[GrantInfo]) -> Vec<GrantId> {
    grants.iter().map(|grant| grant.id).collect()
}

/// Each entry as its depth and label, read a few at a time.
async fn tree(peer: &Peer, root: Option<GrantId>) -> Result<Vec<(usize, String)>> {
    let (mut tree, mut entries) = (peer.grant_tree(root).await?, Vec::new());
    loop {
        let page = tree.next_page(2).await?;
        assert!(page.len() <= 2);
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page.into_iter().map(|entry| (entry.depth, entry.grant.label)));
    }
}

/// `length` tickets, each minted through the one before.
async fn chain(holder: &Peer, first: &Ticket, length: usize) -> Result<Vec<Ticket>> {
    let mut cabinet = holder.open::<Cabinet>(first).await?;
    let mut tickets = Vec::new();
    for link in 0..length {
        tickets.push(cabinet.reshare(link.to_string()).await?);
        cabinet = holder.open(&tickets[link]).await?;
    }
    Ok(tickets)
}

#[tokio::test]
async fn a_ticket_that_a_method_mints_ends_with_the_grant_of_its_call_unless_it_is_outright() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let bobs = carol.mint::<Cabinet>("cabinet").outright().await?;
    let cabinet = alice.open::<Cabinet>(bobs.ticket()).await?;
    let shared = [
        cabinet.share("plan").await?,
        cabinet.share_later("plan").await?,
        cabinet.note("draft").mint_again().await?,
    ];
    let (gift, disguised) = (cabinet.give("plan").await?, cabinet.give_itself().await?);
    for ticket in shared.iter().chain([&disguised]) {
        assert_eq!(carol.grant(ticket.grant_id()).await?.unwrap().parents, [bobs.id()]);
    }
    host.shutdown().await;

    let host = site.start().await;
    let carol = host.peer("carol").await?;
    let note = alice.open::<Note>(&shared[0]).await?;
    carol.revoke(bobs.id()).await?;
    assert_revoked(&note).await;
    host.shutdown().await;

    let host = site.start().await;
    for ticket in shared.iter().chain([&disguised]) {
        assert_refused(&alice, ticket).await;
    }
    assert_eq!(alice.open::<Note>(&gift).key().await?, "plan");
    assert_eq!(ids(&host.peer("carol").await?.grants().await?), [gift.grant_id()]);
    Ok(())
}

#[tokio::test]
async fn under_a_revocable_reference_only_an_outright_ticket_is_minted() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let (cabinet, revoker) = carol.host(Cabinet).revocable()?;
    let error = cabinet.share("plan").await.unwrap_err();
    assert!(error.message().contains("only in memory"), "{error}");
    assert!(cabinet.give_itself().await.is_err());
    let gift = cabinet.give("plan").await?;
    revoker.revoke().await;
    assert_eq!(alice.open::<Note>(&gift).key().await?, "plan");
    assert_eq!(carol.grants().await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_first_contact_ticket_ends_only_itself_but_hides_no_membrane_above_it() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let inbox = carol.mint::<Cabinet>("inbox").first_contact().outright().await?;
    assert!(carol.grant(inbox.id()).await?.unwrap().first_contact);
    let cabinet = alice.open::<Cabinet>(inbox.ticket()).await?;
    let (note, ticket) = (cabinet.note("draft").await?, cabinet.share("plan").await?);
    carol.revoke(inbox.id()).await?;
    assert_eq!(cabinet.share("plan").await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(note.key().await?, "draft");
    assert_eq!(alice.open::<Note>(&ticket).key().await?, "plan");

    let bobs = carol.mint::<Cabinet>("cabinet").outright().await?;
    let invitation = alice.open::<Cabinet>(bobs.ticket()).invite().await?;
    let cabinet = alice.open::<Cabinet>(&invitation).await?;
    let (note, ticket) = (cabinet.note("draft").await?, cabinet.share("plan").await?);
    carol.revoke(invitation.grant_id()).await?;
    assert_eq!(note.key().await?, "draft");
    carol.revoke(bobs.id()).await?;
    assert_revoked(&note).await;
    assert_refused(&alice, &ticket).await;
    Ok(())
}

#[tokio::test]
async fn a_ticket_ends_when_an_ancestor_expires() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    // On a busy machine a short grant can expire before it is used.
    let mut lifetime = Duration::from_millis(500);
    let (ticket, note) = loop {
        let grant = carol.mint::<Cabinet>("cabinet").expires_in(lifetime).outright().await?;
        let using = async {
            let last = chain(&alice, grant.ticket(), 2).await?.remove(1);
            let ticket = alice.open::<Cabinet>(&last).share("plan").await?;
            alice.open::<Note>(&ticket).await.map(|note| (ticket, note))
        };
        match using.await {
            Ok(used) => break used,
            Err(_) => lifetime *= 2,
        }
    };
    tokio::time::sleep(lifetime).await;
    assert_revoked(&note).await;
    assert_refused(&alice, &ticket).await;
    assert_eq!(carol.grants().await?, []);
    Ok(())
}

#[tokio::test]
async fn another_tenants_ticket_ends_with_the_grant_or_the_peer_that_led_to_it() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let dave = host.peer("dave").await?;
    // It goes by the name of a type that can be restored, so that its grants do not lose their object.
    let deputy = carol.host(Deputy(dave.clone())).cast::<Cabinet>();
    let mut grants = Vec::new();
    for label in ["revoked", "removed"] {
        let grant = carol.mint_for(&deputy, "deputy").label(label).outright().await?;
        grants.push((grant.id(), alice.open::<Deputy>(grant.ticket()).share().await?));
    }
    let page = carol.grant_tree(Some(grants[0].0)).await?.next_page(10).await?;
    assert_eq!(
        page.iter().map(|it| (it.depth, it.host)).collect::<Vec<_>>(),
        [(0, carol.key()), (1, dave.key())]
    );
    assert!(!dave.revoke(grants[0].0).await?);
    host.shutdown().await;

    let host = site.start().await;
    let (carol, dave) = (host.peer("carol").await?, host.peer("dave").await?);
    let notes = try_join_all(grants.iter().map(|(_, it)| alice.open::<Note>(it).into_future())).await?;
    assert_eq!(tree(&dave, None).await?.len(), 2);
    carol.revoke(grants[0].0).await?;
    assert_revoked(&notes[0]).await;
    assert_eq!(notes[1].key().await?, "dave's");
    host.remove_peer("carol").await?;
    assert!(notes[1].key().await.is_err());
    assert_eq!(dave.grants().await?, []);
    host.shutdown().await;

    let _host = site.start().await;
    for (_, ticket) in &grants {
        assert_refused(&alice, ticket).await;
    }
    Ok(())
}

/// Mints for a peer other than its host.
struct Deputy(Peer);

#[grano::object]
impl Deputy {
    pub async fn share(&self) -> Result<Ticket> {
        Ok(self.0.mint::<Note>("dave's").under(&grano::access()?).await?.into_ticket())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_is_cut_at_a_keeper_and_stays_cut_at_home() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    let alice = cluster.alice.clone();
    let first = cluster.carol().await.mint::<Cabinet>("cabinet").outright().await?;
    let tickets = chain(&alice, first.ticket(), 100).await?;
    cluster.close(0).await;

    let carol = cluster.await_takeover().await;
    let (above, below) = (alice.open::<Cabinet>(&tickets[49]), alice.open::<Cabinet>(&tickets[99]));
    let (kept, cut) = (above.note("kept").await?, below.note("cut").await?);
    carol.revoke(tickets[50].grant_id()).await?;
    assert_revoked(&cut).await;
    assert_eq!(kept.key().await?, "kept");

    cluster.start(0).await;
    cluster.await_home().await;
    assert_refused(&alice, &tickets[99]).await;
    assert_eq!(alice.open::<Cabinet>(&tickets[49]).note("kept").key().await?, "kept");
    let expected = (0..50).map(|link| (link + 1, link.to_string()));
    let expected: Vec<_> = [(0, String::new())].into_iter().chain(expected).collect();
    assert_eq!(tree(&cluster.carol().await, None).await?, expected);
    Ok(())
}

#[tokio::test]
async fn the_longest_chain_opens_after_a_restart_and_takes_no_more() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let first = carol.mint::<Cabinet>("cabinet").outright().await?;
    let last = chain(&alice, first.ticket(), 1000).await?.pop().unwrap();
    host.shutdown().await;

    let host = site.start().await;
    let cabinet = alice.open::<Cabinet>(&last).await?;
    let error = cabinet.reshare("too far").await.unwrap_err();
    assert!(error.message().contains("1000 others at most"), "{error}");
    let note = cabinet.note("draft").await?;
    host.peer("carol").await?.revoke(first.id()).await?;
    assert_revoked(&note).await;
    Ok(())
}

#[tokio::test]
async fn the_tree_shows_who_reshared_to_whom() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let bob = carol.mint::<Cabinet>("cabinet").label("bob").outright().await?;
    let reshare = async |ticket: &Ticket, to: &str| alice.open::<Cabinet>(ticket).reshare(to).await;
    let (erin, frank) = (reshare(bob.ticket(), "erin").await?, reshare(bob.ticket(), "frank").await?);
    reshare(&erin, "grace").await?;
    carol.mint::<Note>("plan").label("heidi").outright().await?;

    let mut branches =
        [(erin.grant_id(), vec![(1, "erin"), (2, "grace")]), (frank.grant_id(), vec![(1, "frank")])];
    branches.sort();
    let expected = [(0, "bob")].into_iter().chain(branches.into_iter().flat_map(|(_, branch)| branch));
    let expected: Vec<_> = expected.map(|(depth, label)| (depth, label.to_owned())).collect();
    assert_eq!(tree(&carol, Some(bob.id())).await?, expected);
    assert_eq!(tree(&carol, None).await?.len(), 5);

    carol.revoke(erin.grant_id()).await?;
    assert_eq!(tree(&carol, Some(bob.id())).await?, [(0, "bob".into()), (1, "frank".into())]);
    carol.revoke(bob.id()).await?;
    assert_eq!(tree(&carol, Some(frank.grant_id())).await?, []);
    assert_eq!(carol.grant(frank.grant_id()).await?, None);
    assert_eq!(tree(&carol, None).await?, [(0, "heidi".into())]);
    Ok(())
}

#[tokio::test]
async fn a_grant_with_two_parents_is_shown_once_and_ends_with_either() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    for revoked in 0..2 {
        let given = carol.mint::<Note>("plan").outright().await?;
        let courier = carol.host(Courier(carol.open(given.ticket()).await?));
        let through = carol.mint_for(&courier, &format!("courier {revoked}")).outright().await?;
        let ticket = alice.open::<Courier>(through.ticket()).share().await?;
        let listed = carol.grant(ticket.grant_id()).await?.unwrap().parents;
        assert_eq!(BTreeSet::from_iter(listed), [through.id(), given.id()].into());
        assert_eq!(tree(&carol, None).await?.len(), carol.grants().await?.len());
        carol.revoke([through.id(), given.id()][revoked]).await?;
        assert_refused(&alice, &ticket).await;
    }
    Ok(())
}

/// Shares a note that it was given through a ticket.
#[derive(grano::Trace)]
struct Courier(Ref<Note>);

#[grano::object]
impl Courier {
    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint_for(&self.0, "plan").under(&grano::access()?).await?.into_ticket())
    }
}

#[tokio::test]
async fn the_grants_of_one_object_come_in_pages_with_their_labels() -> Result<()> {
    let (_site, _nodes, carol, _) = pair().await?;
    for neighbour in ["", "pla", "plan\0", "plan/a", "plans"] {
        carol.mint::<Note>(neighbour).outright().await?;
    }
    carol.mint::<Cabinet>("plan").outright().await?;
    let mint = |n: usize| carol.mint::<Note>("plan").label(format!("für {n}\n")).outright();
    let minted = try_join_all((0..30).map(mint)).await?;
    try_join_all(minted[..10].iter().map(|grant| carol.revoke(grant.id()))).await?;

    let mut listed: Vec<GrantInfo> = Vec::new();
    for size in [7, 7, 6, 0] {
        let page = carol.grants_of::<Note>("plan", listed.last().map(|grant| grant.id), 7).await?;
        assert_eq!(page.len(), size);
        listed.extend(page);
    }
    let expected: BTreeSet<_> = (10..30).map(|n| (minted[n].id(), format!("für {n}\n"))).collect();
    assert!(listed.into_iter().map(|grant| (grant.id, grant.label)).eq(expected));

    let error = carol.mint::<Note>("plan").label("x".repeat(1025)).outright().await.unwrap_err();
    assert!(error.kind() == ErrorKind::Invalid && error.message().contains("label"), "{error}");
    Ok(())
}

#[tokio::test]
async fn deleting_an_object_ends_its_grants_its_facets_grants_and_their_descendants() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    for key in ["shelf", "shelf/other"] {
        carol.create(key, Shelf::default()).await?;
    }
    let ended = try_join_all((0..1500).map(|_| carol.mint::<Shelf>("shelf").outright())).await?;
    let (opened, _unopened) =
        (carol.mint::<Reader>("shelf").outright().await?, carol.mint::<Reader>("shelf").outright().await?);
    let reader = alice.open::<Reader>(opened.ticket()).await?;
    let descendant = alice.open::<Shelf>(ended[0].ticket()).share_note().await?;
    let note = alice.open::<Note>(&descendant).await?;
    let kept = [
        carol.mint::<Note>("shelf").outright().await?,
        carol.mint::<Reader>("shelf/other").outright().await?,
    ];

    assert!(carol.delete::<Shelf>("shelf").await?);
    assert_revoked(&note).await;
    assert_refused(&alice, &descendant).await;
    assert_eq!(reader.count().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(carol.grants_of::<Shelf>("shelf", None, 10).await?, []);
    let kept = BTreeSet::from(kept.each_ref().map(Grant::id));
    eventually("only the other grants are listed", async || {
        ids(&carol.grants().await.unwrap()).iter().eq(&kept)
    })
    .await;
    Ok(())
}

#[tokio::test]
async fn a_facet_is_shared_twice_and_each_ticket_ends_with_its_own_sharer() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    carol.create("shelf", Shelf::default()).await?;
    let (bob, erin) =
        (carol.mint::<Shelf>("shelf").outright().await?, carol.mint::<Shelf>("shelf").outright().await?);
    let mut shares = Vec::new();
    for editor in [&bob, &bob, &erin] {
        let (view, ticket) = alice.open::<Shelf>(editor.ticket()).share_reader("shelf").await?;
        shares.push((view, alice.open::<Reader>(&ticket).await?, ticket));
    }
    carol.revoke(bob.id()).await?;
    for (_, reader, ticket) in &shares[..2] {
        assert_eq!(reader.count().await.unwrap_err().kind(), ErrorKind::Revoked);
        assert_refused(&alice, ticket).await;
    }
    assert_eq!(shares[2].1.count().await?, 0);
    assert_eq!(alice.open::<Reader>(&shares[2].2).count().await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_grant_is_listed_as_ending_with_the_first_of_its_ancestors_to_expire() -> Result<()> {
    let (_site, _nodes, carol, alice) = pair().await?;
    let [soon, late] = [10, 11].map(|count| UNIX_EPOCH + Duration::from_secs(count * 1_000_000_000));
    for (first, last) in [(soon, late), (late, soon)] {
        let root = carol.mint::<Cabinet>("cabinet").expires_at(first).outright().await?;
        let tickets = chain(&alice, root.ticket(), 2).await?;
        let cabinet = carol.open::<Cabinet>(&tickets[1]).await?;
        let leaf = carol.mint_for(&cabinet, "cabinet").expires_at(last).outright().await?;
        let expiry = async |id| Result::<_>::Ok(carol.grant(id).await?.unwrap().expires);
        assert_eq!(expiry(tickets[1].grant_id()).await?, Some(first));
        assert_eq!(expiry(leaf.id()).await?, Some(soon));
    }
    Ok(())
}

#[tokio::test]
async fn a_grant_is_listed_as_closed_while_an_ancestor_is() -> Result<()> {
    let (site, [host, _client], carol, alice) = pair().await?;
    let root = carol.mint::<Cabinet>("cabinet").outright().await?;
    let tickets = chain(&alice, root.ticket(), 2).await?;
    let host = restore(&site, host).await?;
    let (carol, leaf) = (host.peer("carol").await?, tickets[1].grant_id());
    for id in [leaf, tickets[0].grant_id(), root.id()] {
        assert!(carol.grant(leaf).await?.unwrap().closed);
        assert!(carol.reopen(id).await?);
    }
    assert!(!carol.grant(leaf).await?.unwrap().closed);
    alice.open::<Cabinet>(&tickets[1]).await.map(drop)
}
