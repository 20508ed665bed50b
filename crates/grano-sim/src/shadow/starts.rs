//! Each one-way message that was accepted has started or is in its sender's count, and one that is counted as not
//! started never starts.
//!
//! Every other message is counted apart, so that its own fate can be judged. The rest share their references' counts.

use grano_vat::Lost;
use grano_vat::probe::Fate;

use super::{HandleId, Message, MessageId, Shadow};

impl Shadow {
    pub fn is_counted_apart(id: MessageId) -> bool {
        id.0.is_multiple_of(2)
    }

    pub fn on_accepted(&mut self, id: MessageId, fate: Option<Fate>) {
        match fate {
            Some(fate) => self.fates.extend([(id, fate)]),
            None => self.counted.push(id),
        }
    }

    /// What has become of a message that is counted apart.
    pub fn fate(&self, id: MessageId) -> Option<Lost> {
        self.fates[&id].settled()
    }

    /// A holder has been told of a break. Handles on one node can be copies of one reference, and share its counts.
    pub fn on_counts(&mut self, handle: HandleId, lost: Lost) {
        let node = self.handles[handle.0].holder.0;
        let unstarted = || self.counted.iter().map(|id| &self.messages[id.0]).filter(|it| !it.delivered);
        let own = unstarted().filter(|it| it.handle == handle).count() as u64;
        let is_from_node = |it: &&Message| self.handles[it.handle.0].holder.0 == node;
        let all = unstarted().filter(is_from_node).count() as u64;
        self.require(
            lost.total() >= own && lost.not_started <= all,
            "P2",
            format_args!("{handle:?} was told {lost:?}, and {own} of its one-way messages have not started"),
        );
    }

    /// Once all is quiet. A node that has died may have left messages pending.
    pub fn judge_fates(&mut self) {
        for (id, fate) in std::mem::take(&mut self.fates) {
            let Message { delivered, abandoned, .. } = self.messages[id.0];
            let fate = fate.settled();
            let is_right = match fate {
                None => abandoned,
                Some(lost) if lost.total() == 0 => delivered,
                Some(lost) => lost.total() == 1 && (lost.unconfirmed == 1 || !delivered),
            };
            self.require(
                is_right,
                "P2",
                format_args!("{id:?} was counted as {fate:?}, delivered: {delivered}"),
            );
        }
    }
}
