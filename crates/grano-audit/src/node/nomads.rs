//! Tenants that move from node to node all through the storm, under the same load as the others.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use grano::{Node, Peer};
use tokio::time::sleep;

use super::client::{self, millis_below, roll};
use super::{NOMAD, Phase, Spec, key, open_desk};
use crate::record::{Event, Id, log, new_id};

const PREFIX: &str = "nomad-";

/// Moves whichever nomads this process serves, also as a keeper.
pub async fn run(node: &Node, spec: &Spec) -> Result<()> {
    spec.folder.reached(Phase::Storm).await;
    let send_on = async |peer: Peer| {
        let tenant: Id = peer.name()?.strip_prefix(PREFIX)?.parse().ok()?;
        let to = Some(roll(spec.relays.len() as u64) as usize)
            .filter(|&to| Some(key(to).public()) != peer.home())?;
        let is_healed = spec.folder.has_reached(Phase::Healed);
        log(Event::Moving { tenant, to });
        let outcome = node.move_peer(&peer, key(to).public()).await.map_err(Into::into);
        let has_moved = outcome.is_ok();
        log(Event::Moved { tenant, outcome });
        if is_healed && !spec.is_patient && !has_moved && !spec.folder.has_reached(Phase::Moved) {
            log(Event::Mishap { what: "no move succeeded in the storm, nor did the first after it".into() });
        }
        has_moved.then(|| spec.folder.enter(Phase::Moved))
    };
    while !client::is_resting() {
        // Only an even node's tenants lend their gates.
        if spec.process.node.is_multiple_of(2) && spec.folder.read_desk(spec.process.node, NOMAD).is_none() {
            let tenant = new_id();
            let _ = open_desk(node, spec, NOMAD, &format!("{PREFIX}{tenant}"), tenant).await;
        }
        sleep(Duration::from_secs(1) + millis_below(2000)).await;
        if !client::is_resting() {
            let moves = join_all(node.hosted_peers().into_iter().map(&send_on)).await;
            moves.into_iter().flatten().collect::<Result<()>>()?;
        }
    }
    Ok(())
}
