//! A temporary node with a key of its own. It has no links, so what it reaches, it reaches at the address that it dials.

use std::time::Duration;

use futures_util::{FutureExt, future};
use grano_vat::{Contact, Error, PublicKey, Result};

use super::Node;
use crate::durable::addresses_call;
use crate::{DialPolicy, data};

/// How long a new keeper has to answer. It may have been started a moment ago.
const PATIENCE: Duration = Duration::from_secs(6);
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// Boxed, because it can be a start within a start. Every address that it dials was written by the
/// operator of this node or of a member.
pub(super) fn start() -> future::BoxFuture<'static, Result<Node>> {
    Node::builder().threads(1).dial_policy(DialPolicy::Anywhere).start().boxed()
}

/// Asks `node` where it knows `member` to be. `None` if it cannot be reached.
pub(super) async fn ask(scout: &Node, node: &Contact, member: PublicKey) -> Option<Result<Vec<String>>> {
    let peer = scout.transient_peer();
    let node_bootstrap = peer.raw().root_of(node, node.key);
    let answer = node_bootstrap.call(addresses_call(member)).await.and_then(data::decode);
    Some(answer).filter(|answer| !answer.as_ref().is_err_and(Error::is_broken))
}

/// Tickets will carry a keeper's address, which its home never tries if the keeper has dialled first.
pub(super) async fn check_address(keeper: Contact) -> Result<()> {
    tracing::info!("starting a temporary node, to try the new keeper's address");
    let scout = start().await?;
    let reaching = async {
        while ask(&scout, &keeper, keeper.key).await.is_none() {
            tokio::time::sleep(ASK_AGAIN).await;
        }
    };
    let reached = tokio::time::timeout(PATIENCE, reaching).await;
    tokio::spawn(async move { scout.close().await });
    let Contact { key, hints } = &keeper;
    reached
        .map_err(|_| Error::failed(format!("{key} cannot become a keeper: it does not answer at {hints:?}")))
}
