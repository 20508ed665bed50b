//! The exporter's part of a hand-off: gifts wait here between deposit and withdrawal.
//!
//! Each gift is one small state machine, whichever message comes first. OCapN's certificates have no
//! expiry, so every state has a deadline of our own. Who may have a gift is decided as on the native wire.

use std::{collections::HashMap, sync::Arc, time::Duration};

use grano_proto::{GiftRefusal, GiftRequest};
use grano_vat::untyped::AsCap;
use grano_vat::{Cap, Error, ErrorKind, Payload, Responder, Time, Vat};
use parking_lot::Mutex;

use crate::{
    Locator,
    budget::{Budget, Charge},
    certificate::Give,
    keys::{Id, PublicKey, double_sha256},
    syrup::Syrup,
};

/// One reference that a foreign peer holds.
#[derive(Clone, Debug)]
pub struct Holding {
    /// As that peer gave it, which is only a claim unless we dialled.
    pub holder: Arc<Locator>,
    pub(crate) target: Cap,
    /// The holder has deposited it for another peer, and it goes when the gift expires.
    pub is_gift: bool,
}

impl AsCap for Holding {
    fn as_cap(&self) -> &Cap {
        &self.target
    }
}

pub(crate) struct Gifts {
    /// By the session that deposits. Identifiers mean nothing outside it.
    gifters: Mutex<HashMap<Id, Gifter>>,
    /// Its clock, unlike `Instant`, counts time spent suspended.
    core: Arc<Vat>,
}

struct Gifter {
    key: PublicKey,
    locator: Locator,
    /// An ended session is remembered while it has gifts, because a gifter may leave right after sharing.
    is_connected: bool,
    gifts: HashMap<Id, Gift>,
}

struct Gift {
    state: State,
    deadline: Time,
    _charge: Charge,
}

enum State {
    Deposited(Cap),
    Awaited(Responder),
    Spent,
}

impl State {
    fn spend(&mut self) -> Option<Cap> {
        let Self::Deposited(object) = self else { return None };
        let object = object.clone();
        *self = Self::Spent;
        Some(object)
    }
}

pub(crate) fn refused(why: &str) -> Error {
    Error::new(ErrorKind::Refused, why.to_owned())
}

/// Of a fixed size, however long the gifter made it.
fn gift_key(gift: &Syrup) -> Id {
    double_sha256(&gift.to_bytes())
}

impl Gifts {
    pub fn new(core: Arc<Vat>) -> Self {
        Self { gifters: Mutex::default(), core }
    }

    pub fn lifetime(&self) -> Duration {
        self.core.config().cert_ttl
    }

    pub fn session_began(&self, session: Id, key: PublicKey, locator: Locator) {
        self.gifters
            .lock()
            .insert(session, Gifter { key, locator, is_connected: true, gifts: HashMap::new() });
    }

    pub fn session_ended(&self, session: &Id) {
        if let Some(gifter) = self.gifters.lock().get_mut(session) {
            gifter.is_connected = false;
        }
    }

    fn gift(&self, state: State, budget: &Arc<Budget>) -> Gift {
        Gift { state, deadline: self.core.now() + self.lifetime(), _charge: budget.charge(0) }
    }

    pub fn deposit(
        &self,
        session: &Id,
        gift: &Syrup,
        object: Cap,
        budget: &Arc<Budget>,
    ) -> Result<(), Error> {
        let key = gift_key(gift);
        let mut gifters = self.gifters.lock();
        let gifts = &mut gifters.get_mut(session).expect("a live session is a gifter").gifts;
        match gifts.get(&key).map(|gift| &gift.state) {
            None => drop(gifts.insert(key, self.gift(State::Deposited(object), budget))),
            Some(State::Awaited(_)) => {
                let awaited = gifts.insert(key, self.gift(State::Spent, budget));
                drop(gifters);
                if let Some(Gift { state: State::Awaited(responder), .. }) = awaited {
                    responder.reply(Ok(Payload::of_cap(object)));
                }
            }
            Some(_) => return Err(refused("that gift identifier has been used")),
        }
        Ok(())
    }

    /// `is_by_recipient` says that the receiver named by `give` is asking. `budget` is the asker's.
    pub fn withdraw(&self, give: &Give, is_by_recipient: bool, responder: Responder, budget: &Arc<Budget>) {
        let gifter_key = self.gifters.lock().get(&give.session).map(|gifter| gifter.key);
        if gifter_key.is_some_and(|key| !give.signed.is_signed_by(&key)) {
            return responder.reply(Err(refused("the gifter's signature is wrong")));
        }
        let key = gift_key(&give.gift);
        let mut gifters = self.gifters.lock();
        let Some(gifter) = gifters.get_mut(&give.session).filter(|_| gifter_key.is_some()) else {
            drop(gifters);
            return responder.reply(Err(refused("the gifter's session is unknown here")));
        };
        let (now, gift, mut object) = (self.core.now(), gifter.gifts.get_mut(&key), None);
        let expiry = gift.as_ref().map_or(now + self.lifetime(), |gift| gift.deadline);
        // A gift that has yet to come is spent by waiting for it.
        let spend = || {
            gift.is_none_or(|gift| {
                object = gift.state.spend();
                object.is_some()
            })
        };
        let request = GiftRequest { is_by_recipient, expiry };
        let outcome = match request.redeem(now, spend) {
            Err(GiftRefusal::NotRecipient) => Err("the receiver's signature is wrong"),
            Err(GiftRefusal::Expired) => Err("the gift has expired"),
            Err(GiftRefusal::Spent) => Err("the gift is already claimed"),
            Ok(()) if object.is_none() && gifter.is_connected => {
                gifter.gifts.insert(key, self.gift(State::Awaited(responder), budget));
                return;
            }
            Ok(()) => object.ok_or("the gifter left without depositing the gift"),
        };
        drop(gifters);
        responder.reply(outcome.map(Payload::of_cap).map_err(refused));
    }

    /// Frees expired gifts, and fails withdrawals that can no longer succeed.
    pub fn sweep(&self) {
        let now = self.core.now();
        let mut over = Vec::new();
        self.gifters.lock().retain(|_, gifter| {
            let is_hopeless = |gift: &Gift| !gifter.is_connected && matches!(gift.state, State::Awaited(_));
            over.extend(gifter.gifts.extract_if(|_, gift| gift.deadline <= now || is_hopeless(gift)));
            gifter.is_connected || !gifter.gifts.is_empty()
        });
        for (_, gift) in over {
            if let State::Awaited(responder) = gift.state {
                responder.reply(Err(refused("the gift has expired, or was never deposited")));
            }
        }
    }

    /// Visits the objects that are pinned for a receiver who has not come yet, each with its gifter.
    fn each_waiting(&self, mut visit: impl FnMut(&Locator, &Cap)) {
        for gifter in self.gifters.lock().values() {
            for gift in gifter.gifts.values() {
                if let State::Deposited(object) = &gift.state {
                    visit(&gifter.locator, object);
                }
            }
        }
    }

    pub fn waiting(&self) -> usize {
        let mut count = 0;
        self.each_waiting(|_, _| count += 1);
        count
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let mut holdings = Vec::new();
        self.each_waiting(|gifter, object| {
            holdings.push(Holding { holder: gifter.clone().into(), target: object.clone(), is_gift: true });
        });
        holdings
    }
}
