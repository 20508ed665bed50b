//! Untagged enums inside arguments and results.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano::testing::{Network, give};
use grano::{Any, ErrorKind, Ref, Reply, Result};
use serde::{Deserialize, Deserializer, Serialize};

use crate::support::Data;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
enum Entry {
    Exact(i128),
    Credit(u64),
    Debit(u64),
    Rough(f64),
    Note { text: String },
    Signed { text: String, by: String },
}

fn note() -> Entry {
    Entry::Note { text: "rent".into() }
}

fn signed() -> Entry {
    Entry::Signed { text: "rent".into(), by: "Alice".into() }
}

/// Shows what it is given, and gives out what it holds.
#[derive(grano::Trace)]
struct Desk<T>(#[trace(skip)] fn() -> T);

#[grano::object]
impl<T: Data> Desk<T> {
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

async fn desk<T: Data>(make: fn() -> T) -> Result<(Network, Ref<Desk<T>>)> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    Ok((network, give(&carol, &carol.host(Desk(make)), &alice).await?))
}

/// What arrives by each way there and back, which must all agree. `None` if they refuse it.
async fn arrival<T: Data>(make: fn() -> T) -> Result<Option<String>> {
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
            assert!(
                error.kind() == ErrorKind::Failed && error.message().contains("another variant"),
                "{error}"
            );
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

async fn arrives<T: Data>(make: fn() -> T) -> Result<()> {
    assert_eq!(arrival(make).await?, Some(format!("{:?}", make())));
    Ok(())
}

#[derive(Debug, Serialize, Deserialize)]
struct Field<T> {
    number: u8,
    value: T,
}

#[derive(Debug, Serialize, Deserialize)]
struct Newtype<T>(T);

#[derive(Debug, Serialize, Deserialize)]
enum Tree {
    Empty,
    Fork(Vec<Tree>),
    Leaf { value: Entry },
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Posted { value: T },
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type", content = "content")]
enum Adjacent<T> {
    Posted(T),
}

#[derive(Debug, Serialize, Deserialize)]
struct Flat<T> {
    id: u8,
    #[serde(flatten)]
    value: T,
}

/// In each place, the first value must arrive and the second be refused.
macro_rules! only_the_first {
    ($first:expr, $second:expr, |$entry:ident| [$($place:expr),* $(,)?]) => {$(
        arrives(|| { let $entry = $first; $place }).await?;
        assert_eq!(arrival(|| { let $entry = $second; $place }).await?, None, "{}", stringify!($place));
    )*};
}

#[tokio::test(start_paused = true)]
async fn a_variant_that_would_lose_a_field_is_refused_wherever_it_is() -> Result<()> {
    only_the_first!(note(), signed(), |value| [
        value,
        Field { number: 1, value: Some(Box::new(value)) },
        (1u8, String::new(), Mutex::new(value)),
        (Newtype(1u8), value),
        HashMap::from([("key".to_owned(), value)]),
        Tree::Fork(vec![Tree::Empty, Tree::Leaf { value }]),
        Tagged::Posted { value: vec![note(), value] },
        Adjacent::Posted(value),
        Flat { id: 1, value },
    ]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_second_of_two_variants_of_one_type_is_refused() -> Result<()> {
    only_the_first!(Entry::Credit(5), Entry::Debit(5), |value| [
        value,
        Field { number: 1, value },
        Newtype(value),
        BTreeMap::from([(1, vec![value])]),
    ]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_that_would_turn_into_another_key_is_refused() -> Result<()> {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    #[derive(Debug, Serialize, Deserialize)]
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
async fn what_a_type_does_to_itself_on_purpose_is_not_refused() -> Result<()> {
    fn tidy<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
        Ok(Option::<String>::deserialize(from)?.filter(|text| !text.trim().is_empty()))
    }
    #[derive(Debug, Default, Serialize, Deserialize)]
    enum Stage {
        #[default]
        New,
        Done(u8),
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Form {
        #[serde(default, deserialize_with = "tidy", skip_serializing_if = "Option::is_none")]
        name: Option<String>,
        #[serde(skip_deserializing)]
        extras: (Option<Entry>, Vec<Entry>, Stage, serde_json::Value),
        entry: Option<Entry>,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Paging {
        after: Option<u64>,
    }
    let form = || Form {
        name: Some(" ".into()),
        extras: (Some(signed()), vec![signed()], Stage::Done(1), 7.into()),
        entry: Some(note()),
    };
    assert!(arrival(form).await?.is_some());
    assert!(arrival(|| Flat { id: 1, value: None::<Paging> }).await?.is_some());
    arrives(|| Field { number: 1, value: Cow::<Entry>::Borrowed(&Entry::Credit(5)) }).await?;
    arrives(|| Tagged::Posted { value: (Cow::Borrowed("text"), serde_json::json!({ "a": [1, null] })) })
        .await?;

    let (_network, desk) = desk(|| Tagged::Posted { value: HashSet::<u8>::from_iter(0..100) }).await?;
    desk.show(desk.get().await?).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_value_with_no_such_enum_is_not_read_by_its_sender() -> Result<()> {
    static READ: AtomicUsize = AtomicUsize::new(0);
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(from = "u8")]
    struct Counted(u8);
    impl From<u8> for Counted {
        fn from(number: u8) -> Self {
            READ.fetch_add(1, Relaxed);
            Self(number)
        }
    }
    let (_network, desk) =
        desk(|| (1u8, HashMap::from([(2u8, Field { number: 3, value: vec![Counted(4)] })]))).await?;
    desk.show(desk.get().await?).await?;
    assert_eq!(READ.load(Relaxed), 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_result_may_still_be_borrowed_or_only_written() -> Result<()> {
    #[derive(Serialize, Deserialize)]
    struct View<'a>(&'a str);
    #[derive(Serialize, Deserialize)]
    struct Label(&'static str);
    #[derive(Serialize)]
    struct Report(u8);
    struct Book(Vec<Entry>);

    #[grano::object]
    impl Book {
        pub fn first(&self, count: usize) -> &[Entry] {
            &self.0[..count]
        }

        pub fn each(&self, count: usize) -> Vec<&Entry> {
            self.0.iter().take(count).collect()
        }

        pub fn view(&self) -> View<'_> {
            View("view")
        }

        pub fn label(&self) -> Label {
            Label("label")
        }

        pub fn report(&self) -> Reply<Report> {
            Reply::now(Report(1))
        }
    }

    let network = Network::new();
    let peer = network.peer().await;
    let book = peer.host(Book(vec![Entry::Credit(5), Entry::Debit(5)]));
    assert!(book.first(1usize).await.is_ok() && book.each(1usize).await.is_ok());
    assert!(book.first(2usize).await.is_err() && book.each(2usize).await.is_err());
    for method in ["view", "label", "report"] {
        book.clone().cast::<Any>().call(method, &[]).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_field_that_is_dropped_or_filled_in_beside_a_flattened_one_is_not_refused() -> Result<()> {
    #[derive(Debug, Default, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Status {
        #[default]
        New,
        Paid {
            cents: u64,
        },
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Order {
        #[serde(skip_deserializing)]
        status: Status,
        query: Query,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Query {
        #[serde(skip_deserializing)]
        id: Option<u64>,
        #[serde(default = "twenty", skip_serializing_if = "Option::is_none")]
        limit: Option<u8>,
        #[serde(flatten)]
        rest: Field<u8>,
    }
    fn twenty() -> Option<u8> {
        Some(20)
    }
    let order = || Order {
        status: Status::Paid { cents: 1 },
        query: Query { id: Some(7), limit: None, rest: Field { number: 1, value: 2 } },
    };
    assert!(arrival(order).await?.is_some());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_type_that_unwraps_its_errors_is_read_back() -> Result<()> {
    fn unwrapped<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        Ok(u8::deserialize(from).unwrap())
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Sloppy {
        entry: Entry,
        #[serde(deserialize_with = "unwrapped")]
        number: u8,
    }
    assert_eq!(arrival(|| Sloppy { entry: signed(), number: 1 }).await?, None);
    Ok(())
}
