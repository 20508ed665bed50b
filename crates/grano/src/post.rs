//! A message that is saved with its turn. `durable::posts` saves and delivers it.

use std::fmt;
use std::time::{Duration, SystemTime};

use grano_vat::Payload;

use crate::Result;

/// A message from a saved object that takes effect exactly once, whatever crashes.
///
/// `SavedRef::post` makes one for another saved object, and `grano::post` one for the running object itself.
/// `send` saves it together with the running method's change, so either both happen or neither does.
#[must_use = "a post goes nowhere without `.send()`"]
#[cfg_attr(not(feature = "ledger"), allow(dead_code))]
pub struct Post {
    pub(crate) to: Addressee,
    pub(crate) call: Result<Payload>,
    pub(crate) when: Option<When>,
    pub(crate) is_outright: bool,
    pub(crate) fallback: Option<Box<Post>>,
}

/// Whom a post is for. By default that is its sender.
#[derive(Clone, Default)]
pub struct Addressee(#[cfg(feature = "ledger")] pub(crate) Option<crate::SavedRef<crate::Any>>);

#[cfg_attr(not(feature = "ledger"), allow(dead_code))]
pub(crate) enum When {
    At(SystemTime),
    After(Duration),
}

impl Post {
    /// Keeps it back until this time, by the wall clock of its sender's host. The sender need not be in memory then.
    pub fn at(self, time: SystemTime) -> Self {
        Self { when: Some(When::At(time)), ..self }
    }

    /// Like [`at`](Self::at), this long from now.
    pub fn after(self, wait: Duration) -> Self {
        Self { when: Some(When::After(wait)), ..self }
    }

    /// Lets it outlast the access of the running call, as the object's own housekeeping should.
    ///
    /// Otherwise a post with a time, or one to its own sender, is undelivered if that access ends before it is delivered.
    /// And the alarms that its receiver's method sets end with that access.
    /// This never takes a gate off a saved reference.
    pub fn outright(self) -> Self {
        Self { is_outright: true, ..self }
    }

    /// Names a post to the sender itself, such as a refund, which is sent only if this one's method certainly never
    /// takes effect. No revocation stops that one or its alarms, so nothing can be minted under their [`access`](crate::access).
    /// A method that returns an error has taken effect.
    pub fn if_undelivered(self, fallback: Post) -> Self {
        Self { fallback: Some(Box::new(fallback)), ..self }
    }
}

impl fmt::Debug for Post {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let method = self.call.as_ref().ok().and_then(Payload::split_call).unwrap_or_default().0;
        write!(f, "Post({method})")
    }
}
