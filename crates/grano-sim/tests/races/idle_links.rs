//! The end of an idle link, crossed by new work.

use grano_sim::{Carrier, Climate, Weather};
use grano_vat::Config;

use crate::*;

const IDLE: f64 = 2.0;
/// The one-way delay between Bob and Carol, which is longer than the steps of a sweep.
const FAR: f64 = 0.1;

/// Bob's node and Carol's have a link that has just become idle. Only `proposer` ends such links soon.
fn with_idle_link(carrier: Carrier, proposer: Tenant, script: impl FnOnce(&mut Stage)) {
    let mut configs = vec![Config::default(); 4];
    configs[proposer.0].idle_link = secs(IDLE);
    let mut s = Stage::with(Setup { configs, carrier, ..Setup::default() });
    [(BOB, CAROL), (CAROL, BOB)].into_iter().for_each(|(from, to)| s.set_delay(from.0, to.0, secs(FAR)));
    let passing = s.open(BOB, CAROL);
    s.wait(1.0);
    s.release(passing);
    while s.stats(proposer.0).sessions > 1 {
        s.wait(0.01);
    }
    script(&mut s);
    assert_eq!(s.finish(), Vec::<String>::new());
}

/// Runs `script` at each moment from before the proposal until after the link's end.
fn around_the_end(script: impl Fn(&mut Stage)) {
    for carrier in [Carrier::Batches(Weather::default()), Carrier::Datagrams(Climate::default())] {
        for proposer in [BOB, CAROL] {
            let mut ended = Vec::new();
            for step in 0..30 {
                with_idle_link(carrier, proposer, |s| {
                    s.wait(IDLE - 0.2 + f64::from(step) * 0.04);
                    script(s);
                    ended.push(s.stats(BOB.0).links_broken);
                });
            }
            assert_eq!((ended[0], ended[29]), (0, 1), "the sweep spans the end");
        }
    }
}

#[test]
fn a_share_that_crosses_the_end_of_an_idle_link_works() {
    around_the_end(|s| {
        let copy = s.share();
        let call = s.echo(copy);
        s.wait(2.0);
        assert_eq!(s.outcome(call), Some(Ok(())));
    });
}

#[test]
fn new_work_from_both_sides_outlives_an_idle_link() {
    around_the_end(|s| {
        let handles = [s.open(BOB, CAROL), s.open(CAROL, BOB)];
        let calls = handles.map(|handle| s.echo(handle));
        s.wait(2.0);
        assert_eq!(calls.map(|call| s.outcome(call)), [Some(Ok(())); 2]);
    });
}

#[test]
fn new_work_outlives_an_idle_link_whose_goodbye_is_lost_in_an_outage() {
    around_the_end(|s| {
        s.harmless_outage(BOB.0, CAROL.0, secs(4.0));
        let handles = [s.open(BOB, CAROL), s.open(CAROL, BOB)];
        let calls = handles.map(|handle| s.echo(handle));
        s.wait(8.0);
        assert_eq!(calls.map(|call| s.outcome(call)), [Some(Ok(())); 2]);
    });
}

#[test]
fn an_idle_link_ends_on_both_sides() {
    with_idle_link(Carrier::Datagrams(Climate::default()), CAROL, |s| {
        s.wait(IDLE + 1.0);
        assert_eq!([BOB, CAROL].map(|it| s.stats(it.0).links), [1, 1], "only those with Alice stay");
    });
}
