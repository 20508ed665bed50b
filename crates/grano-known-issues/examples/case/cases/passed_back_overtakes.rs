//! Over OCapN too, the recipient of a reference sees the giver's earlier calls on it.

use futures_util::future::try_join_all;
use grano::{Bytes, Fallible, Ref, Result};

use crate::ocapn::Party;
use crate::stage::{check, is_control};

struct Doc(u64);

#[grano::object]
impl Doc {
    pub fn append(&mut self, _line: Bytes) {
        self.0 += 1;
    }

    pub fn lines(&self) -> u64 {
        self.0
    }
}

struct Desk;

#[grano::object]
impl Desk {
    pub fn create(&self) -> Ref<Doc> {
        Ref::new(Doc(0))
    }

    pub async fn review(&self, doc: Ref<Doc>) -> Result<u64> {
        doc.lines().await
    }
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    let (desk, line) = (carol.offer(Desk, &alice).await?, vec![7; if is_control() { 1 } else { 200_000 }]);
    for _ in 0..200 {
        let doc = desk.create().await?;
        let writes: Vec<_> = (0..10).map(|_| doc.append(line.clone())).collect();
        let seen = desk.review(&doc).await?;
        try_join_all(writes).await?;
        check!(seen == 10, "the recipient saw {seen} of the 10 earlier lines");
    }
    Ok(())
}
