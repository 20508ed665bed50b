//! A value arrives as it was sent or is refused, also the second of two untagged variants of one type.

use grano::Fallible;
use serde::{Deserialize, Serialize};

use crate::stage::{check, offer, site};

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Entry {
    Credit(u64),
    Debit(u64),
}

struct Book;

#[grano::object]
impl Book {
    pub fn is_credit(&self, entry: Entry) -> bool {
        matches!(entry, Entry::Credit(_))
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let answer = offer(&carol, Book, &alice).await?.is_credit(Entry::Debit(5)).await;
    check!(answer != Ok(true), "a debit arrived as a credit");
    Ok(())
}
