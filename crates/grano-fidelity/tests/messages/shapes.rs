//! Values of every shape that serde has, in each of its representations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::{Bound, Range, RangeInclusive};
use std::time::{Duration, SystemTime};

use grano::Data;
use proptest::collection::{btree_map, vec};
use proptest::option::of;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Unit;

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(serde)]
pub struct Newtype(Option<Box<Newtype>>);

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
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
    Open(Box<Open>),
    Standard(Box<Standard>),
    Wide(Box<Wide<u8>>),
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[serde(tag = "type")]
#[data(ignore_serde)]
pub enum Tagged {
    Some {
        inner: Shape,
    },
    #[serde(rename = "none")]
    None,
    Boxed(Box<Inner>),
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[serde(tag = "type", content = "content")]
#[data(ignore_serde)]
pub enum Adjacent {
    Some(Shape),
    None,
    Pair(u8, Option<u8>),
    Named { number: u8 },
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[serde(untagged)]
#[data(ignore_serde)]
pub enum Untagged {
    Number(u8),
    Some { inner: Shape },
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Flattened {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<Option<u8>>,
    #[serde(flatten)]
    rest: Inner,
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[data(ignore_serde)]
pub struct Inner {
    inner_shape: Shape,
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(serde, buffered)]
pub struct Open {
    id: u8,
    #[serde(flatten)]
    rest: BTreeMap<String, Option<Option<i8>>>,
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Standard {
    time: (Duration, SystemTime),
    ranges: (Range<u8>, RangeInclusive<i8>, Bound<u8>),
    outcome: Result<NonZeroU32, String>,
    lists: ([u8; 3], VecDeque<bool>, BTreeSet<u8>, Box<[u16]>),
    #[serde(with = "serde_bytes")]
    raw: Vec<u8>,
    id: Id<Unit>,
}

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[serde(transparent)]
#[data(ignore_serde)]
pub struct Id<T> {
    number: u32,
    of: PhantomData<T>,
}

/// It has more fields than fit in a map's first byte.
#[derive(Clone, Debug, Default, PartialEq, Data, Serialize, Deserialize)]
#[serde(tag = "kind")]
#[rustfmt::skip]
#[data(ignore_serde)]
pub struct Wide<T> { a: T, b: T, c: T, d: T, e: T, f: T, g: T, h: T, i: T, j: T, k: T, l: T, m: T, n: T, o: T, p: T }

/// Serde cannot read 128 bits inside a tagged, untagged or flattened type, so they are beside the shape.
#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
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
        Just(Shape::Tagged(Tagged::None.into())),
        Just(Shape::Adjacent(Adjacent::None.into())),
        any::<(u8, Option<u8>)>().prop_map(|(one, other)| Shape::Adjacent(Adjacent::Pair(one, other).into())),
        any::<u8>().prop_map(|number| Shape::Adjacent(Adjacent::Named { number }.into())),
        any::<u8>().prop_map(|number| Shape::Untagged(Untagged::Number(number).into())),
        any::<u8>().prop_map(|p| Shape::Wide(Wide { p, ..Wide::default() }.into())),
        btree_map("[j-z]{1,3}", any::<Option<Option<i8>>>(), 0..20)
            .prop_map(|rest| Shape::Open(Open { id: 1, rest }.into())),
        (
            any::<(u32, (Range<u8>, RangeInclusive<i8>, Bound<u8>), Result<NonZeroU32, String>, Vec<u8>)>(),
            any::<([u8; 3], VecDeque<bool>, BTreeSet<u8>)>()
        )
            .prop_map(|((number, ranges, outcome, raw), (array, queue, set))| {
                let age = Duration::from_micros(number.into());
                let (time, id) = ((age, SystemTime::UNIX_EPOCH + age), Id { number, of: PhantomData });
                let lists = (array, queue, set, [number as u16].into());
                Shape::Standard(Standard { time, ranges, outcome, lists, raw, id }.into())
            }),
    ];
    let shape = leaf.prop_recursive(5, 40, 20, |inner| {
        prop_oneof![
            vec(of(inner.clone()), 0..20).prop_map(Shape::List),
            btree_map(any::<(i64, Option<Option<bool>>)>(), inner.clone(), 0..4).prop_map(Shape::Keyed),
            inner.clone().prop_map(|inner| Shape::Tagged(Tagged::Some { inner }.into())),
            inner.clone().prop_map(|inner| Shape::Adjacent(Adjacent::Some(inner).into())),
            inner.clone().prop_map(|inner| Shape::Untagged(Untagged::Some { inner }.into())),
            inner
                .clone()
                .prop_map(|inner_shape| Shape::Tagged(Tagged::Boxed(Inner { inner_shape }.into()).into())),
            (any::<Option<Option<u8>>>(), inner).prop_map(|(note, inner_shape)| Shape::Flattened(
                Flattened { note, rest: Inner { inner_shape } }.into()
            )),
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
