//! A message that a facet passes on for its caller.

use std::fmt;
use std::marker::PhantomData;

use grano_vat::{Cap, Payload};

use crate::{Data, Result};

/// A message for another object, which a synchronous `&self` method returns in place of an answer.
/// [`Ref::forward`](crate::Ref::forward) makes one, and nothing is sent unless it is returned.
///
/// ```
/// use grano::{Forward, Ref};
///
/// struct Doc(String);
///
/// #[grano::object]
/// impl Doc {
///     pub fn append(&mut self, line: String) {
///         self.0 += &line;
///     }
/// }
///
/// #[derive(grano::Trace)]
/// struct Commenter(Ref<Doc>);
///
/// #[grano::object]
/// impl Commenter {
///     pub fn comment(&self, text: String) -> Forward<()> {
///         self.0.forward().append(format!("// {text}\n"))
///     }
/// }
/// ```
///
/// It is still the caller's message:
///
/// - It does not start once her access has been revoked, her deadline has passed, or she has cancelled it. So the method
///   should change nothing that depends on it.
/// - If it has started, [`caller_gone`](crate::caller_gone) tells its method when she goes.
/// - If there is no room for it, it waits, and so do her later messages to this object. The same holds until her
///   earlier forwards to any other target have started.
/// - If it is one-way and is lost, her reference to this object breaks. Her [flush](crate::Ref::flush) waits for its start.
/// - She gets its result. If it is refused as `Overloaded`, `Invalid` or `Cancelled`, she gets that error, and `Failed`
///   for any other. That is [marked](crate::Error::is_lost_forward) if the facet's reference broke, so that
///   [`retry`](crate::retry) goes on.
///
/// A forward to another node takes the caller's gates there. That costs her first one two more round trips, and again
/// after 20 idle seconds.
///
/// The reference that a peer has made its facet with cannot break, so a one-way message to a forwarding method fails
/// there as `Invalid`. One that the peer gets from `create`, `load`, a saved reference, a promise or a call takes such
/// messages, and breaks as any other holder's would. Fetching the facet again then gives a new one.
///
/// # Waiting
///
/// - A caller's forwards go to one target at a time. So a busy target must not await her later call through the same
///   facet: a call that has waited two minutes for that is refused as `Overloaded`. Whoever she hands the facet to waits for her
///   earlier forwards too. If she is on the facet's own node, he follows them only at each target.
/// - They wait once 1 MiB of hers is unanswered, and one-way ones sooner if the tenant is short of room for running
///   methods. After each 15 s with no answer, 8 MiB more go on. After ten minutes with no room, the next is refused.
///   Senders on the facet's own node count as one caller.
/// - If the target refuses one as `Overloaded`, her calls that are on their way are refused too, and her other
///   messages wait until she has heard so. After `Invalid` her calls wait too.
/// - A forward on a promise may be holding up the message that would resolve it. So after 90 s it is refused as
///   `Overloaded`, or lost if it is one-way.
/// - After a takeover, forwards to another ledger's objects wait for up to 18.4 s, until none that the silent member
///   made can start.
#[must_use = "a forward is sent only if its method returns it"]
pub struct Forward<R> {
    /// Absent if the payload is the answer.
    pub(crate) target: Option<Cap>,
    pub(crate) payload: Result<Payload>,
    result: PhantomData<fn() -> R>,
}

impl<R> Forward<R> {
    /// An answer that is known already, for a method that only sometimes forwards.
    pub fn now(value: R) -> Self
    where
        R: Data,
    {
        Self::new(None, crate::reply::write(&value))
    }

    pub(crate) fn new(target: Option<Cap>, payload: Result<Payload>) -> Self {
        Self { target, payload, result: PhantomData }
    }
}

impl<R> fmt::Debug for Forward<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Forward<{}>", std::any::type_name::<R>())
    }
}
