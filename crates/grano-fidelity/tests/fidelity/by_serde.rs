//! Migrations of what serde reads.

use std::collections::{BTreeMap, BTreeSet};

use grano::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use crate::support::{Disk, assert_says, runs};

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Means {
    Cash,
    #[serde(alias = "Credit", alias = "Debit")]
    Card,
}

/// Serde reads a tagged type out of its own buffer.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Page {
    Takings {
        #[serde(alias = "sums")]
        by: BTreeMap<Means, u64>,
        #[serde(default)]
        note: String,
    },
    Accepted {
        means: BTreeSet<Means>,
        #[serde(default = "yes")]
        is_open: bool,
    },
    Counted {
        coins: f64,
        #[serde(default = "whole_day")]
        hours: (u8, u8),
        next: Option<Box<Page>>,
    },
}

fn whole_day() -> (u8, u8) {
    (0, 24)
}

fn yes() -> bool {
    true
}

runs!(
    old,
    Till {
        #[data(serde)]
        pages: Json
    }
);
runs!(new, #[data(version = 2, since = 1)] Till { #[data(serde)] pages: Vec<Page> });

async fn migrate(pages: Json) -> Result<String> {
    let (mut disk, till) = (Disk::new(), old::Till { pages });
    let saved = format!("{till:?}");
    disk.create(till).await?;
    let migrated = disk.show::<new::Till>().await;
    if migrated.is_err() {
        assert_eq!(disk.show::<old::Till>().await?, saved);
    }
    migrated
}

#[tokio::test]
async fn one_that_would_lose_a_key_an_item_or_a_field_fails_its_trial() {
    let sound = json!({ "type": "Takings", "by": { "Cash": 1, "Debit": 2 } });
    for page in [
        json!({ "type": "Takings", "by": { "Cash": 1, "Credit": 20, "Debit": 300 } }),
        json!({ "type": "Takings", "sums": { "Card": 20, "Debit": 20 } }),
        json!({ "type": "Takings", "by": {}, "remark": "short by 5" }),
        json!({ "type": "Accepted", "means": ["Credit", "Debit"] }),
        json!({ "type": "Accepted", "means": [], "credit": 500 }),
    ] {
        assert_says(migrate(json!([sound, page])).await.unwrap_err(), "drops or merges");
    }
}

#[tokio::test]
async fn one_that_renames_and_adds_passes() -> Result<()> {
    let pages = json!([
        { "type": "Takings", "sums": { "Cash": 1, "Debit": 300 } },
        { "type": "Takings", "by": { "Card": 20 }, "note": "late" },
        { "type": "Accepted", "means": ["Debit", "Cash"] },
    ]);
    assert_says(migrate(pages).await?, r#"by: {Cash: 1, Card: 300}, note: """#);
    Ok(())
}

#[tokio::test]
async fn no_namesake_stands_in_for_a_dropped_field_nor_a_default_for_a_blank_nor_a_float_for_a_number() {
    let takings = |field: &str| json!({ "type": "Takings", field: { "Cash": 1 } });
    let lines = (1..300).map(|sum| json!({ "type": "Takings", "sums": { "Cash": sum } }));
    let last =
        json!({ "type": "Counted", "coins": 1, "next": { "type": "Accepted", "means": [], "sums": 7 } });
    for pages in [
        Json::from_iter(lines.chain([last])),
        json!([{ "type": "Counted", "coins": 1 }, { "type": "Accepted", "means": [], "hours": [9, 17] }]),
        json!([takings("by"), { "type": "Accepted", "means": [], "note": "refund agreed" }]),
        json!([takings("sums"), { "type": "Accepted", "means": [], "sums": 7 }, takings("sums")]),
        json!([{ "type": "Accepted", "means": [], "open": false }]),
        json!([{ "type": "Counted", "coins": (1u64 << 53) + 1 }]),
    ] {
        let outcome = migrate(pages.clone()).await;
        assert_says(outcome.expect_err(&pages.to_string()), "drops or merges");
    }
}
