//! `grano cluster up`.

use serde::Serialize;

use crate::args::ClusterUp;
use crate::cluster::{self, NodeProcess, Plan};
use crate::config::NodeConfig;
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{Output, note, progress, shell_word, table};
use crate::serve::Signals;

#[derive(Serialize)]
struct Running {
    folder: String,
    address: String,
    metrics: Option<String>,
    keepers: usize,
    pid: u32,
}

pub(super) async fn up(up: ClusterUp, output: Output) -> Outcome {
    let mut signals = Signals::listen()?;
    prepare(&up)?;
    let mut nodes = tokio::select! {
        nodes = progress("Starting the nodes", cluster::start(&up.dir)) => nodes?,
        _ = signals.next() => return Err(Failure::new(Exit::Failed, "interrupted while starting")),
    };
    announce(&nodes, output)?;
    while !nodes.is_empty() {
        let exits = futures_util::future::select_all(nodes.iter_mut().map(|node| Box::pin(node.exited())));
        let (status, index) = tokio::select! {
            (status, index, _) = exits => (status?, index),
            _ = signals.next() => break,
        };
        // Killing a node is how one tries out a takeover, so the others stay up and it stays down.
        let folder = shell_word(nodes.remove(index).folder());
        note(format_args!("{folder} ended ({status}). Start it again with: grano node --config {folder}"));
    }
    if nodes.is_empty() {
        return Err(Failure::new(Exit::Failed, "every node has ended"));
    }
    progress("Stopping the nodes", cluster::stop(nodes)).await
}

fn prepare(up: &ClusterUp) -> Outcome {
    let asked = up.nodes.map(usize::from);
    let existing = cluster::size(&up.dir);
    if existing == 0 {
        let nodes = asked.unwrap_or(3);
        if nodes < 3 && !up.no_keepers {
            note("With fewer than three nodes there are no keepers: a node's tickets die with its folder.");
        }
        let keepers = nodes >= 3 && !up.no_keepers;
        return cluster::create(&up.dir, &Plan { nodes, keepers, base_port: up.base_port, extra_config: "" });
    }
    let first = NodeConfig::load(&crate::config::layout::node_folder(&up.dir, 0))?;
    let differs = asked.is_some_and(|asked| asked != existing)
        || up.base_port.is_some_and(|port| port != first.listen.port)
        || (up.no_keepers && !first.keepers.is_empty());
    if differs {
        let message = format!(
            "{} holds a cluster of {existing} nodes that was made with other options. \
             Fix: leave the options out to start it as it is, or choose another --dir",
            up.dir.display()
        );
        return Err(Failure::new(Exit::Usage, message));
    }
    Ok(())
}

fn announce(nodes: &[NodeProcess], output: Output) -> Outcome {
    let running = |node: &NodeProcess| {
        let config = NodeConfig::load(node.folder())?;
        Ok(Running {
            folder: node.folder().display().to_string(),
            address: config.listen.to_string(),
            metrics: config.metrics.map(|address| format!("http://{address}/metrics")),
            keepers: config.keepers.len(),
            pid: node.pid().unwrap_or_default(),
        })
    };
    let rows = nodes.iter().map(running).collect::<Outcome<Vec<_>>>()?;
    output.show(&rows, |rows| {
        let row = |node: &Running| {
            let metrics = node.metrics.clone().unwrap_or_default();
            [
                node.folder.clone(),
                node.address.clone(),
                node.keepers.to_string(),
                node.pid.to_string(),
                metrics,
            ]
        };
        let first = shell_word(nodes[0].folder());
        table(["FOLDER", "ADDRESS", "KEEPERS", "PID", "METRICS"], rows.iter().map(row))
            + &format!(
                "Each folder has a node.log. Try: grano --config {first} top\nCtrl-C stops the cluster."
            )
    })
}
