//! Enough records to fill a table.

use std::path::PathBuf;

use grano_ledger::{Leadership, Result};

use crate::{
    cluster::{Cluster, put, until},
    files::{TABLES, walk},
};

pub const ROWS: usize = 120;

pub fn value(row: usize) -> Vec<u8> {
    format!("{row:08}").repeat(10_000).into()
}

/// Leaves most of the rows in node 0's first table, and the rest in its journal.
pub async fn fill(cluster: &Cluster, leadership: &Leadership) {
    for row in 0..ROWS {
        leadership.write(put(&format!("row{row}"), value(row))).await.unwrap();
    }
    until(|| has_table(cluster, 0)).await;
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

pub fn has_table(cluster: &Cluster, node: u8) -> bool {
    std::fs::read(cluster.path(node).join("ledger/keyspaces/1/current")).unwrap()[0] > 0
}

pub fn first_table(cluster: &Cluster, node: u8) -> PathBuf {
    walk(&cluster.path(node).join(TABLES)).remove(0)
}
