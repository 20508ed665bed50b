//! A link's credit keeps its host's backlog short, and holds up only those who have used it up.

use std::time::Duration;

use grano_vat::{Config, Payload};

use crate::assert_served;
use crate::net::{GATEWAY, HOST};
use crate::stage::{Callers, FITS, Manner, Stage};

/// These methods are about sixty times as slow as plain ones, so the pool is that much smaller.
fn stage(tenants: usize) -> Stage {
    Stage::with(tenants, &Config { credit_pool: 256, ..Config::default() })
}

/// About how many messages wait at the host.
fn backlog(stage: &Stage) -> usize {
    let bytes: usize = stage.tenants.iter().map(|it| it.stats().inbox_bytes).sum();
    bytes / Payload::call("work").cost()
}

/// Runs for so many tenths of a second, and returns the longest backlog.
fn longest_backlog(stage: &mut Stage, tenths: usize, groups: &mut [(&mut Callers, f64)]) -> usize {
    let step = |_| {
        stage.run(0.1, groups);
        backlog(stage)
    };
    (0..tenths).map(step).max().unwrap()
}

#[test]
fn a_flood_waits_at_its_senders_and_only_the_heavy_are_refused() {
    for times in [2., 5.] {
        let mut stage = stage(10);
        let mut heavy = stage.callers(GATEWAY, 10, 3, Manner::Call);
        let mut light = stage.callers(GATEWAY, 50, 1, Manner::Call);
        let mut shares = stage.callers(GATEWAY, 5, 4, Manner::Share);
        let groups = &mut [(&mut heavy, times), (&mut light, 0.05), (&mut shares, 0.01)];
        let longest = longest_backlog(&mut stage, 80, groups);
        assert!(longest < FITS as usize / 4, "at {times} times, {longest} waited at the host");
        assert!(heavy.refused() > 0);
        assert_served(&light, 100);
        assert_served(&shares, 50);
        let served = (heavy.served() + light.served() + shares.served()) as f64;
        assert!(served > 0.95 * 8. * FITS, "at {times} times, it served {served}");

        stage.run(1., &mut [(&mut heavy, 0.5)]);
        heavy.forget();
        stage.run(1., &mut [(&mut heavy, 0.5)]);
        assert_served(&heavy, 20);
    }
}

#[test]
fn a_share_takes_its_givers_waiting_messages_along() {
    let mut stage = stage(10);
    let mut calls = stage.callers(GATEWAY, 10, 10, Manner::Call);
    let mut shares = Callers::of(calls.objects.clone(), Manner::Share);
    stage.run(4., &mut [(&mut calls, 2.)]);
    stage.run(4., &mut [(&mut calls, 2.), (&mut shares, 0.02)]);
    assert!(calls.p99() > Duration::from_millis(200));
    assert_served(&shares, 50);
}

#[test]
fn tenants_that_start_nothing_do_not_keep_their_links_credit() {
    for stalled in [1, 8] {
        let mut stage = stage(stalled + 1);
        let [mut floods, mut others] = [(); 2].map(|()| stage.callers(GATEWAY, 5, 2, Manner::Call));
        floods.objects.remove(0);
        others.objects.truncate(1);
        stage.tenants[1..].iter().for_each(|it| it.throttle(Some(0.)));
        stage.run(1., &mut [(&mut floods, 1.), (&mut others, 0.5)]);
        assert_eq!(others.refused(), 0);
        others.forget();
        stage.run(4., &mut [(&mut floods, 1.), (&mut others, 0.5)]);
        assert_served(&others, 20);
        assert!(others.served() as f64 > 0.45 * 4. * FITS, "it served {}", others.served());
    }
}

/// Each save holds the object for a millisecond, as a method does that waits for a later message.
#[test]
fn nor_does_a_busy_object() {
    let mut stage = stage(1);
    let [saves, mut others] = [Manner::Save, Manner::Call].map(|it| stage.callers(GATEWAY, 1, 1, it));
    (0..3000).for_each(|_| stage.issue(&saves));
    stage.run(2., &mut [(&mut others, 0.5)]);
    assert!(saves.served() < 2100);
    assert_served(&others, 20);
}

#[test]
fn a_flooded_object_that_was_busy_once_goes_on_using_its_links_credit() {
    let mut stage = stage(1);
    let mut calls = stage.callers(GATEWAY, 1, 1, Manner::Call);
    let save = Callers::of(calls.objects.clone(), Manner::Save);
    stage.run(0.3, &mut [(&mut calls, 2.)]);
    stage.issue(&save);
    stage.run(1., &mut [(&mut calls, 2.)]);
    assert_eq!(save.served(), 1);
    let longest = longest_backlog(&mut stage, 30, &mut [(&mut calls, 2.)]);
    assert!(longest < FITS as usize / 10, "{longest} waited at the host");
}

#[test]
fn a_caller_who_awaits_ready_is_not_refused_by_her_link() {
    let mut stage = stage(10);
    let mut greedy = stage.callers(GATEWAY, 10, 20, Manner::Call);
    let mut polite = Callers::of(greedy.objects.clone(), Manner::Polite);
    stage.run(6., &mut [(&mut greedy, 3.), (&mut polite, 0.2)]);
    assert!(greedy.refused() > 0 && polite.served() > 1000, "she got {} in", polite.served());
    assert_eq!(polite.refused(), 0);
}

#[test]
fn a_link_refuses_no_burst_and_nothing_after_an_outage_or_a_dip() {
    let mut stage = stage(10);
    let mut calls = stage.callers(GATEWAY, 20, 3, Manner::Call);
    stage.run(2., &mut [(&mut calls, 0.5)]);
    (0..12_000).for_each(|_| stage.issue(&calls));
    for (seconds, cut_off, stolen) in
        [(10., None, 0.), (4., Some(HOST), 0.), (8., None, 0.), (3., None, 0.75), (4., None, 0.)]
    {
        (stage.cut_off, stage.stolen) = (cut_off, stolen);
        stage.run(seconds, &mut [(&mut calls, 0.5)]);
        assert_eq!(calls.refused(), 0, "with {cut_off:?} cut off and {stolen} stolen");
    }
}
