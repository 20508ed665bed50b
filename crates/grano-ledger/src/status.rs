use std::{fmt, time::Duration};

use crate::{Error, Member, MemberId, time::HUNG};

/// One group as this node sees it.
#[derive(Clone, Debug)]
pub struct GroupStatus {
    /// The node whose records the group holds.
    pub home: MemberId,
    /// Every member, the home first.
    pub members: Vec<Member>,
    /// Those that this node knows to hold no current copy: members that do not keep up with it as
    /// their leader, and configured keepers that have yet to join.
    pub absent: Vec<MemberId>,
    /// What this node is doing in the group.
    pub phase: Phase,
    /// While it is starting: why one of the members that it waits for has given no report.
    pub obstacle: Option<String>,
    /// If every other member has said that it has stopped, and none has been heard since: how long ago the first did.
    pub deserted_for: Option<Duration>,
    /// The members that have not answered this process, and so may not know that it runs.
    pub unmet: Vec<MemberId>,
    /// The member that orders writes, if this node has heard from one lately.
    pub leader: Option<MemberId>,
    /// The member that began the latest leadership and has not handed it over.
    pub serving: Option<MemberId>,
    /// The Raft term.
    pub term: u64,
    /// How many log entries this node has applied.
    pub applied: u64,
}

impl GroupStatus {
    /// The phase and its obstacle, for an operator.
    pub fn describe(&self) -> String {
        self.obstacle.as_ref().map_or_else(|| self.phase.to_string(), |why| format!("{} ({why})", self.phase))
    }
}

/// Who keeps a node's own group, by the word of that node while it leads.
#[derive(Clone, Debug)]
pub struct Keeping {
    /// With any that are joining or leaving. Until the first two have joined, those of the configuration.
    pub keepers: Vec<Member>,
    /// Whether none is joining or leaving.
    pub is_settled: bool,
    /// Whether each has had every record up to the last change of members.
    pub are_copied: bool,
}

/// What a node is doing in a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It has yet to hear from these members.
    Starting(Vec<MemberId>),
    /// So many members lost their disks that acknowledged writes may be gone. Only a restore or a
    /// force goes on from here.
    Lost,
    /// Its records name keepers, but its configuration names none of them. It may be a copy made
    /// for a drill, so it leaves them alone.
    Estranged(Vec<Member>),
    /// Its records are of another history than other members', and only the operator can choose.
    /// A force sets its own aside, and takes theirs.
    Clash,
    /// It is not, or is no longer, a member.
    Outside,
    /// Its log is behind the best one that it heard of when it started.
    CatchingUp,
    /// A write to its disk has not ended for 20 s.
    Hung,
    /// It is not in touch with a majority, so it cannot tell what it lacks.
    CutOff,
    /// It hears from a leader, but is more than a lease behind it or is not heard by it.
    Behind,
    /// It holds a replica that is less than a lease old.
    Following,
    /// It serves the group, and is in touch with a majority.
    Leading,
    /// It has stopped until the node restarts.
    Failed(Error),
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting(silent) => {
                f.write_str("starting")?;
                let mut separators = [", waiting for "].into_iter();
                silent.iter().try_for_each(|id| write!(f, "{}{id}", separators.next().unwrap_or(" and ")))
            }
            Self::Lost => f.write_str("too many members lost their disks: restore a backup, or force"),
            Self::Estranged(keepers) => {
                let keepers = keepers.iter().map(|it| format!("{}@{}", it.id, it.hints.join(",")));
                let keepers = keepers.collect::<Vec<_>>().join(" and ");
                write!(f, "kept by {keepers}, which are not configured: name them as keepers, or force")
            }
            Self::Clash => f.write_str(
                "its records and another member's are of different histories: \
                 force the ledger on each member whose records should be set aside",
            ),
            Self::Hung => write!(f, "a write to its disk has not ended for {HUNG:?}"),
            Self::CutOff => f.write_str("waiting for a majority of its members"),
            Self::Behind => f.write_str("behind its leader"),
            Self::Outside => f.write_str("not a member"),
            Self::CatchingUp => f.write_str("catching up"),
            Self::Following => f.write_str("following"),
            Self::Leading => f.write_str("leading"),
            Self::Failed(error) => write!(f, "failed: {error}"),
        }
    }
}
