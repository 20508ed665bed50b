//! A session, as the handles to its imports know it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use event_listener::Event;
use grano_proto::{LinkId, SessionId};
use grano_wire::{Error, GuardId, PublicKey};
use parking_lot::Mutex;

use crate::cap::once_arc::OnceArc;
use crate::drain::Feeds;
use crate::membrane::recall::Listing;
use crate::peer::Peer;
use crate::vat::Vat;

/// As much of a session as its handles need without a worker's lock.
pub struct Session {
    pub(crate) id: SessionId,
    pub(crate) link: LinkId,
    pub(crate) whereabouts: grano_proto::Whereabouts,
    pub(crate) local: Arc<Peer>,
    /// The peer's own, which saves each message a read of the peer.
    pub(crate) vat: Arc<Vat>,
    pub(crate) node: PublicKey,
    pub(crate) remote: PublicKey,
    pub(crate) failure: OnceLock<Error>,
    /// Its peer has come back as another, which has the endpoint's session now.
    pub(crate) is_superseded: AtomicBool,
    /// A watcher has heard that one of its imports broke.
    pub(crate) has_broken_import: AtomicBool,
    /// One of its handles has had an inherited guard.
    pub(crate) has_inherited: AtomicBool,
    /// Until this [`Time`](crate::Time) its other peer is catching up, and takes no one-way messages on its answers.
    pub(crate) piped_sends_resume: AtomicU64,
    /// Its other peer is about to stop or to move, and accepts no new one-way messages.
    pub(crate) is_shut: AtomicBool,
    /// Except on the imports that follow.
    pub(crate) spares_followers: AtomicBool,
    /// See [`Host::shuts_gifts`](grano_proto::Host::shuts_gifts).
    pub(crate) shuts_gifts: AtomicBool,
    /// See [`Host::asks_first`](grano_proto::Host::asks_first).
    pub(crate) asks_first: AtomicBool,
    /// See `drain::unsent`.
    pub(crate) unsent: AtomicU32,
    pub(crate) opens: AtomicU32,
    /// Those of its messages that may not have started. See `recall`.
    pub(crate) guards: OnceArc<Mutex<BTreeMap<GuardId, Listing>>>,
    pub(crate) feeds: Feeds,
    pub(crate) room: Event,
    /// The bytes of its messages that wait for a save.
    pub(crate) held: AtomicUsize,
}

// A node has one for each pair of peers. With its counts it fits one of the allocator's sizes, and the next is 320.
const _: () = assert!(size_of::<Session>() + 16 <= 256);
