//! An id that a `default` generates for an old row stays the same, also in a tuple struct.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use grano::{Fallible, Table};

use crate::stage::check;
use crate::versions::{create, with};

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct User(pub String, pub u32);

    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Users {
        pub rows: grano::Table<u32, User>,
    }

    #[grano::object]
    impl Users {}
}

fn new_id() -> String {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    format!("id-{}", NEXT.fetch_add(1, SeqCst))
}

#[derive(serde::Serialize, serde::Deserialize)]
struct User(String, u32, #[serde(default = "new_id")] String);

#[derive(serde::Serialize, serde::Deserialize)]
struct Users {
    rows: Table<u32, User>,
}

#[grano::object]
impl Users {
    pub fn id(&self) -> &str {
        &self.rows[&1].2
    }
}

pub async fn run() -> Fallible<()> {
    create(old::Users { rows: Table::from_iter([(1, old::User("ann".into(), 1))]) }).await?;
    let id = || with::<Users, _>(async |users| users.id().await);
    let (first, second) = (id().await??, id().await??);
    check!(first == second, "the id changed at a restart, from {first} to {second}");
    Ok(())
}
