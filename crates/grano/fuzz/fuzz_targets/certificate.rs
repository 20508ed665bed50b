//! A real certificate, however it is altered, works only if what its gifter signed is intact, and only once.

#![no_main]

use std::collections::BTreeMap;

use grano::raw::{Cursor, Payload, probe};
use grano_fuzz::Host;

/// The signed certificate, from the end: before a flag, the signature, and the length of an empty path.
const SIGNED: std::ops::Range<usize> = 69..69 + 92;

/// Joins the links that want it, and carries their batches until all is quiet.
fn settle(hosts: &[Host], cursors: &mut BTreeMap<u64, Cursor>) {
    for _ in 0..6 {
        for (from, to) in hosts.iter().flat_map(|from| hosts.iter().map(move |to| (from, to))) {
            from.run();
            let Some(link) = from.core.open_link(&to.core.key()) else { continue };
            if !link.is_bound() {
                link.confirm(&to.core.accept(from.core.key(), &link.hello()).reply).unwrap();
            }
            while let Some(batch) = link.transmit(cursors.entry(link.id()).or_default()) {
                to.core.open_link(&from.core.key()).unwrap().receive(&batch).unwrap();
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, u8)>, u8, &[u8])| {
    let (flips, cut, tail) = input;
    let (hosts, mut cursors) = ([10, 20, 30].map(Host::new), BTreeMap::new());
    {
        let [alice, bob, carol] = &hosts;
        let root = alice.peers[0].root_of(&carol.core.contact(), carol.peers[0].key());
        let object = root.call_for_cap(Payload::call("create"));
        settle(&hosts, &mut cursors);
        let genuine = probe::certify(&object, bob.peers[0].key()).unwrap();
        let signed = genuine.len() - SIGNED.end..genuine.len() - SIGNED.start;

        let mut altered = genuine.clone();
        flips.iter().for_each(|&(at, bits)| altered[usize::from(at) % genuine.len()] ^= bits);
        altered.truncate(genuine.len().saturating_sub(cut.into()));
        altered.extend(tail);
        let [altered_works, genuine_works] = [&altered, &genuine].map(|bytes| {
            let redeemed = probe::redeem(&bob.peers[0], bytes);
            settle(&hosts, &mut cursors);
            !redeemed.is_pending() && redeemed.failure().is_none()
        });
        assert!(!altered_works || altered.windows(signed.len()).any(|part| *part == genuine[signed.clone()]));
        assert!(altered_works != genuine_works, "it was spent twice, or burnt by a forgery");
    }
    hosts.into_iter().for_each(Host::assert_recovers);
});
