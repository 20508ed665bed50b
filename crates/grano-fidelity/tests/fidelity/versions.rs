//! Two versions of a program take turns with one object.

use grano::Result;
use serde_json::{Value as Json, json};

use crate::support::Disk;

/// Declares `Account` and its parts, each with the fields that are common and those given.
macro_rules! version {
    ($name:ident, account: {$($account:tt)*}, item: {$($item:tt)*}, states: {$($states:tt)*}) => {
        pub mod $name {
            use std::collections::{BTreeMap, HashSet};

            use grano::Table;
            use serde::{Deserialize, Serialize};

            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Account {
                name: String,
                first: Item,
                second: Option<Item>,
                list: Vec<Item>,
                set: HashSet<Item>,
                map: BTreeMap<String, Item>,
                event: Option<Event>,
                rows: Table<String, Item>,
                state: Option<State>,
                $($account)*
            }

            #[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Item {
                size: u32,
                $($item)*
            }

            #[derive(Serialize, Deserialize)]
            #[serde(tag = "type")]
            enum Event {
                Opened { item: Item },
            }

            #[derive(Serialize, Deserialize)]
            enum State {
                $($states)*
                #[serde(other)]
                Unknown,
            }

            #[grano::object]
            impl Account {
                pub fn show(&self) -> String {
                    serde_json::to_string(self).unwrap()
                }

                pub fn change(&mut self, what: &str) {
                    let new = || serde_json::from_str::<Item>(r#"{ "size": 50 }"#).unwrap();
                    match what {
                        "rename" => self.name += "!",
                        "grow first" => self.first.size += 10,
                        "grow in map" => self.map.get_mut("a").unwrap().size += 10,
                        "grow in event" => self.event.iter_mut().for_each(|Event::Opened { item }| item.size += 10),
                        "grow row" => self.rows.get_mut("a").unwrap().size += 10,
                        "add to list" => self.list.insert(0, new()),
                        "add row" => _ = self.rows.insert("new".into(), new()),
                        "reverse list" => self.list.reverse(),
                        "remove from list" => _ = self.list.pop(),
                        "remove from set" => self.set.retain(|item| item.size == 23),
                        "remove row" => _ = self.rows.remove("b"),
                        "grow in list" => self.list[0].size += 10,
                        "swap" => std::mem::swap(&mut self.first, self.second.as_mut().unwrap()),
                        "move row" => {
                            let item = self.rows.remove("a").unwrap();
                            self.rows.insert("moved".into(), item);
                        }
                        "move to list" => self.list.extend(self.rows.remove("a")),
                        "rebuild table" => self.rows = self.rows.clone(),
                        other => panic!("no change is called {other}"),
                    }
                }
            }
        }
    };
}

version!(older, account: {}, item: {}, states: {});
version!(newer, account: { credit: u64, invoices: Table<u32, u64> }, item: { colour: String }, states: { Frozen, });
version!(
    renamed,
    account: { #[serde(alias = "credit")] balance: u64, invoices: Table<u32, u64> },
    item: { #[serde(alias = "colour")] color: String },
    states: { #[serde(alias = "Frozen")] Locked, }
);
version!(
    retiring,
    account: { #[serde(skip_serializing)] credit: u64, #[serde(skip_serializing)] invoices: Table<u32, u64> },
    item: { #[serde(skip_serializing)] colour: String },
    states: { Frozen, }
);

fn item(size: u32) -> Json {
    json!({ "size": size, "colour": format!("colour {size}") })
}

fn account() -> Json {
    json!({
        "name": "main", "credit": 500, "invoices": { "1": 10, "2": 20 }, "state": "Frozen",
        "first": item(1), "second": item(2), "list": [item(3), item(4)], "map": { "a": item(5) },
        "event": { "type": "Opened", "item": item(6) }, "rows": { "a": item(7), "b": item(8) },
        "set": Vec::from_iter((20..30).map(item)),
    })
}

async fn saved_by_newer() -> Result<Disk> {
    let mut disk = Disk::new();
    disk.create(serde_json::from_value::<newer::Account>(account()).unwrap()).await?;
    Ok(disk)
}

async fn seen_by_newer(disk: &mut Disk) -> Result<Json> {
    let mut seen: Json =
        serde_json::from_str(&disk.restart::<newer::Account>().await?.show().await?).unwrap();
    seen["set"].as_array_mut().unwrap().sort_by_key(|item| item["size"].as_u64());
    Ok(seen)
}

#[tokio::test]
async fn older_code_keeps_the_fields_and_tables_of_newer_code_at_any_depth() -> Result<()> {
    let mut disk = saved_by_newer().await?;
    let older = disk.restart::<older::Account>().await?;
    for change in ["rename", "grow first", "grow in map", "grow in event", "grow row", "grow row"] {
        older.change(change).await?;
    }
    let older = disk.restart::<older::Account>().await?;
    for change in
        ["reverse list", "add to list", "remove from list", "remove from set", "add row", "remove row"]
    {
        older.change(change).await?;
    }
    let (mut expected, added) = (account(), json!({ "size": 50, "colour": "" }));
    expected["name"] = "main!".into();
    for (path, size) in [("/first", 11), ("/map/a", 15), ("/event/item", 16), ("/rows/a", 27)] {
        expected.pointer_mut(path).unwrap()["size"] = size.into();
    }
    expected["list"] = json!([added, item(4)]);
    expected["set"] = json!([item(23)]);
    expected["rows"] = json!({ "a": expected["rows"]["a"], "new": added });
    assert_eq!(seen_by_newer(&mut disk).await?, expected);
    Ok(())
}

#[tokio::test]
async fn older_code_is_refused_a_change_that_could_lose_or_misplace_a_field() -> Result<()> {
    let mut disk = saved_by_newer().await?;
    let carol = disk.start::<older::Account>().await?;
    for change in ["grow in list", "swap", "move row", "move to list", "rebuild table"] {
        let outcome = carol.load::<older::Account>("it").await?.change(change).await;
        assert!(outcome.expect_err(change).message().contains("\"colour\""));
    }
    assert_eq!(seen_by_newer(&mut disk).await?, account());
    Ok(())
}

#[tokio::test]
async fn a_renamed_or_retired_field_holds_nothing_up() -> Result<()> {
    const CHANGES: [&str; 4] = ["grow in list", "swap", "move row", "rebuild table"];
    let mut disk = saved_by_newer().await?;
    let account = disk.restart::<renamed::Account>().await?;
    for change in CHANGES {
        account.change(change).await?;
    }
    let seen: Json = serde_json::from_str(&disk.restart::<renamed::Account>().await?.show().await?).unwrap();
    assert_eq!((&seen["balance"], &seen["state"]), (&json!(500), &json!("Locked")));
    assert_eq!(seen["rows"]["moved"], json!({ "size": 7, "color": "colour 7" }));

    let mut disk = saved_by_newer().await?;
    let account = disk.restart::<retiring::Account>().await?;
    for change in CHANGES {
        account.change(change).await?;
    }
    let seen = seen_by_newer(&mut disk).await?;
    assert_eq!(
        (&seen["credit"], &seen["invoices"], &seen["first"]["colour"]),
        (&json!(0), &json!({}), &json!(""))
    );
    Ok(())
}

#[tokio::test]
async fn a_row_is_found_after_its_key_gains_a_field() -> Result<()> {
    macro_rules! index {
        ($name:ident, $($field:tt)*) => {
            mod $name {
                #[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
                #[serde(default)]
                pub struct Key {
                    id: u8,
                    $($field)*
                }

                #[derive(Default, serde::Serialize, serde::Deserialize)]
                pub struct Index(grano::Table<Key, u8>);

                #[grano::object]
                impl Index {
                    pub fn set(&mut self, id: u8, value: Option<u8>) -> Vec<u8> {
                        let mut key = Key::default();
                        key.id += id;
                        match value {
                            Some(value) => self.0.insert(key, value),
                            None => self.0.remove(&key),
                        };
                        self.0.values().copied().collect()
                    }
                }
            }
        };
    }
    index!(narrow,);
    index!(wide, region: u8);

    let mut disk = Disk::new();
    let index = disk.create(narrow::Index::default()).await?;
    for id in 1..=3 {
        index.set(id, Some(id)).await?;
    }
    let index = disk.restart::<wide::Index>().await?;
    index.set(1, None).await?;
    index.set(2, Some(20)).await?;
    assert_eq!(disk.restart::<narrow::Index>().await?.set(2, Some(21)).await?, [21, 3]);
    assert_eq!(disk.restart::<wide::Index>().await?.set(9, None).await?, [21, 3]);
    Ok(())
}

/// Declares an `Account` that has only these fields.
macro_rules! account {
    ($name:ident { $($fields:tt)* }) => {
        mod $name {
            #[derive(Default, serde::Serialize, serde::Deserialize)]
            pub struct Account {
                $($fields)*
            }

            #[grano::object]
            impl Account {
                pub fn show(&mut self) -> String {
                    serde_json::to_string(self).unwrap()
                }
            }
        }
    };
}

#[tokio::test]
async fn a_table_survives_code_that_gathers_unknown_fields_in_a_map() -> Result<()> {
    account!(gathering {
        #[serde(default)]
        added: u8,
        #[serde(flatten)]
        rest: serde_json::Value
    });
    let mut disk = saved_by_newer().await?;
    disk.restart::<gathering::Account>().await?.show().await?;
    assert_eq!(seen_by_newer(&mut disk).await?, account());
    Ok(())
}

#[tokio::test]
async fn a_default_that_was_made_up_at_a_load_is_kept_by_the_next_save() -> Result<()> {
    account!(bare {});
    account!(numbered {
        #[serde(default = "rand::random")]
        id: u64
    });
    let mut disk = Disk::new();
    disk.create(bare::Account::default()).await?;
    let shown = disk.restart::<numbered::Account>().await?.show().await?;
    assert_eq!(disk.restart::<numbered::Account>().await?.show().await?, shown);
    Ok(())
}
