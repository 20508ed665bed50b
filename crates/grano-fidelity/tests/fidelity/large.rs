//! One method that changes more rows than the ledger takes in one write.

use grano::{Data, Result, Table};

use crate::support::{Disk, assert_says};

#[derive(Default, Data)]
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

#[tokio::test]
async fn a_change_of_more_than_one_write_holds_is_saved() -> Result<()> {
    let mut disk = Disk::new();
    let sheet = disk.create(Sheet::default()).await?;
    for version in 1..5 {
        sheet.fill(0, 1200, 10_000, version).await?;
    }
    assert_eq!(disk.restart::<Sheet>().await?.count().await?, (4, 1200, 1200));
    Ok(())
}

#[tokio::test]
async fn a_turns_posts_take_none_of_its_states_room() -> Result<()> {
    #[derive(Data)]
    struct Draft(String);
    #[grano::object]
    impl Draft {
        pub fn fill(&mut self, bytes: usize) -> Result<()> {
            self.0 = "x".repeat(bytes);
            (0..4).try_for_each(|_| grano::post::<Self>().receive("x".repeat(1_000_000)).outright().send())
        }

        pub fn receive(&mut self, _text: String) {}

        pub fn size(&self) -> usize {
            self.0.len()
        }
    }
    let mut disk = Disk::new();
    let draft = disk.create(Draft(String::new())).await?;
    draft.fill(8_300_000usize).await?;
    assert_says(draft.fill(8_400_000usize).await.unwrap_err(), "over the ledger's limit");
    assert_eq!(disk.restart::<Draft>().await?.size().await?, 8_300_000);
    Ok(())
}
