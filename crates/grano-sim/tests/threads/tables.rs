//! What two threads might both spend, export, admit or free.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano_vat::{Call, Cap, Method, Payload, Servant, probe, turn};

use crate::*;

/// Two threads have the same certificate. One is held up until its expiry has passed, whatever it has checked.
#[test]
fn single_use_a_thread_that_is_held_up_spends_no_certificate_that_has_expired() {
    needs(&[Rule::ExpiryAtSpending, Rule::CheckExpiry, Rule::SpendOnce], || {
        for is_node_paused in [false, true] {
            let send = |world: &mut World, object| {
                open(world, BOB, CAROL);
                let bob = world.peer(BOB).unwrap();
                let certificate = probe::certify(&world.cap(object), bob.key()).unwrap();
                world.advance(secs(28.0));
                [(); 2].map(|()| probe::redeem(&bob, &certificate))
            };
            at_every_interlude(CAROL, send, |world, _, copies| {
                match is_node_paused {
                    true => world.only_read(CAROL.0, secs(3.5)),
                    // The host forgets the gift that it has spent.
                    false => world.advance(secs(8.0)),
                }
                let spent = world.stats(CAROL.0).certificates_redeemed;
                release(world, CAROL);
                let working = copies.iter().filter(|copy| copy.failure().is_none()).count();
                assert!(spent <= 1 && working == spent, "{working} work, and {spent} were spent in time");
            });
        }
    });
}

#[test]
fn identity_an_object_that_two_links_send_at_once_has_one_export_on_each() {
    needs(&[Rule::OneExport], || {
        let send = |world: &mut World, desk| {
            let own = world.host(CAROL);
            let alices = fetch(world, desk, own);
            // So that the object has another slot on his link.
            let [bobs_desk, _] = [(); 2].map(|()| open(world, BOB, CAROL));
            (own, bobs_desk, [alices, world.pipeline(alices, Op::This, &[]).1])
        };
        at_every_interlude(CAROL, send, |world, _, (own, bobs_desk, alices)| {
            world.read_on(CAROL.0, SECOND);
            let bobs = [FIRST, SECOND].map(|worker| as_worker(worker, || fetch(world, bobs_desk, own)));
            release(world, CAROL);
            for copies in [alices, bobs] {
                let [one, other] = copies.map(|copy| probe::export_id(&world.cap(copy)).unwrap());
                assert_eq!(one, other);
            }
        });
    });
}

#[test]
fn budget_two_workers_do_not_each_admit_a_whole_quota() {
    needs(&[Rule::SumEveryWorker], || {
        let mut setup = Setup::default();
        setup.configs[ALICE.0].quotas.questions = 20;
        stage_in(setup, |world, carols| {
            world.expect_refusals();
            let bobs = open(world, ALICE, BOB);
            let turns = [(FIRST, carols), (SECOND, bobs)].into_iter().cycle().take(60);
            // A call with a promise is admitted by the worker that makes it.
            let calls: Vec<_> = turns
                .map(|(worker, on)| as_worker(worker, || world.pipeline(on, Op::Later, &[]).0))
                .collect();
            world.advance(secs(0.5));
            assert_eq!(calls.iter().filter(|&&call| world.delivered(call)).count(), 20);
        });
    });
}

/// A plain call is admitted by its link's owner, whoever makes it.
#[test]
fn budget_nor_do_the_owners_of_two_links() {
    for callers in [[FIRST, SECOND], [SECOND, FIRST]] {
        needs(&[Rule::SumEveryWorker], || {
            let mut setup = Setup::default();
            setup.configs[ALICE.0].quotas.questions = 20;
            stage_in(setup, |world, carols| {
                world.expect_refusals();
                let bobs = open(world, ALICE, BOB);
                world.share_links(ALICE.0, SECOND);
                let turns = callers.into_iter().zip([carols, bobs]).cycle().take(60);
                let calls: Vec<_> =
                    turns.map(|(worker, on)| as_worker(worker, || world.call(on, Op::Later, &[]))).collect();
                world.advance(secs(0.5));
                assert_eq!(calls.iter().filter(|&&call| world.delivered(call)).count(), 20);
            });
        });
    }
}

/// Once it has been called it holds itself, so only the collector of cycles frees it.
struct Knot {
    itself: Option<Cap>,
    calls: Arc<AtomicUsize>,
}

impl Servant for Knot {
    fn method(&self, name: &str) -> Option<Method> {
        Some(Method { index: u32::from(name == "make"), exclusive: true, is_async: false })
    }

    fn call_mut(&mut self, Call { method, responder, .. }: Call) {
        if method == 1 {
            let knot = Knot { itself: None, calls: self.calls.clone() };
            responder.reply(Ok(Payload::of_cap(turn::peer().unwrap().host(Box::new(knot)))));
        } else {
            self.itself = turn::this();
            self.calls.fetch_add(1, Relaxed);
        }
    }

    fn holds_references(&self) -> bool {
        true
    }

    fn trace(&self, visit: &mut dyn FnMut(&Cap)) {
        self.itself.iter().for_each(visit);
    }
}

#[test]
fn cycles_the_collector_empties_no_object_whose_export_goes_while_a_thread_has_its_message() {
    let send = |world: &mut World, _| {
        let (host, calls) = (world.peer(Tenant(CAROL.0, 1)).unwrap(), Arc::<AtomicUsize>::default());
        host.set_root(host.host(Box::new(Knot { itself: None, calls: calls.clone() })));
        let root = world.peer(ALICE).unwrap().root_of(&host.vat().contact(), host.key());
        let knot = root.call_for_cap(Payload::call("make"));
        knot.send(Payload::call("tie")).unwrap();
        world.advance(secs(0.5));
        knot.send(Payload::call("tie")).unwrap();
        (knot, calls)
    };
    at_every_interlude(CAROL, send, |world, _, (knot, calls)| {
        drop(knot);
        world.read_on(CAROL.0, SECOND);
        world.advance(secs(60.0));
        release(world, CAROL);
        world.advance(secs(60.0));
        // The root is the other holder.
        assert_eq!((calls.load(Relaxed), Arc::strong_count(&calls)), (2, 2));
    });
}
