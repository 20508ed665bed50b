//! A move refuses no message of the tenants that stay only because it has taken long. `late` has those that it loses.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Node, Ref, Result};
use grano_vat::untyped::AsCap;
use tokio::time::{sleep, timeout};

use crate::drains::Worker;
use crate::stopping::{Bank, guest_of};

const GAP: Duration = Duration::from_millis(100);
const GRACE: Duration = Duration::from_secs(45);

#[tokio::test(start_paused = true)]
async fn a_neighbour_whose_sends_on_promises_leave_gaps_is_never_refused_and_loses_none() -> Result<()> {
    let (network, moving) = (Network::new(), Worker::default());
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let ((guest, finish_work), dave) = (guest_of(&node), node.transient_peer());
    let directory = give(&carol, &carol.host(Worker::default()), &dave).await?;
    let (guests, mut sent) = (give(&guest, &guest.host(moving.clone()), &dave).await?, 0);
    guest.host(Worker::default()).oneway().work(10_000, Bytes::new())?;
    let sending = async {
        loop {
            directory.find(6000, &guests).oneway().work(0, Bytes::new())?;
            sent += 1;
            sleep(65 * GAP).await;
        }
    };
    tokio::select! {
        biased;
        refused = sending => return refused,
        ended = timeout(GRACE / 3, finish_work()) => ended.expect("the move ends"),
    }
    assert_eq!(moving.done(), sent);
    Ok(())
}

#[tokio::test]
async fn a_drain_loses_no_send_that_a_neighbour_makes_on_a_promise_meanwhile() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let (carol, dave) = (bank.nodes[0].peer("carol").await?, bank.nodes[0].transient_peer());
    let (own, directory) = (carol.host(jobs.clone()), dave.host(Worker::default()));
    let carols = dave.open::<Worker>(carol.mint_for(&own, "jobs").outright().await?.ticket()).await?;
    carol.host(Worker::default()).oneway().work(2000, Bytes::new())?;
    let sending = dave.spawn(async move {
        sleep(15 * GAP).await;
        let found = directory.find(8000, &carols);
        found.oneway().work(0, Bytes::new())?;
        found.await.map(drop)
    });
    bank.nodes[0].drain().await?;
    assert_eq!(jobs.done(), 1, "its promise gave {:?}", sending.await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_a_neighbours_late_send_on_a_slow_promise_and_refuses_nobody() -> Result<()> {
    for seconds in [12, 100] {
        let (network, moving) = (Network::new(), Worker::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let ((guest, finish_work), dave) = (guest_of(&node), node.transient_peer());
        let directory = give(&alice, &alice.host(Worker::default()), &dave).await?;
        let guests = give(&guest, &guest.host(moving.clone()), &dave).await?;
        let (busy, daves) = (guest.host(Worker::default()), dave.host(Worker::default()));
        let busy = give(&guest, &busy, &alice).await?;
        // That keeps it catching up.
        busy.oneway().work(2000, Bytes::new())?;
        sleep(GAP).await;
        let sending = async {
            sleep(5 * GAP).await;
            directory.find(1000 * seconds, &guests).oneway().work(0, Bytes::new())?;
            sleep(25 * GAP).await;
            for _ in 0..10 * (seconds - 3) {
                directory.find(10, &daves).oneway().work(0, Bytes::new())?;
                busy.oneway().work(0, Bytes::new())?;
                sleep(GAP).await;
            }
            Result::<()>::Ok(())
        };
        let outcome = tokio::join!(sending, async {
            finish_work().await;
            moving.done()
        });
        assert_eq!(outcome, (Ok(()), 1), "after {seconds} s");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_that_waits_for_a_third_node_refuses_no_other_nodes_sends_on_promises() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice, bob) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let own = guest.host(jobs.clone());
    let (worker, directory) = (give(&guest, &own, &alice).await?, alice.host(Worker::default()));
    give(&bob, &bob.host(Worker::default()), &guest)
        .await?
        .find(20_000, &own)
        .oneway()
        .work(0, Bytes::new())?;
    let sending = async {
        for _ in 0..190 {
            directory.find(10, &worker).oneway().work(0, Bytes::new())?;
            sleep(GAP).await;
        }
        Ok(())
    };
    let (sent, ()): (Result<()>, ()) = tokio::join!(sending, finish_work());
    assert_eq!((sent, jobs.done()), (Ok(()), 191));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_stays_behind_gets_no_other_hosts_promises_refused() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let (slow, own) = (give(&guest, &guest.host(Worker::default()), &alice).await?, alice.host(jobs.clone()));
    let sending = async {
        for _ in 0..400 {
            // These overlap, so the guest never comes to rest.
            own.find(10, &slow).oneway().find(6000, &slow)?;
            own.find(10, &own).oneway().work(0, Bytes::new())?;
            sleep(GAP).await;
        }
        Ok(())
    };
    let (sent, ()): (Result<()>, ()) = tokio::join!(sending, async {
        sleep(10 * GAP).await;
        finish_work().await
    });
    assert_eq!((sent, jobs.done()), (Ok(()), 400));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_stays_behind_takes_no_sends_on_its_own_answers() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let ((guest, finish_work), own, mut sent) = (guest_of(&node), alice.host(Worker::default()), 0);
    let sending = async {
        loop {
            let worker = give(&guest, &guest.host(jobs.clone()), &alice).await?;
            sent += u32::from(worker.find(10, &worker).oneway().work(6000, Bytes::new()).is_ok());
            own.find(10, &own).oneway().work(0, Bytes::new())?;
            sleep(GAP).await;
        }
    };
    let moving = async {
        sleep(10 * GAP).await;
        // One second until it is refused, and the job that was sent last.
        timeout(Duration::from_secs(8), finish_work()).await.expect("the move ends");
    };
    tokio::select! { biased; refused = sending => return refused, () = moving => {} }
    assert_eq!(jobs.done(), sent);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_new_session_inherits_no_warning_from_one_that_has_been_dropped() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let (slow, dave) = (guest.host(Worker::default()), node.transient_peer());
    // She sends the guest nothing, so no credit keeps her session once it is empty.
    let warned = give(&dave, &give(&guest, &slow, &dave).await?, &alice).await?;
    slow.oneway().work(6000, Bytes::new())?;
    let sending = async {
        sleep(20 * GAP).await;
        assert!(warned.oneway().work(0, Bytes::new()).is_err(), "the guest has stayed behind");
        drop(warned);
        // These are kept, so one of their sessions takes the place of that one as soon as it is free.
        let mut neighbours = Vec::new();
        for _ in 0..100 {
            let neighbour = node.transient_peer();
            let worker = give(&neighbour, &neighbour.host(jobs.clone()), &alice).await?;
            worker.oneway().work(0, Bytes::new())?;
            neighbours.push((neighbour, worker));
            sleep(GAP / 5).await;
        }
        Result::<()>::Ok(())
    };
    tokio::join!(sending, finish_work()).0?;
    assert_eq!(jobs.done(), 100);
    Ok(())
}

#[tokio::test]
async fn a_long_move_refuses_no_neighbour_whose_session_is_slow_for_a_moment() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let backlog = Worker::default();
    let (own, alices, dave) =
        (carol.host(backlog.clone()), alice.host(jobs.clone()), bank.nodes[0].transient_peer());
    let (carols, direct) = (give(&alice, &alices, &carol).await?, give(&alice, &alices, &dave).await?);
    let shelf = carol.host(Shelf(carols));
    let gated = dave.open::<Shelf>(carol.mint_for(&shelf, "shelf").outright().await?.ticket()).take().await?;
    own.oneway().work(16_000, Bytes::new())?;
    let sending = async {
        sleep(140 * GAP).await;
        let (stuck, mut accepted) = (alices.as_cap().pause(), 30);
        for _ in 0..30 {
            direct.oneway().work(0, Bytes::new())?;
            // This one is about to break, and is shut once the move has caught up.
            let sent = gated.oneway().work(0, Bytes::new());
            assert!(sent.is_ok() || backlog.done() == 1, "it was refused before that: {sent:?}");
            accepted += u32::from(sent.is_ok());
            sleep(2 * GAP).await;
        }
        drop(stuck);
        Ok(accepted)
    };
    let ((), accepted) = tokio::try_join!(bank.nodes[0].drain(), sending)?;
    direct.find(0, &direct).await?;
    assert_eq!((jobs.done(), accepted > 30), (accepted, true));
    Ok(())
}

/// Nothing but a hold stops those, so no round of catching up is ever quick.
#[tokio::test(start_paused = true)]
async fn a_move_ends_though_calls_that_pass_sends_on_keep_two_seconds_of_work_queued() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let ((guest, finish_work), relay) = (guest_of(&node), alice.host(Worker::default()));
    let worker = give(&guest, &guest.host(Worker::default()), &alice).await?;
    (0..100).try_for_each(|_| relay.oneway().pass_on(&worker))?;
    let sending = async {
        loop {
            relay.oneway().pass_on(&worker)?;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let moving = async {
        sleep(GAP).await;
        timeout(Duration::from_secs(15), finish_work()).await.expect("the move ends");
    };
    tokio::select! { biased; refused = sending => refused, () = moving => Ok(()) }
}

#[derive(grano::Trace)]
struct Shelf(Ref<Worker>);

#[grano::object]
impl Shelf {
    pub fn take(&self) -> Ref<Worker> {
        self.0.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_gives_up_for_another_tenant_ends_no_loop() -> Result<()> {
    use grano_vat::untyped::Raw;
    for is_stuck in [true, false] {
        let (network, rounds) = (Network::new(), Worker::default());
        let node = network.node(Node::builder()).await?;
        let (tenants, tenure) = ([(); 2].map(|()| node.transient_peer()), grano_vat::Tenure::new());
        tenure.extend(grano_vat::Time::NEVER);
        tenants.iter().for_each(|it| it.raw().keep_for(tenure.clone()));
        tenants[0].host(rounds.clone()).oneway().work_for_ever(100)?;
        if is_stuck {
            tenants[1].host(Worker::default()).oneway().work(60_000, Bytes::new())?;
        }
        let mut drain =
            tenants[0].raw().vat().begin_move(tenure, &tenants.each_ref().map(|it| it.raw().clone()));
        while drain.poll() == grano_vat::Progress::Working {
            sleep(GAP / 5).await;
        }
        assert_eq!(drain.poll() == grano_vat::Progress::GaveUp, is_stuck);
        let before = rounds.done();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(rounds.done() > before, is_stuck);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_neither_awaits_nor_refuses_a_neighbours_sends_on_opens_and_hand_offs_that_lead_elsewhere()
-> Result<()> {
    for is_open in [true, false] {
        let (it, jobs) = (crate::rehoming::Estate::new(2).await?, Worker::default());
        let ((_guest, finish_work), dave) = (guest_of(&it.nodes[0]), it.nodes[0].transient_peer());
        let erin = it.nodes[1].peer("erin").await?;
        let erins = erin.host(jobs.clone());
        let grant = erin.mint_for(&erins, "jobs").outright().await?;
        let alices = give(&erin, &erins, &it.alice).await?;
        let daves = give(&dave, &dave.host(Passer), &it.alice).await?;
        it.network.cut(&dave, &erin);
        let sending = async {
            for _ in 0..35 {
                match is_open {
                    true => dave.open::<Worker>(grant.ticket()).oneway().work(0, Bytes::new())?,
                    false => daves.send_to(&alices).await?,
                }
                sleep(GAP).await;
            }
            it.network.heal();
            Result::<()>::Ok(())
        };
        let moving = async {
            sleep(2 * GAP).await;
            timeout(10 * GAP, finish_work()).await.expect("it waits for none");
        };
        tokio::join!(sending, moving).0?;
        crate::objects::eventually("all have started", async || jobs.done() == 35).await;
    }
    Ok(())
}

struct Passer;

#[grano::object]
impl Passer {
    pub fn send_to(&self, worker: Ref<Worker>) -> Result<()> {
        worker.oneway().work(0, Bytes::new())
    }
}

#[tokio::test]
async fn a_drain_waits_for_a_neighbours_send_on_a_hand_off_that_is_behind_its_gate() -> Result<()> {
    let (it, jobs) = (Bank::new().await?, Worker::default());
    let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].transient_peer());
    let alice = it.network.peer().await;
    let shelf = carol.host(Shelf(give(&alice, &alice.host(jobs.clone()), &carol).await?));
    let shelf = dave.open::<Shelf>(carol.mint_for(&shelf, "shelf").outright().await?.ticket()).await?;
    it.network.cut(&dave, &alice);
    shelf.take().oneway().work(0, Bytes::new())?;
    let healing = async {
        sleep(20 * GAP).await;
        it.network.heal();
    };
    tokio::join!(it.nodes[0].drain(), healing).0?;
    assert_eq!(jobs.done(), 1);
    Ok(())
}

/// Passes each job on, to whichever worker its directory names.
#[derive(grano::Trace)]
struct Dispatcher(Ref<Worker>);

#[grano::object]
impl Dispatcher {
    pub fn dispatch(&self, worker: Ref<Worker>) -> Result<()> {
        self.0.find(500, &worker).oneway().work(0, Bytes::new())
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_ends_and_refuses_nobody_though_a_neighbours_one_way_methods_keep_sending_on_promises()
-> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let ((_guest, finish_work), dave, alices) =
        (guest_of(&node), node.transient_peer(), alice.host(jobs.clone()));
    let directory = give(&alice, &alice.host(Worker::default()), &dave).await?;
    let daves = give(&dave, &dave.host(Dispatcher(directory)), &alice).await?;
    let sending = async {
        for _ in 0..1000 {
            daves.oneway().dispatch(&alices)?;
            sleep(GAP / 10).await;
        }
        Result::<()>::Ok(())
    };
    let moving = async {
        sleep(GAP).await;
        timeout(60 * GAP, finish_work()).await.expect("the move ends");
    };
    tokio::join!(sending, moving).0?;
    crate::objects::eventually("all are done", async || jobs.done() == 1000).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_ends_beside_hand_offs_that_never_come_and_a_neighbours_sends_on_promises() -> Result<()> {
    let network = Network::new();
    let (node, alice, bob) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let ((guest, finish_work), dave) = (guest_of(&node), node.transient_peer());
    let alices = give(&guest, &guest.host(Worker::default()), &alice).await?;
    let daves = dave.host(Worker::default());
    let load = async {
        loop {
            // Each shutting waits for a hand-off that never comes, and meets promises of 2 s.
            grano_vat::probe::certify(alices.as_cap(), bob.key())?;
            _ = daves.find(2000, &daves).oneway().work(0, Bytes::new());
            sleep(25 * GAP).await;
        }
    };
    tokio::select! {
        biased;
        failed = load => failed,
        ended = timeout(GRACE / 4, finish_work()) => ended.map_err(grano::Error::failed),
    }
}
