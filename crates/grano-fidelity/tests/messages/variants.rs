//! Untagged enums inside arguments and results. Those whose variants overlap do not compile unless serde writes them.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Debug;

use grano::testing::{Network, give};
use grano::{Data, ErrorKind, OwnedData, Ref, Reply, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(serde, buffered)]
#[serde(untagged)]
enum Entry {
    Exact(i128),
    Credit(u64),
    Debit(u64),
    Rough(f64),
    Rougher(f64),
    Note { text: String },
    Signed { text: String, by: String },
}

fn note() -> Entry {
    Entry::Note { text: "rent".into() }
}

fn signed() -> Entry {
    Entry::Signed { text: "rent".into(), by: "Alice".into() }
}

pub trait Sample: Debug + OwnedData + Send + Sync + 'static {}
impl<T: Debug + OwnedData + Send + Sync + 'static> Sample for T {}

/// Shows what it is given, and gives out what it holds.
#[derive(grano::Trace)]
struct Desk<T>(#[trace(skip)] fn() -> T);

#[grano::object]
impl<T: Sample> Desk<T> {
    pub fn show(&self, value: T) -> String {
        format!("{value:?}")
    }

    pub fn show_some(&self, values: &[T], value: Option<T>) -> String {
        format!("{values:?} {value:?}")
    }

    pub fn get(&self) -> T {
        self.0()
    }

    pub fn get_some(&self) -> Result<Vec<Option<T>>> {
        Ok(vec![None, Some(self.0())])
    }

    pub fn get_later(&self, waits: bool) -> Reply<T> {
        let value = self.0();
        if waits { Reply::later(async { Ok(value) }) } else { Reply::now(value) }
    }
}

async fn desk<T: Sample>(make: fn() -> T) -> Result<(Network, Ref<Desk<T>>)> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    Ok((network, give(&carol, &carol.host(Desk(make)), &alice).await?))
}

/// What arrives by each way there and back, which must all agree. `None` if they refuse it.
pub async fn arrival<T: Sample>(make: fn() -> T) -> Result<Option<String>> {
    let (_network, desk) = desk(make).await?;
    let Ok(shown) = desk.show(make()).await else {
        let sends = [
            desk.oneway().show(make()),
            desk.oneway().show_some([make()], None),
            desk.oneway().show_some(Vec::new(), Some(make())),
        ];
        assert_eq!(sends.map(|it| it.map_err(|error| error.kind())), [Err(ErrorKind::Invalid); 3]);
        for result in [desk.get().await, desk.get_later(true).await, desk.get_later(false).await] {
            let error = result.unwrap_err();
            assert!(error.kind() == ErrorKind::Failed && error.message().contains("come back"), "{error}");
        }
        desk.get_some().await.unwrap_err();
        return Ok(None);
    };
    assert_eq!(desk.show_some([make()], Some(make())).await?, format!("[{shown}] Some({shown})"));
    for result in [desk.get().await?, desk.get_later(true).await?, desk.get_later(false).await?] {
        assert_eq!(format!("{result:?}"), shown);
    }
    assert_eq!(format!("{:?}", desk.get_some().await?), format!("[None, Some({shown})]"));
    Ok(Some(shown))
}

pub async fn arrives<T: Sample>(make: fn() -> T) -> Result<()> {
    assert_eq!(arrival(make).await?, Some(format!("{:?}", make())));
    Ok(())
}

#[derive(Debug, Data)]
struct Field<T> {
    number: u8,
    value: T,
}

#[derive(Debug, Data)]
struct Newtype<T>(T);

#[derive(Debug, Data)]
#[serde(transparent)]
struct Transparent<T> {
    value: T,
}

#[derive(Debug, Data)]
enum Tree {
    Empty,
    Fork(Vec<Tree>),
    Leaf { value: Entry },
}

#[derive(Debug, Data)]
#[serde(tag = "type")]
enum Tagged<T> {
    Posted { value: T },
}

#[derive(Debug, Data)]
#[serde(tag = "type", content = "content")]
enum Adjacent<T> {
    Posted(T),
}

#[derive(Debug, Data)]
struct Flat<T> {
    id: u8,
    #[serde(flatten)]
    value: T,
}

/// In each place, the first value must arrive and the second be refused.
macro_rules! only_the_first {
    ($first:expr, $second:expr) => {
        only_the_first!($first, $second, |value| [
            value,
            Field { number: 1, value: Some(Box::new(value)) },
            (Newtype(1u8), Transparent { value }),
            HashMap::from([("key".to_owned(), value)]),
            Tree::Fork(vec![Tree::Empty, Tree::Leaf { value }]),
            Tagged::Posted { value: vec![note(), value] },
            Adjacent::Posted(value),
            Flat { id: 1, value: Field { number: 1, value } },
        ])
    };
    ($first:expr, $second:expr, |$entry:ident| [$($place:expr),* $(,)?]) => {{$(
        arrives(|| { let $entry = $first; $place }).await?;
        assert_eq!(arrival(|| { let $entry = $second; $place }).await?, None, "{}", stringify!($place));
    )*}};
}

#[tokio::test(start_paused = true)]
async fn a_variant_that_would_lose_a_field_is_refused_wherever_it_is() -> Result<()> {
    only_the_first!(note(), signed());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_second_of_two_variants_of_one_type_is_refused_wherever_it_is() -> Result<()> {
    only_the_first!(Entry::Credit(5), Entry::Debit(5));
    only_the_first!(Entry::Rough(f64::NAN), Entry::Rougher(f64::NAN), |value| [value]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_second_of_two_flattened_variants_with_the_same_fields_is_refused() -> Result<()> {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Move {
        In { cents: u64 },
        Out { cents: u64 },
    }
    #[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
    #[data(serde, buffered)]
    struct Line {
        #[serde(flatten)]
        value: Move,
    }
    only_the_first!(Move::In { cents: 5 }, Move::Out { cents: 5 }, |value| [Line { value }]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_that_would_turn_into_another_key_is_refused() -> Result<()> {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Data, Serialize, Deserialize)]
    #[data(serde, buffered)]
    #[serde(untagged)]
    enum Key {
        Row { row: u8 },
        Seat { row: u8, seat: u8 },
    }
    arrives(|| BTreeMap::from([(Key::Row { row: 1 }, 1u8), (Key::Row { row: 2 }, 2)])).await?;
    let merged = || BTreeMap::from([(Key::Row { row: 1 }, 1u8), (Key::Seat { row: 1, seat: 2 }, 2)]);
    assert_eq!(arrival(merged).await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_variant_that_holds_nothing_is_refused_in_an_option() -> Result<()> {
    #[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
    #[data(serde, buffered)]
    #[serde(untagged)]
    enum Blank {
        Number(Option<u8>),
        Text(Option<String>),
    }
    assert_eq!(arrival(|| Blank::Text(None)).await?, None);
    Ok(())
}

/// serde cannot read an `i128` there, and goes on to the next variant.
#[tokio::test(start_paused = true)]
async fn a_first_variant_that_would_arrive_as_a_later_one_is_refused() -> Result<()> {
    only_the_first!(Entry::Rough(0.5), Entry::Exact(-9_007_199_254_740_993), |value| [
        value,
        Box::new(value)
    ]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn variants_that_do_not_overlap_all_arrive() -> Result<()> {
    #[derive(Debug, Data)]
    #[serde(untagged)]
    enum Cell {
        Empty,
        Rough(f64),
        Exact(i128),
        Text(String),
        Raw(grano::Bytes),
        Row(Vec<Cell>),
        Signed { text: String, by: String },
        Note { text: String, next: Option<Box<Cell>> },
    }
    arrives(|| {
        Cell::Row(vec![
            Cell::Empty,
            Cell::Rough(1.0),
            Cell::Exact(1),
            Cell::Exact(i128::MIN),
            Cell::Text("rent".into()),
            Cell::Raw("rent".into()),
            Cell::Signed { text: "rent".into(), by: "Alice".into() },
            Cell::Note { text: "rent".into(), next: Some(Cell::Empty.into()) },
        ])
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn what_a_type_drops_on_purpose_is_not_refused() -> Result<()> {
    #[derive(Debug, Data)]
    struct Post {
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        id: Option<u64>,
        #[serde(skip_deserializing)]
        entries: Vec<Entry>,
        #[serde(flatten)]
        rest: Field<u8>,
    }
    let post = || Post { id: Some(7), entries: vec![note()], rest: Field { number: 1, value: 2 } };
    let arrived = Post { id: None, entries: Vec::new(), ..post() };
    assert_eq!(arrival(post).await?, Some(format!("{arrived:?}")));

    arrives(|| Field { number: 1, value: Cow::<Entry>::Borrowed(&Entry::Credit(5)) }).await?;
    arrives(|| Tagged::Posted { value: (Cow::Borrowed("text"), serde_json::json!({ "a": [1, null] })) })
        .await?;
    let (_network, desk) = desk(|| Tagged::Posted { value: HashSet::<u8>::from_iter(0..100) }).await?;
    desk.show(desk.get().await?).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_field_is_left_out_only_if_it_comes_back_the_same() -> Result<()> {
    #[derive(Debug, Data)]
    struct Query {
        #[serde(default = "twenty", skip_serializing_if = "is_usual")]
        limit: Option<u8>,
    }
    fn twenty() -> Option<u8> {
        Some(20)
    }
    fn is_usual(limit: &Option<u8>) -> bool {
        matches!(limit, None | Some(20))
    }
    only_the_first!(Some(20), None, |limit| [Query { limit }]);
    Ok(())
}
