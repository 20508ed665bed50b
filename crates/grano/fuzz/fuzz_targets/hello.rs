//! Any hellos, replies and raw batches, in any order, leave a node whole.

#![no_main]

use std::time::Duration;

use grano::Contact;
use grano::raw::wire::{self, Hello};
use grano::raw::{Cursor, Payload, Time};
use grano_fuzz::{Host, key};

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
    Batch(&'a [u8]),
    Wait(u16),
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let (host, stranger) = (Host::new(10), key(1).public());
    for step in steps {
        let link = host.core.open_link(&stranger);
        let encode = |greeting| match greeting {
            Greeting::Raw(bytes) => bytes.to_vec(),
            Greeting::Fields { nonce, knows_it, received, stamp, millis, hints } => {
                let ours = link.as_ref().filter(|_| knows_it).map(|link| link.hello());
                let knows =
                    ours.map_or(0, |ours| wire::run::<Hello<'_>>(&ours).next().unwrap().unwrap().nonce);
                let [lease, cert_ttl] = millis.map(|millis| Duration::from_millis(millis.into()));
                let (version, nonce, stamp) = (wire::VERSION, nonce.into(), Time(stamp));
                wire::encode(&Hello { version, nonce, knows, received, stamp, lease, cert_ttl, hints })
            }
        };
        match (step, &link) {
            (Step::Accept(hello), _) => _ = host.core.accept(stranger, &encode(hello)),
            (Step::Dial, _) => {
                let contact = Contact { key: stranger, hints: vec!["stranger:1".into()] };
                drop(host.peers[0].root_of(&contact, stranger).call(Payload::call("echo")));
            }
            (Step::Confirm(reply), Some(link)) => _ = link.confirm(&encode(reply)),
            (Step::Batch(bytes), Some(link)) => _ = link.receive(bytes),
            (Step::Wait(millis), _) => host.wait(Duration::from_millis(millis.into())),
            _ => {}
        }
        host.run();
        let mut cursor = Cursor::default();
        while link.as_ref().is_some_and(|link| link.transmit(&mut cursor).is_some()) {}
    }
    host.assert_recovers();
});
