//! What a link itself is charged, as no peer answers for it.

use crate::accounts::{Accounts, Resource};
use crate::ids::PeerId;

/// With this much output unacknowledged, new messages wait, and so do calls that would add replies.
const CONGESTED_BYTES: usize = 16 << 20;

/// The same when the node is short of room. It is still enough to ask for a prompt acknowledgement.
const LEAST_OUTPUT: usize = 320 << 10;

const RESOURCES: [Resource; 3] = [Resource::LinkRows, Resource::LinkGates, Resource::LinkOutput];

pub struct Charges {
    account: PeerId,
    charged: [usize; 3],
    /// What the node's budget leaves for its output. It grows only as a batch arrives, which then ends the congestion.
    output_room: usize,
}

impl Charges {
    pub fn new(account: PeerId) -> Charges {
        Charges { account, charged: [0; 3], output_room: CONGESTED_BYTES }
    }

    pub fn account(&self) -> PeerId {
        self.account
    }

    /// Brings the account up to date with the bytes of the link's rows, gates and output.
    pub fn count(&mut self, accounts: &mut Accounts, bytes: [usize; 3]) {
        let before = std::mem::replace(&mut self.charged, bytes);
        for (index, resource) in RESOURCES.into_iter().enumerate() {
            match bytes[index].checked_sub(before[index]) {
                Some(more) => accounts.add(self.account, resource, more),
                None => accounts.sub(self.account, resource, before[index] - bytes[index]),
            }
        }
        self.output_room = accounts.output_room().clamp(LEAST_OUTPUT, self.output_room);
    }

    pub fn renew_output_room(&mut self, accounts: &Accounts) {
        self.output_room = accounts.output_room().clamp(LEAST_OUTPUT, CONGESTED_BYTES);
    }

    #[inline]
    pub fn output_room(&self) -> usize {
        self.output_room
    }
}
