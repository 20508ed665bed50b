//! A call that is lost between nodes that say that they are behind. A probe must repair it before a heartbeat would.
//!
//! Other runs notice a missing probe only if the link lapses, and heartbeats and new dials nearly always prevent that.

use std::time::Duration;

use fastrand::Rng;
use grano_vat::Config;

use crate::summary::Summary;
use crate::{Carrier, Climate, Manner, Op, Setup, Tenant, World};

/// Heartbeats are then 5 s apart, and a probe waits for 2 s at most.
const LEASE: Duration = Duration::from_secs(20);
/// That wait, the longest holds of the call, its acknowledgement and its reply, and some slack.
const REPAIRED_WITHIN: Duration = Duration::from_millis(3500);

pub fn play(seed: u64, trace: bool) -> (Vec<String>, Summary) {
    let (mut rng, configs) =
        (Rng::with_seed(seed ^ 0x57a1), vec![Config { lease: LEASE, ..Config::default() }; 2]);
    let carrier = Carrier::Datagrams(Climate { strain: 1.0, ..Climate::default() });
    let mut world = World::new(Setup { seed, configs, carrier, trace, ..Setup::default() });
    let object = world.open(Tenant(0, 0), Tenant(1, 0));
    world.advance(Duration::from_millis(rng.u64(3000..13_000)));
    world.harmless_outage(0, 1, Duration::from_millis(300));
    let (call, _) = world.post(object, Op::Echo, &[], Manner::default());
    world.advance(REPAIRED_WITHIN);
    let late = world.outcome(call).is_none().then(|| "a lost call waited for a heartbeat".to_owned());
    (late.into_iter().chain(world.finish()).collect(), world.summary())
}
