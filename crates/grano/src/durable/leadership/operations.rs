//! What an operator can ask of a node's ledger.

use std::time::Duration;

use grano_ledger::{MemberId, Phase};
use grano_vat::{Contact, Error, PublicKey, Result};

use crate::Peer;
use crate::durable::fleet::census::Gaps;
use crate::durable::fleet::stand_ins;
use crate::durable::{Durable, contact, ledger_error};

/// How long a drain waits for a keeper to serve, which takes several syncs, and perhaps the wait for a lease.
const STAND_IN: Duration = Duration::from_secs(15);

/// How one ledger looks from one of its members.
#[derive(Clone, Debug)]
pub struct LedgerStatus {
    /// The node whose peers it records.
    pub home: PublicKey,
    /// The home node, then its keepers.
    pub members: Vec<Contact>,
    /// Those that this node knows to hold no current copy: members that do not keep up with it as
    /// their leader, and configured keepers that have yet to join.
    pub absent: Vec<PublicKey>,
    /// What this member is doing, or waiting for, in words.
    pub phase: String,
    /// The member that orders writes, if one is known.
    pub leader: Option<PublicKey>,
    /// The member that serves the peers, if one is known.
    pub served_by: Option<PublicKey>,
    /// Why the keeper that serves them has put off handing them back, as that keeper and the home know. It tries
    /// again by itself.
    pub put_off: Option<String>,
    /// Whether this node can open, mint and revoke the peers' tickets right now.
    pub is_serving: bool,
    /// Whether it has been restored, and waits for the fleet to say which of its peers have moved.
    pub is_asking_fleet: bool,
    /// False once this node knows that it is not, or is no longer, one of the keepers.
    pub is_member: bool,
    /// Whether this member counts towards a majority: it is in touch with one, and has every write
    /// that is more than 2.5 s old.
    pub is_in_step: bool,
    /// Whether a write to this member's disk has not ended for 20 s. It may serve reads all the same.
    pub is_hung: bool,
    /// Grows with each election.
    pub term: u64,
    /// How many log entries this member has applied.
    pub applied: u64,
    /// How many of the ledger's peers this node hosts.
    pub peers: usize,
    /// The names of the peers that have been copied here, and wait for the word of the node that they are leaving.
    pub arriving: Vec<String>,
}

impl Durable {
    pub fn ledger_status(&self) -> Vec<LedgerStatus> {
        let key = |member: MemberId| PublicKey(member.0);
        let describe = |status: grano_ledger::GroupStatus| {
            let group = self.groups.get(&key(status.home));
            let group = group.as_ref();
            let is_away = status.serving.is_some_and(|server| server != status.home);
            let roll_call = group.and_then(|it| it.roll_call.describe());
            LedgerStatus {
                home: key(status.home),
                is_asking_fleet: roll_call.is_some(),
                phase: roll_call.unwrap_or_else(|| match status.phase {
                    Phase::Starting(_) if self.services.directory.lacks_fleet() => {
                        format!("{}; it may have to ask {}", status.describe(), Gaps::NoFleet)
                    }
                    _ => status.describe(),
                }),
                leader: status.leader.map(key),
                served_by: status.serving.map(key),
                is_serving: group.is_some_and(|group| group.leased().is_some()),
                put_off: group.filter(|_| is_away).and_then(|group| group.put_off.reason()),
                absent: status.absent.into_iter().map(key).collect(),
                is_member: status.phase != Phase::Outside,
                is_in_step: matches!(status.phase, Phase::Following | Phase::Leading),
                is_hung: status.phase == Phase::Hung,
                term: status.term,
                applied: status.applied,
                arriving: group.and_then(|it| it.leased()?.ready_names().ok()).unwrap_or_default(),
                peers: group.map_or(0, |group| group.peers().len()),
                members: status
                    .members
                    .into_iter()
                    .map(|it| self.services.directory.locate(contact(it)))
                    .collect(),
            }
        };
        let mut all: Vec<_> = self.services.ledger.status().into_iter().map(describe).collect();
        all.sort_by_key(|status| (status.home != self.own.home, status.home));
        all
    }

    /// For a stop that has handed nothing over.
    pub async fn close_loans(&self) {
        let terms: Vec<_> = self.groups.values().filter_map(|group| group.leased()).collect();
        futures_util::future::join_all(terms.iter().map(|term| term.close_loans())).await;
    }

    /// See [`grano_ledger::Ledger::leave`]. The node's own peer must still be there to carry that.
    pub async fn leave(&self) {
        self.services.ledger.leave().await;
    }

    pub async fn ledger_failure(&self) -> Error {
        Error::failed(self.services.ledger.failed().await.to_string())
    }

    pub fn hosted_peers(&self) -> Vec<Peer> {
        self.groups.values().flat_map(|group| group.peers()).collect()
    }

    pub async fn drain(&self) -> Result<()> {
        let ledger = self.services.ledger.clone();
        let is_alone = ledger.status().first().is_some_and(|own| own.members.len() == 1);
        if is_alone && !self.peers().await?.is_empty() {
            return Err(Error::failed("cannot hand over this node's own peers: it has no keepers"));
        }
        let mut failures = self.services.failed_drains.subscribe();
        let draining = async move {
            let is_repeat = ledger.is_draining();
            let drained = async {
                tokio::select! {
                    biased;
                    Ok(()) = failures.changed() => return Err(Error::failed(format!("the drain gave up, since {}", *failures.borrow()))),
                    drained = ledger.drain() => drained.map_err(ledger_error)?,
                }
                if is_alone {
                    return Ok(());
                }
                let nobody = |_| {
                    Error::failed("no keeper has begun to serve this node's peers, as far as it can tell")
                };
                tokio::time::timeout(STAND_IN, ledger.until_a_keeper_serves())
                    .await
                    .map_err(nobody)?
                    .map_err(ledger_error)
            };
            let outcome = drained.await;
            // A drain that has failed must not take effect later, nor end an earlier one.
            if outcome.is_err() && !is_repeat {
                ledger.undrain();
            }
            outcome
        };
        self.spawn(draining).await
    }

    pub fn set_fleet(&self, fleet: crate::durable::Fleet) {
        self.services.directory.set_fleet(fleet);
    }

    pub fn undrain(&self) {
        self.services.ledger.undrain();
    }

    pub async fn replace_keeper(&self, old: PublicKey, new: Contact) -> Result<()> {
        let groups = self.groups.clone();
        self.spawn(async move { groups.replace_keeper(old, new).await }).await
    }

    pub async fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.services.spawn(work).await
    }

    pub async fn force_ledger(&self, home: PublicKey) -> Result<()> {
        let (services, group) = (self.services.clone(), self.groups.get(&home));
        let forcing = async move {
            let ledger = &services.ledger;
            let roll_call = group.as_ref().map(|group| &group.roll_call);
            if let Some(outcome) = roll_call.and_then(|it| it.force()) {
                return outcome;
            }
            stand_ins::check_no_stranger_keeps(&services, home).await?;
            // A force may close the grants, and so cause a roll call.
            let members =
                ledger.status().into_iter().filter(|it| it.home.0 == home.0).flat_map(|it| it.members);
            roll_call.inspect(|it| it.excuse(members.map(|member| PublicKey(member.id.0))));
            let forced = ledger.force(MemberId(home.0)).await.map_err(ledger_error);
            forced.inspect_err(|_| _ = roll_call.inspect(|it| it.excuse_nobody()))
        };
        self.services.finish(forcing).await
    }

    pub async fn reopen_grants(&self) -> Result<usize> {
        let mut reopened = 0;
        for peer in self.peers().await? {
            let reopening = async {
                let is_due = self.own.serving().await?.may_reopen(peer.key())?;
                if is_due { peer.reopen_all().await } else { Ok(0) }
            };
            reopened += reopening.await.map_err(|error| error.for_started())?;
        }
        Ok(reopened)
    }
}
