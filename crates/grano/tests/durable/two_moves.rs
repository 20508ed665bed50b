//! A sender and her host leave at about the same time.

use std::time::Duration;

use grano::{Node, Result};
use grano_vat::untyped::Raw;
use grano_vat::{Progress, Tenure, Time};
use tokio::time::sleep;

use crate::waiting_forwards::{Journal, carols_journal, move_slowly};

const STEP: Duration = Duration::from_millis(100);

#[tokio::test(start_paused = true)]
async fn a_guest_and_her_host_lose_nothing_whenever_each_leaves_and_whatever_the_outage() -> Result<()> {
    let offsets = [(0, 0), (0, 3), (0, 8), (3, 0), (10, 0), (19, 0)];
    for ((hers, hosts), outage) in offsets.into_iter().flat_map(|it| [0, 15, 40].map(|outage| (it, outage))) {
        let (it, carol, ticket) = carols_journal().await?;
        let node = it.network.node(Node::builder()).await?;
        let (guest, tenure, mut accepted) = (node.transient_peer(), Tenure::new(), Vec::new());
        tenure.extend(Time(u64::MAX / 2));
        guest.raw().keep_for(tenure.clone());
        let journal = guest.open::<Journal>(&ticket).await?;
        let sending = async {
            for line in 0.. {
                accepted.extend(journal.oneway().add(line).map(|()| line));
                sleep(STEP / 2).await;
            }
        };
        let leaving = async {
            sleep(STEP * hers).await;
            let mut drain = node.raw().begin_move(tenure.clone(), std::slice::from_ref(guest.raw()));
            while drain.poll() == Progress::Working {
                sleep(STEP / 5).await;
            }
            assert_eq!(drain.poll(), Progress::Done);
            // Her next home takes this long to get ready.
            sleep(10 * STEP).await;
            tenure.end(grano::Error::not_delivered("it has moved"));
            node.raw().remove_moved_peer(guest.raw());
        };
        let cutting = async {
            if outage > 0 {
                it.network.cut(&guest, &carol);
                sleep(STEP * outage).await;
                it.network.heal();
            }
        };
        let moving = async {
            sleep(STEP * hosts).await;
            move_slowly(&it, &carol).await
        };
        let all = async { tokio::join!(moving, leaving, cutting).0 };
        tokio::select! { biased; moved = all => moved?, () = sending => {} }
        sleep(50 * STEP).await;
        assert_eq!(it.alice.open::<Journal>(&ticket).lines().await?, accepted, "{hers} {hosts} {outage}");
    }
    Ok(())
}

/// Not all their passes fit in one call, so some will break.
#[tokio::test(start_paused = true)]
async fn a_holder_of_thousands_of_references_to_one_object_is_not_spared() -> Result<()> {
    let (it, carol, ticket) = carols_journal().await?;
    let (journal, mut twins) = (it.alice.open::<Journal>(&ticket).await?, Vec::new());
    for seconds in 1_000..9_000 {
        let twin = grano::Ref::expires_in(&journal, Duration::from_secs(seconds));
        grano::Ref::flush(&twin).await?;
        twins.push(twin);
    }
    let sending = async {
        sleep(10 * STEP).await;
        twins.iter().step_by(100).filter(|twin| twin.oneway().add(0).is_ok()).count()
    };
    let (moved, accepted) = tokio::join!(move_slowly(&it, &carol), sending);
    moved?;
    sleep(50 * STEP).await;
    assert_eq!(it.alice.open::<Journal>(&ticket).lines().await?.len(), accepted);
    Ok(())
}
