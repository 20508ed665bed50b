//! Messages to thousands of objects do not wait for long, even if the path cannot carry them all.

use std::collections::VecDeque;

use grano_sim::{Carrier, Climate};

use crate::*;

/// What promise 4 leaves for a message's wait, if its sender then dies.
const LONGEST_WAIT: f64 = 17.5;

/// Each of that many peers on Alice's node holds objects of each on Carol's, 1,600 in all, over a path of 50 kB/s.
fn crowd(peers: usize) -> (Stage, impl Iterator<Item = HandleId>) {
    let mut s =
        Stage::with(Setup { carrier: Carrier::Datagrams(Climate::default()), peers, ..Setup::default() });
    let open = |n| s.open(Tenant(ALICE.0, n % peers), Tenant(CAROL.0, n / peers % peers));
    let objects: Vec<_> = (0..1600).map(open).collect();
    s.wait(5.0);
    s.squeeze(ALICE.0, CAROL.0, 50_000.0, secs(0.05));
    (s, objects.into_iter().cycle())
}

/// Sends trains of four calls for a tenth of a second. The path carries about ten.
fn send(s: &mut Stage, objects: impl Iterator<Item = HandleId>) -> Vec<MessageId> {
    let manner = Manner { padding: 80, ..Manner::default() };
    let calls = objects.flat_map(|it| [it; 4]).map(|it| s.post(it, Op::Echo, &[], manner).0).collect();
    s.wait(0.1);
    calls
}

fn overload(peers: usize) {
    let ((mut s, mut objects), mut sent) = (crowd(peers), VecDeque::new());
    for tenth in 0..350 {
        sent.push_back(send(&mut s, objects.by_ref().take(if tenth < 200 { 40 } else { 0 })));
        if sent.len() as f64 >= 10.0 * LONGEST_WAIT {
            let is_judged = |call| matches!(s.outcome(call), Some(Ok(()) | Err(ErrorKind::Overloaded)));
            assert!(sent.pop_front().unwrap().into_iter().all(is_judged), "one still waits at {tenth}");
        }
    }
    let object = objects.next().unwrap();
    assert_eq!(s.try_out(object), Ok(()));
    assert_eq!(s.finish(), Vec::<String>::new());
}

#[test]
fn an_overload_that_is_spread_over_many_objects_is_refused_before_they_wait_long() {
    overload(1);
}

#[test]
fn an_overload_that_is_spread_over_many_sessions_is_refused_before_they_wait_long() {
    overload(25);
}

#[test]
fn the_backlog_of_a_short_outage_is_no_overload() {
    let ((mut s, mut objects), mut calls) = (crowd(1), Vec::new());
    s.squeeze(ALICE.0, CAROL.0, 200_000.0, secs(0.05));
    for tenth in 0..120 {
        if tenth == 10 {
            s.cut(ALICE.0, CAROL.0, secs(4.0));
        }
        calls.extend(send(&mut s, objects.by_ref().take(20)));
    }
    s.wait(5.0);
    assert!(calls.into_iter().all(|call| s.outcome(call) == Some(Ok(()))));
    assert_eq!(s.finish(), Vec::<String>::new());
}

#[test]
fn a_burst_at_one_object_gets_no_call_to_another_refused() {
    let (mut s, mut objects) = crowd(1);
    s.squeeze(ALICE.0, CAROL.0, 200_000.0, secs(0.05));
    let (busy, manner) = (objects.next().unwrap(), Manner { padding: 1000, ..Manner::default() });
    let mut calls: Vec<_> = (0..2500).map(|_| s.post(busy, Op::Echo, &[], manner).0).collect();
    s.wait(4.0);
    calls.extend(objects.take(100).map(|it| s.post(it, Op::Echo, &[], Manner::default()).0));
    s.wait(15.0);
    assert_eq!(calls.into_iter().filter(|&call| s.outcome(call) != Some(Ok(()))).count(), 0);
    assert_eq!(s.finish(), Vec::<String>::new());
}
