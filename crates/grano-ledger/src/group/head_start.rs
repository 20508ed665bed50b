//! Copying a group of one to its keepers before they are added, since from then on every write waits for one of them.
//!
//! They are sent only what has been committed, and count for nothing. As Raft's learners they could get an entry that
//! the home then loses in a power cut, and nobody could be elected.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use openraft::{
    LogIdOptionExt, RaftLogReader, RaftNetworkFactory, raft::AppendEntriesRequest, storage::RaftStateMachine,
};

use super::{Group, network::Network};
use crate::{
    Member,
    raft::{LogId, Raft, Vote},
    time::{BUSY_TICK, ms},
    wire::{Appended, Request, Response},
};

const TIMEOUT: Duration = ms(3000);
/// After a round this short, the keepers lack too little to be worth another.
const SHORT_ROUND: Duration = ms(500);

/// How far a keeper has got.
enum Progress {
    Holds(Option<LogId>),
    /// It has seen a later term, which Raft deals with once it is a member.
    Outvoted,
}

impl Group {
    /// Returns once the keepers lack as little as they can while the writes go on. It fails only if both copies do.
    pub(super) async fn give_head_start(
        self: &Arc<Self>,
        raft: &Raft,
        keepers: &[Member],
    ) -> Result<(), String> {
        let _keeps_the_log = self.outgoing.copying.read().await;
        let first = self.copy_to_both(keepers).await?;
        let mut last = first;
        while last >= SHORT_ROUND {
            // Writes that outrun the copy pile up more entries than there are records.
            let Ok(round) = tokio::time::timeout(first, self.copy_to_both(keepers)).await else {
                self.purge_applied(raft).await;
                break;
            };
            let round = round?;
            if round >= last {
                break;
            }
            last = round;
        }
        Ok(())
    }

    /// Returns how long it took.
    async fn copy_to_both(self: &Arc<Self>, keepers: &[Member]) -> Result<Duration, String> {
        let began = self.host.now();
        let copies = join_all(keepers.iter().map(|keeper| self.copy_to(keeper))).await;
        copies.into_iter().reduce(Result::or).transpose()?;
        Ok(self.host.now() - began)
    }

    /// Raft then sends the records to a member that lacks any of those entries.
    async fn purge_applied(&self, raft: &Raft) {
        let Some(upto) = self.machine.applied() else { return };
        while self.log.purged() < Some(upto) && raft.trigger().snapshot().await.is_ok() {
            let _ = raft.trigger().purge_log(upto.index).await;
            tokio::time::sleep(BUSY_TICK).await;
        }
    }

    /// Sends all that has been applied so far.
    async fn copy_to(self: &Arc<Self>, keeper: &Member) -> Result<(), String> {
        let (vote, goal) = (self.log.vote().ok_or("this member has no vote")?, self.machine.applied());
        let mut progress = Progress::Holds(self.ask(keeper, TIMEOUT).await?.last_log);
        while let Progress::Holds(held) = progress
            && held < goal
        {
            progress = self.send_next(keeper, vote, held, goal).await?;
        }
        Ok(())
    }

    /// Sends the entries after `held`, or the records if those entries are gone or do not fit.
    /// An empty keeper gets the records.
    async fn send_next(
        self: &Arc<Self>,
        keeper: &Member,
        vote: Vote,
        held: Option<LogId>,
        goal: Option<LogId>,
    ) -> Result<Progress, String> {
        let entries = self.log.clone().limited_get_log_entries(held.next_index(), goal.next_index()).await;
        let entries = entries.map_err(|error| error.to_string())?;
        if held.is_some() && entries.first().is_some_and(|first| first.log_id.index == held.next_index()) {
            let request = AppendEntriesRequest { vote, prev_log_id: held, entries, leader_commit: goal };
            // With no goal it is never in step, and so does not pass for a member.
            match self.call(keeper, Request::Append { request, goal: None, follows: false }, TIMEOUT).await? {
                Response::Append { result: Appended::Upto(upto), .. } if upto > held => {
                    return Ok(Progress::Holds(upto));
                }
                Response::Append { result: Appended::HigherVote(_), .. } => return Ok(Progress::Outvoted),
                Response::Append { result: Appended::Conflict { .. }, .. } => {}
                _ => return Err("the reply does not fit the request".into()),
            }
        }
        let snapshot =
            self.machine.clone().get_current_snapshot().await.map_err(|error| error.to_string())?;
        let snapshot = snapshot.ok_or("this member has no records")?;
        let holds = Progress::Holds(snapshot.meta.last_log_id);
        let client = Network(self.clone(), self.history_id()).new_client(keeper.id, keeper).await;
        let theirs = client.send_snapshot(vote, snapshot).await.map_err(|error| error.to_string())?;
        Ok(if theirs == vote { holds } else { Progress::Outvoted })
    }
}
