//! The links of a node with a crowd send little into silence, and keep what leases promise all the same.

use grano_sim::{Carrier, Climate};
use grano_vat::Config;

use crate::*;

/// Carol's node has a crowd, and is 100 ms from Alice's.
fn in_a_crowd(seed: u64, script: impl FnOnce(&mut Stage)) {
    let mut configs = vec![Config::default(); 4];
    configs[CAROL.0].eager_links = 0;
    let carrier = Carrier::Datagrams(Climate { loss: 0.01, ..Climate::default() });
    let mut s = Stage::with(Setup { seed, configs, carrier, ..Setup::default() });
    [(ALICE, CAROL), (CAROL, ALICE)].into_iter().for_each(|(from, to)| s.set_delay(from.0, to.0, secs(0.1)));
    // The seeds span two heartbeats.
    s.wait(3.0 + seed as f64 * 0.05);
    script(&mut s);
    assert_eq!(s.finish(), Vec::<String>::new(), "seed {seed}");
}

#[test]
fn both_ends_are_patient_and_outlast_an_outage_of_four_seconds() {
    for seed in 0..100 {
        in_a_crowd(seed, |s| {
            let [alice, carol] = [ALICE, CAROL].map(|it| s.peer(it).unwrap().vat().clone());
            for (own, other) in [(&alice, &carol), (&carol, &alice)] {
                let link = own.links().open_link(&other.key()).unwrap();
                assert!(own.links().status(link).unwrap().is_patient);
            }
            s.harmless_outage(ALICE.0, CAROL.0, secs(4.0));
            s.wait(12.0);
            let object = s.object;
            let call = s.echo(object);
            s.wait(2.0);
            assert_eq!(s.outcome(call), Some(Ok(())), "seed {seed}");
        });
    }
}

#[test]
fn silence_brings_no_more_heartbeats_and_ends_the_link_after_a_lease() {
    in_a_crowd(0, |s| {
        let (before, object) = (s.stats(CAROL.0).batches_sent, s.object);
        s.cut(ALICE.0, CAROL.0, secs(30.0));
        s.wait(11.5);
        assert!(s.stats(CAROL.0).batches_sent - before <= 5);
        s.wait(11.5);
        assert!(s.cap(object).failure().is_some());
    });
}
