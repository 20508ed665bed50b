//! No ticket comes back to life, or leads to a later object of the same key.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use grano::testing::{Network, give};
use grano::{Node, Ref, Result};

use crate::assert_ended;
use crate::page::Page;

/// A row in the program's own database.
struct Invoice(u32);

#[grano::object]
impl Invoice {
    pub fn total(&self) -> u32 {
        self.0
    }
}

#[tokio::test(start_paused = true)]
async fn once_a_restored_object_is_deleted_nothing_of_its_leads_to_the_next_of_its_key() -> Result<()> {
    let (network, row) = (Network::new(), Arc::new(AtomicU32::new(1)));
    let database = row.clone();
    let builder = Node::builder().temporary().restore(move |_: &str| Ok(Invoice(database.load(SeqCst))));
    let node = network.node(builder.allow_saved_refs::<Invoice>().saved::<Page>()).await?;
    let (carol, dave, alice) = (node.peer("carol").await?, node.peer("dave").await?, network.peer().await);
    let mint = async || carol.mint::<Invoice>("latest").outright().await;
    let (old, unopened) = (mint().await?, mint().await?);
    let live = alice.open::<Invoice>(old.ticket()).await?;
    let saved: grano::SavedRef<Invoice> = Ref::save(&give(&alice, &live, &dave).await?).await?;

    assert!(carol.delete::<Invoice>("latest").await? && !carol.delete::<Invoice>("latest").await?);
    row.store(2, SeqCst);
    assert_eq!(alice.open::<Invoice>(mint().await?.ticket()).total().await, Ok(2));
    for invoice in [live, alice.open::<Invoice>(unopened.ticket()).into_ref(), saved.get().into_ref()] {
        assert_ended(invoice.total().await);
    }
    Ok(())
}

/// It runs again in a process that has the variable.
#[tokio::test]
async fn a_lone_node_in_a_volume_needs_a_witness_elsewhere() -> Result<()> {
    let Some(volume) = std::env::var_os("GRANO_VOLUME").map(std::path::PathBuf::from) else {
        let (volume, name) =
            (tempfile::tempdir().unwrap(), "a_lone_node_in_a_volume_needs_a_witness_elsewhere");
        let child = Command::new(std::env::current_exe().unwrap())
            .arg(name)
            .env("GRANO_VOLUME", volume.path())
            .output();
        let said = String::from_utf8(child.unwrap().stdout).unwrap();
        assert!(said.contains("1 passed"), "{said}");
        return Ok(());
    };
    let (builder, second) = (|| Node::builder().data_dir(volume.join("data")), tempfile::tempdir().unwrap());
    crate::assert_says(builder().start().await, "second volume");
    builder().witness(second.path().join("witness")).start().await?.peer("carol").await.map(drop)
}
