//! A real certificate, however it is altered, works only if what its giver signed is intact, and only once.

#![no_main]

use std::collections::BTreeMap;

use grano_fuzz::node::Node;
use grano_vat::wire::{Redemption, decode};
use grano_vat::{Config, Cursor, LinkId, Payload, PublicKey, probe};

/// Joins the links that want it, and carries their batches until all is quiet.
fn settle(nodes: &[Node], cursors: &mut BTreeMap<(PublicKey, LinkId), Cursor>) {
    for _ in 0..6 {
        for (from, to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            from.run();
            let (from, to) = (&from.vat, &to.vat);
            let Some(link) = from.links().open_link(&to.key()) else { continue };
            if !from.links().status(link).unwrap().is_bound {
                let hello = from.links().hello(link).unwrap();
                let reply = to.links().accept(from.key(), &hello).reply;
                from.links().confirm(link, &reply).unwrap();
            }
            let (back, cursor) =
                (to.links().open_link(&from.key()).unwrap(), cursors.entry((from.key(), link)).or_default());
            for batch in std::iter::from_fn(|| from.links().transmit(link, cursor)) {
                to.links().receive(back, &batch.bytes).unwrap();
            }
        }
    }
}

/// The certificate itself, in what [`probe::certify`] makes.
fn signed(bytes: &[u8]) -> Option<&[u8]> {
    let (_place, redemption): ((PublicKey, &str, PublicKey), &[u8]) = decode(bytes).ok()?;
    Some(decode::<Redemption<'_>>(redemption).ok()?.certificate)
}

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, u8, &[u8])| {
    let (flips, cut, tail) = input;
    let (nodes, mut cursors) = ([10, 20, 30].map(|seed| Node::new(seed, Config::default())), BTreeMap::new());
    {
        let [alice, bob, carol] = &nodes;
        let root = alice.peers[0].root_of(&carol.vat.contact(), carol.peers[0].key());
        let object = root.call_for_cap(Payload::call("create"));
        settle(&nodes, &mut cursors);
        let genuine = probe::certify(&object, bob.peers[0].key()).unwrap();

        let mut altered = genuine.clone();
        flips.iter().for_each(|&(at, bits)| altered[usize::from(at) % genuine.len()] ^= bits);
        altered.truncate(genuine.len().saturating_sub(cut.into()));
        altered.extend(tail);
        let [altered_works, genuine_works] = [&altered, &genuine].map(|bytes| {
            let redeemed = probe::redeem(&bob.peers[0], bytes);
            settle(&nodes, &mut cursors);
            !redeemed.is_pending() && redeemed.failure().is_none()
        });
        assert!(!altered_works || signed(&altered) == Some(signed(&genuine).unwrap()));
        assert!(altered_works != genuine_works, "it was spent twice, or burnt by a forgery");
    }
    nodes.into_iter().for_each(Node::assert_recovers);
});
