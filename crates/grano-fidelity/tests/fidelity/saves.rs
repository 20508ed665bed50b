//! Fields and rows, across a restart.

use std::collections::{BinaryHeap, HashMap, HashSet};
use std::time::{Duration, Instant};

use grano::{Data, Node, OwnedData, Ref, Result, Serde, Table, This};
use serde::{Deserialize, Deserializer, Serialize};

use crate::references::Listener;
use crate::shapes::{Level, samples};
use crate::support::{Disk, Holder, accepted, accepted_anywhere};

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
    #[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
    #[data(serde)]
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
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Count { count: u128 },
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    #[derive(Clone, Debug, PartialEq, Data, Serialize, Deserialize)]
    #[data(serde)]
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
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
async fn a_number_is_not_taken_for_a_table() -> Result<()> {
    #[derive(Debug, Data)]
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
async fn a_panic_that_has_changed_nothing_undoes_nothing_after_a_load() -> Result<()> {
    #[derive(Debug, Data)]
    struct Stock {
        items: HashMap<u8, u8>,
        sold: grano::Log<u8>,
    }
    #[grano::object]
    impl Stock {
        pub fn take(&mut self, item: u8) {
            *self.items.get_mut(&item).unwrap() -= 1;
            self.sold.push(item);
        }

        pub fn sales(&self) -> grano::Stream<(grano::Position, u8)> {
            self.sold.follow(self.sold.last_number())
        }
    }
    let mut disk = Disk::new();
    // First as it was created, and then as it is loaded.
    let mut stock = disk
        .create(Stock { items: (0..20).map(|item| (item, 1)).collect(), sold: [0].into_iter().collect() })
        .await?;
    for item in [7, 8] {
        // A rollback would end this.
        let mut sales = stock.sales().await?;
        stock.take(99).await.unwrap_err();
        stock.take(item).await?;
        assert_eq!(sales.next().await?.unwrap().1, item);
        stock = disk.restart::<Stock>().await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_second_of_two_variants_that_serde_writes_alike_is_refused_wherever_it_is() -> Result<()> {
    #[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Entry {
        Credit(u64),
        Debit(u64),
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Place {
        Field { entry: Entry },
        Optional { entry: Option<Entry> },
        Boxed { entry: Box<Entry> },
        List { entries: Vec<Entry> },
    }
    let places = |entry| {
        let (boxed, entries) = (Box::new(entry), vec![entry]);
        [
            Place::Field { entry },
            Place::Optional { entry: Some(entry) },
            Place::Boxed { entry: boxed },
            Place::List { entries },
        ]
    };
    let values = Vec::from_iter([Entry::Credit(5), Entry::Debit(5)].into_iter().flat_map(places).map(Serde));
    assert_eq!(accepted_anywhere(&values).await?, [[true; 4], [false; 4]].concat());
    Ok(())
}

#[tokio::test]
async fn adding_up_a_table_across_awaits_costs_the_same_whether_or_not_it_is_saved() -> Result<()> {
    #[derive(Data)]
    struct Folder {
        docs: grano::UntilRestart<Table<usize, Ref<Listener>>>,
    }
    #[grano::object]
    impl Folder {
        pub async fn size(this: &This<Self>) -> Result<usize> {
            let mut total = 0;
            for key in 0..this.read(|folder| folder.docs.len()).await? {
                let doc = this.read(|folder| folder.docs[&key].clone()).await?;
                total += usize::from(doc.number().await?);
            }
            Ok(total)
        }
    }
    let node = Node::builder().temporary().saved::<Folder>().start().await?;
    let carol = node.peer("carol").await?;
    let folder = || Folder {
        docs: grano::UntilRestart((0..10_000).map(|name| (name, carol.host(Listener(1)))).collect()),
    };
    let mut times = Vec::new();
    for folder in [carol.host(folder()), carol.create("folder", folder()).await?] {
        let began = Instant::now();
        assert_eq!(folder.size().await?, 10_000);
        times.push(began.elapsed());
    }
    assert!(times[1] < times[0] * 10 + Duration::from_millis(500), "{times:?}");
    Ok(())
}

#[tokio::test]
async fn a_generic_type_can_hold_a_table() -> Result<()> {
    #[derive(Debug, Data)]
    struct Index<K, V> {
        rows: Table<K, V>,
        last: Option<V>,
    }
    #[derive(Debug, Data)]
    struct Named<V: OwnedData>(Index<u8, V>);
    assert_eq!(
        accepted([Named(Index { rows: Table::from_iter([(1, 'a')]), last: Some('a') })]).await?,
        [true]
    );
    Ok(())
}
