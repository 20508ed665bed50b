//! What openraft needs from us: types, a log and a state machine. Its network is in `group`.

mod log;
mod machine;
mod pledge;
mod runtime;

use std::{fmt, sync::Arc};

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

pub(crate) use log::{Log, size_of_entry};
pub(crate) use machine::{Holder, Image, Machine, Tenure, has_keepers, position};
pub(crate) use pledge::{Farewell, Pledge, Promises, Slate};

use crate::{
    Member, MemberId,
    time::{HEARTBEAT, LEASE},
};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Outcome,
        NodeId = MemberId,
        Node = Member,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, MemberId>,
        AsyncRuntime = runtime::Runtime,
);

pub(crate) type Raft = openraft::Raft<Types, Machine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Image>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Starts a leadership, if the entry has the term in which the old lease was waited out.
    /// Only entries of earlier formats set `stale`.
    Begin { term: u64, holder: Holder, stale: bool },
    /// The batches of one group commit.
    Write {
        epoch: u64,
        changes: Bytes,
        /// Its place in its leadership, from 1. It takes effect only once, and only after the one before.
        /// An empty write, and one of an earlier format, has 0.
        #[serde(default)]
        number: u64,
    },
    /// The holder has stopped serving, so the next need not wait.
    Release { epoch: u64 },
    /// Begins a history that may lack acknowledged writes.
    MarkStale,
}

impl fmt::Display for Command {
    /// Leaves the records out, since this goes to logs.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Begin { holder, .. } => write!(f, "begin at {}", holder.id),
            Self::Write { epoch, .. } => write!(f, "write in {epoch}"),
            Self::Release { epoch } => write!(f, "release {epoch}"),
            Self::MarkStale => f.write_str("mark stale"),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Done,
    Begun {
        epoch: u64,
    },
    Fenced,
    /// An earlier write was lost or refused, so this one did nothing.
    Early,
}

/// Elections and compaction are started by the group, which knows more than openraft does.
pub(crate) fn config() -> Arc<openraft::Config> {
    Arc::new(openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        heartbeat_min_interval: Some(HEARTBEAT.as_millis() as u64 / 5),
        election_timeout_min: LEASE.as_millis() as u64 - 1,
        election_timeout_max: LEASE.as_millis() as u64,
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        snapshot_policy: openraft::SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        backoff: Some("100ms 100ms 100ms".into()),
        ..Default::default()
    })
}

/// Whether the voters that pass `test` are a majority, on both sides of a membership change.
pub(crate) fn is_quorum(membership: &Membership, test: impl Fn(MemberId) -> bool) -> bool {
    let sides = membership.get_joint_config();
    !sides.is_empty() && sides.iter().all(|side| side.iter().filter(|&&id| test(id)).count() > side.len() / 2)
}

pub(crate) fn term_of(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |id| id.leader_id.term)
}
