//! A node that starts again by itself.

use std::io::Seek;
use std::os::unix::process::CommandExt;
use std::process::Command;

use grano::{Node, PublicKey};
use serde::{Deserialize, Serialize};

use crate::config::{FormerFile, NodeConfig};
use crate::failure::{Exit, Failure, Outcome};

pub(crate) enum Restart {
    /// From its configuration file, which has just replaced this one.
    AtNewAddress(FormerFile),
    /// As whatever program now has this one's name.
    Program,
}

/// Set if standard input has a [`Running`].
const ASKED_BY_NODE: &str = "GRANO_CHECK_FOR_NODE";

/// What only the running node knows. It is JSON, since another release reads it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Running {
    pub key: PublicKey,
    pub ports: Vec<u16>,
    pub stored: Vec<u8>,
}

impl Running {
    fn of(node: &Node, config: &NodeConfig) -> Outcome<Self> {
        let ocapn = config.ocapn_addresses().map(|address| address.port());
        let ports = config.metrics.iter().map(|it| it.port).chain(ocapn).chain([node.local_addr().port()]);
        Ok(Self { key: node.key(), ports: ports.collect(), stored: grano::internals::describe_stored(node)? })
    }

    pub(crate) fn read() -> Outcome<Option<Self>> {
        let read = |_| serde_json::from_reader(std::io::stdin().lock()).map_err(std::io::Error::from);
        Ok(std::env::var_os(ASKED_BY_NODE).map(read).transpose()?)
    }
}

/// By the name that it was started with, since an upgrade may have replaced the file, or a link to it.
fn program() -> Command {
    Command::new(std::env::args_os().next().unwrap_or_default())
}

/// Whether the program runs, and could start this node.
pub(crate) async fn try_program(node: &Node, config: &NodeConfig) -> Outcome {
    let mut running = tempfile::tempfile_in(&config.data_dir)?;
    serde_json::to_writer(&running, &Running::of(node, config)?).map_err(std::io::Error::from)?;
    running.rewind()?;
    let mut trial = tokio::process::Command::from(program());
    trial.args(["node", "--check", "--config"]).arg(&config.path).env(ASKED_BY_NODE, "1").stdin(running);
    let why = match trial.output().await {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(output) => format!("{}, {}", output.status, String::from_utf8_lossy(&output.stderr).trim()),
        Err(error) => error.to_string(),
    };
    Err(Failure::new(Exit::Failed, format_args!("it goes on running, since it could not start again: {why}")))
}

/// The process keeps its id, so whatever supervises it notices nothing. It returns only if that fails.
pub(crate) fn replace_process() -> Failure {
    Failure::from(program().args(std::env::args_os().skip(1)).exec()).context("cannot start again")
}
