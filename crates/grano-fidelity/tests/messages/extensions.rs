//! Data never names a reference, whatever it is wrapped in.

use grano::internals::{check_references, decode};
use grano::{Any, Error, OwnedData, Ref, Serde, Value};
use grano_vat::{Cap, Payload};

const NIL: &[u8] = &[0xc0];

fn reference(index: u8) -> Vec<u8> {
    vec![0xd6, 0, 0, 0, 0, index]
}

fn some(inner: &[u8]) -> Vec<u8> {
    [&[0xc7, inner.len() as u8, 6], inner].concat()
}

fn reads<T: OwnedData>(bytes: Vec<u8>) -> bool {
    decode::<T>(Payload { bytes, caps: vec![Cap::broken(Error::failed("private"))] }).is_ok()
}

#[test]
fn no_reader_takes_anything_but_nil_out_of_a_some() {
    assert!(reads::<Value>(some(&some(NIL))));
    assert!(!reads::<Value>(some(&reference(0))));
    assert!(!reads::<Value>(some(&some(&reference(0)))));
    assert!(!reads::<Value>(some(&[NIL, &reference(0)].concat())));

    assert!(reads::<Option<Ref<Any>>>(reference(0)));
    assert!(!reads::<Option<Ref<Any>>>(some(&reference(0))));
    assert!(!reads::<Option<Option<Ref<Any>>>>(some(&some(&reference(0)))));

    assert!(reads::<Serde<Option<Option<u8>>>>(some(NIL)));
    assert!(!reads::<Serde<Option<Option<u8>>>>(some(&[7])));
}

#[test]
fn a_client_names_each_of_its_references_once_and_in_turn() {
    let passes = |first: &[u8], second: &[u8], count| {
        check_references(&[&[0x92], first, second].concat(), count).is_ok()
    };
    assert!(passes(&reference(0), &reference(1), 2));
    assert!(passes(&some(&some(NIL)), &reference(0), 1));
    for count in 0..3 {
        assert!(!passes(&reference(0), &reference(0), count));
        assert!(!passes(&reference(1), &reference(0), count));
        assert!(!passes(&reference(0), &some(&reference(0)), count));
        assert!(!passes(&reference(0), &some(&some(&reference(1))), count));
        assert!(!passes(&reference(0), &[NIL, &reference(0)].concat(), count));
        assert_eq!(passes(&reference(0), NIL, count), count == 1);
    }
}
