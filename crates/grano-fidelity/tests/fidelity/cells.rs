//! Changes made through a shared borrow.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};

use grano::{Ref, Result, Table, Value};
use serde::{Deserialize, Serialize};

use crate::support::{Disk, Holder, accepted};

/// Nothing in its name or in what it writes shows the lock.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Count(Mutex<u64>);

impl Count {
    fn raise(&self) {
        *self.0.lock().unwrap() += 1;
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Tally {
    count: Count,
    hits: AtomicU64,
    order: RwLock<Vec<u8>>,
    locked: Mutex<Table<u8, u8>>,
    rows: Table<u8, Count>,
}

impl Tally {
    fn new() -> Self {
        Self {
            order: vec![1, 2].into(),
            rows: (0..3).map(|key| (key, Count::default())).collect(),
            ..Self::default()
        }
    }
}

const WAYS: u8 = 13;

#[grano::object]
impl Tally {
    pub fn change(&self, way: u8) -> String {
        match way {
            0 => self.count.raise(),
            1 => _ = self.hits.fetch_add(1, Relaxed),
            2 => self.order.write().unwrap().reverse(),
            3 => _ = self.locked.lock().unwrap().insert(1, self.hits.load(Relaxed) as u8),
            4 => self.rows.get(&1).unwrap().raise(),
            5 => self.rows[&2].raise(),
            6 => self.rows.values().for_each(Count::raise),
            7 => self.rows.iter().last().unwrap().1.raise(),
            8 => self.rows.range(1..).next().unwrap().1.raise(),
            9 => self.rows.first_key_value().unwrap().1.raise(),
            10 => self.rows.last_key_value().unwrap().1.raise(),
            11 => (&self.rows).into_iter().nth(1).unwrap().1.raise(),
            _ => BTreeMap::get(&self.rows, &0).unwrap().raise(),
        }
        self.show()
    }

    pub fn change_mut(&mut self, way: u8) -> String {
        if way < WAYS {
            return self.change(way);
        }
        self.rows.retain(|_, count| {
            count.raise();
            true
        });
        self.show()
    }

    pub fn ping(&self) {}

    /// Lends no rows, which would hide a failure to notice those that were lent before.
    pub fn show(&self) -> String {
        serde_json::to_string(self).unwrap()
    }
}

async fn restarted(disk: &mut Disk, acknowledged: String, way: u8) -> Result<Ref<Tally>> {
    let tally = disk.restart::<Tally>().await?;
    assert_eq!(tally.show().await?, acknowledged, "after change {way}");
    Ok(tally)
}

#[tokio::test]
async fn a_change_behind_a_shared_self_is_saved() -> Result<()> {
    let mut disk = Disk::new();
    let mut tally = disk.create(Tally::new()).await?;
    for way in 0..WAYS {
        tally = restarted(&mut disk, tally.change(way).await?, way).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_change_in_a_borrowed_row_is_saved() -> Result<()> {
    let mut disk = Disk::new();
    let mut tally = disk.create(Tally::new()).await?;
    for way in 4..=WAYS {
        tally = restarted(&mut disk, tally.change_mut(way).await?, way).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_lock_that_a_task_could_share_is_refused() -> Result<()> {
    #[derive(Debug, Default, Serialize, Deserialize)]
    struct Inner {
        hits: AtomicU64,
    }
    assert_eq!(accepted([Arc::new(Mutex::new(0))]).await?, [false]);
    assert_eq!(accepted([Table::from_iter([(1, Arc::new(Inner::default()))])]).await?, [false]);
    assert_eq!(accepted([BTreeMap::from([(Arc::<str>::from("name"), Mutex::new(0))])]).await?, [true]);
    Ok(())
}

#[derive(Serialize, Deserialize, grano::Trace)]
struct Status {
    field: Mutex<Value>,
    rows: Table<u8, Mutex<Value>>,
}

#[grano::object]
impl Status {
    pub fn set(&self, value: Value) {
        *self.field.lock().unwrap() = value.clone();
        *self.rows[&0].lock().unwrap() = value;
    }

    pub fn get(&self) -> [Value; 2] {
        [&self.field, &self.rows[&0]].map(|value| value.lock().unwrap().clone())
    }

    pub fn panic(&mut self) {
        panic!("on purpose");
    }
}

fn status(value: Value) -> Status {
    Status { field: value.clone().into(), rows: Table::from_iter([(0, value.into())]) }
}

#[tokio::test]
async fn a_change_within_one_kind_of_dynamic_value_is_saved() -> Result<()> {
    let kinds: [fn(u8) -> Value; 5] = [
        |n| Value::symbol(n.to_string()),
        |n| Value::int(u128::MAX - u128::from(n)),
        |n| Value::Tagged(n.to_string(), Value::Null.into()),
        |n| Value::Error(n.to_string()),
        |n| Value::Sturdy(grano::Sturdy(vec![n].into())),
    ];
    let mut disk = Disk::new();
    let mut it = disk.create(status(Value::Null)).await?;
    for kind in kinds {
        it.set(kind(1)).await?;
        it.set(kind(2)).await?;
        it = disk.restart::<Status>().await?;
        grano::testing::assert_same(it.get().await?.to_vec(), vec![kind(2), kind(2)]);
    }
    Ok(())
}

#[tokio::test]
async fn a_later_panic_does_not_bring_back_a_reference_that_was_replaced() -> Result<()> {
    let mut disk = Disk::new();
    let carol = disk.start::<Status>().await?;
    let [alice, bob] = [1, 2].map(|value| Value::from(carol.host(Holder { value })));
    let it = carol.create("it", status(alice)).await?;
    it.set(&bob).await?;
    it.panic().await.unwrap_err();
    grano::testing::assert_same(it.get().await?.to_vec(), vec![bob.clone(), bob]);
    Ok(())
}

#[tokio::test]
async fn a_change_that_came_through_a_hidden_arc_is_saved_before_it_is_shown() -> Result<()> {
    /// Its second field keeps it from being refused.
    #[derive(Clone, Default, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Shared(
        Arc<Mutex<u64>>,
        #[serde(skip)]
        #[expect(dead_code)]
        u8,
    );

    #[derive(Serialize, Deserialize)]
    struct Meter(Shared, Table<u8, Shared>);

    #[grano::object]
    impl Meter {
        pub fn read(&self) -> [u64; 2] {
            [&self.0, &self.1[&0]].map(|shared| *shared.0.lock().unwrap())
        }
    }

    let (mut disk, shared) = (Disk::new(), Shared::default());
    let meter = disk.create(Meter(shared.clone(), Table::from_iter([(0, shared.clone())]))).await?;
    *shared.0.lock().unwrap() = 7;
    assert_eq!(meter.read().await?, [7, 7]);
    assert_eq!(disk.restart::<Meter>().await?.read().await?, [7, 7]);
    Ok(())
}

#[tokio::test]
async fn a_lock_in_an_arc_is_refused_behind_a_transparent_type() -> Result<()> {
    #[derive(Clone, Debug, Default, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Shared(Arc<Mutex<u64>>);
    #[derive(Clone, Debug, Default, Serialize, Deserialize)]
    struct Boxed(Box<u64>);
    #[derive(Debug, Serialize, Deserialize)]
    enum Place {
        Field { shared: Shared },
        Optional(Option<Shared>),
        List(Vec<Shared>),
        Row(Table<u8, Shared>),
        Named(Boxed, Vec<Boxed>, Box<u8>),
    }
    let shared = Shared::default;
    let places = [
        Place::Field { shared: shared() },
        Place::Optional(Some(shared())),
        Place::List(vec![shared()]),
        Place::Row(Table::from_iter([(0, shared())])),
        Place::Named(Boxed::default(), vec![Boxed::default()], Box::default()),
    ];
    assert_eq!(accepted(places).await?, [false, false, false, false, true]);
    Ok(())
}
