//! The log of a benchmark's node, which is off unless `GRANO_LOG` names a level.

use std::fmt;

use anyhow::{Context, Result};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::prelude::*;

use crate::clock::{Clock, to_seconds};

pub fn level() -> Result<LevelFilter> {
    match std::env::var_os("GRANO_LOG").unwrap_or_default().to_string_lossy().trim() {
        "" => Ok(LevelFilter::OFF),
        text => text.parse().ok().with_context(|| {
            format!(
                "GRANO_LOG is {text:?}, which is not a log level: use error, warn, info, debug, trace or off"
            )
        }),
    }
}

/// All the nodes share one standard error, so each line starts with its node and the run's time.
pub fn start(node: usize, clock: &'static Clock) -> Result<()> {
    let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(std::io::stderr);
    let ours = Targets::new().with_target("grano", level()?);
    Ok(tracing_subscriber::registry().with(lines.with_timer(Prefix { node, clock })).with(ours).try_init()?)
}

struct Prefix {
    node: usize,
    clock: &'static Clock,
}

impl FormatTime for Prefix {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        match self.clock.now() {
            // Nobody knows yet when the load will start.
            ..0 => write!(line, "node {} in setup", self.node),
            now => write!(line, "node {} at {:.3} s", self.node, to_seconds(now)),
        }
    }
}
