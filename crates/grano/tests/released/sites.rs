//! Where the fixtures' nodes run. Tickets carry these addresses, so they cannot change.

use std::path::Path;
use std::time::Duration;

use grano::{Contact, Node, Result, SecretKey};

use crate::objects::builder;

/// A node with no keepers, whose key is in its folder.
pub const LONE: &str = "127.41.58.1";

/// A home and its two keepers, on three ports.
pub const GROUP: &str = "127.41.58.2";

pub async fn start_lone(folder: &Path) -> Result<Node> {
    builder().data_dir(folder.join("data")).listen((LONE, 7400)).await
}

fn key(member: u8) -> SecretKey {
    SecretKey::from_seed([member + 1; 32])
}

fn contact(member: u8) -> Contact {
    Contact { key: key(member).public(), hints: vec![format!("{GROUP}:740{member}")] }
}

/// Returns the home, then its keepers, once all are in step and the home serves.
pub async fn start_group(folder: &Path) -> Result<Vec<Node>> {
    let mut nodes = Vec::new();
    for member in 0..3 {
        let builder = builder().key(key(member)).data_dir(folder.join(format!("data{member}")));
        let builder = match member {
            0 => builder.keepers([contact(1), contact(2)]),
            _ => builder.keeps_for([contact(0)]),
        };
        nodes.push(builder.listen(&contact(member).hints[0]).await?);
    }
    let home = nodes[0].key();
    let is_in_step = |node: &Node| node.ledger_status().iter().any(|it| it.home == home && it.is_in_step);
    let settling = async {
        while !(nodes.iter().all(is_in_step) && nodes[0].ledger_status()[0].is_serving) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), settling).await.expect("the group settles");
    Ok(nodes)
}
