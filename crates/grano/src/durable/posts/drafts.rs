//! What a turn posts, until it is saved.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use grano_vat::{Error, ErrorKind, Payload, Result, turn};

use super::books::Books;
use super::lineage::Lineage;
use super::office::News;
use super::receipts::Receipt;
use super::restored::Echo;
use super::rows::{Alarm, AlarmId, Behalf, Content, Setter, Setting};
use super::{Millis, failures, fitness, invalid, keyed, millis};
use crate::durable::grants::{Guests, SavedAccess, reach_of_caller};
use crate::durable::objects::outbox::Outbox;
use crate::durable::records;
use crate::durable::saved_refs::Pin;
use crate::post::{Addressee, When};
use crate::{Access, Interface, Post};

/// The most bytes in one post's method and arguments.
pub(super) const MAX_POST: usize = 1 << 20;

/// The most that one turn's posts may take. They share one write with the state.
const MAX_IN_A_TURN: usize = 4 << 20;

/// What a post takes beside its content and its sender's name.
const OVERHEAD: usize = 256;

/// How many of an object's alarms may wait, and how many of its letters on one saved reference.
const MAX_WAITING: u64 = 100_000;

/// One turn of a saved object, in which it may post.
pub(in crate::durable) struct Desk {
    pub(super) outbox: Arc<Outbox>,
    pub(super) books: Books,
    pub(super) drafts: Vec<Draft>,
    bytes: usize,
    /// Present if the turn is a post's.
    pub(super) cause: Option<Box<Cause>>,
    /// Set before that post's method runs.
    pub(super) is_for_post: bool,
    /// The shares that this post was sent for, besides those of its own gates. `None` if nobody has named them.
    guests: Option<Guests>,
    /// Why the method did not start or has failed, if nobody waits for its answer.
    pub(super) failure: Option<Error>,
    /// Why the latest post that the method sent was refused.
    pub(super) refusal: Option<Error>,
    pub(super) past: Past,
    /// Present if its call has a new key.
    pub(super) keyed: Option<Box<keyed::Entry>>,
}

/// How a post's turn may have run before, or may run again after a restore.
#[derive(Clone, Copy, Default)]
pub(super) struct Past {
    pub echo: Option<Echo>,
    pub lineage: Option<Lineage>,
}

/// What the turn of a post records about that.
pub(super) enum Cause {
    Letter(Receipt),
    Alarm(AlarmId, Alarm, Option<Error>),
}

impl Cause {
    fn has_failed(&self) -> bool {
        match self {
            Self::Letter(receipt) => receipt.has_failed(),
            Self::Alarm(_, _, failure) => failure.is_some(),
        }
    }
}

pub(super) enum Draft {
    Letter { to: Pin, behalf: Behalf, under: SavedAccess, content: Content },
    Alarm { to: Option<Pin>, time: Millis, under: SavedAccess, setting: Setting, content: Content },
}

scoped_tls::scoped_thread_local!(static DESK: RefCell<Desk>);

impl Desk {
    pub fn new(outbox: Arc<Outbox>, books: Books) -> RefCell<Self> {
        let (drafts, bytes, cause, is_for_post, guests, failure, refusal, past, keyed) = Default::default();
        RefCell::new(Self {
            outbox,
            books,
            drafts,
            bytes,
            cause,
            is_for_post,
            guests,
            failure,
            refusal,
            past,
            keyed,
        })
    }

    /// Runs the program's code, which may post.
    pub fn attend<R>(desk: &RefCell<Self>, code: impl FnOnce() -> R) -> R {
        DESK.set(desk, code)
    }

    /// `None` outside such a turn.
    pub(super) fn with<R>(work: impl FnOnce(&mut Self) -> R) -> Option<R> {
        DESK.is_set().then(|| DESK.with(|desk| work(&mut desk.borrow_mut())))
    }

    pub(super) fn begin_post(&mut self, past: Past, behalf: Behalf) {
        (self.is_for_post, self.past) = (true, past);
        self.guests = match behalf {
            Behalf::Own => Some(Guests::default()),
            Behalf::Guests(guests) => {
                guests.if_few().map(|it| it.confined(reach_of_caller(&self.outbox.term.core)))
            }
            Behalf::Unknown => None,
        };
    }

    fn take(&mut self, Post { to, call, when, is_outright, fallback }: Post) -> Result<()> {
        let fallback = fallback.map(|fallback| match *fallback {
            Post { to: Addressee(None), call, when: None, fallback: None, .. } => data_of(call?),
            _ => Err(invalid("`if_undelivered` takes a post from `grano::post`, with no time or fallback")),
        });
        let content = Content { call: data_of(call?)?, fallback: fallback.transpose()? };
        let Outbox { term, tenant, name, .. } = &*self.outbox;
        let to = to.0.map(|to| to.pin_in(term, tenant.space)).transpose()?;
        // Once stored, one that does not fit would wait for a program that it does.
        let mut own = content.fallback.iter().chain(to.is_none().then_some(&content.call));
        own.try_for_each(|call| fitness::check_for(&tenant.services().kinds, name, call))?;
        let mut bytes = OVERHEAD + name.type_name.len() + name.key.len();
        bytes += content.call.len() + content.fallback.as_ref().map_or(0, Bytes::len);

        let room = MAX_WAITING - self.drafts.len() as u64;
        let (has_room, draft) = match (to, when) {
            (Some(to), None) => {
                let behalf = if is_outright { Behalf::Own } else { self.behalf() };
                bytes += records::to_bytes(&behalf).len();
                let has_room = self.books.has_fewer_letters(&self.outbox, &to.id, room)?;
                (has_room, Draft::Letter { to, behalf, under: SavedAccess::default(), content })
            }
            (to, when) => {
                let time = match &when {
                    None => 0,
                    Some(When::At(time)) => millis(*time).saturating_add(1),
                    Some(When::After(wait)) => {
                        term.core.date().checked_add(*wait).map_or(Millis::MAX, millis).saturating_add(1)
                    }
                };
                let access = if is_outright { self.access().unwrap_or_default() } else { self.access()? };
                let is_for_unknown_share = !is_outright && turn::is_for_unknown_share();
                // A date may have been worked out from the clock, so an echo keeps only its wait.
                let now = millis(term.core.date());
                let ran = self.past.echo.map_or(now, |echo| echo.0);
                let earliest = ran.saturating_add(time.saturating_sub(now).saturating_sub(1));
                let setting =
                    Setting { setter: Setter::of(&access), is_for_unknown_share, earliest, lineage: None };
                let under = if is_outright { SavedAccess::default() } else { access };
                bytes += records::to_bytes(&under).len();
                let alarms = self.books.alarms(&self.outbox)?;
                (alarms.set - alarms.rung < room, Draft::Alarm { to, time, under, setting, content })
            }
        };
        if self.bytes + bytes > MAX_IN_A_TURN {
            return Err(Error::overloaded(format_args!("one turn can post {MAX_IN_A_TURN} bytes at most")));
        } else if !has_room {
            if let Draft::Alarm { .. } = draft {
                term.posts.tell(tenant, News::Full(name.clone()));
            }
            return Err(Error::overloaded(format_args!("{name} has {MAX_WAITING} such posts waiting")));
        }
        self.bytes += bytes;
        self.drafts.push(draft);
        Ok(())
    }

    /// Why the turn must be undone, if it is a post's. Nobody would refund one whose method has failed only because the
    /// runtime refused a post of its own.
    pub fn undoing(&self, has_panicked: bool) -> Option<Error> {
        let has_failed = has_panicked || self.cause.as_deref().is_some_and(Cause::has_failed);
        match &self.refusal {
            _ if !self.is_for_post || !has_failed => None,
            Some(why) if why.kind() == ErrorKind::Overloaded => Some(failures::own_fault(why)),
            Some(why) => Some(Error::failed(self.blame(why.clone()).message())),
            None => has_panicked.then(|| failures::own_fault(&Error::failed("the method panicked"))),
        }
    }

    /// For what keeps the turn from being saved. Only `Invalid` would be the same at any other time.
    pub fn blame(&self, why: Error) -> Error {
        if self.is_for_post && why.kind() == ErrorKind::Invalid { failures::own_fault(&why) } else { why }
    }

    /// The running call's access, and the other shares that it works for.
    fn shares(&self) -> Result<(Access, Guests)> {
        let access = crate::access()?;
        if access.is_for_unknown_share && self.guests.is_none() {
            return Err(invalid(
                "this post would outlast its caller's share, which is unknown here: post it in the shared method \
                 itself, or say `outright`. If a plain task or thread made this call for no caller, make it in `peer.spawn_own`",
            ));
        }
        Ok((access, self.guests.clone().unwrap_or_default()))
    }

    /// What an alarm ends with. Under a bare account in place of its own login, it could make shares after a logout.
    fn access(&self) -> Result<SavedAccess> {
        let (Outbox { term, tenant, .. }, (access, guests)) = (&*self.outbox, self.shares()?);
        Ok(tenant.access_with_logins(term, &access.all_gates()?)?.ending_with(&guests))
    }

    /// For whom the running method writes a letter.
    pub(super) fn behalf(&self) -> Behalf {
        let Outbox { term, tenant, .. } = &*self.outbox;
        let named = |(access, guests): (Access, _)| tenant.guests_among(term, &access.membranes, &guests);
        match turn::is_for_share() {
            true => self.shares().and_then(named).map_or(Behalf::Unknown, Behalf::Guests),
            false => Behalf::Own,
        }
    }
}

fn data_of(call: Payload) -> Result<Bytes> {
    if !call.caps.is_empty() {
        return Err(invalid("a post carries only data, since a reference in it would not outlast a restart"));
    } else if call.bytes.len() > MAX_POST {
        return Err(invalid(format_args!(
            "a post has {} bytes, and the most is {MAX_POST}",
            call.bytes.len()
        )));
    }
    Ok(call.bytes.into())
}

impl Post {
    /// Saves it with the running method's change. It leaves once that has committed, and not at all after a panic.
    ///
    /// # Errors
    ///
    /// After an error nothing has been posted, and the method goes on. So post first, and then change the state.
    /// If that method is itself a post's, and then fails, its turn is undone as after a panic.
    ///
    /// - `Invalid` outside a saved object's `&mut self` method or [`update`](crate::This::update), for arguments that
    ///   hold a reference or take over 1 MiB, if it should end with access that cannot be saved, and if it or its
    ///   fallback is for the object itself and fits none of its methods.
    /// - `Overloaded` if the turn has posted 4 MiB, or 100,000 of the object's alarms or of its posts on that saved
    ///   reference are waiting.
    pub fn send(self) -> Result<()> {
        if !DESK.is_set() {
            return Err(invalid(
                "a post is saved with a change, so only a saved object's `&mut self` method or `update` can send one",
            ));
        }
        DESK.with(|desk| {
            let mut desk = desk.borrow_mut();
            desk.take(self).inspect_err(|why| desk.refusal = Some(why.clone()))
        })
    }
}

/// The running saved object's own methods as [posts](Post), its private `#[post]` methods too.
///
/// With a time such a post is an *alarm*: `grano::post::<Self>().expire().at(time).send()`.
pub fn post<T: Interface + ?Sized>() -> T::Poster {
    T::poster(Addressee(None))
}

/// For a method whose answer nobody waits for, which a post's is.
pub(crate) fn note_failure(error: &Error) {
    Desk::with(|desk| desk.failure = Some(error.clone()));
}
