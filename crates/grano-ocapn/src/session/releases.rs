//! Releases that wait to be sent, and the pings that pace them.
//!
//! If Endo reads a message to one of its exports and the release of that export in one turn of its event
//! loop, it exports the object afresh, to nobody, and keeps it until the session ends. So an import is
//! released only once a ping, sent after everything addressed to it, has been answered.

use std::{mem::take, time::Duration};

use super::Session;
use crate::op::{BOOTSTRAP, Op, Position};

/// How long releases wait for company.
const DELAY: Duration = Duration::from_millis(20);
/// How often an idle session asks for a sign of life.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PER_MESSAGE: usize = 1024;
/// So many go out even if no pong has come.
const MOST_HELD: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Releases {
    imports: Vec<(Position, u64)>,
    answers: Vec<Position>,
    /// Imports that go once the outstanding ping is answered.
    behind_ping: Option<Vec<(Position, u64)>>,
}

impl Releases {
    /// Gives up `mentions` of one of their exports.
    pub fn import(&mut self, position: Position, mentions: u64) {
        if position != BOOTSTRAP {
            self.imports.push((position, mentions));
        }
    }

    pub fn answer(&mut self, position: Position) {
        self.answers.push(position);
    }

    /// How soon [`Session::flush_releases`] should run.
    pub fn patience(&self) -> Duration {
        if self.imports.is_empty() && self.answers.is_empty() { PING_INTERVAL } else { DELAY }
    }
}

impl Session {
    pub(super) fn flush_releases(&mut self) {
        for batch in take(&mut self.releases.answers).chunks(PER_MESSAGE) {
            self.send(Op::GcAnswers(batch.into()));
        }
        if !self.has_pings || self.releases.imports.len() >= MOST_HELD {
            let imports = take(&mut self.releases.imports);
            self.release_now(&imports);
        } else if self.releases.behind_ping.is_none() {
            self.releases.behind_ping = Some(take(&mut self.releases.imports));
            self.writer.ping();
        }
    }

    pub(super) fn ponged(&mut self) {
        let imports = self.releases.behind_ping.take().unwrap_or_default();
        self.release_now(&imports);
    }

    fn release_now(&mut self, imports: &[(Position, u64)]) {
        for batch in imports.chunks(PER_MESSAGE) {
            self.send(Op::GcExports(batch.into()));
        }
    }
}
