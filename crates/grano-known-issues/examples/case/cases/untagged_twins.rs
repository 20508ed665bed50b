//! A value comes back as it went in or is refused, also the second of two untagged variants of one type in an `Option`.

use grano::Fallible;
use serde::{Deserialize, Serialize};

use crate::stage::check;
use crate::versions::{create, with};

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Entry {
    Credit(u64),
    Debit(u64),
}

#[derive(Serialize, Deserialize)]
struct Book {
    last: Option<Entry>,
}

#[grano::object]
impl Book {
    pub fn debit(&mut self, amount: u64) {
        self.last = Some(Entry::Debit(amount));
    }

    pub fn is_credit(&self) -> bool {
        matches!(self.last, Some(Entry::Credit(_)))
    }
}

pub async fn run() -> Fallible<()> {
    create(Book { last: None }).await?;
    let _ = with::<Book, _>(async |book| book.debit(5u64).await).await?;
    let is_credit = with::<Book, _>(async |book| book.is_credit().await).await??;
    check!(!is_credit, "a debit came back as a credit");
    Ok(())
}
