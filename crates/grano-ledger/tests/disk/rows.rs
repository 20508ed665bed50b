//! Enough records to fill a table.

use std::path::PathBuf;

use grano_ledger::{Leadership, Result};

use crate::{
    cluster::{Cluster, put, until},
    files::{TABLES, walk},
};

const ROWS: usize = 120;

pub fn value(row: usize) -> Vec<u8> {
    format!("{row:08}").repeat(10_000).into()
}

/// Leaves most of the rows in node 0's first table, and the rest in its journal.
pub async fn fill(cluster: &Cluster, leadership: &Leadership) {
    for row in 0..ROWS {
        leadership.write(put(&format!("row{row}"), value(row))).await.unwrap();
    }
    let version = || std::fs::read(cluster.path(0).join("ledger/keyspaces/1/current")).unwrap()[0];
    until(|| version() > 0).await;
    leadership.write(put("last", "written")).await.unwrap();
}

/// A read may fail, but must never give a wrong answer.
pub fn read_all(leadership: &Leadership) -> Result<()> {
    assert_eq!(leadership.get(b"last")?.expect("the last write is lost"), b"written");
    for row in 0..ROWS {
        assert!(leadership.get(format!("row{row}").as_bytes())? == Some(value(row)), "row {row} is wrong");
    }
    Ok(())
}

pub fn first_table(cluster: &Cluster) -> PathBuf {
    walk(&cluster.path(0).join(TABLES)).remove(0)
}
