//! Wrote `d110e4e.backup`, as an example of that commit's `grano`. It does not build with later ones.
//!
//! Each object is saved by one version of a program and then changed by another, as in a rollback.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU32;

use grano::{Fallible, Node, Ref, Table, Trace};
use serde::{Deserialize, Serialize};

macro_rules! version {
    ($module:ident, $name:ident { $($fields:tt)* }, |$it:ident| $edit:expr) => {
        mod $module {
            use super::*;

            #[derive(Default, Serialize, Deserialize, Trace)]
            pub struct $name { $($fields)* }

            #[grano::object]
            impl $name {
                pub fn edit(&mut self) {
                    let $it = self;
                    $edit;
                }
            }
        }
    };
}

#[derive(Default, Serialize, Deserialize, Trace)]
struct Item {
    name: String,
}

#[derive(Default, Serialize, Deserialize, Trace)]
struct PricedItem {
    name: String,
    price: u32,
}

#[derive(Default, Serialize, Deserialize, Trace)]
struct CountedItem {
    name: String,
    #[serde(default)]
    count: u32,
}

#[derive(Default, Serialize, Deserialize, Trace)]
#[serde(tag = "kind")]
enum OldPlan {
    Free,
    #[default]
    #[serde(other)]
    Other,
}

#[derive(Default, Serialize, Deserialize, Trace)]
#[serde(tag = "kind")]
enum NewPlan {
    #[default]
    Free,
    Paid { seats: u8 },
}

struct Listener;

#[grano::object]
impl Listener {}

fn priced(name: &str, price: u32) -> PricedItem {
    PricedItem { name: name.into(), price }
}

fn generated() -> u64 {
    77
}

// Fields, a table and a reference that the second version does not know.
version!(carried_1, Carried { title: String, tags: Vec<String>, comments: Table<u8, String>, listener: Option<Ref<Listener>> }, |it| {
    (it.tags, it.listener) = (vec!["new".into()], Some(Ref::new(Listener)));
    it.comments.insert(1, "Ship it.".into())
});
version!(carried_2, Carried { title: String }, |it| it.title = "Roof".into());

// The same in a list's items and in rows, with a variant and a float's digits.
version!(deep_1, Deep { edits: u8, list: Vec<PricedItem>, rows: Table<u8, PricedItem>, plan: NewPlan, ratio: f64 }, |it| {
    (it.list, it.plan, it.ratio) = (vec![priced("nail", 2)], NewPlan::Paid { seats: 3 }, 0.1);
    it.rows.insert(1, priced("saw", 30))
});
version!(deep_2, Deep { edits: u8, list: Vec<Item>, rows: Table<u8, Item>, plan: OldPlan, ratio: f32 }, |it| {
    it.edits += 1;
    it.rows.get_mut(&1).unwrap().name.push('s')
});

// A renamed field, whose former name the record lists. The second version's default for it is parked.
version!(parked_1, Parked { edits: u8, #[serde(alias = "id")] number: u64 }, |it| it.number = 5);
version!(parked_2, Parked { edits: u8, #[serde(default = "generated")] id: u64 }, |it| it.edits += 1);

// A rename that the record does not list, so both names are stored.
version!(doubled_1, Doubled { edits: u8, name: Option<String> }, |it| it.name = Some("new".into()));
version!(doubled_2, Doubled { edits: u8, title: Option<String> }, |it| it.edits += 1);
version!(clashing_1, Clashing { name: Option<String> }, |it| it.name = Some("new".into()));
version!(clashing_2, Clashing { title: Option<String> }, |it| it.title = Some("old".into()));

// Rows that were not rewritten for a blank default, and a removed field and table.
version!(grown_1, Grown { rows: Table<u8, Item>, fax: String, log: Table<u8, u8> }, |it| {
    (it.rows, it.fax) = ((0..100).map(|key| (key, Item { name: key.to_string() })).collect(), "555".into());
    it.log.insert(1, 1)
});
version!(grown_2, Grown { rows: Table<u8, CountedItem>, fax: String, log: Table<u8, u8> }, |it| {
    it.rows.get_mut(&7).unwrap().count = 1
});

// What is no longer saved state, a key whose fields changed places, and a flattened map.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Trace)]
struct Seat {
    row: u8,
    place: Option<u8>,
}

version!(locked_1, Locked {
    #[trace(skip)] lock: Mutex<Table<Seat, AtomicU32>>,
    #[trace(skip)] count: AtomicU32,
    #[serde(skip)] cache: u8,
    #[serde(default, skip_serializing)] gone: u8,
}, |it| {
    *it.count.get_mut() = 3;
    (1..3).for_each(|row| _ = it.lock.get_mut().unwrap().insert(Seat { row, place: None }, 4.into()))
});
version!(open_1, Open { rows: Table<u8, u8>, #[serde(flatten)] properties: BTreeMap<String, u8> }, |it| {
    it.properties.insert("colour".into(), 2);
    it.rows.insert(1, 1)
});

#[tokio::main]
async fn main() -> Fallible<()> {
    let folder = tempfile::tempdir()?;
    let builder = || Node::builder().data_dir(folder.path().join("data"));
    macro_rules! run {
        ($first:ty $(, $second:ty)?) => {
            let node = builder().saved::<$first>().start().await?;
            node.peer("carol").await?.create("it", <$first>::default()).await?.edit().await?;
            node.shutdown().await;
            $(
                let node = builder().saved::<$second>().start().await?;
                node.peer("carol").await?.load::<$second>("it").await?.edit().await?;
                node.shutdown().await;
            )?
        };
    }
    run!(carried_1::Carried, carried_2::Carried);
    run!(deep_1::Deep, deep_2::Deep);
    run!(parked_1::Parked, parked_2::Parked);
    run!(doubled_1::Doubled, doubled_2::Doubled);
    run!(clashing_1::Clashing, clashing_2::Clashing);
    run!(grown_1::Grown, grown_2::Grown);
    run!(locked_1::Locked);
    run!(open_1::Open);
    let node = builder().start().await?;
    node.peer("carol").await?;
    Ok(node.backup(std::env::args().nth(1).expect("a file to write")).await?)
}
