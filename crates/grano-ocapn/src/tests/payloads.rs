//! Values to MessagePack and back.

use grano_vat::Payload;
use num_bigint::BigInt;
use proptest::{
    collection::{btree_map, vec},
    prelude::*,
};

use crate::{MAX_MESSAGE, Value, payload};

fn any_value() -> impl Strategy<Value = Value> {
    let atom = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::Bool),
        vec(any::<u8>(), 0..24).prop_map(|bytes| Value::int(BigInt::from_signed_bytes_be(&bytes))),
        any::<f64>().prop_map(Value::Float),
        vec(any::<u8>(), 0..20).prop_map(|bytes| Value::Bytes(bytes.into())),
        ".{0,8}".prop_map(Value::Text),
        ".{0,8}".prop_map(Value::Symbol),
        ".{0,8}".prop_map(Value::Error),
    ];
    atom.prop_recursive(4, 48, 20, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..20).prop_map(Value::List),
            btree_map(".{0,8}", inner.clone(), 0..20).prop_map(|fields| Value::Map(
                fields.into_iter().map(|(key, value)| (key.into(), value)).collect()
            )),
            (".{0,8}", inner).prop_map(|(tag, value)| Value::Tagged(tag, value.into())),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn arguments_survive_the_round_trip(args in vec(any_value(), 0..4)) {
        grano::testing::assert_same(payload::to_args(payload::from_args(args.clone()).unwrap()).unwrap(), args);
    }

    #[test]
    fn any_bytes_are_refused_or_have_a_stable_meaning(bytes in vec(any::<u8>(), 0..40)) {
        if let Ok(value) = payload::to_value(Payload::of_bytes(bytes)) {
            let once = payload::from_value(value).unwrap();
            prop_assert_eq!(payload::from_value(payload::to_value(once.clone()).unwrap()).unwrap().bytes, once.bytes);
        }
    }
}

#[test]
fn what_a_foreign_peer_could_not_read_is_refused_here() {
    let deep = (0..60).fold(Value::Null, |inner, _| Value::Tagged("t".into(), inner.into()));
    let cases = [
        (deep, "deeply"),
        (Value::List(vec![Value::Null; 1 << 19]), "too large"),
        (Value::Bytes(vec![0; MAX_MESSAGE].into()), "too large"),
        (Value::int(BigInt::from(10).pow(1024)), "integer"),
        (Value::Some(Value::Null.into()), "Some"),
        (Value::Map(vec![("twice".into(), Value::Null); 2]), "all different"),
        (Value::Sturdy(grano::Sturdy("t".into())), "malformed"),
    ];
    for (value, words) in cases {
        let error = payload::to_value(payload::from_value(value).unwrap()).unwrap_err();
        assert!(error.message().contains(words), "{error} should mention {words}");
    }
}
