//! Records the end of each link and term, and each try at a hand-over. No holder need hear of these, so they come
//! from the nodes' log.

use std::io::{self, Write};

use super::key;
use crate::record::{Event, log};

/// Passes each line of the log on to standard error.
pub struct Log {
    /// The start of each member's key, as the log writes it.
    members: Vec<String>,
}

impl Log {
    pub fn new(nodes: usize) -> Self {
        Self { members: (0..nodes).map(|node| format!("{:?}", key(node).public())).collect() }
    }

    /// An end that a stop or a hand-over has planned must lose nothing, and so is left out.
    fn event(&self, line: &str) -> Option<Event> {
        let member = |after| {
            let (_, rest) = line.split_once(after)?;
            self.members.iter().position(|key| rest.starts_with(key))
        };
        if let Some(home) = member("is trying to pass a ledger on home=") {
            return Some(Event::HandingOver { home });
        } else if line.contains("the ledger stays here for now") {
            return member(" home=").map(|home| Event::Kept { home });
        } else if ["shut down", "handed over", "hand over", "was idle"]
            .iter()
            .any(|planned| line.contains(planned))
        {
            return None;
        }
        let link = member("a link has ended node=").map(|with| Event::LinkEnded { with });
        link.or_else(|| member("stopped serving a ledger home=").map(|home| Event::TermEnded { home }))
    }
}

impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.event(&String::from_utf8_lossy(line)).into_iter().for_each(log);
        io::stderr().write_all(line).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
