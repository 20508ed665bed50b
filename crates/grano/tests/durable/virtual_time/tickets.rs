//! Mints, opens and revocations whose callers give up, or whose ledger changes hands under them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use futures_util::future::join_all;
use grano::{ErrorKind, Grant};

use super::*;
use crate::objects::{Cabinet, Note};

const MILLI: Duration = Duration::from_millis(1);

impl Ring {
    fn slow_disks(&self, time: Duration) {
        self.nodes.iter().flatten().for_each(|node| self.network.set_sync_time(node, time));
    }

    /// She is the only named peer.
    fn carol(&self) -> Option<Peer> {
        self.node(self.server()?).hosted_peers().pop()
    }

    async fn opens(&self, grant: &Grant) -> bool {
        match self.alice.open::<Note>(grant.ticket()).key().await {
            Ok(_) => true,
            Err(error) if matches!(error.kind(), ErrorKind::Revoked | ErrorKind::Refused) => false,
            Err(error) => panic!("{error:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_goes_on_if_its_caller_drops_it_or_stops_polling_it() -> Result<()> {
    for is_kept in [false, true] {
        let (mut it, _) = Ring::start(54_300).await?;
        let carol = it.node(0).peer("carol").await?;
        let grant = carol.mint::<Cabinet>("cabinet").outright().await?;
        let cabinet = it.alice.open::<Cabinet>(grant.ticket()).await?;
        let (note, child) = (cabinet.note("plan").await?, cabinet.share("plan").await?);
        it.slow_disks(50 * MILLI);
        let mut revoking = Box::pin(carol.revoke(grant.id()));
        assert!((&mut revoking).now_or_never().is_none());
        let kept = is_kept.then_some(revoking);

        // A second caller is not answered before the first one's write is safe.
        let began = Instant::now();
        carol.revoke(grant.id()).await?;
        assert!(began.elapsed() >= 50 * MILLI);
        assert_eq!(note.key().await.unwrap_err().kind(), ErrorKind::Revoked);
        it.node(0).drain().await?;
        drop(kept);
        it.crash(0);
        it.await_server(|server| server != 0).await;
        assert!(it.alice.open::<Cabinet>(grant.ticket()).await.is_err());
        assert!(it.alice.open::<Note>(&child).await.is_err());
    }
    Ok(())
}

/// Together they take several times the tenant's room in the ledger's queue.
#[tokio::test(start_paused = true)]
async fn mints_whose_callers_stop_polling_are_whole_and_give_their_room_back() -> Result<()> {
    let (it, _) = Ring::start(54_301).await?;
    let carol = it.node(0).peer("carol").await?;
    it.slow_disks(20 * MILLI);
    let mut kept = Vec::new();
    for round in 0..2 {
        for _ in 0..2500 {
            let mut mint = Box::pin(carol.mint::<Note>("plan").label("x".repeat(1000)).outright());
            assert!(tokio::task::unconstrained(&mut mint).now_or_never().is_none());
            kept.extend((round == 0).then_some(mint));
        }
        sleep(SECOND).await;
    }
    let last = timeout(SECOND, carol.mint::<Note>("plan").outright()).await.unwrap()?;
    assert_eq!(carol.grants_after(None, 10_000).await?.len(), 5002);
    // Those that were kept can still be awaited.
    for grant in [kept.remove(0).await?, kept.pop().unwrap().await?, last] {
        assert!(it.opens(&grant).await);
    }
    Ok(())
}

#[derive(Default)]
struct Confirmed {
    standing: Vec<Grant>,
    revoked: Vec<Grant>,
}

/// Mints a ticket and opens it. Two in three are then revoked, and one of those by a caller who soon gives up.
async fn use_a_ticket(carol: Peer, alice: Peer, number: u32, confirmed: Arc<Mutex<Confirmed>>) {
    let Ok(grant) = carol.mint::<Note>("plan").outright().await else { return };
    let note = alice.open::<Note>(grant.ticket());
    if let Err(error) = note.key().await {
        assert!(!matches!(error.kind(), ErrorKind::Revoked | ErrorKind::Refused), "{error:?}");
    }
    if number.is_multiple_of(3) {
        return confirmed.lock().unwrap().standing.push(grant);
    } else if number % 3 == 1 {
        let _ = timeout(number % 40 * MILLI, carol.revoke(grant.id())).await;
    }
    if carol.revoke(grant.id()).await.is_ok() {
        assert!(note.key().await.is_err() && alice.open::<Note>(grant.ticket()).key().await.is_err());
        confirmed.lock().unwrap().revoked.push(grant);
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_confirmed_under_load_outlasts_crashes_and_hand_backs() -> Result<()> {
    for (seed, crashed) in [(54_302, &[0][..]), (54_303, &[0, 1]), (54_304, &[0, 1, 2])] {
        let (mut it, _) = Ring::start(seed).await?;
        let (confirmed, mut tasks) = (Arc::<Mutex<Confirmed>>::default(), Vec::new());
        let mut load = async |it: &Ring| {
            eventually("Carol is served", async || it.carol().is_some()).await;
            it.slow_disks(20 * MILLI);
            for number in 0..200 {
                let user = |carol| use_a_ticket(carol, it.alice.clone(), number, confirmed.clone());
                tasks.extend(it.carol().map(|carol| tokio::spawn(timeout(30 * SECOND, user(carol)))));
                sleep(3 * MILLI).await;
            }
        };
        load(&it).await;
        crashed.iter().for_each(|&index| it.crash(index));
        // Its users' handles have gone by then.
        sleep(31 * SECOND).await;
        for &index in &crashed[1..] {
            it.start_node(index).await?;
        }
        if crashed.len() < 3 {
            load(&it).await;
        }
        it.start_node(0).await?;
        load(&it).await;
        it.await_server(|server| server == 0).await;
        join_all(tasks).await.into_iter().for_each(|task| _ = task.unwrap());
        sleep(30 * SECOND).await;

        let Confirmed { standing, revoked } = std::mem::take(&mut *confirmed.lock().unwrap());
        println!("seed {seed}: {} stand, and {} were revoked", standing.len(), revoked.len());
        assert!(standing.len() > 100 && revoked.len() > 150, "seed {seed}");
        let listed = it.node(0).peer("carol").await?.grants_after(None, 10_000).await?;
        let listed = BTreeSet::from_iter(listed.iter().map(|it| it.id));
        for (grants, stands) in [(standing, true), (revoked, false)] {
            for grant in grants {
                assert_eq!(
                    [listed.contains(&grant.id()), it.opens(&grant).await],
                    [stands; 2],
                    "seed {seed}"
                );
            }
        }
    }
    Ok(())
}
