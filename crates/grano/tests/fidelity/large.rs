//! One method that changes more rows than the ledger takes in one write.

use std::time::Duration;

use grano::{Result, Table};
use serde::{Deserialize, Serialize};

use crate::support::Disk;

#[derive(Default, Serialize, Deserialize)]
struct Sheet {
    version: u8,
    rows: Table<u32, String>,
}

#[grano::object]
impl Sheet {
    pub fn fill(&mut self, from: u32, to: u32, width: usize, version: u8) {
        self.version = version;
        for key in from..to {
            self.rows.insert(key, version.to_string().repeat(width));
        }
    }

    pub fn keep_one_in(&mut self, step: u32) {
        self.rows.retain(|key, _| key.is_multiple_of(step));
    }

    /// Its version, how many rows it has, and how many of them are of that version.
    pub fn count(&self) -> (u8, usize, usize) {
        let version = self.version.to_string();
        (self.version, self.rows.len(), self.rows.values().filter(|row| row.starts_with(&version)).count())
    }
}

#[tokio::test]
async fn retain_over_half_a_million_rows_is_saved() -> Result<()> {
    let mut disk = Disk::new();
    let sheet = disk.create(Sheet::default()).await?;
    for from in (0..500_000).step_by(50_000) {
        sheet.fill(from, from + 50_000, 1, 1).await?;
    }
    sheet.keep_one_in(1000).await?;
    assert_eq!(disk.restart::<Sheet>().await?.count().await?, (1, 500, 500));
    Ok(())
}

/// Each backup is the ledger as a crash at that moment would have left it.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_save_that_is_cut_short_loads_whole_or_not_at_all() -> Result<()> {
    const ROWS: u32 = 1200;
    let mut disk = Disk::new();
    let sheet = disk.create(Sheet::default()).await?;
    sheet.fill(0, ROWS, 10_000, 1).await?;
    let mut saving = tokio::spawn(async move {
        for version in 2..5 {
            sheet.fill(0, ROWS, 10_000, version).await?;
        }
        Result::<()>::Ok(())
    });
    let mut copies = Vec::new();
    while copies.len() < 6 && !saving.is_finished() {
        let copy = Disk::new();
        disk.node().backup(&copy.folder.path().join("backup")).await?;
        copies.push(copy);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    (&mut saving).await.unwrap()?;
    assert_eq!(disk.restart::<Sheet>().await?.count().await?, (4, ROWS as usize, ROWS as usize));
    for mut copy in copies {
        grano::restore_backup(copy.folder.path().join("backup"), copy.folder.path().join("data"))?;
        let sheet = copy.restart::<Sheet>().await?;
        let (version, rows, of_that_version) = sheet.count().await?;
        assert_eq!((rows, of_that_version), (ROWS as usize, ROWS as usize), "at version {version}");
        // What was left of the save must not come back over a later one.
        sheet.fill(0, 1, 1, 9).await?;
        assert_eq!(copy.restart::<Sheet>().await?.count().await?, (9, ROWS as usize, 1));
    }
    Ok(())
}
