//! Older code meets sets and maps whose items or keys it understands only in part.

use std::collections::{BTreeMap, BTreeSet};

use grano::Result;
use serde::{Deserialize, Serialize};

use crate::support::Disk;

/// Declares a `Board` whose `Key` and `Colour` have these fields and variants too.
macro_rules! version {
    ($name:ident, key: {$($key:tt)*}, colours: {$($colours:tt)*}) => {
        mod $name {
            use std::collections::{BTreeMap, BTreeSet};

            use serde::{Deserialize, Serialize};

            #[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Key {
                pub id: u8,
                $($key)*
            }

            #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
            pub enum Colour {
                Red,
                $($colours)*
                #[serde(other)]
                Unknown,
            }

            #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
            #[serde(tag = "type")]
            pub enum Tagged {
                Red,
                $($colours)*
                #[serde(other)]
                Unknown,
            }

            #[derive(Debug, Serialize, Deserialize)]
            pub enum Part {
                Keys(BTreeSet<Key>),
                ByKey(BTreeMap<Key, u8>),
                Colours(BTreeSet<Colour>),
                TaggedColours(BTreeSet<Tagged>),
                ByColour(BTreeMap<Colour, u8>),
                Named(BTreeMap<u8, Colour>),
            }

            #[derive(Debug, Default, Serialize, Deserialize)]
            pub struct Board {
                pub count: u8,
                pub field: Option<Part>,
                pub rows: grano::Table<u8, (u8, Part)>,
            }

            #[grano::object]
            impl Board {
                pub fn show(&self) -> String {
                    format!("{self:?}")
                }

                pub fn touch(&mut self) {}

                /// Changes something beside the part, wherever that is.
                pub fn count(&mut self) {
                    *self.rows.get_mut(&0).map_or(&mut self.count, |row| &mut row.0) += 1;
                }

                pub fn renumber(&mut self) {
                    if let Some(Part::Named(colours)) = &mut self.field {
                        let colour = colours.remove(&1).unwrap();
                        colours.insert(2, colour);
                    }
                }
            }
        }
    };
}

version!(older, key: {}, colours: {});
version!(newer, key: { pub region: u8 }, colours: { Green, Blue, });
version!(
    renamed,
    key: { #[serde(alias = "region")] pub zone: u8 },
    colours: { #[serde(alias = "Green")] Lime, #[serde(alias = "Blue")] Navy, }
);
version!(retiring, key: { #[serde(skip_serializing)] pub region: u8 }, colours: { Green, Blue, });

/// Each part as a field, and as a row.
fn boards() -> impl Iterator<Item = newer::Board> {
    use newer::{Board, Colour::*, Key, Part, Tagged};
    let parts = || {
        [
            Part::Keys([1, 2].map(|region| Key { id: 1, region }).into()),
            Part::ByKey([(Key { id: 1, region: 2 }, 3)].into()),
            Part::Colours([Red, Green, Blue].into()),
            Part::TaggedColours([Tagged::Green, Tagged::Blue].into()),
            Part::ByColour([(Red, 1), (Green, 2)].into()),
        ]
    };
    let fields = parts().map(|part| Board { field: Some(part), ..Board::default() });
    let rows = parts().map(|part| Board { rows: [(0, (0, part))].into_iter().collect(), ..Board::default() });
    fields.into_iter().chain(rows)
}

#[tokio::test]
async fn older_code_is_refused_a_change_that_would_merge_items_or_alter_keys() -> Result<()> {
    for board in boards() {
        let mut disk = Disk::new();
        let shown = disk.create(board).await?.show().await?;
        let older = disk.restart::<older::Board>().await?;
        older.touch().await?;
        assert!(older.count().await.expect_err(&shown).message().contains("could lose"));
        assert_eq!(disk.restart::<newer::Board>().await?.show().await?, shown);
    }
    Ok(())
}

#[tokio::test]
async fn a_renamed_or_retired_part_of_a_key_holds_nothing_up() -> Result<()> {
    for board in boards() {
        let mut disk = Disk::new();
        disk.create(board).await?;
        disk.restart::<renamed::Board>().await?.count().await?;
    }
    let mut disk = Disk::new();
    let field = Some(newer::Part::ByKey([(newer::Key { id: 1, region: 2 }, 3)].into()));
    disk.create(newer::Board { field, ..Default::default() }).await?;
    disk.restart::<retiring::Board>().await?.count().await
}

#[tokio::test]
async fn older_code_is_refused_the_move_of_a_variant_that_it_does_not_know() -> Result<()> {
    let mut disk = Disk::new();
    let field = Some(newer::Part::Named([(1, newer::Colour::Green)].into()));
    let shown = disk.create(newer::Board { field, ..Default::default() }).await?.show().await?;
    let error = disk.restart::<older::Board>().await?.renumber().await.unwrap_err();
    assert!(error.message().contains("\"Green\""), "{error}");
    assert_eq!(disk.restart::<newer::Board>().await?.show().await?, shown);
    Ok(())
}

mod untidy {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Tags(pub Vec<String>, pub std::collections::BTreeMap<String, u8>);

    #[grano::object]
    impl Tags {}
}

#[derive(Serialize, Deserialize)]
#[serde(from = "untidy::Tags")]
struct Tags(BTreeSet<String>, BTreeMap<String, u8>);

impl From<untidy::Tags> for Tags {
    fn from(untidy::Tags(tags, mut counts): untidy::Tags) -> Self {
        counts.retain(|_, count| *count > 0);
        Self(tags.iter().map(|tag| tag.to_lowercase()).collect(), counts)
    }
}

#[grano::object]
impl Tags {
    pub fn add(&mut self, tag: String) {
        self.0.insert(tag);
    }
}

#[tokio::test]
async fn a_collection_may_be_filtered_or_merged_on_purpose_as_it_loads() -> Result<()> {
    let (tags, counts) = (["Red", "RED", "Blue"].map(String::from), [("gone".into(), 0), ("kept".into(), 1)]);
    let mut disk = Disk::new();
    disk.create(untidy::Tags(tags.into(), counts.into())).await?;
    disk.restart::<Tags>().await?.add("green").await
}
