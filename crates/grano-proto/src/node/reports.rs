//! Looking at the tables, for operators.

use grano_wire::PublicKey;

use crate::host::Host;
use crate::ids::LinkId;
use crate::node::endpoint::Endpoint;
use crate::stats::{LinkStats, Stats};
use crate::steps::inspect::Holding;

impl<H: Host> Endpoint<H> {
    /// Every link, including ended ones whose exports still linger.
    pub fn link_ids(&mut self) -> Vec<LinkId> {
        self.on_each(|link| link.id)
    }

    /// The open link to `node`, if there is one. Nothing is dialled.
    pub fn open_link(&mut self, node: &PublicKey) -> Option<LinkId> {
        self.on(self.open_key(node)?, |link| link.id)
    }

    /// Some of what the other node holds, and where to go on from. Start at zero.
    pub fn holdings(&mut self, link: LinkId, from: u32) -> (Vec<Holding<H::Cap>>, Option<u32>) {
        self.on(link.key, |link| link.holdings(from)).unwrap_or_default()
    }

    pub fn link_stats(&mut self) -> Vec<LinkStats> {
        let now = self.host.now();
        self.on_each(|link| link.stats(now))
    }

    /// The tables and totals. Counting objects is left to the host.
    pub fn stats(&mut self) -> Stats {
        let (now, mut totals) = (self.host.now(), self.node.totals.lock().clone());
        let links = self.on_each(|link| {
            totals.add_totals(&link.totals);
            link.stats(now)
        });
        let sum = |field: fn(&LinkStats) -> usize| links.iter().map(field).sum();
        let open = self.node.directory.lock().open_len();
        Stats {
            peers: self.node.peers.len(),
            links: open,
            sessions: sum(|link| link.sessions),
            exports: sum(|link| link.exports),
            imports: sum(|link| link.imports),
            questions: sum(|link| link.questions),
            table_entries: sum(|it| it.sessions + it.exports + it.imports + it.questions + it.other_entries),
            budget_bytes: self.accounts.total(),
            ..totals
        }
    }
}
