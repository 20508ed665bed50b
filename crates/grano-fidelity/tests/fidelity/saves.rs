//! Fields and rows, across a restart.

use std::borrow::Cow;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use grano::{Result, Table};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::shapes::{Level, samples};
use crate::support::{Age, Data, Disk, Holder, accepted, accepted_anywhere};

#[tokio::test]
async fn every_shape_is_saved_as_a_field_and_as_a_row() -> Result<()> {
    assert_eq!(accepted_anywhere(&samples(300)).await?, [true; 300]);
    Ok(())
}

#[tokio::test]
async fn state_that_is_too_deep_to_load_is_refused() -> Result<()> {
    // The object is one level, as a row is.
    let outcomes = accepted_anywhere(&[126, 127, 128, 129, 1000].map(Level::nested)).await?;
    assert_eq!(outcomes, [true, true, false, false, false]);
    Ok(())
}

#[tokio::test]
async fn a_value_that_would_not_load_is_refused() -> Result<()> {
    #[derive(Clone, Debug, Serialize, Deserialize)]
    enum Awkward {
        NoDefault {
            #[serde(skip_serializing_if = "Vec::is_empty")]
            tags: Vec<u8>,
        },
        Wide(Tagged),
        Checked(Even),
        #[serde(skip_deserializing)]
        WriteOnly,
    }
    #[derive(Clone, Debug, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Count { count: u128 },
    }
    #[derive(Clone, Debug, Serialize, Deserialize)]
    #[serde(try_from = "u8")]
    struct Even(u8);
    impl TryFrom<u8> for Even {
        type Error = &'static str;
        fn try_from(number: u8) -> Result<Self, Self::Error> {
            if number.is_multiple_of(2) { Ok(Self(number)) } else { Err("odd") }
        }
    }
    use Awkward::*;
    let good = [NoDefault { tags: vec![1] }, Checked(Even(2))];
    let bad =
        [NoDefault { tags: vec![] }, Wide(Tagged::Count { count: u128::MAX }), Checked(Even(3)), WriteOnly];
    assert_eq!(
        (accepted_anywhere(&good).await?, accepted_anywhere(&bad).await?),
        (vec![true; 2], vec![false; 4])
    );
    Ok(())
}

#[tokio::test]
async fn a_value_that_would_load_as_another_is_refused() -> Result<()> {
    #[derive(Clone, Debug, Serialize, Deserialize)]
    enum Awkward {
        OtherDefault {
            #[serde(default = "five", skip_serializing_if = "Option::is_none")]
            limit: Option<u8>,
        },
        Trimmed(#[serde(deserialize_with = "trimmed")] String),
        Unread {
            #[serde(skip_deserializing)]
            count: u8,
        },
        Overlapping(Number),
    }
    #[derive(Clone, Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Number {
        Small(u8),
        Large(u64),
    }
    fn five() -> Option<u8> {
        Some(5)
    }
    fn trimmed<'de, D: Deserializer<'de>>(text: D) -> Result<String, D::Error> {
        String::deserialize(text).map(|text| text.trim().into())
    }
    use Awkward::*;
    let of = |limit, text: &str, count, number| {
        [OtherDefault { limit }, Trimmed(text.into()), Unread { count }, Overlapping(Number::Large(number))]
    };
    assert_eq!(accepted_anywhere(&of(Some(1), "a", 0, 1000)).await?, [true; 4]);
    assert_eq!(accepted_anywhere(&of(None, " a", 1, 1)).await?, [false; 4]);
    Ok(())
}

#[tokio::test]
async fn collections_without_an_order_are_accepted() -> Result<()> {
    type Bags = (HashMap<u32, HashSet<String>>, BinaryHeap<u32>);
    let sets = (0..50).map(|key| (key, (0..key).map(|item| item.to_string()).collect()));
    let bags: Bags = (sets.collect(), (0..50).collect());
    let mut disk = Disk::new();
    disk.create(Holder { value: (bags.clone(), Table::from_iter([(1, bags)])) }).await?;
    disk.restart::<Holder<(Bags, Table<i32, Bags>)>>().await?.touch().await
}

#[tokio::test]
async fn state_whose_loading_looks_at_its_rows_is_accepted() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(from = "Table<u8, u8>")]
    struct Counted(#[serde(serialize_with = "checked")] (Table<u8, u8>, usize));
    impl From<Table<u8, u8>> for Counted {
        fn from(rows: Table<u8, u8>) -> Self {
            let count = rows.len();
            Self((rows, count))
        }
    }
    fn checked<S: serde::Serializer>(
        (rows, count): &(Table<u8, u8>, usize),
        to: S,
    ) -> Result<S::Ok, S::Error> {
        if *count == 3 { rows.serialize(to) } else { Err(serde::ser::Error::custom("rows are missing")) }
    }
    let rows = Table::from_iter([(1, 1), (2, 2), (3, 3)]);
    assert_eq!(accepted([Counted::from(rows)]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn a_number_is_not_taken_for_a_table() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Either {
        Rows(Table<u8, u8>),
        Count(u64),
    }
    let outcomes = accepted([Either::Rows(Table::from_iter([(1, 1)])), Either::Count(7)]).await?;
    assert_eq!(outcomes, [true, true]);
    Ok(())
}

#[tokio::test]
async fn a_row_that_would_keep_its_object_from_loading_as_it_is_is_refused() -> Result<()> {
    fn seats<'de, D: Deserializer<'de>>(input: D) -> Result<Table<u8, bool>, D::Error> {
        let mut members = Table::<u8, bool>::deserialize(input)?;
        members.retain(|_, is_active| *is_active);
        if members.len() <= 2 { Ok(members) } else { Err(serde::de::Error::custom("a team has two seats")) }
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Team(#[serde(deserialize_with = "seats")] Table<u8, bool>);

    #[grano::object]
    impl Team {
        pub fn join(&mut self, member: u8, is_active: bool) {
            self.0.insert(member, is_active);
        }

        pub fn members(&self) -> Vec<u8> {
            self.0.keys().copied().collect()
        }
    }

    let mut disk = Disk::new();
    disk.create(Team::default()).await?.join(1, true).await?;
    let error = disk.restart::<Team>().await?.join(2, false).await.unwrap_err();
    assert!(error.message().contains("another value"), "{error}");
    let team = disk.restart::<Team>().await?;
    team.join(3, true).await?;
    let error = team.join(4, true).await.unwrap_err();
    assert!(error.message().contains("two seats"), "{error}");
    assert_eq!(disk.restart::<Team>().await?.members().await?, [1, 3]);
    Ok(())
}

#[tokio::test]
async fn a_change_to_another_value_with_the_same_bytes_is_refused() -> Result<()> {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Owner {
        User(u32),
        Team(u64),
    }

    #[grano::object]
    impl Owner {
        pub fn give_to_team(&mut self, team: u64) {
            *self = Self::Team(team);
        }
    }

    let mut disk = Disk::new();
    let error = disk.create(Owner::User(7)).await?.give_to_team(7).await.unwrap_err();
    assert!(error.message().contains("another value"), "{error}");
    Ok(())
}

#[tokio::test]
async fn the_second_of_two_untagged_variants_of_one_type_is_refused() -> Result<()> {
    #[derive(Clone, Copy, Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Entry {
        Credit(u64),
        Debit(u64),
    }
    #[derive(Debug, Serialize, Deserialize)]
    enum Place {
        Field { entry: Entry },
        List(Vec<Entry>),
        Map(std::collections::BTreeMap<u8, Entry>),
        Row(Table<u8, Entry>),
        Newtype(Option<Wrapped<Wrapped<Entry>>>),
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Wrapped<T>(T);
    let places = |entry| {
        let row = [(0, entry)];
        [
            Place::Field { entry },
            Place::List(vec![entry]),
            Place::Map(row.into()),
            Place::Row(Table::from_iter(row)),
            Place::Newtype(Some(Wrapped(Wrapped(entry)))),
        ]
    };
    let saved = accepted([Entry::Credit(5), Entry::Debit(5)].into_iter().flat_map(places)).await?;
    assert_eq!(saved, [[true; 5], [false; 5]].concat());
    Ok(())
}

#[tokio::test]
async fn an_age_excuses_no_other_part_of_its_record() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    struct Left {
        #[serde(skip_deserializing)]
        tries: u8,
    }
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Owner {
        User(u32),
        Team(u64),
    }
    async fn is_saved<T: Data>(value: T) -> bool {
        let ages = HashMap::<u8, _>::from_iter((0..20).map(|key| (key, Age(Instant::now()))));
        Disk::new().create(Holder { value: (ages, Table::from_iter([(1u8, 2u8)]), value) }).await.is_ok()
    }
    assert!(is_saved((Left { tries: 0 }, Some(Owner::User(7)), HashSet::<u8>::from_iter(0..20))).await);
    assert!(!is_saved(Left { tries: 3 }).await);
    assert!(!is_saved(Some(Owner::Team(7))).await);
    Ok(())
}

#[tokio::test]
async fn a_panic_that_has_changed_nothing_undoes_nothing_after_a_load() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    struct Stock {
        items: HashMap<u8, u8>,
        #[serde(skip)]
        cache: u8,
    }
    #[grano::object]
    impl Stock {
        pub fn take(&mut self, item: u8) {
            self.cache = 1;
            *self.items.get_mut(&item).unwrap() -= 1;
        }

        pub fn cache(&self) -> u8 {
            self.cache
        }
    }
    let mut disk = Disk::new();
    disk.create(Stock { items: (0..20).map(|item| (item, 1)).collect(), cache: 0 }).await?;
    let stock = disk.restart::<Stock>().await?;
    stock.take(99).await.unwrap_err();
    assert_eq!(stock.cache().await?, 1);
    Ok(())
}

#[tokio::test]
async fn an_age_that_ticks_just_after_it_is_written_is_saved() -> Result<()> {
    static HAS_TICKED: AtomicBool = AtomicBool::new(false);
    /// The clock ticks once, when it is first read. A copy has not aged.
    #[derive(Debug, Deserialize)]
    struct Seconds(u8, #[serde(skip)] bool);
    impl Serialize for Seconds {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            (self.0 + u8::from(self.1 && HAS_TICKED.swap(true, Relaxed)),).serialize(to)
        }
    }
    Disk::new().create(Holder { value: Seconds(4, true) }).await.map(drop)
}

#[tokio::test]
async fn a_clock_that_mostly_reads_the_same_is_saved() -> Result<()> {
    /// As the present time less an age is, it is a nanosecond off now and then, and a copy is off by more.
    #[derive(Debug, Deserialize)]
    #[serde(from = "u32")]
    struct Wall {
        nanos: u32,
        looks: AtomicU32,
    }
    impl From<u32> for Wall {
        fn from(nanos: u32) -> Self {
            Self { nanos: nanos + 40, looks: 0.into() }
        }
    }
    impl Serialize for Wall {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            (self.nanos + u32::from(self.looks.fetch_add(1, Relaxed).is_multiple_of(100))).serialize(to)
        }
    }
    let mut disk = Disk::new();
    let carol = disk.start::<Holder<Wall>>().await?;
    for looks in (0..100).step_by(7) {
        carol.create(&looks.to_string(), Holder { value: Wall { nanos: 500, looks: looks.into() } }).await?;
    }
    Ok(())
}

#[tokio::test]
async fn borrowed_json_is_saved() -> Result<()> {
    static JSON: serde_json::Value = serde_json::Value::Bool(true);
    assert_eq!(accepted([Cow::Borrowed(&JSON)]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn an_age_excuses_another_clock_but_not_another_variant() -> Result<()> {
    #[derive(Debug, Serialize, Deserialize)]
    enum Slot {
        Since(Age),
        Left(#[serde(deserialize_with = "rounded_down")] u64),
        Name(#[serde(deserialize_with = "lower_case")] String),
    }
    /// Some time has passed when a copy's seconds are written.
    fn rounded_down<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        u64::deserialize(from).map(|seconds| seconds - 1)
    }
    fn lower_case<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        String::deserialize(from).map(|name| name.to_lowercase())
    }
    for (slot, is_saved) in
        [(Slot::Left(3599), true), (Slot::Left(1), true), (Slot::Name("Ann".into()), false)]
    {
        let value = vec![Slot::Since(Age(Instant::now())), slot];
        assert_eq!(Disk::new().create(Holder { value }).await.is_ok(), is_saved);
    }
    Ok(())
}
