//! A real certificate, however it is altered, works only if what its giver signed is intact, and only once.

#![no_main]

use std::collections::BTreeMap;

use grano_fuzz::node::{Node, key};
use grano_fuzz::stranger::{Stranger, gate_of, named, out};
use grano_vat::wire::{
    After, Barrier, Certificate, ExportId, MAX_NAMED_GATES, Note, Redemption, Target, decode,
};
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

#[derive(arbitrary::Arbitrary, Debug)]
struct Damage<'a> {
    flips: Vec<(u16, u8)>,
    cut: u8,
    tail: &'a [u8],
}

impl Damage<'_> {
    fn to(&self, genuine: &[u8]) -> Vec<u8> {
        let mut altered = genuine.to_vec();
        self.flips.iter().for_each(|&(at, bits)| altered[usize::from(at) % genuine.len()] ^= bits);
        altered.truncate(genuine.len().saturating_sub(self.cut.into()));
        altered.extend(self.tail);
        altered
    }
}

/// What a certificate asks for on its way out through a membrane.
#[derive(arbitrary::Arbitrary, Debug)]
struct Out {
    more_gates: u8,
    seal: Option<[u8; 16]>,
}

libfuzzer_sys::fuzz_target!(|input: (Option<Out>, Damage<'_>)| match input {
    (None, damage) => between_nodes(&damage),
    (Some(crossing), damage) => with_gates(&crossing, &damage),
});

/// No change takes off a gate or the note, and only the gates that were signed are asked about.
fn with_gates(Out { more_gates, seal }: &Out, damage: &Damage<'_>) {
    let node = Node::new(10, Config::default());
    let [mut giver, mut recipient] = [0, 20].map(|seed| Stranger::connect(&node, seed, 1).unwrap());
    giver.call(Target::Export(ExportId::ROOT), After::Nothing, &Payload::call("create").bytes, &[]);
    giver.send(&node);
    let gates: Vec<_> =
        (0..=u64::from(*more_gates) % MAX_NAMED_GATES as u64).map(|id| gate_of(0, id)).collect();
    let (held, note) = (giver.heard.exports[0], seal.map(|seal| Note { seal, ..Note::default() }));
    let genuine = giver.sign(&Certificate {
        link: giver.nonce,
        export: held.export,
        object: held.object,
        barrier: Barrier::OPEN,
        recipient: key(21).public(),
        gift: 1,
        expiry: giver.echo + node.vat.config().cert_ttl,
        is_shut: false,
        crossing: out(&named(&gates), note.clone()),
    });
    let mut altered = damage.to(&genuine);
    // A much longer one would only end the link.
    altered.truncate(2 * genuine.len());
    for bytes in [&altered, &genuine] {
        recipient.call(Target::Redeem, After::Nothing, bytes, &[]);
        assert!(recipient.send(&node));
    }
    giver.listen(&node);
    assert!(recipient.heard.exports.is_empty(), "it was honoured before its gates' maker had answered");
    assert_eq!((giver.heard.holds.len(), node.vat.link_stats().len()), (gates.len(), 2));

    giver.heard.holds.clone().into_iter().for_each(|hold| giver.open(hold));
    giver.send(&node);
    recipient.listen(&node);
    let [gift] = recipient.heard.exports[..] else { panic!("it was spent twice, or burnt by a forgery") };
    assert_eq!(recipient.heard.notes, Vec::from_iter(note));

    giver.close(giver.heard.holds[gates.len() - 1]);
    giver.send(&node);
    let write = [Payload::call("note").bytes, vec![1]].concat();
    recipient.call(Target::Export(gift.export), After::Nothing, &write, &[]);
    recipient.send(&node);
    assert!(node.kept().notes.is_empty(), "a message passed a closed gate");
    node.assert_recovers();
}

fn between_nodes(damage: &Damage<'_>) {
    let (nodes, mut cursors) = ([10, 20, 30].map(|seed| Node::new(seed, Config::default())), BTreeMap::new());
    {
        let [alice, bob, carol] = &nodes;
        let root = alice.peers[0].root_of(&carol.vat.contact(), carol.peers[0].key());
        let object = root.call_for_cap(Payload::call("create"));
        settle(&nodes, &mut cursors);
        let genuine = probe::certify(&object, bob.peers[0].key()).unwrap();

        let altered = damage.to(&genuine);
        let [altered_works, genuine_works] = [&altered, &genuine].map(|bytes| {
            let redeemed = probe::redeem(&bob.peers[0], bytes);
            settle(&nodes, &mut cursors);
            !redeemed.is_pending() && redeemed.failure().is_none()
        });
        assert!(!altered_works || signed(&altered) == Some(signed(&genuine).unwrap()));
        assert!(altered_works != genuine_works, "it was spent twice, or burnt by a forgery");
    }
    nodes.into_iter().for_each(Node::assert_recovers);
}
