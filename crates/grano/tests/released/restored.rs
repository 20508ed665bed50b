//! What a release left of neighbours after three restores of their node and a rollback. 5236d93 judged a grant by the
//! generation of whichever tenant asked, and never stamped a saved reference under a neighbour's grant again.

use std::collections::BTreeMap;
use std::fs;

use grano::{Any, ErrorKind, Node, Result, Ticket};

use crate::neighbours::{Drawer, Paper, roll_back, start, start_restored};
use crate::unpack;

const COMMITS: [&str; 3] = ["5236d93", "4941232", "b49e504"];

type Tickets = BTreeMap<String, Ticket>;

async fn check(node: &Node, tickets: &Tickets) -> Result<()> {
    let holder = node.transient_peer();
    for name in ["re-share of revoked", "revoked", "left closed"] {
        assert_eq!(holder.open::<Any>(&tickets[name]).await.expect_err(name).kind(), ErrorKind::Refused);
    }
    for name in ["paper", "re-share"] {
        assert_eq!(holder.open::<Paper>(&tickets[name]).read().await?, "plan");
    }
    for name in ["dave's drawer", "alice's drawer"] {
        assert_eq!(holder.open::<Drawer>(&tickets[name]).paper().read().await?, "plan");
    }
    Ok(())
}

#[tokio::test]
async fn in_the_folder_each_good_grant_works_and_no_revoked_one() -> Result<()> {
    for commit in COMMITS {
        let (folder, tickets) = unpack(commit, "restored.tar.gz")?;
        check(&start(folder.path()).await?, &tickets).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_nodes_backup_reopens_the_same_grants_and_so_does_the_next() -> Result<()> {
    for commit in COMMITS {
        let (folder, tickets) = unpack(commit, "restored.tar.gz")?;
        for _ in 0..2 {
            let node = start_restored(folder.path()).await?;
            node.reopen_grants().await?;
            check(&node, &tickets).await?;
            node.backup(folder.path().join("backup")).await?;
            node.shutdown().await;
        }
    }
    Ok(())
}

#[tokio::test]
async fn each_tenants_backup_reopens_the_same_grants() -> Result<()> {
    for commit in COMMITS {
        for name in ["carol", "dave"] {
            let (folder, tickets) = unpack(commit, "restored.tar.gz")?;
            let node = start(folder.path()).await?;
            let backup = fs::read(folder.path().join(name).with_extension("backup")).unwrap();
            let tenant = roll_back(&node, name, &backup).await?;
            node.transient_peer()
                .open::<Drawer>(&tickets["alice's drawer"])
                .paper()
                .read()
                .await
                .expect_err(name);
            tenant.reopen_all().await?;
            check(&node, &tickets).await?;
        }
    }
    Ok(())
}
