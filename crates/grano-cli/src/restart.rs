//! A node that starts again by itself.

use std::io::Seek;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::admin::Host;
use crate::check::{ASKED_BY_NODE, Running};
use crate::config::FormerFile;
use crate::failure::{Exit, Failure, Outcome};

pub(crate) enum Restart {
    /// From its configuration file, which has just replaced this one.
    AtNewAddress(FormerFile),
    /// As whatever program now has this one's name.
    Program,
}

/// By the name that it was started with, since an upgrade may have replaced the file, or a link to it.
fn program() -> Command {
    Command::new(std::env::args_os().next().unwrap_or_default())
}

/// Whether the program runs, and could start this node.
pub(crate) async fn try_program(host: &Host) -> Outcome {
    let mut running = tempfile::tempfile_in(&host.config.data_dir)?;
    serde_json::to_writer(&running, &Running::of(host)?).map_err(std::io::Error::from)?;
    running.rewind()?;
    let mut trial = tokio::process::Command::from(program());
    trial.args(["node", "--check", "--config"]).arg(&host.config.path).env(ASKED_BY_NODE, "1").stdin(running);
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
