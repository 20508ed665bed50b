//! Where a message gets its [`Token`].

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_proto::PeerId;
use grano_wire::PublicKey;

use crate::call::{Message, Pending, Promise, Resolver, Route};
use crate::cap::{Cap, Kind, Session};
use crate::flat::{self, Section};
use crate::owed::{Account, Reach, Rounds, Token, Tokens};
use crate::peer::Peer;
use crate::vat::Vat;
use crate::wait::{either, until};

/// How long an answer that a one-way message has as an argument counts. It may be a long poll's.
pub const FOR_ARGUMENTS: Duration = Duration::from_secs(10);

impl Reach {
    /// That of a message to a local object.
    #[inline]
    pub fn of(target: &Cap) -> Reach {
        let has_any =
            |(_, host): &(_, &Arc<Peer>)| target.gates().needs_lease() || host.kept_for.get().is_some();
        let Some((_, host)) = target.hosted().filter(has_any) else { return Reach::Nobody };
        let mut reach = Reach::Nobody;
        // A fold would not be inlined, and would pass each step's result through memory.
        for tenure in target.leaderships() {
            reach = reach.through(tenure, host.id);
        }
        reach
    }
}

impl Account {
    pub fn new(vat: Weak<Vat>, peer: Option<(PeerId, PublicKey)>, rounds: Arc<Rounds>) -> Arc<Account> {
        let (peer, key) = peer.unzip();
        let (unforwarded, shut_facets, has_had_facet, next_asking) = Default::default();
        Arc::new(Account {
            vat,
            peer,
            key,
            unforwarded,
            shut_facets,
            has_had_facet,
            next_asking,
            foreign_senders: Default::default(),
            given_to: Default::default(),
            promised_forwards: 0.into(),
            cuts: 0.into(),
            has_left: false.into(),
            lost_sends: Default::default(),
            lost_elsewhere: Default::default(),
            tokens: Tokens::new(rounds, peer),
            promised_sends_resume: 0.into(),
        })
    }
}

impl Message {
    /// Whether nobody would hear of its loss, or it is sent by work of which that is true.
    #[inline]
    pub fn is_owed(&self) -> bool {
        self.cause.is_some() || self.duty.stake.is_one_way()
    }

    pub(super) fn account_or(&self, waiter: &Weak<Account>) -> Option<Arc<Account>> {
        self.sender.as_ref().map(|sender| sender.owed.clone()).or_else(|| waiter.upgrade())
    }
}

impl Cap {
    /// For a message to this that must wait elsewhere first. A call counts too, since its reply may yet be dropped.
    pub(crate) fn token_for_held(&self, message: &Message, sender: Option<&Arc<Peer>>) -> Option<Token> {
        self.account(sender).map(|(account, reach)| account.tokens.token(reach, message.cause))
    }

    /// Whose work a message to this is.
    pub(crate) fn account(&self, sender: Option<&Arc<Peer>>) -> Option<(Arc<Account>, Reach)> {
        Some(match &self.end().0 {
            Kind::Remote(remote) => (remote.session.local.owed.clone(), Reach::Nobody),
            Kind::Promise(promise) => {
                let (_section, pending) = (Section::locked(), promise.pending.lock());
                let account = sender.map(|it| it.owed.clone()).or_else(|| pending.account.upgrade())?;
                (account, if pending.is_standby { Reach::Standby } else { Reach::PromisedSend })
            }
            _ => (self.end().hosted()?.1.owed.clone(), Reach::of(self.end())),
        })
    }
}

impl Pending {
    /// Whose work a message on this promise is: its sender's, or else that of whoever waits for the promise.
    pub(crate) fn account_for(&self, message: &Message) -> Option<Arc<Account>> {
        message.account_or(&self.account)
    }

    /// The node of `account`, if that takes no one-way message on this promise for now, for another's stop or move.
    #[inline]
    pub(crate) fn refusing(&self, account: &Account) -> Option<Arc<Vat>> {
        let mut resume = account.promised_sends_resume.load(Relaxed);
        if let Some(session) = self.session() {
            // A hand-off feeds no other peer than the one that redeems it.
            resume = if self.is_redemption { 0 } else { resume };
            resume = resume.max(session.piped_sends_resume.load(Relaxed));
        }
        let vat = (resume > 0).then(|| account.vat.upgrade())??;
        (vat.now().0 < resume && !self.is_as_good_as_settled()).then_some(vat)
    }

    /// Its holder may have had a reply through it, and so take it for a reference that works. A host that has shut its
    /// session is not asked here, and still refuses.
    #[cold]
    fn is_as_good_as_settled(&self) -> bool {
        match &self.route {
            Some(Route::Question(session, question, _)) => {
                session.vat.lock().is_heard_from(session.id, *question)
            }
            _ => self.is_resolving,
        }
    }

    pub(crate) fn token_for(&self, message: &Message) -> Option<(Token, Arc<Account>)> {
        let account = message.is_owed().then(|| self.account_for(message))??;
        let reach = match message.duty.stake.is_one_way() {
            _ if self.is_standby => Reach::Standby,
            true if self.leads_elsewhere(&account) => Reach::SendElsewhere,
            true => Reach::PromisedSend,
            false if self.leads_elsewhere(&account) => Reach::CallElsewhere,
            false => Reach::Promise,
        };
        Some((account.tokens.token(reach, message.cause), account))
    }

    /// For a message that is about to wait on this promise.
    pub(crate) fn count(&mut self, message: &Message, token: Option<(Token, Arc<Account>)>) {
        if let Some((token, account)) = token {
            self.promised.get_or_insert_with(|| Box::new(account.tokens.promised())).tokens.push(token);
        }
        // The promise of a call that waits here waits for whatever this one does.
        if let Some((next, account)) = message.responder.promise().cloned().zip(self.account.upgrade()) {
            flat::run(move || next.belong_to(&account));
        }
    }

    /// Until then it belongs to no node, and so the messages that no peer has sent on it are not counted.
    pub(crate) fn belong_to(&mut self, account: &Arc<Account>) {
        if std::mem::replace(&mut self.account, Arc::downgrade(account)).strong_count() == 0 {
            let parked = std::mem::take(&mut self.parked);
            for message in &parked {
                self.count(message, message.sender.is_none().then(|| self.token_for(message)).flatten());
            }
            self.parked = parked;
        }
    }
}

impl Promise {
    /// See [`Pending::refusing`].
    pub(crate) fn refusing(self: &Arc<Self>, sender: Option<Arc<Peer>>) -> Option<Arc<Vat>> {
        let (_section, pending) = (Section::locked(), self.pending.lock());
        if let Some(session) = pending.session().filter(|it| it.is_shut.load(Relaxed)) {
            return Some(session.vat.clone());
        }
        let account = sender.map(|it| it.owed.clone()).or_else(|| pending.account.upgrade())?;
        if self.shut_by(&pending).is_some() { account.vat.upgrade() } else { pending.refusing(&account) }
    }

    pub(crate) fn belong_to(&self, account: &Arc<Account>) {
        let (_section, mut pending) = (Section::locked(), self.pending.lock());
        if self.resolution().is_none() {
            pending.belong_to(account);
        }
    }
}

impl Resolver {
    /// Says that `peer` is working on the promise, so that a stop or a move waits for its one-way messages.
    pub fn belong_to(&self, peer: &Peer) {
        self.promise().belong_to(&peer.owed);
    }
}

impl Session {
    /// Counts a pending argument of a one-way message as if that waited on it, for as long as the result runs. Nothing
    /// comes of it once the session has broken.
    pub(crate) fn count_argument(self: &Arc<Self>) -> impl Future<Output = ()> + Send + use<> {
        let tokens = &self.local.owed.tokens;
        let mut promised = tokens.promised();
        promised.tokens.push(tokens.token(Reach::Promise, None));
        let (session, end) = (self.clone(), self.vat.now() + FOR_ARGUMENTS);
        async move {
            let broken = until(&session.room, || session.failure.get().is_some());
            either(session.vat.timers.until(end), broken).await;
            drop(promised);
        }
    }
}
