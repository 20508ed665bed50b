//! Random data goes back and forth between two versions of a type, and is compared with a model.
//!
//! The model is the newer type, on which each change of the older code is made too. The older code may refuse a
//! change, unless it is one that `docs/values.md` says it can make. What it accepts must come back as the model has it.

use grano::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};

use crate::support::{Disk, Holder};

#[derive(Clone, Copy, Debug)]
enum Step {
    Count,
    Edit(Place),
    SetRole(Place),
    /// Gives an item another id, so that little or nothing is left to know it by.
    Renumber(Place),
    Add(Place),
    /// Puts a new item in another's place.
    Replace(Place),
    Remove(Place),
    Reverse(Place),
    /// Moves a list's first item to its end.
    Rotate(Place),
    /// Removes the queue's first item, and adds one that the older code takes for equal.
    Advance,
    Move(Place, Place),
    Swap(Place, Place),
}

/// The least id of an item that the older code has made.
const FRESH: u32 = 1 << 20;

/// A part of the board, and a number that picks an item or a key in it.
#[derive(Clone, Copy, Debug)]
struct Place(Part, u8);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Optional,
    List,
    Set,
    Map,
    Rows,
    TaggedList,
    FlatMap,
}

macro_rules! version {
    ($name:ident, item: {$($item:tt)*}, board: {$($board:tt)*}, roles: {$($roles:tt)*}) => {
        mod $name {
            use std::collections::{BTreeMap, HashSet, VecDeque};

            use serde::{Deserialize, Serialize};

            use super::{FRESH, Part, Place, Step};

            #[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
            pub enum Role {
                #[default]
                Reader,
                $($roles)*
                #[serde(other)]
                Other,
            }

            #[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Item {
                /// No two items have the same, since nothing could tell that the older code had swapped them.
                id: u32,
                #[serde(skip_serializing_if = "Option::is_none")]
                size: Option<u8>,
                role: Role,
                $($item)*
            }

            #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
            #[serde(tag = "type")]
            enum Tagged {
                Items { items: Vec<Item>, roles: Vec<Role>, members: HashSet<(u8, Role)> },
            }

            #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
            struct Flat {
                flat: BTreeMap<String, Item>,
            }

            #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
            pub struct Board {
                count: u32,
                optional: Option<Item>,
                list: Vec<Item>,
                queue: VecDeque<Item>,
                set: HashSet<Item>,
                map: BTreeMap<String, Item>,
                rows: grano::Table<String, Item>,
                roles: Vec<Role>,
                members: HashSet<(u8, Role)>,
                tagged: Tagged,
                #[serde(flatten)]
                flat: Flat,
                $($board)*
            }

            impl Board {
                /// Makes all of the steps in one save.
                pub fn change(&mut self, steps: &[Step]) {
                    steps.iter().for_each(|step| self.step(*step));
                }

                fn step(&mut self, step: Step) {
                    self.count += 1;
                    let id = 1000 + self.count;
                    match step {
                        Step::Count => {}
                        Step::Edit(at) => self.edit(at, |item| item.size = item.size.xor(Some(1))),
                        Step::SetRole(at) => self.edit(at, |item| item.role = Role::Reader),
                        Step::Renumber(at) => self.edit(at, |item| item.id = id),
                        Step::Add(at) if self.is_taken(at) => {}
                        Step::Add(at) => self.put(at, Item { id: FRESH + id, ..Item::default() }),
                        // To replace a struct is to edit it.
                        Step::Replace(at) => self.edit(at, |item| {
                            (item.id, item.size, item.role) = (id, None, Role::Reader);
                        }),
                        Step::Remove(at) => _ = self.take(at),
                        Step::Reverse(Place(part, _)) => self.list(part).reverse(),
                        Step::Rotate(Place(part, _)) => {
                            let list = self.list(part);
                            let first = list.len().min(1);
                            list.rotate_left(first);
                        }
                        Step::Advance => {
                            let Item { id, size, role, .. } = self.queue.pop_front().unwrap();
                            self.queue.push_back(Item { id, size, role, ..Item::default() });
                        }
                        // So is putting one there that has nothing unknown.
                        Step::Move(from, to) => {
                            if let Some(item) = self.take(from) {
                                let is_replacing = self.is_taken(to) && item.id >= FRESH;
                                self.put(if is_replacing { from } else { to }, item);
                            }
                        }
                        Step::Swap(one, other) => {
                            let items = [(other, self.take(one)), (one, self.take(other))];
                            items.into_iter().for_each(|(at, item)| item.into_iter().for_each(|it| self.put(at, it)));
                        }
                    }
                }

                fn list(&mut self, part: Part) -> &mut Vec<Item> {
                    let Tagged::Items { items, .. } = &mut self.tagged;
                    if part == Part::TaggedList { items } else { &mut self.list }
                }

                fn is_taken(&self, Place(part, at): Place) -> bool {
                    match part {
                        Part::Optional => self.optional.is_some(),
                        Part::Map => self.map.contains_key(&at.to_string()),
                        Part::FlatMap => self.flat.flat.contains_key(&at.to_string()),
                        Part::Rows => self.rows.contains_key(&at.to_string()),
                        Part::List | Part::TaggedList | Part::Set => false,
                    }
                }

                fn edit(&mut self, at: Place, edit: impl Fn(&mut Item)) {
                    if at.0 == Part::Rows && self.count % 2 == 0 {
                        self.rows.get_mut(&at.1.to_string()).map(edit);
                    } else if let Some(mut item) = self.take(at) {
                        edit(&mut item);
                        self.put(at, item);
                    }
                }

                fn take(&mut self, Place(part, at): Place) -> Option<Item> {
                    match part {
                        Part::Optional => self.optional.take(),
                        Part::Map => self.map.remove(&at.to_string()),
                        Part::FlatMap => self.flat.flat.remove(&at.to_string()),
                        Part::Rows => self.rows.remove(&at.to_string()),
                        Part::Set => self.set.take(&self.set.iter().min_by_key(|item| item.id)?.clone()),
                        Part::List | Part::TaggedList => {
                            let list = self.list(part);
                            (list.len() > at.into()).then(|| list.remove(at.into()))
                        }
                    }
                }

                fn put(&mut self, Place(part, at): Place, item: Item) {
                    match part {
                        Part::Optional => self.optional = Some(item),
                        Part::Map => _ = self.map.insert(at.to_string(), item),
                        Part::FlatMap => _ = self.flat.flat.insert(at.to_string(), item),
                        Part::Rows => _ = self.rows.insert(at.to_string(), item),
                        Part::Set => _ = self.set.insert(item),
                        Part::List | Part::TaggedList => {
                            let list = self.list(part);
                            list.insert(list.len().min(at.into()), item);
                        }
                    }
                }
            }
        }
    };
}

version!(older, item: { mail: Option<u8>, }, board: {}, roles: {});
version!(
    newer,
    item: { #[serde(alias = "mail")] email: Option<u8>, colour: u8, },
    board: { credit: u8, invoices: grano::Table<String, u8> },
    roles: { Owner, Banned, }
);

fn board(random: &mut StdRng) -> newer::Board {
    let role = |random: &mut StdRng| ["Reader", "Owner", "Banned", "Other"][random.random_range(0..4)];
    let mut ids = 0..;
    let mut items = |random: &mut StdRng| -> Vec<Json> {
        let some = |random: &mut StdRng| random.random::<bool>().then(|| random.random_range(0..3));
        (0..random.random_range(1..4))
            .map(|_| {
                json!({
                    "id": ids.next(), "size": some(random), "role": role(random), "email": some(random),
                    "colour": random.random_range(0..3),
                })
            })
            .collect()
    };
    let keyed = |items: Vec<Json>| Json::from_iter((0..).map(|key: u8| key.to_string()).zip(items));
    let roles = |random: &mut StdRng| Vec::from_iter((0..5).map(|_| role(random)));
    let members = |random: &mut StdRng| Vec::from_iter((0..).zip(roles(random)));
    let queue = [items(random), items(random)].concat();
    let board = json!({
        "queue": queue, "count": 0, "optional": items(random)[0], "list": items(random), "set": items(random),
        "map": keyed(items(random)), "rows": keyed(items(random)), "flat": keyed(items(random)),
        "roles": roles(random), "members": members(random), "credit": random.random::<u8>(), "invoices": { "1": 2 },
        "tagged": { "type": "Items", "items": items(random), "roles": roles(random), "members": members(random) },
    });
    serde_json::from_value(board).unwrap()
}

/// One step alone, or a step between an addition and edits of the places that it touches.
fn change(random: &mut StdRng) -> Vec<Step> {
    use Part::*;
    let mut place = || {
        let part = [Optional, List, Set, Map, Rows, TaggedList, FlatMap][random.random_range(0..7)];
        Place(part, random.random_range(0..3))
    };
    let (at, other) = (place(), place());
    let other = if random.random() { other } else { Place(at.0, other.1) };
    let steps = [
        Step::Move(at, other),
        Step::Swap(at, other),
        Step::Remove(at),
        Step::Replace(at),
        Step::Count,
        Step::Edit(at),
        Step::SetRole(at),
        Step::Add(at),
        Step::Reverse(at),
        Step::Rotate(at),
        Step::Advance,
    ];
    if random.random() {
        return vec![*steps.choose(random).unwrap()];
    }
    let edit = [Step::Edit, Step::SetRole, Step::Renumber].choose(random).unwrap();
    let steps = [
        (Step::Add(at), 0.3),
        (*steps[..5].choose(random).unwrap(), 1.0),
        (edit(at), 0.7),
        (edit(other), 0.7),
    ];
    steps.into_iter().filter(|(_, chance)| random.random_bool(*chance)).map(|(step, _)| step).collect()
}

fn may_be_refused(change: &[Step]) -> bool {
    // The part and key of a struct that a step edits in its place.
    let edited = |step: &Step| match *step {
        Step::Edit(at) | Step::SetRole(at) | Step::Renumber(at) | Step::Replace(at) => match at {
            Place(Part::List | Part::TaggedList | Part::Set, _) => None,
            Place(Part::Optional, _) => Some((Part::Optional, 0)),
            Place(part, key) => Some((part, key)),
        },
        _ => None,
    };
    let steps: Vec<_> = change.iter().filter(|step| !matches!(step, Step::Count)).collect();
    match steps[..] {
        [] | [Step::Add(_) | Step::Remove(_) | Step::Reverse(_)] => false,
        // Each struct keeps its id, and no value passes between them.
        [Step::SetRole(_), Step::SetRole(_)] => steps.iter().any(|step| edited(step).is_none()),
        [first, ..] => edited(first).is_none() || steps.iter().any(|step| edited(step) != edited(first)),
    }
}

#[tokio::test]
async fn what_older_code_accepts_comes_back_to_newer_code_as_the_model_has_it() -> Result<()> {
    const BOARDS: u64 = 150;
    let mut disk = Disk::new();
    let carol = disk.start::<Holder<newer::Board>>().await?;
    let mut runs = Vec::new();
    for seed in 0..BOARDS {
        let mut random = StdRng::seed_from_u64(seed);
        let model = board(&mut random);
        carol.create(&seed.to_string(), Holder { value: model.clone() }).await?;
        runs.push((seed.to_string(), random, model, Vec::new()));
    }
    for _ in 0..3 {
        let carol = disk.start::<Holder<older::Board>>().await?;
        let changes = runs.iter_mut().map(async |(key, random, model, made)| {
            for _ in 0..6 {
                let change = change(random);
                let steps = change.clone();
                match Holder::with(&carol, key, move |board: &mut older::Board| board.change(&steps)).await {
                    Ok(()) => {
                        model.change(&change);
                        made.push(change);
                    }
                    Err(error) => assert!(
                        may_be_refused(&change) && error.message().contains("could lose"),
                        "seed {key}: {change:?} after {made:?}: {error}"
                    ),
                }
            }
        });
        futures_util::future::join_all(changes).await;
        let carol = disk.start::<Holder<newer::Board>>().await?;
        for (key, _, model, made) in &runs {
            let found = Holder::with(&carol, key, |board: &mut newer::Board| board.clone()).await?;
            assert_eq!(found, *model, "seed {key}, after {made:?}");
        }
    }
    let long = runs.iter().flat_map(|(.., made)| made).filter(|change| change.len() > 2).count();
    assert!(long > BOARDS as usize, "only {long} changes of several steps were accepted");
    Ok(())
}
