//! Values of every shape that serde has, in each of its representations.

use grano::Data;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use proptest::collection::{btree_map, vec};
use proptest::option::of;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

#[derive(Clone, Debug, Data)]
pub struct Unit;

#[derive(Clone, Debug, PartialEq, Data, serde::Serialize, serde::Deserialize)]
#[data(serde)]
pub struct Newtype(Option<Box<Newtype>>);

#[derive(Clone, Debug, Data)]
pub enum Shape {
    Unit,
    Marker(Option<Unit>),
    Options(Option<Option<Option<()>>>),
    Chain(Newtype),
    Integers(i8, u8, i64, u64),
    Floats(f32, f64),
    Text(char, String),
    Bytes(grano::Bytes, Vec<u8>),
    Addresses { ip: IpAddr, socket: SocketAddr },
    List(Vec<Option<Shape>>),
    Keyed(BTreeMap<(i64, Option<Option<bool>>), Shape>),
    Tagged(Box<Tagged>),
    Adjacent(Box<Adjacent>),
    Untagged(Box<Untagged>),
    Flattened(Box<Flattened>),
}

#[derive(Clone, Debug, Data)]
#[serde(tag = "type")]
pub enum Tagged {
    Some { inner: Shape },
}

#[derive(Clone, Debug, Data)]
#[serde(tag = "type", content = "content")]
pub enum Adjacent {
    Some(Shape),
}

#[derive(Clone, Debug, Data)]
#[serde(untagged)]
pub enum Untagged {
    Number(u8),
    Some { inner: Shape },
}

#[derive(Clone, Debug, Data)]
pub struct Flattened {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<Option<u8>>,
    #[serde(flatten)]
    rest: Members,
}

#[derive(Clone, Debug, Data)]
pub struct Members {
    members: BTreeMap<String, Shape>,
}

#[derive(Clone, Debug, Data)]
pub struct Sample(Shape, i128, u128);

/// The same ones every time.
pub fn samples(count: usize) -> Vec<Sample> {
    let chain = |length| (0..length).fold(Newtype(None), |inner, _| Newtype(Some(inner.into())));
    let socket = (any::<IpAddr>(), any::<u16>()).prop_map(SocketAddr::from);
    let leaf = prop_oneof![
        Just(Shape::Unit),
        of(Just(Unit)).prop_map(Shape::Marker),
        any::<Option<Option<Option<()>>>>().prop_map(Shape::Options),
        (0..100).prop_map(move |length| Shape::Chain(chain(length))),
        any::<(i8, u8, i64, u64)>().prop_map(|(a, b, c, d)| Shape::Integers(
            a,
            b,
            c >> (b % 64),
            d >> (b % 64)
        )),
        (prop::num::f32::ANY, prop::num::f64::ANY).prop_map(|(small, large)| Shape::Floats(small, large)),
        any::<(char, String)>().prop_map(|(letter, text)| Shape::Text(letter, text)),
        vec(any::<u8>(), 0..300).prop_map(|bytes| Shape::Bytes(bytes.clone().into(), bytes)),
        (any::<IpAddr>(), socket).prop_map(|(ip, socket)| Shape::Addresses { ip, socket }),
    ];
    let shape = leaf.prop_recursive(5, 40, 20, |inner| {
        prop_oneof![
            vec(of(inner.clone()), 0..20).prop_map(Shape::List),
            btree_map(any::<(i64, Option<Option<bool>>)>(), inner.clone(), 0..4).prop_map(Shape::Keyed),
            inner.clone().prop_map(|inner| Shape::Tagged(Tagged::Some { inner }.into())),
            inner.clone().prop_map(|inner| Shape::Adjacent(Adjacent::Some(inner).into())),
            inner.clone().prop_map(|inner| Shape::Untagged(Untagged::Some { inner }.into())),
            (any::<Option<Option<u8>>>(), btree_map("[a-z]{1,3}", inner, 0..20)).prop_map(
                |(note, members)| Shape::Flattened(Flattened { note, rest: Members { members } }.into())
            ),
        ]
    });
    let sample = (shape, any::<(i128, u128)>(), 0..128)
        .prop_map(|(shape, (signed, unsigned), shift)| Sample(shape, signed >> shift, unsigned >> shift));
    let mut runner = TestRunner::deterministic();
    (0..count).map(|_| sample.new_tree(&mut runner).unwrap().current()).collect()
}

#[derive(Clone, Debug, Default, Data)]
pub struct Level(pub Vec<Level>);

impl Level {
    /// The innermost list is empty, and so is no level.
    pub fn nested(depth: usize) -> Self {
        (0..depth).fold(Self::default(), |inner, _| Self(vec![inner]))
    }
}
