//! What a turn posts, until it is saved.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use grano_vat::{Error, Payload, Result, turn};

use super::books::Books;
use super::office::News;
use super::receipts::Receipt;
use super::rows::{Alarm, AlarmId, Content};
use super::{Millis, invalid, keyed, millis};
use crate::durable::grants::SavedAccess;
use crate::durable::objects::outbox::Outbox;
use crate::durable::records;
use crate::durable::saved_refs::Pin;
use crate::post::{Addressee, When};
use crate::{Interface, Post};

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
    /// Why the method did not start or has failed, if nobody waits for its answer.
    pub(super) failure: Option<Error>,
    /// Present if its call has a new key.
    pub(super) keyed: Option<Box<keyed::Entry>>,
}

/// What the turn of a post records about that.
pub(super) enum Cause {
    Letter(Receipt),
    Alarm(AlarmId, Alarm, Option<Error>),
}

pub(super) enum Draft {
    Letter { to: Pin, is_for_share: bool, under: SavedAccess, content: Content },
    Alarm { to: Option<Pin>, time: Millis, under: SavedAccess, content: Content },
}

scoped_tls::scoped_thread_local!(static DESK: RefCell<Desk>);

impl Desk {
    pub fn new(outbox: Arc<Outbox>, books: Books) -> RefCell<Self> {
        let (drafts, bytes, cause, is_for_post, failure, keyed) = Default::default();
        RefCell::new(Self { outbox, books, drafts, bytes, cause, is_for_post, failure, keyed })
    }

    /// Runs the program's code, which may post.
    pub fn attend<R>(desk: &RefCell<Self>, code: impl FnOnce() -> R) -> R {
        DESK.set(desk, code)
    }

    /// `None` outside such a turn.
    pub(super) fn with<R>(work: impl FnOnce(&mut Self) -> R) -> Option<R> {
        DESK.is_set().then(|| DESK.with(|desk| work(&mut desk.borrow_mut())))
    }

    fn take(&mut self, Post { to, call, when, is_outright, fallback }: Post) -> Result<()> {
        let fallback = fallback.map(|fallback| match *fallback {
            Post { to: Addressee(None), call, when: None, fallback: None, .. } => data_of(call?),
            _ => Err(invalid("`if_undelivered` takes a post from `grano::post`, with no time or fallback")),
        });
        let content = Content { call: data_of(call?)?, fallback: fallback.transpose()? };
        let Outbox { term, tenant, name, .. } = &*self.outbox;
        let to = to.0.map(|to| to.pin_in(term, tenant.space)).transpose()?;
        let mut bytes = OVERHEAD + name.type_name.len() + name.key.len();
        bytes += content.call.len() + content.fallback.as_ref().map_or(0, Bytes::len);

        let room = MAX_WAITING - self.drafts.len() as u64;
        let (has_room, draft) = match (to, when) {
            (Some(to), None) => (
                self.books.has_fewer_letters(&self.outbox, &to.id, room)?,
                Draft::Letter {
                    to,
                    is_for_share: !is_outright && turn::is_for_share(),
                    under: SavedAccess::default(),
                    content,
                },
            ),
            (to, when) => {
                let time = match when {
                    None => 0,
                    Some(When::At(time)) => millis(time).saturating_add(1),
                    Some(When::After(wait)) => {
                        term.core.date().checked_add(wait).map_or(Millis::MAX, millis).saturating_add(1)
                    }
                };
                let under = if is_outright { SavedAccess::default() } else { self.access()? };
                bytes += records::to_bytes(&under).len();
                let alarms = self.books.alarms(&self.outbox)?;
                (alarms.set - alarms.rung < room, Draft::Alarm { to, time, under, content })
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

    /// The running call's access, with its logins. Under a bare account, an alarm could make shares after a logout.
    fn access(&self) -> Result<SavedAccess> {
        let unknown = |_| {
            invalid(
                "this post would outlast its caller's share, which is unknown here: post it in the shared method \
                 itself, or say `outright`. If a tokio task made this call for the host itself, use `peer.spawn` instead",
            )
        };
        let gates = crate::access().map_err(unknown)?.all_gates()?;
        self.outbox.tenant.access_with_logins(&self.outbox.term, &gates)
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
    ///
    /// - `Invalid` outside a saved object's `&mut self` method or [`update`](crate::This::update), for arguments that
    ///   hold a reference or take over 1 MiB, and if it should end with access that cannot be saved.
    /// - `Overloaded` if the turn has posted 4 MiB, or 100,000 of the object's alarms or of its posts on that saved
    ///   reference are waiting.
    pub fn send(self) -> Result<()> {
        if !DESK.is_set() {
            return Err(invalid(
                "a post is saved with a change, so only a saved object's `&mut self` method or `update` can send one",
            ));
        }
        DESK.with(|desk| desk.borrow_mut().take(self))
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
