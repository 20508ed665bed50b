//! A stop or a move loses no one-way message that another node has accepted.

use grano_sim::{Carrier, Climate};
use grano_vat::{Config, Drain, Progress, Tenure};

use crate::*;

/// Carol's neighbour.
const ERIN: Tenant = Tenant(2, 1);

impl Stage {
    fn begin_move(&mut self) -> Drain {
        self.expect_refusals();
        let carol = self.peer(CAROL).unwrap();
        carol.vat().begin_move(Tenure::new(), std::slice::from_ref(&carol))
    }

    fn begin_stop(&mut self) -> Drain {
        self.expect_refusals();
        self.peer(CAROL).unwrap().vat().begin_stop()
    }

    /// Polls for at most that long, with `meanwhile` after each poll. Carol goes as soon as it is done.
    fn drain(&mut self, drain: &mut Drain, seconds: f64, mut meanwhile: impl FnMut(&mut Stage)) -> Progress {
        let end = self.now() + secs(seconds);
        while drain.poll() == Progress::Working && self.now() < end {
            meanwhile(self);
            self.wait(0.01);
        }
        if drain.poll() == Progress::Done {
            self.remove_peer(CAROL);
        }
        drain.poll()
    }

    /// A one-way message, unless it is refused.
    fn try_send(&mut self, on: HandleId, padding: usize) -> Option<MessageId> {
        let message = self.send(on, Op::Echo, &[], padding);
        self.outcome(message).is_none_or(|it| it.is_ok()).then_some(message)
    }

    fn lost(&self, accepted: &[MessageId]) -> usize {
        accepted.iter().filter(|&&it| !self.delivered(it)).count()
    }
}

fn unfinished(drain: &mut Drain) -> usize {
    drain.behind().iter().map(|it| it.messages).sum()
}

#[test]
fn every_accepted_send_starts_under_pauses_long_paths_and_loss() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let carrier = Carrier::Datagrams(Climate { loss: 0.1, ..Climate::default() });
        let (delay, workers) = (Duration::from_millis(rng.u64(1..=300)), rng.usize(1..4));
        stage_in(Setup { seed, carrier, delay, workers, ..Setup::default() }, |s, object| {
            let objects = [object, s.open(BOB, CAROL)];
            while objects.iter().any(|&it| s.cap(it).is_pending()) {
                s.wait(0.1);
            }
            let mut drain = if rng.bool() { s.begin_move() } else { s.begin_stop() };
            let (mut accepted, odds, mut steps) = (Vec::new(), 1 << rng.u32(..6), rng.i32(0..150));
            let mut step = |s: &mut Stage| {
                if rng.u32(..odds) == 0 {
                    let object = objects[rng.usize(..2)];
                    let is_piped = rng.u8(..4) == 0 && s.peer(CAROL).is_some();
                    let on = if is_piped { s.pipeline(object, Op::Create, &[]).1 } else { object };
                    accepted.extend(s.try_send(on, 0));
                }
                steps -= 1;
                if steps == 0 {
                    s.pause(rng.usize(..3), Duration::from_millis(rng.u64(100..=3000)));
                }
            };
            assert_eq!(s.drain(&mut drain, 45.0, &mut step), Progress::Done, "seed {seed}");
            for _ in 0..100 {
                step(s);
                s.wait(0.01);
            }
            s.wait(5.0);
            assert_eq!((s.lost(&accepted), unfinished(&mut drain)), (0, 0), "seed {seed}");
        });
    }
}

#[test]
fn every_accepted_send_starts_though_the_object_is_handed_on_throughout() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let carrier = Carrier::Datagrams(Climate { loss: 0.1, ..Climate::default() });
        let (delay, workers) = (Duration::from_millis(rng.u64(1..=300)), rng.usize(1..4));
        stage_in(Setup { seed, carrier, delay, workers, peers: 6, ..Setup::default() }, |s, object| {
            // Each gets it from an earlier one, on the same node or another.
            let mut holders = vec![ALICE];
            holders.extend([0, 1, 3].into_iter().flat_map(|node| (1..6).map(move |it| Tenant(node, it))));
            rng.shuffle(&mut holders[1..]);
            let paths = Vec::from_iter(holders.windows(2).map(|pair| s.open(pair[0], pair[1])));
            while paths.iter().chain([&object]).any(|&it| s.cap(it).is_pending()) {
                s.wait(0.1);
            }
            let (mut copies, mut given, mut accepted) = (vec![object], 0, Vec::new());
            let (head_start, odds) = (rng.i32(0..100), 1 << rng.u32(..5));
            let mut steps = head_start + rng.i32(1..150);
            let mut step = |s: &mut Stage| {
                let last = copies[copies.len() - 1];
                // A promise that is passed on says nothing of its host.
                let is_settled = !s.cap(last).is_pending() && s.cap(last).failure().is_none();
                if let Some(copy) = s.copy_of(last) {
                    copies.push(copy);
                    accepted.extend(s.try_send(copy, 0));
                } else if given < copies.len().min(paths.len()) && is_settled && rng.u32(..odds) == 0 {
                    s.call(paths[given], Op::Echo, &[last]);
                    given += 1;
                }
                if rng.u32(..4 * odds) == 0 {
                    accepted.extend(s.try_send(copies[rng.usize(..copies.len())], 0));
                }
                steps -= 1;
                if steps == 0 {
                    s.pause(rng.usize(..4), Duration::from_millis(rng.u64(100..=3000)));
                }
            };
            let go_on = |s: &mut Stage, step: &mut dyn FnMut(&mut Stage), count| {
                for _ in 0..count {
                    step(s);
                    s.wait(0.01);
                }
            };
            go_on(s, &mut step, head_start);
            let mut drain = if seed % 2 == 0 { s.begin_move() } else { s.begin_stop() };
            assert_eq!(s.drain(&mut drain, 45.0, &mut step), Progress::Done, "seed {seed}");
            go_on(s, &mut step, 100);
            s.wait(5.0);
            // Her node may have been paused when the drain ended.
            s.remove_peer(CAROL);
            assert_eq!((s.lost(&accepted), unfinished(&mut drain)), (0, 0), "seed {seed}");
        });
    }
}

#[test]
fn a_move_waits_for_sends_that_have_yet_to_leave_their_sender() {
    stage_in(Setup { delay: secs(0.3), ..Setup::default() }, |s, object| {
        s.wait(3.0);
        let accepted: Vec<_> = (0..8 * WINDOW / SMALL).map(|_| s.try_send(object, SMALL).unwrap()).collect();
        let mut drain = s.begin_move();
        assert_eq!(s.drain(&mut drain, 45.0, |_| {}), Progress::Done);
        assert_eq!(s.lost(&accepted), 0);
    });
}

#[test]
fn a_sender_stays_shut_while_its_host_is_paused_and_opens_when_the_move_is_called_off() {
    stage(|s, object| {
        let (poll, _) = s.pipeline(object, Op::Later, &[]);
        let (tenure, carol) = (Tenure::new(), s.peer(CAROL).unwrap());
        let (_save, mut drain) =
            (tenure.errand(), carol.vat().begin_move(tenure, std::slice::from_ref(&carol)));
        s.expect_refusals();
        assert_eq!(s.drain(&mut drain, 0.2, |_| {}), Progress::Working);
        s.pause(2, secs(3.0));
        s.wait(2.9);
        assert_eq!(s.try_send(object, 0), None);
        s.wait(0.2);
        drop(drain);
        s.wait(0.1);
        assert!(s.try_send(object, 0).is_some());
        s.answer(poll, None);
    });
}

#[test]
fn a_dead_holder_delays_a_move_by_a_lease_and_has_nobody_refused_meanwhile() {
    stage(|s, object| {
        s.open(BOB, CAROL);
        s.wait(0.1);
        s.kill(1);
        let mut drain = s.begin_move();
        let send = |s: &mut Stage| assert!(s.try_send(object, 0).is_some());
        assert_eq!(s.drain(&mut drain, 9.0, send), Progress::Working);
        assert_eq!(s.drain(&mut drain, 2.0, |_| {}), Progress::Done);
    });
}

#[test]
fn silence_makes_a_move_give_up_and_a_stop_say_so() {
    for (is_move, outcome) in [(true, Progress::GaveUp), (false, Progress::Done)] {
        let config = Config { grace: secs(1.0), ..Config::default() };
        stage_in(Setup { configs: vec![config; 4], ..Setup::default() }, |s, object| {
            s.cut(0, 2, secs(8.0));
            s.try_send(object, 0).unwrap();
            let mut drain = if is_move { s.begin_move() } else { s.begin_stop() };
            while drain.poll() == Progress::Working {
                s.wait(0.01);
            }
            assert_eq!((drain.poll(), unfinished(&mut drain)), (outcome, 1));
            s.remove_peer(CAROL);
        });
    }
}

#[test]
fn a_stop_or_a_move_waits_for_a_send_on_a_slow_answer() {
    // A large one is not piped, and waits at its sender.
    for (is_move, padding) in [(false, 0), (true, 0), (true, WINDOW)] {
        stage(|s, object| {
            let (question, promise) = s.pipeline(object, Op::Later, &[]);
            let message = s.try_send(promise, padding).unwrap();
            let mut drain = if is_move { s.begin_move() } else { s.begin_stop() };
            assert_eq!(s.drain(&mut drain, 20.0, |_| {}), Progress::Working);
            s.answer(question, None);
            assert_eq!(s.drain(&mut drain, 2.0, |_| {}), Progress::Done);
            assert!(s.delivered(message));
        });
    }
}

#[test]
fn a_stop_counts_a_send_on_an_answer_that_never_comes() {
    stage(|s, object| {
        let (_, promise) = s.pipeline(object, Op::Later, &[]);
        (0..3).for_each(|_| _ = s.try_send(promise, 0).unwrap());
        let mut drain = s.begin_stop();
        while drain.poll() == Progress::Working {
            s.wait(0.1);
        }
        assert_eq!(unfinished(&mut drain), 3);
        s.remove_peer(CAROL);
    });
}

#[test]
fn a_move_waits_for_a_send_on_a_neighbours_answer_that_is_an_object_which_moves() {
    stage_in(Setup { delay: secs(0.1), ..Setup::default() }, |s, object| {
        let desk = s.open(ALICE, ERIN);
        s.wait(1.0);
        s.send(desk, Op::Echo, &[object], 0);
        let (question, promise) = s.pipeline(desk, Op::Later, &[]);
        let message = s.try_send(promise, 0).unwrap();
        s.wait(1.0);
        let (mut drain, erins) = (s.begin_move(), s.copy_of(object));
        assert_eq!(s.drain(&mut drain, 3.0, |_| {}), Progress::Working);
        s.answer(question, erins);
        assert_eq!(s.drain(&mut drain, 10.0, |_| {}), Progress::Done);
        assert!(s.delivered(message));
    });
}

#[test]
fn a_move_ends_though_another_node_keeps_sending_on_a_neighbours_slow_answers() {
    stage(|s, _| {
        let desk = s.open(ALICE, ERIN);
        let (mut questions, mut accepted) = (std::collections::VecDeque::new(), Vec::new());
        let mut step = |s: &mut Stage| {
            let (question, promise) = s.pipeline(desk, Op::Later, &[]);
            accepted.extend(s.try_send(promise, 0));
            questions.push_back(question);
            if questions.len() > 20 {
                s.answer(questions.pop_front().unwrap(), None);
            }
        };
        for _ in 0..30 {
            step(s);
            s.wait(0.01);
        }
        let mut drain = s.begin_move();
        assert_eq!(s.drain(&mut drain, 5.0, step), Progress::Done);
        s.wait(0.1);
        questions.into_iter().for_each(|question| s.answer(question, None));
        s.wait(0.1);
        assert_eq!(s.lost(&accepted), 0);
    });
}

#[test]
fn a_call_that_crosses_the_break_of_its_session_is_known_not_to_have_run() {
    stage(|s, object| {
        let started = s.call(object, Op::Later, &[]);
        s.wait(0.1);
        s.remove_peer(CAROL);
        s.wait(0.001);
        let crossing = s.echo(object);
        s.wait(0.1);
        assert_eq!(
            [started, crossing].map(|it| s.outcome(it)),
            [OutcomeUnknown, NotDelivered].map(|it| Some(Err(it)))
        );
    });
}
