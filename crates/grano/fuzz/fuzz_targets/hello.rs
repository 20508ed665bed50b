//! Any hellos, replies and raw packets, in any order, leave a node whole.

#![no_main]

use std::time::Duration;

use grano_fuzz::node::{Node, key};
use grano_vat::wire::{Features, Hello};
use grano_vat::{Config, Contact, Cursor, Payload, Time};

#[derive(arbitrary::Arbitrary, Debug)]
enum Greeting<'a> {
    Raw(&'a [u8]),
    Fields { nonce: u8, knows_it: bool, received: u64, stamp: u64, millis: [u16; 2], hints: &'a str },
}

#[derive(arbitrary::Arbitrary, Debug)]
enum Step<'a> {
    Accept(Greeting<'a>),
    Dial,
    Confirm(Greeting<'a>),
    Packet(&'a [u8]),
    Wait(u16),
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let (node, stranger) = (Node::new(10, Config::default()), key(1).public());
    for step in steps {
        let link = node.vat.links().open_link(&stranger);
        let encode = |greeting| match greeting {
            Greeting::Raw(bytes) => bytes.to_vec(),
            Greeting::Fields { nonce, knows_it, received, stamp, millis, hints } => {
                let ours = link.filter(|_| knows_it).and_then(|link| node.vat.links().hello(link));
                let knows = ours.map_or(0, |ours| Hello::parse(&ours).unwrap().nonce);
                let [lease, cert_ttl] = millis.map(|millis| Duration::from_millis(millis.into()));
                let (nonce, stamp) = (nonce.into(), Time(stamp));
                Hello {
                    nonce,
                    knows,
                    received,
                    stamp,
                    lease,
                    cert_ttl,
                    hints,
                    process: None,
                    took_flight: false,
                    asks_patience: false,
                    pass: None,
                    return_after: None,
                    upload_window: 8,
                    features: Features::KNOWN,
                }
                .to_bytes()
            }
        };
        match (step, link) {
            (Step::Accept(hello), _) => {
                let hello = encode(hello);
                Hello::parse(&node.vat.links().accept(stranger, &hello).reply).unwrap();
            }
            (Step::Dial, _) => {
                let contact = Contact { key: stranger, hints: vec!["stranger:1".into()] };
                drop(node.peers[0].root_of(&contact, stranger).call(Payload::call("echo")));
            }
            (Step::Confirm(reply), Some(link)) => {
                let reply = encode(reply);
                _ = node.vat.links().confirm(link, &reply);
            }
            (Step::Packet(bytes), Some(link)) => _ = node.vat.links().receive(link, bytes),
            (Step::Wait(millis), _) => node.wait(Duration::from_millis(millis.into())),
            _ => {}
        }
        node.run();
        let mut cursor = Cursor::default();
        while link.is_some_and(|link| node.vat.links().transmit(link, &mut cursor).is_some()) {}
    }
    node.assert_recovers();
});
