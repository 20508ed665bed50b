//! What calls can carry, and the limits on it.

use std::collections::BTreeMap;

use grano::MAX_DEPTH;
use grano::internals::{Codec, decode};
use grano::{Any, Bytes, ErrorKind, Ref, Value};
use grano_vat::Payload;
use grano_vat::untyped::{AsCap, Encode};
use proptest::prelude::*;

use crate::support::{Doc, pair, trio};

#[derive(Debug, grano::Data)]
struct Bundle {
    by_name: BTreeMap<String, Vec<Option<Ref<Doc>>>>,
    tagged: Tagged,
    untagged: Vec<Untagged>,
    #[serde(flatten)]
    rest: Rest,
}

impl Bundle {
    fn docs(&self) -> impl Iterator<Item = &Ref<Doc>> {
        let Tagged::Attachment { doc, .. } = &self.tagged;
        let untagged = self.untagged.iter().filter_map(|it| match it {
            Untagged::Doc(doc) => Some(doc),
            Untagged::Text(_) => None,
        });
        self.by_name.values().flatten().flatten().chain(untagged).chain([doc, &self.rest.last.1])
    }
}

#[derive(Debug, grano::Data)]
#[serde(tag = "kind")]
enum Tagged {
    Attachment { doc: Ref<Doc>, thumbnail: Vec<u8> },
}

#[derive(Debug, grano::Data)]
#[serde(untagged)]
enum Untagged {
    Doc(Ref<Doc>),
    Text(String),
}

#[derive(Debug, grano::Data)]
struct Rest {
    last: (u8, Ref<Doc>),
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<String>,
}

#[derive(Debug, PartialEq, grano::Data)]
enum Tree {
    Leaf,
    Branch(Box<Tree>),
}

struct Echo;

#[grano::object]
impl Echo {
    pub fn bundle(&self, bundle: Bundle) -> Bundle {
        bundle
    }

    pub fn tree(&self, tree: Tree) -> Tree {
        tree
    }

    pub fn join(&self, owned: Vec<u8>, borrowed: &[u8], shared: Bytes) -> Vec<u8> {
        [&owned, borrowed, &shared].concat()
    }

    pub async fn greet(&self, names: &[String], greeting: Option<&str>) -> String {
        format!("{} {}", greeting.unwrap_or("hello"), names.join(" and "))
    }
}

#[tokio::test]
async fn references_travel_at_any_depth() {
    let (alice, bob, carol) = trio().await;
    let echo = bob.offer(Echo, &alice).await;
    let (own, carols) = (alice.peer.host(Doc::default()), carol.offer(Doc::default(), &alice).await);
    let bundle = Bundle {
        by_name: [("both".into(), vec![Some(own.clone()), None, Some(carols.clone())])].into(),
        tagged: Tagged::Attachment { doc: carols.clone(), thumbnail: vec![1, 200] },
        untagged: vec![Untagged::Text("text".into()), Untagged::Doc(own.clone())],
        rest: Rest { last: (7, carols.fork().await.unwrap()), note: None },
    };
    let echoed = echo.bundle(&bundle).await.unwrap();
    for doc in echoed.docs() {
        doc.resolved().await.unwrap();
    }
    grano::testing::assert_same(Value::of(&echoed).unwrap(), Value::of(&bundle).unwrap());
    assert_eq!(echoed.rest.last.1.append("works").await.unwrap(), 1);
    let value = Value::of(&bundle).unwrap();
    grano::testing::assert_same(Value::of(&value.to::<Bundle>().unwrap()).unwrap(), value);
}

#[tokio::test]
async fn byte_strings_of_megabytes_arrive_whole() {
    let (alice, carol) = pair().await;
    let echo = carol.offer(Echo, &alice).await;
    let large: Vec<u8> = (0..4_000_000u32).map(|at| (at.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
    let joined = echo.join(&large, b"-", Bytes::from(large.clone())).await.unwrap();
    assert!(joined == [&large[..], b"-", &large[..]].concat());

    let spellings = ["a".into(), Value::List(vec![98.into()]), "c".into()];
    grano::testing::assert_same(
        echo.cast::<Any>().call("join", &spellings).await.unwrap(),
        Bytes::from("abc"),
    );
}

#[tokio::test]
async fn bad_arguments_are_named_and_optional_ones_may_be_left_out() {
    let (alice, carol) = pair().await;
    let echo = carol.offer(Echo, &alice).await;
    assert_eq!(echo.greet(["Ann".to_owned()], Some("hi".to_owned())).await.unwrap(), "hi Ann");

    let (echo, names) = (echo.cast::<Any>(), Value::List(vec!["Bob".into()]));
    grano::testing::assert_same(echo.call("greet", std::slice::from_ref(&names)).await.unwrap(), "hello Bob");
    for (arguments, complaint) in [
        (vec![], "Echo.greet: the argument `names` is missing"),
        (vec![names.clone(), 5.into()], "Echo.greet: bad argument `greeting`"),
        (vec![names, Value::Null, 5.into()], "Echo.greet: too many arguments: it takes 2, not 3"),
    ] {
        let error = echo.call("greet", &arguments).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Invalid);
        assert!(error.message().starts_with(complaint), "{error}");
    }
}

#[tokio::test]
async fn nesting_past_the_limit_is_refused_and_the_session_lives() {
    let (alice, carol) = pair().await;
    let echo = carol.offer(Echo, &alice).await;
    let tree = |depth| (0..depth).fold(Tree::Leaf, |inner, _| Tree::Branch(Box::new(inner)));

    let mut deep = Payload::call("tree");
    deep.bytes.extend([b"\x91", &b"\x81\xa6Branch".repeat(500_000)[..], b"\xa4Leaf"].concat());
    for error in
        [echo.as_cap().call(deep).await.err().unwrap(), echo.tree(tree(MAX_DEPTH)).await.unwrap_err()]
    {
        assert_eq!(error.kind(), ErrorKind::Invalid);
        assert!(error.message().contains("nested more than 128 deep"), "{error}");
    }
    // The array of arguments is one level.
    assert_eq!(echo.tree(tree(MAX_DEPTH - 1)).await.unwrap(), tree(MAX_DEPTH - 1));
}

#[tokio::test]
async fn a_reference_cannot_be_made_from_a_number() {
    let (alice, carol) = pair().await;
    let doc = carol.offer(Doc::default(), &alice).await;
    assert!(doc.is_here(&doc).await.unwrap());
    let mut forged = Payload::call("is_here");
    forged.bytes.extend(b"\x91\xd6\x00\x00\x00\x00\x00");
    let error = doc.as_cap().call(forged).await.err().unwrap();
    assert!(error.message().contains("did not come with the message"), "{error}");
}

fn any_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        (any::<i64>(), 0..64).prop_map(|(bits, shift)| Value::from(bits >> shift)),
        any::<u64>().prop_map(Value::from),
        (-1e300..1e300).prop_map(Value::from),
        ".{0,300}".prop_map(Value::from),
        prop::collection::vec(any::<u8>(), 0..300).prop_map(|bytes| Bytes::from(bytes).into()),
    ];
    scalar.prop_recursive(5, 100, 20, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..20).prop_map(Value::List),
            prop::collection::vec((inner.clone(), inner), 0..20).prop_map(Value::Map),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_value_survives_the_wire_and_no_prefix_of_it_decodes(value in any_value(), cut: prop::sample::Index) {
        let mut payload = Codec::encode(&value).unwrap();
        prop_assert_eq!(Value::of(&value).unwrap().equals(&value), Some(true));
        payload.bytes.truncate(cut.index(payload.bytes.len()));
        prop_assert_eq!(decode::<Value>(payload).unwrap_err().kind(), ErrorKind::Invalid);
    }

    #[test]
    fn damaged_bytes_give_a_value_or_an_error(value in any_value(), damage: Vec<(prop::sample::Index, u8)>) {
        let mut payload = Codec::encode(&value).unwrap();
        for (at, byte) in damage {
            *at.get_mut(&mut payload.bytes) = byte;
        }
        match decode::<Value>(payload) {
            Ok(value) => prop_assert!(Value::of(&value).is_ok()),
            Err(error) => prop_assert_eq!(error.kind(), ErrorKind::Invalid),
        }
    }
}

#[test]
fn a_spent_range_is_refused_since_it_would_come_back_with_its_last_item() {
    let mut numbers = 102..=103u8;
    numbers.next();
    assert_eq!(Value::of(&numbers).and_then(|value| value.to()), Ok(103..=103u8));
    numbers.next();
    assert!(Value::of(&numbers).unwrap_err().message().contains("`start..end`"));
}
