//! Senders whose records change under them. When one is resumed from a snapshot of its memory, they go back while its
//! term goes on. After a salvage, some are missing.

use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;
use std::time::Duration;

use grano_ledger::Batch;
use tempfile::{TempDir, tempdir};
use tokio::time::sleep;

use super::keyed::hash;
use super::receipts::WINDOW;
use crate::durable::leadership::group::Tenant;
use crate::durable::records::to_bytes;
use crate::durable::recovery::salvage::settle_ranges;
use crate::testing::Network;
use crate::{CallKey, ErrorKind, Node, Peer, Ref, Result, SavedRef};

const LATER: Duration = Duration::from_secs(200);

#[derive(Default, crate::Data)]
struct Till {
    taken: Vec<u8>,
    next: Option<SavedRef<Till>>,
}

#[crate::object]
impl Till {
    pub fn pay(&mut self, amounts: Vec<u8>) -> Result<()> {
        amounts.into_iter().try_for_each(|it| self.next.as_ref().unwrap().post().take(it).send())
    }

    pub fn pay_later(&mut self, amount: u8) -> Result<()> {
        self.next.as_ref().unwrap().post().take(amount).after(LATER).send()
    }

    pub async fn share_till(_this: &crate::This<Self>) -> Result<crate::Ticket> {
        let (peer, access) = (Peer::current().unwrap(), crate::access()?);
        Ok(peer.mint::<Till>("till").under(&access).await?.into_ticket())
    }

    pub fn take(&mut self, amount: u8) {
        self.taken.push(amount);
    }

    pub fn take_once(&mut self, #[once] key: CallKey, amount: u8) {
        self.take(amount);
    }

    pub fn taken(&self) -> Vec<u8> {
        self.taken.clone()
    }
}

async fn start(network: &Network, folder: &TempDir) -> Result<(Node, Peer)> {
    let node = network
        .node(Node::builder().data_dir(folder.path()).saved::<Till>().allow_saved_refs::<Till>())
        .await?;
    let peer = node.peer("owner").await?;
    Ok((node, peer))
}

/// Returns Dave's till, which Carol's pays.
async fn link(carol: &Peer, dave: &Peer) -> Result<Ref<Till>> {
    let receiver = dave.create("till", Till::default()).await?;
    let next = Ref::save(&carol.open(dave.mint::<Till>("till").outright().await?.ticket())).await?;
    carol.create("till", Till { taken: Vec::new(), next: Some(next) }).await?;
    Ok(receiver)
}

async fn pay(carol: &Peer, amounts: &[u8]) -> Result<()> {
    carol.load::<Till>("till").await?.pay(amounts.to_vec()).await?;
    // The sender leaves memory meanwhile, so that its records are all there is of it.
    sleep(Duration::from_secs(60)).await;
    Ok(())
}

/// A write that puts her records back.
async fn snapshot(carol: &Peer) -> Result<Batch> {
    let (tenant, mut snapshot) = (Tenant::of(carol)?, Batch::new());
    for row in tenant.serving().await?.scan(tenant.space.all().to_vec()) {
        let (key, value) = row?;
        snapshot.put(&[tenant.space.all(), &key].concat(), &value);
    }
    Ok(snapshot)
}

#[derive(PartialEq)]
enum Resumed {
    OnTime,
    Behind,
    /// Before it reaches the receiver.
    BehindAndRestarted,
}

/// Pays 1 before the snapshot, 2 and 3 after it, 4 to 6 once resumed, and 7 much later.
/// Returns those that were taken, and those that are listed as unknown.
async fn resume(how: Resumed) -> Result<(Vec<u8>, Vec<u8>)> {
    let (network, folders) = (Network::new(), [tempdir().unwrap(), tempdir().unwrap()]);
    let (mut sender, mut carol) = start(&network, &folders[0]).await?;
    let (receivers_node, dave) = start(&network, &folders[1]).await?;
    let receiver = link(&carol, &dave).await?;
    pay(&carol, &[1]).await?;

    let (snapshot, date) = (snapshot(&carol).await?, network.date(&sender));
    sleep(Duration::from_secs(10)).await;
    pay(&carol, &[2, 3]).await?;
    Tenant::of(&carol)?.serving().await?.write(snapshot)?.await?;
    if how != Resumed::OnTime {
        network.set_date(&sender, date);
    }
    if how == Resumed::BehindAndRestarted {
        network.cut(&sender, &receivers_node);
        pay(&carol, &[4, 5, 6]).await?;
        sender.close().await;
        network.heal();
        (sender, carol) = start(&network, &folders[0]).await?;
    } else {
        pay(&carol, &[4, 5, 6]).await?;
    }
    pay(&carol, &[7]).await?;

    let failed = carol.failed_posts(None, 10).await?;
    assert!(failed.iter().all(|it| it.error.kind() == ErrorKind::OutcomeUnknown));
    let mut listed = Vec::from_iter(failed.iter().map(|it| it.arguments[0].to::<u8>().unwrap()));
    listed.sort_unstable();
    sender.close().await;
    Ok((receiver.taken().await?, listed))
}

#[tokio::test(start_paused = true)]
async fn a_resumed_senders_new_posts_run() -> Result<()> {
    assert_eq!(resume(Resumed::OnTime).await?, (vec![1, 2, 3, 4, 5, 6, 7], vec![]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn they_are_listed_while_its_clock_is_behind_its_originals_last_post() -> Result<()> {
    assert_eq!(resume(Resumed::Behind).await?, (vec![1, 2, 3, 7], vec![4, 5, 6]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn they_are_listed_though_it_restarts_before_it_has_sent_them() -> Result<()> {
    assert_eq!(resume(Resumed::BehindAndRestarted).await?, (vec![1, 2, 3, 7], vec![4, 5, 6]));
    Ok(())
}

/// Delivered letters are deleted late, so the receiver's latest may lie beyond a restarted sender's first round.
#[tokio::test(start_paused = true)]
async fn a_sender_that_only_restarts_lists_none_however_far_its_receiver_is_ahead() -> Result<()> {
    let (network, folders) = (Network::new(), [tempdir().unwrap(), tempdir().unwrap()]);
    let (sender, carol) = start(&network, &folders[0]).await?;
    let (receivers_node, dave) = start(&network, &folders[1]).await?;
    let receiver = link(&carol, &dave).await?;
    network.cut(&sender, &receivers_node);
    for _ in 0..3 {
        pay(&carol, &[1; WINDOW]).await?;
    }
    let undeleted = snapshot(&carol).await?;
    network.heal();
    sleep(Duration::from_secs(120)).await;
    assert_eq!(receiver.taken().await?.len(), 3 * WINDOW);
    Tenant::of(&carol)?.serving().await?.write(undeleted)?.await?;
    sender.close().await;

    let (_sender, carol) = start(&network, &folders[0]).await?;
    pay(&carol, &[2]).await?;
    assert_eq!(receiver.taken().await?[3 * WINDOW..], [2]);
    assert!(carol.failed_posts(None, 1).await?.is_empty());
    Ok(())
}

async fn rows(carol: &Peer, kind: &[u8]) -> Result<Vec<Vec<u8>>> {
    let tenant = Tenant::of(carol)?;
    let prefix = [tenant.space.all(), kind].concat();
    tenant.serving().await?.scan(prefix.clone()).map(|row| Ok([&prefix[..], &row?.0].concat())).collect()
}

/// A salvage loses her middle row of each of these kinds.
async fn lose(carol: &Peer, kinds: &[&[u8]]) -> Result<()> {
    let (term, mut lost) = (Tenant::of(carol)?.serving().await?, Vec::new());
    for kind in kinds {
        let mut rows = rows(carol, kind).await?;
        let (key, mut loss) = (rows.swap_remove(rows.len() / 2), Batch::new());
        loss.delete(&key);
        term.write(loss)?.await?;
        lost.push(key.clone()..[key, vec![0]].concat());
    }
    term.write(settle_ranges(&term, lost).await?)?.await
}

/// Payments 1 to 3 wait as letters and 5 as an alarm, when the middle row of this kind is lost. Then it pays 4, and 6 by an alarm.
async fn taken_after_losing(kind: &[u8]) -> Result<Vec<u8>> {
    let (network, folders) = (Network::new(), [tempdir().unwrap(), tempdir().unwrap()]);
    let (sender, carol) = start(&network, &folders[0]).await?;
    let (receivers_node, dave) = start(&network, &folders[1]).await?;
    link(&carol, &dave).await?;
    receivers_node.close().await;
    carol.load::<Till>("till").await?.pay_later(5).await?;
    pay(&carol, &[1, 2, 3]).await?;

    lose(&carol, &[kind]).await?;
    sender.close().await;

    let (_sender, carol) = start(&network, &folders[0]).await?;
    pay(&carol, &[4]).await?;
    let (_receivers_node, dave) = start(&network, &folders[1]).await?;
    sleep(LATER).await;
    carol.load::<Till>("till").await?.pay_later(6).await?;
    sleep(2 * LATER).await;
    assert!(carol.waiting_posts(None, 1).await?.is_empty());
    dave.load::<Till>("till").await?.taken().await
}

#[tokio::test(start_paused = true)]
async fn waiting_letters_outlive_a_salvage_that_loses_their_stream() -> Result<()> {
    assert_eq!(taken_after_losing(b"n").await?, [1, 2, 3, 4, 5, 6]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn they_outlive_one_that_loses_a_letter_between_them() -> Result<()> {
    assert_eq!(taken_after_losing(b"w").await?, [1, 3, 4, 5, 6]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_rings_though_a_salvage_has_lost_the_timetable() -> Result<()> {
    assert_eq!(taken_after_losing(b"t").await?, [1, 2, 3, 4, 5, 6]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn alarms_can_be_set_though_a_salvage_has_lost_their_counts() -> Result<()> {
    assert_eq!(taken_after_losing(b"b").await?, [1, 2, 3, 4, 5, 6]);
    Ok(())
}

/// Pays 1 with a key, and loses these rows of it. Then repeats that, pays 2 by the same ticket and 3 by a new one, and
/// 4 by the old one once the key is outdated.
async fn taken_once_after_losing(kinds: &[&[u8]]) -> Result<Vec<u8>> {
    let (network, folder) = (Network::new(), tempdir().unwrap());
    let (node, carol) = start(&network, &folder).await?;
    carol.create("till", Till::default()).await?;
    let pay = async |carol: &Peer, ticket, amount: u8| {
        carol.open::<Till>(ticket).take_once(CallKey::new(amount.to_string()), amount).await
    };
    let old = carol.mint::<Till>("till").outright().await?;
    pay(&carol, old.ticket(), 1).await?;
    lose(&carol, kinds).await?;
    node.close().await;

    let (node, carol) = start(&network, &folder).await?;
    let new = carol.mint::<Till>("till").outright().await?;
    for (grant, amount) in [(&old, 1), (&old, 2), (&new, 3)] {
        assert!(!pay(&carol, grant.ticket(), amount).await.is_err_and(|error| error.did_not_run()));
    }
    network.set_date(&node, network.date(&node) + Duration::from_secs(31 * 86_400));
    sleep(LATER).await;
    assert!(rows(&carol, b"k").await?.is_empty() && rows(&carol, b"e").await?.is_empty());
    pay(&carol, old.ticket(), 4).await?;
    carol.load::<Till>("till").await?.taken().await
}

#[tokio::test(start_paused = true)]
async fn a_call_runs_once_though_a_salvage_has_lost_either_of_its_rows() -> Result<()> {
    assert_eq!(taken_once_after_losing(&[b"k", b"k"]).await?, [1, 2, 3, 4]);
    assert_eq!(taken_once_after_losing(&[b"e"]).await?, [1, 2, 3, 4]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn if_both_are_lost_only_newer_tickets_can_bring_new_keys() -> Result<()> {
    assert_eq!(taken_once_after_losing(&[b"k", b"k", b"e"]).await?, [1, 3, 4]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_receipt_that_version_0_4_filed_still_answers_its_repeat() -> Result<()> {
    let (network, folder) = (Network::new(), tempdir().unwrap());
    let (node, carol) = start(&network, &folder).await?;
    carol.create("till", Till::default()).await?;
    let grant = carol.mint::<Till>("till").outright().await?;
    carol.open::<Till>(grant.ticket()).take_once(CallKey::new("rent"), 1).await?;

    let (tenant, mut batch) = (Tenant::of(&carol)?, Batch::new());
    rows(&carol, b"k").await?.iter().for_each(|row| batch.delete(row));
    let topic = hash(&to_bytes(&(0u8, "Till", "till", format!("{}/rent", grant.id()))));
    let receipt = (0u8, hash(b"\xa9take_once\x92\xa4rent\x01"), Ok::<_, String>(vec![0xc0u8]));
    batch.put(&[tenant.space.all(), b"k", &topic].concat(), &to_bytes(&receipt));
    tenant.serving().await?.write(batch)?.await?;
    node.close().await;

    let (_node, carol) = start(&network, &folder).await?;
    let till = carol.open::<Till>(grant.ticket()).await?;
    till.take_once(CallKey::new("rent"), 1).await?;
    // As if a folder on the way had since come to this node, so that its grant is now the last.
    let folder = carol.open::<Till>(carol.mint::<Till>("till").outright().await?.ticket()).await?;
    let [till, folder] = [&till, &folder].map(grano_vat::untyped::AsCap::as_cap);
    let guests = crate::Ref::<Till>::from_cap(till.through_all(folder.gates())?);
    let doubt = guests.take_once(CallKey::new("rent"), 1).await.unwrap_err();
    assert!(doubt.message().contains("may have run"), "{doubt}");
    assert_eq!(carol.load::<Till>("till").await?.taken().await?, [1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_a_dropped_references_posts_leave_is_gone_after_a_month_or_at_its_sender_past_a_quota()
-> Result<()> {
    let (network, folders) = (Network::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let ((hers, carol), (_other, dave)) =
        (start(&network, &folders[0]).await?, start(&network, &folders[1]).await?);
    link(&carol, &dave).await?;
    pay(&carol, &[1]).await?;
    carol.delete::<Till>("till").await?;
    for is_kept in [true, false] {
        tokio::time::sleep(std::time::Duration::from_secs(200)).await;
        assert!(!rows(&carol, b"n").await?.is_empty());
        for kind in [b"m", b"j"] {
            assert_eq!(rows(&dave, kind).await?.is_empty(), !is_kept, "{kind:?}");
        }
        for peer in [&carol, &dave] {
            network.set_date(peer, network.date(peer) + std::time::Duration::from_millis(31 * super::DAY));
        }
    }
    let older = rows(&carol, b"n").await?;
    let next = Ref::save(&carol.open(dave.mint::<Till>("till").outright().await?.ticket())).await?;
    carol.create("second", Till { taken: Vec::new(), next: Some(next) }).await?.pay(vec![2]).await?;
    sleep(Duration::from_secs(60)).await;
    carol.delete::<Till>("second").await?;
    sleep(Duration::from_secs(200)).await;
    let both = rows(&carol, b"n").await?;
    let newer = Vec::from_iter(both.iter().filter(|row| !older.contains(row)).cloned());
    assert_eq!((newer.len(), both.len()), (older.len(), 2 * older.len()));

    let date = network.date(&hers) + Duration::from_millis(31 * super::DAY);
    hers.close().await;
    // The newer one has its receiver's latest letter, by which any later restore shows.
    for (saved_refs, kept) in [(2, both), (1, newer.clone()), (0, newer)] {
        let quotas = crate::Quotas { saved_refs, ..Default::default() };
        let hers =
            network.node(Node::builder().data_dir(folders[0].path()).saved::<Till>().quotas(quotas)).await?;
        network.set_date(&hers, date);
        let carol = hers.peer("owner").await?;
        sleep(Duration::from_secs(200)).await;
        assert_eq!(rows(&carol, b"n").await?, kept, "with a quota of {saved_refs}");
        hers.close().await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_deleted_senders_post_ends_only_with_a_revoked_ancestor_and_leaves_no_record() -> Result<()> {
    let (network, folders) = (Network::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let ((hers, carol), (his, dave)) =
        (start(&network, &folders[0]).await?, start(&network, &folders[1]).await?);
    let (receiver, guest) = (link(&carol, &dave).await?, network.peer().await);
    carol.create("folder", Till::default()).await?;
    let mut roots = Vec::new();
    for (amount, key) in [(0, "till"), (1, "till"), (2, "folder"), (3, "folder")] {
        let root = carol.mint::<Till>(key).outright().await?;
        let child = guest.open::<Till>(root.ticket()).share_till().await?;
        guest.open::<Till>(&child).pay_later(amount).await?;
        roots.push(root.id());
    }
    network.cut(&hers, &his);
    sleep(2 * LATER).await;
    carol.revoke(roots[0]).await?;
    carol.delete::<Till>("till").await?;
    carol.revoke(roots[2]).await?;
    let past_a_sweep = Duration::from_secs(4000);
    sleep(past_a_sweep).await;
    network.heal();
    sleep(past_a_sweep).await;
    assert_eq!(receiver.taken().await?, [1, 3]);
    assert!(rows(&carol, b"v").await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revocation_deletes_a_spared_record_that_is_still_queued() -> Result<()> {
    let (network, folders) = (Network::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let ((hers, carol), (his, dave)) =
        (start(&network, &folders[0]).await?, start(&network, &folders[1]).await?);
    let (_receiver, guest) = (link(&carol, &dave).await?, network.peer().await);
    let grant = carol.mint::<Till>("till").outright().await?;
    guest.open::<Till>(grant.ticket()).pay_later(1).await?;
    network.cut(&hers, &his);
    sleep(2 * LATER).await;

    let (tenant, sender) = (Tenant::of(&carol)?, crate::durable::records::ObjectName::new("Till", "till")?);
    let term = tenant.serving().await?;
    let mut sparing = std::pin::pin!(super::spared::spare(&tenant, &term, &sender));
    let is_queued = std::future::poll_fn(|cx| match sparing.as_mut().poll(cx) {
        Poll::Pending if !term.posts.has_spared.load(SeqCst) => Poll::Pending,
        _ => Poll::Ready(term.posts.has_spared.load(SeqCst)),
    });
    assert!(is_queued.await && carol.revoke(grant.id()).await?);
    assert!(rows(&carol, b"v").await?.is_empty());
    Ok(())
}
