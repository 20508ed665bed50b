//! The Syrup codec and locators, against known encodings and generated input.

use grano_ocapn::{
    Locator, SturdyRef,
    syrup::{DecodeError, MAX_DEPTH, MAX_DIGITS, MAX_VALUES, Syrup, decode, decode_prefix},
};
use num_bigint::BigInt;
use proptest::{
    collection::{btree_map, vec},
    prelude::*,
    sample::Index,
};

fn any_syrup() -> impl Strategy<Value = Syrup> {
    let atom = prop_oneof![
        any::<bool>().prop_map(Syrup::Bool),
        any::<i64>().prop_map(Syrup::int),
        vec(any::<u8>(), 0..40).prop_map(|bytes| Syrup::Int(BigInt::from_signed_bytes_be(&bytes))),
        any::<f64>().prop_map(Syrup::Float),
        vec(any::<u8>(), 0..20).prop_map(Syrup::Bytes),
        ".{0,12}".prop_map(Syrup::String),
        ".{0,12}".prop_map(Syrup::symbol),
    ];
    atom.prop_recursive(5, 64, 6, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..6).prop_map(Syrup::List),
            btree_map(".{0,12}", inner.clone(), 0..6).prop_map(Syrup::structure),
            vec(inner.clone(), 0..6).prop_map(|mut members| {
                members.sort_by_key(Syrup::to_bytes);
                members.dedup_by_key(|member| member.to_bytes());
                Syrup::Set(members)
            }),
            (inner.clone(), vec(inner, 0..6)).prop_map(|(label, fields)| Syrup::Record(label.into(), fields)),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn values_survive_the_round_trip(value in any_syrup()) {
        prop_assert_eq!(decode(&value.to_bytes()), Ok(value));
    }

    #[test]
    fn a_stream_is_split_at_the_end_of_a_value(value in any_syrup(), next in any_syrup(), cut: Index) {
        let bytes = value.to_bytes();
        prop_assert_eq!(decode_prefix(&bytes[..cut.index(bytes.len())]), Err(DecodeError::Incomplete));
        prop_assert_eq!(decode_prefix(&[bytes.clone(), next.to_bytes()].concat()), Ok((value, bytes.len())));
    }

    #[test]
    fn damaged_input_is_refused_or_canonical(
        value in any_syrup(),
        edits in vec((any::<Index>(), proptest::sample::select(&b"019+-:\"'[]{}<>#$tfD\xff"[..])), 1..4),
    ) {
        let mut bytes = value.to_bytes();
        for (place, byte) in edits {
            *place.get_mut(&mut bytes) = byte;
        }
        if let Ok((value, length)) = decode_prefix(&bytes) {
            prop_assert_eq!(&value.to_bytes()[..], &bytes[..length]);
        }
    }

    #[test]
    fn sturdy_references_survive_as_text(
        designator in ".{1,20}",
        transport in "[a-z-]{1,10}",
        hints in btree_map(".{0,5}", ".{0,20}", 0..3),
        swiss in vec(any::<u8>(), 1..40),
    ) {
        let sturdy = SturdyRef { peer: Locator { designator, transport, hints }, swiss };
        prop_assert_eq!(sturdy.peer.to_string().parse(), Ok(sturdy.peer.clone()));
        prop_assert_eq!(sturdy.to_string().parse(), Ok(sturdy));
    }
}

#[test]
fn known_encodings() {
    let fields = [("b".to_owned(), Syrup::int(-12)), ("aa".to_owned(), Syrup::Bool(true))];
    let items = vec![Syrup::String("é".into()), Syrup::Bytes(b"xy".into()), Syrup::Float(1.5)];
    let record = Syrup::record("op", [Syrup::structure(fields), Syrup::List(items), Syrup::int(0)]);
    assert_eq!(record.to_bytes(), b"<2'op{2\"aat1\"b12-}[2\"\xc3\xa92:xyD\x3f\xf8\0\0\0\0\0\0]0+>");
    assert_eq!(Syrup::Float(-f64::NAN).to_bytes(), b"D\x7f\xf8\0\0\0\0\0\0");
}

#[test]
fn both_key_orders_are_read_and_kept() {
    for bytes in [b"{2\"aat1\"bf}", b"{1\"bf2\"aat}"] {
        assert_eq!(decode(bytes).unwrap().to_bytes(), bytes);
    }
}

#[test]
fn bad_input_names_its_problem() {
    let cases: [(Vec<u8>, &str); 14] = [
        (b"01+".into(), "leading zero"),
        (b"0-".into(), "negative zero"),
        (b"1\"\xff".into(), "UTF-8"),
        (b"D\x7f\xf8\0\0\0\0\0\x01".into(), "NaN"),
        (b"{1\"bt1\"at}".into(), "out of order"),
        (b"{1\"at1\"at}".into(), "repeated"),
        (b"#tt$".into(), "repeated"),
        (b"<>".into(), "no value"),
        (b" t".into(), "no value"),
        (b"tt".into(), "follow"),
        (b"99999999999999999999999:".into(), "length"),
        (vec![b'['; MAX_DEPTH + 2], "deeply"),
        (vec![b'9'; MAX_DIGITS + 1], "digits"),
        ([vec![b'['], vec![b't'; MAX_VALUES]].concat(), "too many values"),
    ];
    for (input, problem) in cases {
        let error = decode(&input).unwrap_err().to_string();
        assert!(error.contains(problem), "{error} should mention {problem}");
    }
}

#[test]
fn locators_are_read_as_people_paste_them() {
    let sturdy: SturdyRef = " \"OCAPN://a.b.websocket/s/x+y?url=ws://127.0.0.1:1/p\"\r\n".parse().unwrap();
    assert_eq!((&*sturdy.peer.designator, &*sturdy.peer.transport), ("a.b", "websocket"));
    assert_eq!((&*sturdy.swiss, &*sturdy.peer.hints["url"]), (&b"x+y"[..], "ws://127.0.0.1:1/p"));
    assert!(!format!("{sturdy:?}").contains("x+y"));

    for (text, problem) in [
        ("https://a.b/s/x", "ocapn://"),
        ("ocapn://a/s/x", "DESIGNATOR.TRANSPORT"),
        ("ocapn://a.b", "missing"),
        ("ocapn://a.b/x", "path"),
        ("ocapn://a.b/s/x\ny", "line break"),
        ("ocapn://a.b/s/x?url", "NAME=VALUE"),
        ("ocapn://a.b/s/x?u=1&u=2", "twice"),
    ] {
        let error = text.parse::<SturdyRef>().unwrap_err().to_string();
        assert!(error.contains(problem), "{error} should mention {problem}");
    }
}

#[test]
fn a_link_survives_chat_mail_and_markup() {
    let forms = "X. X! X? X: X… [X] (X). **X** _X_ ~~X~~ `X` “X” X) **X**!";
    for link in [
        "ocapn://a.websocket/s/x?url=ws%3A%2F%2Fh%3A1",
        "ocapn://a.websocket/s/x?url=ws://h/",
        "ocapn://a.b/s/x-",
    ] {
        let sturdy: SturdyRef = link.parse().unwrap();
        for form in forms.split(' ').chain(["> X", "> > X", "- X"]) {
            assert_eq!(form.replace('X', link).parse().as_ref(), Ok(&sturdy), "{form}");
        }
    }
    // What could belong to the link stays in it.
    let sturdy: SturdyRef = "ocapn://a.websocket/s/x?url=ws://[::1]".parse().unwrap();
    assert_eq!(sturdy.peer.hints["url"], "ws://[::1]");
    assert_eq!("ocapn://a.b/s/x_".parse::<SturdyRef>().unwrap().swiss, b"x_");
    let dotted = SturdyRef { swiss: b"x.".into(), .."ocapn://a.b/s/x".parse().unwrap() };
    assert_eq!(dotted.to_string().parse(), Ok(dotted));
}
