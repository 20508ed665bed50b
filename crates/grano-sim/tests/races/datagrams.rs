//! Races of the real transport.

use grano_sim::{Carrier, Climate};

use crate::*;

/// Runs `script` on each of many seeds, since the network draws what is lost and how Mallory meddles.
fn on_datagrams(climate: Climate, script: impl Fn(&mut World, u64)) {
    let climate = Climate { strain: 0.25, ..climate };
    for seed in 0..20 {
        let mut world = World::new(Setup { seed, carrier: Carrier::Datagrams(climate), ..Setup::default() });
        script(&mut world, seed);
        assert_eq!(world.finish(), Vec::<String>::new(), "seed {seed}");
    }
}

fn assert_echoes(world: &mut World, on: HandleId, padding: usize, seconds: f64) {
    let (call, _) = world.post(on, Op::Echo, &[], Manner { padding, ..Manner::default() });
    world.advance(secs(seconds));
    assert_eq!(world.outcome(call), Some(Ok(())));
}

#[test]
fn a_copy_of_an_initiation_that_arrives_first_does_not_take_the_connection() {
    on_datagrams(Climate::default(), |world, _| {
        // She has seen nothing yet, so she races what comes next.
        world.meddle(CAROL.0);
        let object = world.open(ALICE, CAROL);
        assert_echoes(world, object, 20_000, 0.05);
    });
}

#[test]
fn the_stamp_of_an_offer_may_be_echoed_on_the_connection_that_crossed_it() {
    let climate = Climate { loss: 0.1, jitter: secs(0.02), ..Climate::default() };
    on_datagrams(climate, |world, _| {
        let pairs = (0..4).flat_map(|one| (0..4).map(move |other| (Tenant(one, 0), Tenant(other, 0))));
        let objects: Vec<_> = pairs.map(|(holder, host)| world.open(holder, host)).collect();
        world.advance(secs(2.0));
        assert!(
            objects.into_iter().all(|it| !world.cap(it).is_pending() && world.cap(it).failure().is_none())
        );
    });
}

#[test]
fn a_call_is_answered_at_once_after_a_nat_has_changed_its_port() {
    on_datagrams(Climate::default(), |world, _| {
        let object = world.open(ALICE, CAROL);
        for _ in 0..5 {
            assert_echoes(world, object, 0, 0.1);
            world.reset(ALICE.0, CAROL.0);
        }
    });
}

#[test]
fn a_transfer_goes_on_through_a_path_that_shrinks_and_a_meddler() {
    on_datagrams(Climate { loss: 0.01, duplicates: 0.05, ..Climate::default() }, |world, seed| {
        let object = world.open(ALICE, CAROL);
        world.set_mtu(ALICE.0, CAROL.0, 9000);
        let call = world.send(object, Op::Echo, &[], 4 * WINDOW);
        world.advance(secs(0.04 + 0.002 * seed as f64));
        assert!(!world.delivered(call));
        world.set_mtu(ALICE.0, CAROL.0, 1280);
        for node in [ALICE.0, CAROL.0].repeat(100) {
            world.meddle(node);
            world.advance(secs(0.005));
        }
        world.advance(secs(2.0));
        assert!(world.delivered(call));
    });
}

#[test]
fn an_outage_of_four_seconds_breaks_nothing() {
    on_datagrams(Climate { loss: 0.03, ..Climate::default() }, |world, seed| {
        let object = world.open(ALICE, CAROL);
        world.advance(secs(0.006 + 0.3 * seed as f64));
        match seed % 3 {
            0 => world.cut(ALICE.0, CAROL.0, secs(4.0)),
            1 => world.cut(CAROL.0, ALICE.0, secs(4.0)),
            _ => world.pause(CAROL.0, secs(4.0)),
        }
        assert_echoes(world, object, 100_000, 5.5);
    });
}

#[test]
fn a_quiet_link_that_has_just_missed_a_heartbeat_outlasts_an_outage() {
    let outages: [fn(&mut World, Duration); 3] = [
        |world, span| world.cut(ALICE.0, CAROL.0, span),
        |world, span| world.cut(CAROL.0, ALICE.0, span),
        |world, span| world.pause(CAROL.0, span),
    ];
    for (pair, phase) in (0..9).flat_map(|pair| (0..10).map(move |phase| (pair, phase))) {
        let mut world =
            World::new(Setup { carrier: Carrier::Datagrams(Climate::default()), ..Setup::default() });
        let object = world.open(ALICE, CAROL);
        world.set_delay(ALICE.0, CAROL.0, secs(0.3));
        world.set_delay(CAROL.0, ALICE.0, secs(0.3));
        world.advance(secs(8.0 + 0.25 * f64::from(phase)));
        outages[pair / 3](&mut world, secs(2.0));
        world.advance(secs(3.0));
        outages[pair % 3](&mut world, secs(4.0));
        world.advance(secs(16.0));
        assert_echoes(&mut world, object, 0, 1.0);
    }
}
