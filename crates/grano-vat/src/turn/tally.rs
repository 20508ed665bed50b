//! How a call came, and what it has done so far.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use grano_proto::{Stake, Unstarted};
use grano_wire::{Error, ForShare, ObjectId, Result};
use parking_lot::Mutex;

use crate::call::Upstream;
use crate::cap::once_arc::OnceArc;
use crate::cap::{Cap, Kind};
use crate::gate::Gates;
use crate::membrane::borrow::Borrowed;
use crate::membrane::{Borrowing, Membrane};
use crate::owed::{Given, Streak, Token};
use crate::peer::Peer;

/// One thread at a time changes it.
#[derive(Default)]
pub(crate) struct Tally {
    pub came: Came,
    pub provenance: Option<Box<Provenance>>,
    /// How many of its calls have taken its message's place.
    places: AtomicU8,
    pub(super) rare: OnceArc<Mutex<Rare>>,
    /// Zero until it is needed.
    pub(super) number: AtomicU64,
    /// Its responder gets its exit only if the result needs one. See `exit`.
    pub owes_exit: AtomicBool,
    /// Its synchronous part is over.
    pub is_late: AtomicBool,
    /// Present if it is owed work. See `drain`.
    pub token: Option<Token>,
    pub streak: Streak,
}

/// What is kept of a call's message.
#[derive(Clone, Copy, Default)]
pub(crate) struct Came {
    pub stake: Stake,
    /// The [share](super::is_for_share) that whoever made it was working for.
    pub share: ForShare,
    pub wants_reply: bool,
    pub cost: u32,
    /// See [`Parked`](crate::mailbox::Parked).
    pub handed: u32,
    pub from: ObjectId,
    /// [`Delivery::number`](crate::mailbox::Delivery::number).
    pub posted: u64,
}

/// Whom a message from this node was sent for. Few have any.
pub(crate) struct Provenance {
    /// The membranes of the call that its own peer was serving when it made this one.
    pub inherited: Option<Result<Gates>>,
    /// The facet that forwarded it, or the party that sent it.
    pub came_by: Option<Upstream>,
    /// Where the one-way message came from that a method passes on with it.
    pub upstream: Option<Upstream>,
    /// A forward counts until its method can no longer forward it in turn.
    pub unstarted: Mutex<Option<Unstarted>>,
}

impl Provenance {
    pub fn new(
        inherited: Option<Result<Gates>>,
        came_by: Option<Upstream>,
        upstream: Option<Upstream>,
        unstarted: Option<Unstarted>,
    ) -> Option<Box<Provenance>> {
        (inherited.is_some() || came_by.is_some() || upstream.is_some() || unstarted.is_some())
            .then(|| Box::new(Provenance { inherited, came_by, upstream, unstarted: unstarted.into() }))
    }
}

/// What few calls have.
#[derive(Default)]
pub(super) struct Rare {
    pub(super) undecided: Option<Undecided>,
    borrowed: Borrowed,
    /// The errors with which it has closed gates that it came through.
    pub(super) closings: Vec<Error>,
    pub(super) callbacks: Given,
}

/// The arguments that were promises, and might have been coming back.
pub(super) struct Undecided {
    pub(super) membrane: Membrane,
    /// Each as the method got it and as it came, by the address of the first.
    pub(super) arguments: BTreeMap<usize, (Cap, Cap)>,
}

/// Each thread draws these in blocks, so that calls share no counter.
#[inline]
fn next_call_number() -> u64 {
    const BLOCK: u64 = 1 << 16;
    static NEXT_BLOCK: AtomicU64 = AtomicU64::new(BLOCK);
    thread_local!(static NEXT: Cell<u64> = const { Cell::new(0) });
    let next = NEXT.get();
    let number = if next.is_multiple_of(BLOCK) { NEXT_BLOCK.fetch_add(BLOCK, Relaxed) } else { next };
    NEXT.set(number + 1);
    number
}

impl Tally {
    #[inline(always)]
    pub fn new(came: Came, provenance: Option<Box<Provenance>>, token: Option<Token>) -> Tally {
        let (places, rare, number, owes_exit, is_late, streak) = Default::default();
        Tally { came, provenance, places, rare, number, owes_exit, is_late, token, streak }
    }

    pub fn inherited(&self) -> Option<&Result<Gates>> {
        self.provenance.as_ref()?.inherited.as_ref()
    }

    pub fn upstream(&self) -> Option<Upstream> {
        self.provenance.as_ref()?.upstream.clone()
    }

    /// Whether another of its calls may be the one that passes its message on. A flood of its own can still be refused.
    #[inline]
    pub(super) fn take_place(&self) -> bool {
        const PLACES: u8 = 16;
        self.places.fetch_update(Relaxed, Relaxed, |taken| (taken < PLACES).then_some(taken + 1)).is_ok()
    }

    #[inline]
    pub fn number(&self) -> u64 {
        if self.number.load(Relaxed) == 0 {
            self.number.store(next_call_number(), Relaxed);
        }
        self.number.load(Relaxed)
    }

    pub fn note_undecided(&self, given: &Cap, membrane: &Membrane, original: Cap) {
        let Kind::Promise(promise) = &given.0 else { return };
        let undecided = || Undecided { membrane: membrane.clone(), arguments: BTreeMap::new() };
        let mut rare = self.rare().lock();
        let arguments = &mut rare.undecided.get_or_insert_with(undecided).arguments;
        arguments.insert(Arc::as_ptr(promise).addr(), (given.clone(), original));
    }

    /// A borrowing that lasts until the call is answered, or every part of it is over.
    pub fn borrow(&self, peer: &Arc<Peer>) -> Arc<Borrowing> {
        self.rare().lock().borrowed.add(peer)
    }

    #[inline]
    pub fn has_borrowed(&self) -> bool {
        self.rare.get().is_some_and(|rare| !rare.lock().borrowed.is_empty())
    }

    #[inline]
    pub fn borrowed(&self) -> Borrowed {
        self.rare.get().map(|rare| rare.lock().borrowed.clone()).unwrap_or_default()
    }

    pub(super) fn rare(&self) -> &Mutex<Rare> {
        if self.rare.get().is_none() {
            self.rare.set(&Arc::default());
        }
        self.rare.get().expect("just set")
    }

    pub(super) fn for_later(&self, upstream: Option<Upstream>) -> Tally {
        let rare = OnceArc::default();
        self.rare.get().into_iter().for_each(|shared| _ = rare.set(shared));
        Tally {
            came: self.came,
            provenance: Provenance::new(self.inherited().cloned(), None, upstream, None),
            places: self.places.load(Relaxed).into(),
            rare,
            number: self.number.load(Relaxed).into(),
            owes_exit: false.into(),
            is_late: true.into(),
            token: self.token.clone(),
            streak: Streak::default(),
        }
    }
}
