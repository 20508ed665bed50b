use std::{fmt, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

pub use futures_util::future::BoxFuture;

pub(crate) const SPARE_AFTER: Duration = Duration::from_secs(600);

/// A node's public key. A group is named by the id of its home.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

/// A node and where to find it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Who must answer.
    pub id: MemberId,
    /// Addresses, which only the [`Transport`] interprets.
    pub hints: Vec<String>,
}

/// Carries requests to the [`Ledger::handle`](crate::Ledger::handle) of other nodes.
///
/// It must authenticate both ends. It may lose, delay, repeat or reorder requests, and a call may
/// hang: the ledger drops the future when it has waited long enough.
pub trait Transport: Send + Sync + 'static {
    /// Sends a request of at most [`MAX_MESSAGE`](crate::MAX_MESSAGE) bytes and returns the reply.
    fn call(&self, to: &Member, request: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>>;

    /// Fails if a node that has been invited must not take a keeper's place. It must not hang.
    fn ask_consent(&self, _keeper: &Member) -> BoxFuture<'static, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    /// Whether the operator has given that node and its disk up for good.
    fn has_retired(&self, _node: MemberId) -> bool {
        false
    }

    /// Whether `spare` is known to have no room for a copy of this node's records. It must not hang.
    fn lacks_room(&self, _spare: &Member) -> BoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The other nodes of this node's fleet that take part in its group, or else the silent ones that might.
    /// It must not hang.
    fn find_keepers(&self) -> BoxFuture<'static, Result<Vec<Member>, Vec<MemberId>>> {
        Box::pin(async { Ok(Vec::new()) })
    }

    /// Completes when the process of `home` has ended. Its keepers then wait only for its lease, and not for an outage
    /// to pass. So silence and refusals must not count. A mistake costs a needless takeover, and never safety.
    fn end_of(&self, _home: &Member) -> BoxFuture<'static, ()> {
        Box::pin(std::future::pending())
    }
}

/// Which groups a node takes part in.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: Member,
    /// None or two. They found this node's group, and let it find the group after losing its disk.
    /// Once the group has three members, only `replace_keeper` or a spare changes those, and the node
    /// calls them only if at least one is named here or as a spare.
    pub keepers: Vec<Member>,
    /// The nodes that take the place of a silent keeper, in this order. They must be willing to keep this node's group.
    pub spares: Vec<Member>,
    /// How long a keeper may be silent before that.
    pub spare_after: Duration,
    /// The homes whose groups this node may keep. With a new or restored store, it asks them whether it does.
    pub keeps_for: Vec<Member>,
    /// Whether a keeper serves this node's group when this node falls silent.
    pub takeover: bool,
    /// A file outside the data folder, by which the node notices that the folder was lost or rolled
    /// back. See [`Provenance`](crate::Provenance).
    pub witness: Option<PathBuf>,
    /// Whether the witness may be lost while the folder stays, so that its absence says nothing.
    pub witness_may_vanish: bool,
}

impl Config {
    /// A node with no keepers, which keeps for nobody.
    pub fn new(me: Member) -> Self {
        let (keepers, spares, keeps_for) = Default::default();
        Self {
            me,
            keepers,
            spares,
            spare_after: SPARE_AFTER,
            keeps_for,
            takeover: true,
            witness: None,
            witness_may_vanish: false,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let problem = match self.keepers.as_slice() {
            _ if self.spares.iter().any(|it| it.id == self.me.id) => "a node cannot be its own spare".into(),
            [] if !self.spares.is_empty() => "a node with spares needs two keepers".into(),
            [] => return Ok(()),
            [a, b] if a.id == b.id => format!("keeper {} is listed twice", a.id),
            [a, b] if a.id == self.me.id || b.id == self.me.id => "a node cannot be its own keeper".into(),
            [_, _] => return Ok(()),
            keepers => format!("a node needs two keepers or none, not {}", keepers.len()),
        };
        Err(Error::Config(problem))
    }
}
