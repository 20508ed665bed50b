//! No message passes a lost one-way forward.
//!
//! Carol's saved method calls her facet, on the reference that `host` gave her, and drops the reply. The facet's target
//! has been revoked, so the forward is lost. Her next message goes to another target.

use grano::testing::{Network, give};
use grano::{Data, Fallible, Forward, Node, Ref, Trace};

use crate::forwards::{Doc, lines};
use crate::stage::{check, is_control, pause};

#[derive(Trace)]
struct Fork(Vec<Ref<Doc>>);

#[grano::object]
impl Fork {
    pub fn append(&self, line: u64) -> Forward<()> {
        self.0[line as usize].forward().append(line, 0)
    }
}

#[derive(Data)]
struct Herald;

#[grano::object]
impl Herald {
    pub fn announce(&mut self, fork: Ref<Fork>, line: u64) {
        drop(fork.append(line));
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().data_dir("data").saved::<Herald>()).await?;
    let carol = node.peer("carol").await?;
    let (revoked, revoker) = carol.host(Doc).revocable()?;
    revoker.revoke().await;
    let fork = carol.host(Fork(vec![revoked, carol.host(Doc)]));
    let fork = if is_control() { give(&carol, &fork, &carol).await? } else { fork };
    let herald = carol.create("herald", Herald).await?;
    for line in [0, 1] {
        herald.announce(&fork, line).await?;
        pause(30_000).await;
    }
    check!(lines().is_empty(), "her second message passed the lost one");
    Ok(())
}
