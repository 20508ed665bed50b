//! Refusing to start beside a running node that has the same key.
//!
//! Others take the newest link from a key for that node's own. So a copy, such as one made to try
//! out a backup, would cut the real node off and take its place in every ledger.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use futures_util::{FutureExt, future};
use grano_ledger::Provenance;
use grano_vat::{Contact, Error, PublicKey, Result, SecretKey};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;

use super::{Node, scout};
use crate::NetConfig;
use crate::durable::Settings;

/// How long a silent address may hold up an ordinary restart.
const GLANCE: Duration = Duration::from_millis(500);

/// The same for a folder that is new or a copy, which is how a second node usually comes about.
const SEARCH: Duration = Duration::from_secs(3);

impl Settings {
    /// Looks for this node at its own addresses, and wherever the members of its ledgers know it.
    pub(super) async fn refuse_twin(&self, key: Option<&SecretKey>, net: &NetConfig) -> Result<()> {
        let Some(data_dir) = self.data_dir() else { return Ok(()) };
        let Some(key) = key.cloned().or_else(|| self.saved_key()) else { return Ok(()) };
        let neighbours = self.neighbours(key.public());
        if neighbours.is_empty() {
            return Ok(());
        }
        let patience = if self.provenance(data_dir)? == Provenance::Latest { GLANCE } else { SEARCH };

        let scout = Scout { key: key.public(), node: OnceCell::new() };
        let found = tokio::time::timeout(patience, scout.search(&net.advertise, &neighbours)).await;
        if let Some(node) = scout.node.into_inner() {
            tokio::spawn(async move { node.close().await });
        }
        let Ok(Some(address)) = found else { return Ok(()) };
        Err(Error::failed(format!(
            "this node is already running at {address:?}, and a second would take its tenants. Stop that \
             one first. To try out a backup, restore it with `--drill`"
        )))
    }
}

/// Asks after a key. It has a key of its own, so that asking disturbs nobody.
struct Scout {
    key: PublicKey,
    node: OnceCell<Node>,
}

impl Scout {
    /// An address at which the key answers.
    async fn search(&self, own: &[String], neighbours: &[Contact]) -> Option<String> {
        let by_asking = async |neighbour: &Contact| {
            let hints = self.ask(neighbour.key, &neighbour.hints).await?.1.ok()?;
            self.ask(self.key, &hints).await
        };
        let searches: FuturesUnordered<_> = neighbours.iter().map(|it| by_asking(it).boxed()).collect();
        searches.push(self.ask(self.key, own).boxed());
        searches.filter_map(future::ready).next().await.map(|(address, _)| address)
    }

    /// Asks a node where it knows the key to be. Returns its address and its answer, if it gave any.
    async fn ask(&self, key: PublicKey, hints: &[String]) -> Option<(String, Result<Vec<String>>)> {
        let address = listening(hints).await?;
        let start = || {
            tracing::info!("starting a temporary node, to ask whether this one is already running");
            scout::start()
        };
        let node = self.node.get_or_try_init(start).await.ok()?;
        let answer = scout::ask(node, &Contact { key, hints: vec![address.clone()] }, self.key).await?;
        Some((address, answer))
    }
}

/// The first address to accept a connection. A link would go on trying the others for seconds.
async fn listening(hints: &[String]) -> Option<String> {
    let connect = async |hint: &String| TcpStream::connect(hint).await.ok().map(|_| hint.clone());
    hints.iter().map(connect).collect::<FuturesUnordered<_>>().filter_map(future::ready).next().await
}
