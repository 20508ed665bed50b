//! What an object must do to be hosted.

use std::any::Any;
use std::pin::Pin;

use crate::call::{Payload, Responder};
use crate::cap::Cap;

/// The rest of an async method.
pub type BoxFuture<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;

/// How to run one of a servant's methods.
#[derive(Clone, Copy, Debug)]
pub struct Method {
    /// The servant's own number for it.
    pub index: u32,
    /// It takes `&mut self`, so nothing else runs on the object until it ends.
    pub exclusive: bool,
    /// It is started by [`Servant::call_async`] or [`Servant::call_async_mut`].
    pub is_async: bool,
}

/// A message that is being delivered.
pub struct Call {
    /// [`Method::index`].
    pub method: u32,
    /// The method's name, the arguments and their references.
    pub payload: Payload,
    /// Where the result goes. It may be kept and used later.
    pub responder: Responder,
}

/// The state and behaviour of an object. Methods start one at a time, in order.
///
/// A servant implements those of the four entry points that its [`Method`]s name.
pub trait Servant: Any + Send + Sync {
    /// Looks a method up.
    fn method(&self, name: &str) -> Option<Method>;

    /// Whether a reference that is narrowed to `role` may start the method of that name.
    fn allows(&self, _method: &str, _role: &str) -> bool {
        false
    }

    /// Whether that method [answers later](crate::Peer::count_late_answer), and so needs room before it starts.
    fn answers_later(&self, _method: u32) -> bool {
        false
    }

    /// The names of its methods that may [forward](Cap::forward) their message. If there are any, it is a facet.
    fn forwarding_methods(&self) -> &'static [&'static str] {
        &[]
    }

    /// Whether its other synchronous methods give their results to [`Responder::answer`] before they return. They then
    /// need nothing that would judge a late one.
    fn answers_in_turn(&self) -> bool {
        false
    }

    /// Runs a synchronous `&self` method.
    fn call(&self, call: Call) {
        drop(call);
    }

    /// Runs a synchronous `&mut self` method.
    fn call_mut(&mut self, call: Call) {
        self.call(call);
    }

    /// Runs an async `&self` method. Other `&self` methods may start while it waits.
    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        Box::pin(async move { self.call(call) })
    }

    /// Runs an async `&mut self` method.
    fn call_async_mut(&mut self, call: Call) -> BoxFuture<'_> {
        self.call_async(call)
    }

    /// Whether that async method leaves the object free, and is started by [`Servant::call_detached`].
    fn is_detached(&self, _method: u32) -> bool {
        false
    }

    /// Runs such a method. It reaches its servant through [`Cap::between_turns`].
    fn call_detached(&self, call: Call) -> BoxFuture<'static> {
        Box::pin(async move { drop(call) })
    }

    /// Whether [`Servant::trace`] can ever find a reference.
    fn holds_references(&self) -> bool {
        false
    }

    /// Visits each reference that this servant alone owns, once.
    fn trace(&self, _visit: &mut dyn FnMut(&Cap)) {}

    /// Whether it may hold references that [`Servant::trace`] does not visit.
    fn may_hide_references(&self) -> bool {
        false
    }

    /// Names its methods in metrics and logs. Those that it gives no name are left out.
    fn namer(&self) -> crate::Namer {
        |_| None
    }

    /// A name for reports.
    fn type_name(&self) -> &'static str {
        std::any::type_name::<Self>()
    }
}
