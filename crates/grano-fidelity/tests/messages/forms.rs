//! The kinds of type that the derive takes.

use std::borrow::Cow;
use std::marker::PhantomData;

use grano::testing::{Network, give};
use grano::{Any, Data, ErrorKind, Object, Ref, Result, Unsaved, Value};
use serde_json::json;

use crate::variants::{arrival, arrives};

#[tokio::test(start_paused = true)]
async fn well_known_types_need_no_mark() -> Result<()> {
    #[derive(Debug, Data)]
    struct Event {
        id: uuid::Uuid,
        at: chrono::DateTime<chrono::Utc>,
        body: Option<serde_json::Value>,
        columns: indexmap::IndexMap<String, u8>,
        by: grano::PublicKey,
    }
    let odd = || chrono::DateTime::UNIX_EPOCH.with_timezone(&chrono::FixedOffset::east_opt(20).unwrap());
    assert_eq!(arrival(odd).await?, None);
    arrives(|| Event {
        id: uuid::Uuid::from_u128(7),
        at: chrono::DateTime::from_timestamp(1_700_000_000, 7).unwrap(),
        body: Some(serde_json::Value::Null),
        columns: [("z".into(), 1), ("a".into(), 2)].into_iter().collect(),
        by: grano::PublicKey([7; 32]),
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn arguments_and_results_may_borrow() -> Result<()> {
    #[derive(Data)]
    struct Outline<'a> {
        title: &'a str,
        note: Cow<'a, str>,
        parts: Vec<Outline<'a>>,
    }
    /// It can be written, though not read.
    #[derive(Data)]
    struct View<'a>(&'a [u32], &'static str);
    struct Book(Vec<u32>);

    #[grano::object]
    impl Book {
        pub fn titles(&self, outline: Outline<'_>) -> String {
            format!("{} {} {}", outline.title, outline.note, outline.parts[0].title)
        }

        pub fn each(&self) -> Vec<&u32> {
            self.0.iter().collect()
        }

        pub fn view(&self) -> View<'_> {
            View(&self.0, "view")
        }
    }

    let network = Network::new();
    let book = network.peer().await.host(Book(vec![1, 2]));
    let parts = vec![Outline { title: "c", note: "".into(), parts: Vec::new() }];
    assert_eq!(book.titles(Outline { title: "a", note: "b".into(), parts }).await?, "a b c");
    assert_eq!(book.each().await?, [1, 2]);
    assert_eq!(book.cast::<Any>().call("view", &[]).await?.to(), Ok(([1, 2], "view".to_owned())));
    Ok(())
}

#[test]
fn a_parameter_must_be_data_only_if_the_type_holds_one() -> Result<()> {
    struct Plain;
    #[derive(Data)]
    struct Page<T, I: Iterator, const N: usize> {
        items: [I::Item; N],
        next: Option<Ref<T>>,
        #[serde(skip)]
        of: PhantomData<T>,
    }
    type Pair = Page<Plain, std::ops::Range<u8>, 2>;
    let page: Pair = Value::of(&Pair { items: [1, 2], next: None, of: PhantomData })?.to()?;
    assert_eq!(page.items, [1, 2]);
    Ok(())
}

#[test]
fn other_languages_spellings_are_read() -> Result<()> {
    #[derive(Debug, PartialEq, Data)]
    #[serde(untagged)]
    enum Size {
        Exact(f64),
        Named(String),
    }
    #[derive(Debug, PartialEq, Data)]
    #[serde(tag = "type", rename_all = "lowercase")]
    enum Shape {
        Circle {
            radius: f32,
        },
        #[serde(other)]
        Unknown,
    }
    #[derive(Debug, PartialEq, Data)]
    #[serde(rename_all = "camelCase")]
    struct Drawing {
        all_shapes: Vec<Shape>,
        #[serde(alias = "width")]
        size: Size,
        note: Option<String>,
    }
    let shapes = json!([{ "radius": 1, "type": "circle" }, { "type": "star", "points": 5 }]);
    let drawing = Value::of(&json!({ "allShapes": shapes, "width": 2, "extra": [null] }))?.to();
    let all_shapes = vec![Shape::Circle { radius: 1.0 }, Shape::Unknown];
    assert_eq!(drawing, Ok(Drawing { all_shapes, size: Size::Exact(2.0), note: None }));
    #[derive(Debug, PartialEq, Data)]
    #[serde(tag = "type", content = "to")]
    enum Step {
        Seek(Option<u8>),
    }
    assert_eq!(Value::of(&json!({ "type": "Seek" }))?.to(), Ok(Step::Seek(None)));
    assert_eq!(Value::Bytes(vec![0, 255].into()).to(), Ok([0u16, 255]));
    Ok(())
}

#[test]
fn a_bad_value_is_named_by_its_fields() -> Result<()> {
    #[derive(Debug, Data)]
    #[serde(deny_unknown_fields)]
    struct Seat {
        row: u8,
    }
    #[derive(Debug, Data)]
    struct Booking {
        seat: Seat,
    }
    for (seat, complaint) in [
        (json!({ "row": 300 }), "`seat`: `row`: expected u8, found 300"),
        (json!({}), "`seat`: missing field `row`"),
        (json!({ "row": 1, "aisle": true }), "`seat`: unknown field `aisle`"),
    ] {
        let error = Value::of(&json!({ "seat": seat }))?.to::<Booking>().unwrap_err();
        assert!(error.message().ends_with(complaint), "{error}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_older_host_ignores_further_arguments_only_if_they_are_none() -> Result<()> {
    struct Old;
    #[grano::object]
    impl Old {
        pub fn append(&self, _line: String) {}
    }
    struct New;
    #[grano::object]
    impl New {
        pub fn append(&self, _line: String, _author: Option<String>, _quiet: Option<()>) {}
    }
    let network = Network::new();
    let (carol, bob) = (network.peer().await, network.peer().await);
    let doc = give(&carol, &carol.host(Old), &bob).await?.cast::<New>();
    doc.append("Ship it.", None, None).await?;
    for call in [doc.append("Ship it.", Some("Bob".to_owned()), None), doc.append("Ship it.", None, Some(()))]
    {
        assert_eq!(call.await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    Ok(())
}

#[test]
fn only_a_type_that_can_hold_references_is_given_to_the_collector() {
    macro_rules! holds {
        ($($field:tt)*) => {{
            #[derive(Data)]
            struct It {
                $($field)*
            }
            #[grano::object]
            impl It {}
            <It as Object>::holds_references()
        }};
    }
    #[derive(Data)]
    enum Tree<T> {
        Leaf(T),
        Fork(Vec<Tree<T>>),
    }
    assert!(!holds!(tree: Tree<u8>, next: Option<Box<It>>, index: Unsaved<Vec<u8>>));
    assert!(holds!(tree: Tree<Ref<It>>));
    assert!(holds!(value: Value));
    assert!(holds!(watchers: Unsaved<Vec<Ref<It>>>));
    assert!(holds!(#[serde(skip)] watchers: Vec<Ref<It>>));
}

#[tokio::test(start_paused = true)]
async fn the_derive_hides_no_name_of_the_program() -> Result<()> {
    #[derive(Debug, PartialEq, Data)]
    struct Page {
        #[serde(default = "start")]
        from: u8,
        #[serde(default = "count")]
        to: u8,
    }
    fn start() -> u8 {
        1
    }
    fn count() -> u8 {
        20
    }
    #[grano::object]
    impl Page {
        pub fn write(&self, line: u8) -> u8 {
            self.from + self.to + line
        }
    }
    let network = Network::new();
    let page = network.peer().await.host(Value::Map(Vec::new()).to::<Page>()?);
    assert_eq!(page.write(100u8).await?, 121);
    Ok(())
}

#[test]
fn a_value_as_deep_as_the_limit_fits_on_a_stack() -> Result<()> {
    #[derive(Debug, PartialEq, Data)]
    #[serde(tag = "type")]
    enum Tagged {
        Next { a: Option<String>, b: Option<u64>, c: Option<[u8; 32]>, next: Option<Box<Untagged>> },
    }
    #[derive(Debug, PartialEq, Data)]
    #[serde(untagged)]
    enum Untagged {
        Next { next: Box<Tagged> },
    }
    let tagged = |next| Tagged::Next { a: None, b: None, c: None, next };
    let deepen = |inner, _| Untagged::Next { next: tagged(Some(Box::new(inner))).into() };
    let deep = (1..grano::MAX_DEPTH / 2).fold(Untagged::Next { next: tagged(None).into() }, deepen);
    assert_eq!(Value::of(&deep)?.to::<Untagged>()?, deep);
    assert!(Value::of(&[deep]).is_err());
    Ok(())
}

#[tokio::test]
async fn a_cycle_through_derived_data_is_freed() -> Result<()> {
    #[derive(Data)]
    enum Edge {
        To(Vec<(u8, Option<Ref<Knot>>)>),
    }
    #[derive(Default, Data)]
    struct Knot {
        edges: std::collections::BTreeMap<u8, Edge>,
        watchers: Unsaved<Vec<Ref<Knot>>>,
        #[trace(skip)]
        alive: Unsaved<Option<tokio::sync::oneshot::Sender<()>>>,
    }
    #[grano::object]
    impl Knot {
        pub fn tie(&mut self, other: Ref<Knot>) {
            self.edges.insert(0, Edge::To(vec![(0, Some(other.clone()))]));
            self.watchers.push(other);
        }
    }
    let node = grano::Node::builder().threads(2).start().await?;
    let (peer, (alive, freed)) = (node.transient_peer(), tokio::sync::oneshot::channel());
    let knot = peer.host(Knot { alive: Unsaved(Some(alive)), ..Knot::default() });
    knot.tie(&knot).await?;
    drop(knot);
    assert!(tokio::time::timeout(std::time::Duration::from_secs(60), freed).await.is_ok());
    Ok(())
}
