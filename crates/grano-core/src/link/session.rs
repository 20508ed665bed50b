//! Sessions, and the two ends of a reference within one.
//!
//! Identifiers belong to the link and are never reused, so a session with nothing in it has no state to
//! agree on. Each side makes its row on first use and drops it when nothing refers to it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};

use event_listener::Event;
use foldhash::HashMap;

use super::export::Export;
use super::{Link, Locked, Urgency};
use crate::cap::Kind;
use crate::peer::absent;
use crate::rules::{Rule, mark};
use crate::watch::any_change;
use crate::wire::{Frame, Id, Malformed, Pair, Target};
use crate::{Cap, Error, Peer, PublicKey, Result, Time};

/// CapTP between one peer here and one on the other node.
pub(crate) struct Session {
    pub link: Arc<Link>,
    pub local: Arc<Peer>,
    pub remote: PublicKey,
    pub(super) pair: Pair,
    pub(super) severed: AtomicBool,
    /// Set once a break of this session alone may be reported.
    pub(super) failure: OnceLock<Error>,
    pub(super) credit: super::flow::Credit,
    pub(super) exports: AtomicU32,
}

impl Session {
    #[inline]
    pub(super) fn is_live(&self) -> bool {
        !self.severed.load(SeqCst) && !self.link.is_closed()
    }

    /// Why the session broke, once no message of ours can be delivered in it.
    #[inline]
    pub fn failure(&self) -> Option<Error> {
        self.failure.get().or(self.link.failure.get()).cloned()
    }

    /// Why a message that came in on this session must not start now.
    #[inline]
    pub fn forbids_delivery(&self, now: Time) -> Option<Error> {
        if !self.is_live() && Rule::PurgeQueues.holds() {
            mark("a queued message was purged");
        } else if Rule::LeaseAtDelivery.holds() && self.link.has_lapsed(now) {
            mark("a lease lapsed under a queued message");
        } else {
            return None;
        }
        Some(Error::not_delivered("the session broke"))
    }

    /// Asks the host to say when one of the export's gates closes.
    pub fn watch(&self, export: Id) -> Arc<Fate> {
        self.link.with(|link| match link.state.watching.entry(export) {
            _ if export == Id::ROOT => Arc::default(),
            Entry::Occupied(asked) => asked.get().clone(),
            Entry::Vacant(place) => {
                let fate = place.insert(Arc::default()).clone();
                link.write(Frame::Watch { export }, Urgency::Normal);
                fate
            }
        })
    }

    pub async fn export_failure(&self, fate: &Fate) -> Error {
        loop {
            let changes = [self.link.breaks.listen(), fate.known.listen()];
            if let Some(error) = fate.error.get().cloned().or(self.failure()) {
                return error;
            }
            any_change(changes).await;
        }
    }
}

/// What the host has said of a watched export. Each has its own, so that a revocation wakes no other's watchers.
#[derive(Default)]
pub(crate) struct Fate {
    error: OnceLock<Error>,
    known: Event,
}

impl Fate {
    pub(super) fn learn(&self, error: Error) {
        let _ = self.error.set(error);
        self.known.notify(usize::MAX);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.local.usage.sessions.sub(1);
    }
}

/// The other end of one export, which it releases when dropped.
pub(crate) struct Import {
    pub session: Arc<Session>,
    pub export: Id,
    pub object: u64,
    /// Messages sent on it, including those that still wait for credit.
    pub(super) sent: AtomicU32,
    owned: bool,
}

impl Import {
    pub(super) fn received(session: Arc<Session>, export: Id, object: u64) -> Cap {
        Cap(Kind::Import(Arc::new(Import { session, export, object, sent: 0.into(), owned: true })))
    }

    /// A reference that nobody sent us, so there is nothing to release and it cannot be passed on.
    pub fn unowned(session: Arc<Session>, export: Id) -> Cap {
        let object = session.link.core.env.random();
        Cap(Kind::Import(Arc::new(Import { session, export, object, sent: 0.into(), owned: false })))
    }

    pub(super) fn check_passable(&self) -> Result<()> {
        match (self.owned, self.session.is_live()) {
            (false, _) => Err(Error::refused("a root reference cannot be passed on")),
            (_, false) => {
                Err(self.session.failure().unwrap_or_else(|| Error::not_delivered("the session broke")))
            }
            _ => Ok(()),
        }
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        if self.owned && self.session.is_live() {
            self.session.link.release(self.export);
        }
    }
}

#[derive(Default)]
pub(super) struct Sessions {
    pub rows: HashMap<Pair, Arc<Session>>,
    /// The same rows, in the order in which the sweep visits them.
    pub rotation: VecDeque<Arc<Session>>,
    /// Sessions that we broke, oldest first, whose frames are dropped until the other side confirms.
    pub breaking: BTreeMap<Pair, VecDeque<(Arc<Session>, Error)>>,
    /// Broken sessions with exports, and when those go.
    pub lingering: VecDeque<(Time, Arc<Session>)>,
    /// A break was reported, and its questions have yet to be failed.
    pub unswept_break: bool,
    pub empty_since: Option<Time>,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn is_stale(&self, pair: Pair) -> bool {
        !self.breaking.is_empty() && self.breaking.contains_key(&pair) && Rule::DropStaleFrames.holds()
    }
}

/// What a frame's session turned out to be.
pub(super) enum Row {
    Live(Arc<Session>),
    /// The frame left before the other side heard of a break.
    Stale,
    Unavailable(Error),
}

impl Link {
    pub(crate) fn root(self: &Arc<Self>, holder: &Arc<Peer>, host: PublicKey) -> Result<Cap> {
        self.with(|link| Ok(Import::unowned(link.session(holder, host)?, Id::ROOT)))
    }
}

impl Locked<'_> {
    /// The session in which `local` talks to `remote`.
    pub(super) fn session(&mut self, local: &Arc<Peer>, remote: PublicKey) -> Result<Arc<Session>> {
        if let Some(reason) = self.state.phase.reason() {
            return Err(Error::not_delivered(reason));
        }
        let pair = Pair { local: self.name(local.key()), remote: self.name(remote) };
        match self.state.sessions.rows.get(&pair) {
            Some(session) if Arc::ptr_eq(&session.local, local) => Ok(session.clone()),
            Some(_) => Err(absent()),
            None => self.open(pair, local.clone()),
        }
    }

    /// The session that an incoming frame names, already translated.
    #[inline]
    pub(super) fn row(&mut self, pair: Pair) -> Result<Row, Malformed> {
        if !self.state.names.is_vouched(pair.remote) {
            return Err(Malformed("a peer for which the sender does not speak"));
        }
        if self.state.sessions.is_stale(pair) {
            mark("a frame of a broken session was dropped");
            return Ok(Row::Stale);
        }
        if let Some(session) = self.state.sessions.rows.get(&pair) {
            return Ok(Row::Live(session.clone()));
        }
        let local = self.link.core.peer(&self.state.names.key(pair.local)).ok_or_else(absent);
        Ok(local.and_then(|local| self.open(pair, local)).map_or_else(Row::Unavailable, Row::Live))
    }

    /// An export's own row saves a look-up that would miss the cache.
    #[inline]
    pub(super) fn row_of_call(&mut self, pair: Pair, target: Target) -> Result<Row, Malformed> {
        if let Target::Export { id } = target
            && let Some((Export { session, .. }, _)) = self.state.exports.get(id)
            && session.pair == pair
            && session.is_live()
            && self.state.sessions.breaking.is_empty()
            && self.state.names.is_vouched(pair.remote)
        {
            return Ok(Row::Live(session.clone()));
        }
        self.row(pair)
    }

    fn open(&mut self, pair: Pair, local: Arc<Peer>) -> Result<Arc<Session>> {
        if local.is_removed() {
            return Err(absent());
        }
        local.usage.sessions.check(self.link.core.config.quotas.sessions, "sessions")?;
        local.usage.sessions.add(1);
        self.vouch(pair.local, &local);
        let session = Arc::new(Session {
            link: self.link.clone(),
            local,
            remote: self.state.names.key(pair.remote),
            pair,
            severed: false.into(),
            failure: OnceLock::new(),
            credit: Default::default(),
            exports: 0.into(),
        });
        self.state.sessions.rows.insert(pair, session.clone());
        self.state.sessions.rotation.push_back(session.clone());
        Ok(session)
    }
}
