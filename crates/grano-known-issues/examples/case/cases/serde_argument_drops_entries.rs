//! An argument that serde reads arrives whole, or is refused.

use std::collections::BTreeMap;

use grano::testing::Network;
use grano::{Any, Fallible, Value};
use serde::{Deserialize, Serialize};

use crate::stage::{check, is_control};

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Means {
    Cash,
    #[serde(alias = "Debit")]
    Card,
}

struct Till;

#[grano::object]
impl Till {
    pub fn total(&self, #[data(serde)] takings: BTreeMap<Means, u64>) -> u64 {
        takings.values().sum()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let till = network.peer().await.host(Till).cast::<Any>();
    let takings = BTreeMap::from([(if is_control() { "Cash" } else { "Card" }, 20), ("Debit", 300)]);
    let Ok(total) = till.call("total", &[Value::of(&takings)?]).await else { return Ok(()) };
    check!(total.to() == Ok(320u64), "takings of 320 arrived as {total:?}");
    Ok(())
}
