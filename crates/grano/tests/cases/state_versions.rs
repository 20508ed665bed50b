//! Rolling a program back and forward again loses no saved state.

use std::path::Path;

use crate::support::{case, start};
use grano::{Node, Result};

mod older {
    #[derive(grano::Data)]
    pub struct Account {
        name: String,
    }

    #[grano::object]
    impl Account {
        pub fn rename(&mut self, name: String) {
            self.name = name;
        }
    }
}

mod newer {
    #[derive(Default, grano::Data)]
    pub struct Account {
        pub name: String,
        #[serde(default)]
        pub credit: u64,
        #[serde(default)]
        pub invoices: grano::Table<u32, u64>,
    }

    #[grano::object]
    impl Account {
        pub fn credit(&self) -> u64 {
            self.credit
        }

        pub fn invoices(&self) -> Vec<u64> {
            self.invoices.values().copied().collect()
        }
    }
}

/// Saves `account` with the newer code, tries a change with the older, and starts the newer again.
async fn roll_back_and_forward(folder: &Path, account: newer::Account) -> Result<Node> {
    let builder = || Node::builder().data_dir(folder);
    let node = start(builder().saved::<newer::Account>()).await?;
    node.peer("carol").await?.create("main", account).await?;
    node.shutdown().await;

    // The older code is free to refuse at any step.
    if let Ok(node) = start(builder().saved::<older::Account>()).await {
        if let Ok(account) = node.peer("carol").await?.load::<older::Account>("main").await {
            let _ = account.rename("renamed").await;
        }
        node.shutdown().await;
    }
    start(builder().saved::<newer::Account>()).await
}

// Newer code saves a field. Older code, which lacks it, then changes the object or refuses to.
// The newer code still finds the field's value.
#[test]
fn a_newer_field_survives() {
    case(async {
        let folder = tempfile::tempdir()?;
        let account = newer::Account { credit: 500, ..Default::default() };
        let node = roll_back_and_forward(folder.path(), account).await?;
        let account = node.peer("carol").await?.load::<newer::Account>("main").await?;
        assert_eq!(account.credit().await?, 500, "the field after the older code ran");
        Ok(())
    });
}

// Newer code saves a `Table`. Older code, which lacks it, then changes the object or refuses to.
// The newer code still finds the rows.
#[test]
fn a_newer_table_survives() {
    case(async {
        let folder = tempfile::tempdir()?;
        let invoices = [(1, 10), (2, 20)].into_iter().collect();
        let node =
            roll_back_and_forward(folder.path(), newer::Account { invoices, ..Default::default() }).await?;
        let account = node.peer("carol").await?.load::<newer::Account>("main").await?;
        assert_eq!(account.invoices().await?, [10, 20], "the rows after the older code ran");
        Ok(())
    });
}
