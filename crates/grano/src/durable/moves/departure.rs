//! The source's side of a move.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Contact, Error, ErrorKind, LONGEST_LAPSE, Progress, PublicKey, Result};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use super::arriving::take_up;
use super::copying::Watch;
use super::lines::{covers_copy, descends};
use super::neighbours::Mentions;
use super::passes::send_off;
use super::roster::Change;
use super::rows::{Away, Gone, Tail};
use super::{Attempt, Offer, Step};
use crate::Peer;
use crate::durable::fleet::requests::Request;
use crate::durable::leadership::group::{Groups, Tenant};
use crate::durable::leadership::hand_over::why_given_up;
use crate::durable::leadership::stays;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::Space;
use crate::durable::{Durable, PATIENCE};
use crate::wait::{finish, until};

/// The cut comes after a pass that took no longer than this, since the last pass will take about as long.
const SHORT_PASS: Duration = Duration::from_millis(100);
/// Or after this many passes that were no shorter than the best.
const FRUITLESS_PASSES: usize = 3;
/// The rest between passes while the cut waits for the tenant's work.
const BETWEEN_PASSES: Duration = Duration::from_millis(500);

/// How long a tenant is served nowhere so that other nodes can close the gates that they hold of it.
const FOR_HOLDERS: Duration = Duration::from_millis(250);

pub(super) struct Departure {
    groups: Arc<Groups>,
    to: Contact,
    pub tenant: Arc<Tenant>,
    /// The ledger's term, and the tenant's.
    pub term: Arc<LeaderTerm>,
    own: Arc<LeaderTerm>,
    pub watch: Arc<Watch>,
    pub mentions: Arc<Mutex<Mentions>>,
    /// Its peer, once that forwards no more of its neighbours' calls.
    recalled: OnceLock<Arc<grano_vat::Peer>>,
    change: OnceLock<Change>,
    have_keepers_finished: AtomicBool,
}

impl Durable {
    pub async fn move_peer(&self, peer: &Peer, to: PublicKey) -> Result<()> {
        let (groups, tenant) = (self.groups.clone(), Tenant::of(peer)?);
        self.spawn(move_tenant(groups, tenant, to)).await
    }
}

/// Run it in a task of its own, since it must reach its end.
pub(in crate::durable) async fn move_tenant(
    groups: Arc<Groups>,
    tenant: Arc<Tenant>,
    to: PublicKey,
) -> Result<()> {
    let (services, name) = (groups.own.services.clone(), tenant.name.clone());
    let invalid = |why: String| Error::new(ErrorKind::Invalid, why);
    if tenant.services().key != services.key {
        return Err(invalid(format!("peer {name:?} is on another node")));
    } else if to == tenant.group.home {
        return Err(invalid(format!("node {to} is the home of {name:?} already")));
    }
    let to = services.fleet_node(to)?;
    let term = tenant.group.serving().await?;
    let own = tenant.term_in(&term)?;
    let watch = own.tenancy.clone().and_then(|tenancy| term.moves.watch(tenancy));
    let watch = watch.ok_or_else(|| invalid(format!("peer {name:?} is being moved already")))?;
    let mentions = Arc::new(Mutex::new(Mentions::new(tenant.space)));
    let (recalled, change, have_keepers_finished) = Default::default();
    let departure = Arc::new(Departure {
        groups,
        to,
        tenant,
        term,
        own,
        watch,
        mentions,
        recalled,
        change,
        have_keepers_finished,
    });
    let outcome = departure.clone().run().await;
    if let Some(peer) = departure.recalled.get().filter(|_| outcome.is_err()) {
        peer.resume_far_calls();
    }
    outcome
}

impl Departure {
    async fn run(self: Arc<Self>) -> Result<()> {
        let Tenant { name, group, .. } = &*self.tenant;
        let offering = async { self.ask(Request::Offer(Offer::of(&self.tenant, &self.term).await?)).await };
        let attempt = match offering.await {
            Ok(attempt) => attempt,
            Err(error) => return Err(self.stay(&error).await),
        };
        let preparing = async {
            self.copy(attempt).await?;
            let have_finished = stays::have_keepers_finished(group, &self.own, self.tenant.key).await;
            self.have_keepers_finished.store(have_finished, Relaxed);
            let _ = self.change.set(self.term.begin_change_of_tenants()?);
            // No removal comes between the cut and the decision.
            let name = group.names.lock(name.clone()).await;
            self.finish_copy(attempt).await.map(|(cut_at, away)| (name, cut_at, away))
        };
        let (name_lock, cut_at, away) = match preparing.await {
            Ok(prepared) => prepared,
            Err(error) => {
                let error = self.stay(&error).await;
                // If this is lost, the destination asks.
                let _ = timeout(FOR_HOLDERS, self.ask::<()>(Request::Conclude(attempt, None))).await;
                return Err(error);
            }
        };
        let departure = self.clone();
        let leaving = async move {
            let gone = departure.leave(attempt, away).await?;
            drop(name_lock);
            let told = departure.ask::<()>(Request::Conclude(attempt, Some(gone))).await;
            departure.term.moves.stop_watching(&departure.watch);
            told
        };
        let unsure = |error: Error| {
            let why = format!("the two nodes will finish or undo the move of {name:?}: {}", error.message());
            Error::new(ErrorKind::OutcomeUnknown, why)
        };
        group.services.finish(leaving).await.map_err(unsure)?;
        tracing::info!(peer = name, to = %self.to.key, since_cut = ?cut_at.elapsed(), "a peer has moved");
        Ok(())
    }

    pub async fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.groups.ask(&self.to, request).await
    }

    async fn copy(&self, attempt: Attempt) -> Result<()> {
        attempt.reach(Step::Offered).await;
        self.send_all(attempt).await?;
        let (mut best, mut fruitless) = (Duration::MAX, 0);
        while best > SHORT_PASS && fruitless < FRUITLESS_PASSES {
            let began = Instant::now();
            self.send_changes(attempt).await?;
            fruitless += usize::from(began.elapsed() >= best);
            best = best.min(began.elapsed());
        }
        attempt.reach(Step::Copied).await;
        Ok(())
    }

    /// Cuts the tenant's work, and sends the rest. It is served until the cut, so the passes go on until then.
    async fn finish_copy(&self, attempt: Attempt) -> Result<(Instant, Away)> {
        let cut_at = SetOnce::new();
        let cutting = async {
            self.cut().await?;
            let _ = cut_at.set(Instant::now());
            sleep(PATIENCE / 3).await;
            Err(Error::failed(format!("its last changes were not saved within {:?}", PATIENCE / 3)))
        };
        let sending = async {
            let mut outcome = Ok(());
            while outcome.is_ok() && timeout(BETWEEN_PASSES, cut_at.wait()).await.is_err() {
                outcome = self.send_changes(attempt).await;
            }
            // No drain is left half done.
            let cut_at = *cut_at.wait().await;
            outcome?;
            Ok((cut_at, self.send_tail(attempt).await?))
        };
        tokio::select! { outcome = cutting => outcome, outcome = sending => outcome }
    }

    async fn cut(&self) -> Result<()> {
        let (group, peer) = (&self.tenant.group, self.tenant.peer()?);
        let mut drain =
            group.services.core.begin_move(self.own.tenure.clone(), std::slice::from_ref(peer.raw()));
        match finish(&mut drain, |_| self.own.is_ended()).await {
            Progress::GaveUp => Err(Error::failed(why_given_up(group, &mut drain))),
            _ if self.own.is_ended() => Err(moved()),
            _ => {
                self.recalled.get_or_init(|| peer.raw().clone()).recall_far_calls().await;
                group.services.retire_instances(&self.own.tenure, &[self.tenant.key]).await;
                send_off(&self.term, &[peer], &mut drain).await;
                self.term.moves.seal(&self.watch);
                Ok(())
            }
        }
    }

    /// Returns the tenant's new address once the destination is ready. Nobody is served meanwhile.
    async fn send_tail(&self, attempt: Attempt) -> Result<Away> {
        let Self { tenant, term, own, .. } = self;
        attempt.reach(Step::Cut).await;
        self.send_changes(attempt).await?;
        attempt.reach(Step::TailSent).await;
        let neighbours = {
            let _none_comes_or_goes = term.moves.deciding.lock().await;
            self.mentions.lock().whereabouts(tenant, term)?
        };
        let tail = Tail::new(
            Offer::of(tenant, term).await?,
            &tenant.secret,
            own.closing_of(tenant.key)?,
            neighbours,
        );
        let address = self.ask(Request::Tail(attempt, Box::new(tail))).await?;
        attempt.reach(Step::ReadyHeard).await;
        Ok(Away::at(address, &tenant.secret, tenant.moves + 1))
    }

    /// After an error the term has ended, and the next one knows whether the tenant has gone.
    async fn leave(&self, attempt: Attempt, mut away: Away) -> Result<Gone> {
        let Self { tenant, term, own, .. } = self;
        let _deciding = term.moves.deciding.lock().await;
        let peer = tenant.peer()?;
        let expiry = peer.raw().outstays_at().into_iter().fold(term.core.now() + LONGEST_LAPSE, Ord::min);
        tenant.group.later_hosts.lock().extend(away.notice()?.address.nodes.iter().map(|node| node.key));
        tenant.group.see_off(term, tenant.key)?;
        stays::keep_leased(&tenant.group, vec![Arc::downgrade(peer.raw())], expiry, None);
        own.tenure.end(moved());
        let nothing_can_start = async {
            peer.raw().removed().await;
            peer.raw().drained().await;
            for gate in term.gates.of_host(tenant.key) {
                gate.drained().await;
            }
            until(|| !own.tenure.has_holders()).await;
        };
        let is_lent = timeout(FOR_HOLDERS, nothing_can_start).await.is_err() || own.has_old_loans();
        // The new home counts a lease from its own start, so none may be renewed after that.
        until(|| !own.tenure.has_loans() || term.leadership.is_ended()).await;
        attempt.reach(Step::Evicted).await;

        let lent = is_lent.then(|| own.longest_lease(&term.core));
        let gone = Gone {
            lent,
            stay: stays::left_behind(&tenant.group, own, self.have_keepers_finished.load(Relaxed)),
        };
        away.word = Some((attempt, gone));
        let commit = term.write_regardless(away.leaving(&tenant.name, &tenant.key))?;
        attempt.reach(Step::GoneQueued).await;
        commit.await?;
        // Dropping its objects may take long.
        let memory = term.memory_in_use(tenant.space);
        term.forget(tenant.space);
        tenant.services().runtime.spawn_blocking(move || drop(memory));
        attempt.reach(Step::GoneSaved).await;
        Ok(gone)
    }

    /// Calls the move off, and returns what to tell whoever asked for it.
    async fn stay(self: &Arc<Self>, why: &Error) -> Error {
        let departure = self.clone();
        let staying = async move {
            let Self { tenant, term, own, watch, .. } = &*departure;
            scopeguard::defer!(term.moves.stop_watching(watch));
            if own.is_sealed() {
                // However long that takes, or its next term could read records that are about to change.
                term.write_regardless(Batch::new())?.await?;
                term.renew(tenant.peer()?.raw());
                take_up(tenant.clone(), term);
            }
            Ok(())
        };
        let _ = self.tenant.services().finish(staying).await;
        let kind = if why.is_broken() { ErrorKind::NotDelivered } else { why.kind() };
        Error::new(kind, format!("peer {:?} stays here: {}", self.tenant.name, why.message()))
    }
}

/// The word of the ledger of `home` on a copy, which would have this count of moves. An error means that
/// it has none yet.
pub(in crate::durable) fn outcome(
    groups: &Groups,
    home: PublicKey,
    attempt: Attempt,
    moves: u64,
) -> Result<Option<Gone>> {
    let group = groups.get(&home).ok_or_else(moved)?;
    let (term, tenant) = (group.leased().ok_or_else(moved)?, &attempt.tenant);
    // In this order, since its watch outlasts the write.
    let is_under_way = term.moves.watch_on(*tenant).is_some();
    let is_here = term.of(Space::of(tenant)).is_some();
    let is_ended = !is_under_way && term.removals(tenant)?.into_iter().any(|it| covers_copy(it, moves));
    let is_called_off = match term.away(tenant)? {
        Some(Away { word: Some((its, gone)), .. }) if its == attempt => return Ok(Some(gone)),
        // With the same count and no word, it may be this very move, whose word a restore has taken back.
        Some(away) => descends(away.notice()?.moves, moves.saturating_add(away.word.is_none().into())),
        // A ledger that was restored may have lost it, or have less of it than the copy.
        None => is_here && !is_under_way && covers_copy(term.arrival(tenant)?.moves, moves),
    };
    let undecided = || Error::failed("its source has not said how the move has ended");
    ((is_called_off || is_ended) && group.is_leased(&term)).then_some(None).ok_or_else(undecided)
}
