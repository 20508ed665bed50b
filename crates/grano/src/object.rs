//! The trait that `#[grano::object]` implements, and the adaptor that lets the core host an object.

use std::any::Any;

use futures_util::future::BoxFuture;
use grano_vat::{Call, Cap, Error, Method, Result, Servant, turn};

use crate::glue::{Dispatch, Incoming, Outgoing, Request, Target, Turn};
use crate::this::{State, Step};
use crate::{Description, Interface, Ref, Reply, This, Tracer, describe};

/// A type whose values a peer can host. [`object`](macro@crate::object) implements it.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not an object: put `#[grano::object]` on its `impl` block"
)]
pub trait Object: Sized + Send + Sync + 'static {
    /// The type itself, or the `dyn Trait` through which it is called.
    type Interface: Interface + Dispatch<Self> + ?Sized + 'static;

    /// The type's name, without its module.
    const NAME: &'static str;

    #[doc(hidden)]
    fn holds_references() -> bool;

    #[doc(hidden)]
    fn trace_references(&self, tracer: &mut Tracer<'_>);
}

impl<T: ?Sized> Ref<T> {
    /// Makes an object, hosted by the peer whose method or task is running.
    ///
    /// Anywhere else, prefer [`Peer::host`](crate::Peer::host): the object would belong to the first peer
    /// that passes it on.
    pub fn new<O: Object<Interface = T>>(object: O) -> Self {
        Self::from_cap(Cap::new(Box::new(Hosted(object))))
    }

    /// Asks the object for its methods.
    pub fn describe(this: &Self) -> Reply<Description> {
        Outgoing::new(describe::METHOD, 0).call(Target::of(this.as_cap()))
    }
}

/// A reference to the object whose method is running.
///
/// It has the gates that the call came through, so revoking the caller's access also cuts off any copy
/// of this reference that the method gives out.
///
/// # Panics
///
/// Outside a method.
#[track_caller]
pub fn this<T: ?Sized>() -> Ref<T> {
    Ref::from_cap(turn::this().expect("grano::this() works only inside an object's method"))
}

/// An [`Object`] as a [`Servant`] of the untyped runtime.
pub struct Hosted<O>(pub O);

pub(crate) fn method_name<O: Object>(index: u32) -> Option<String> {
    O::Interface::LABELS.get(index as usize).map(|&label| label.into())
}

const DESCRIBE: Method = Method { index: u32::MAX, exclusive: false, is_async: false };

impl<O: Object> Servant for Hosted<O> {
    fn method(&self, name: &str) -> Option<Method> {
        O::Interface::method(name).or_else(|| (name == describe::METHOD).then_some(DESCRIBE))
    }

    fn allows(&self, method: &str, role: &str) -> bool {
        O::Interface::allows(method, role) || method == describe::METHOD
    }

    fn answers_later(&self, method: u32) -> bool {
        O::Interface::answers_later(method)
    }

    fn answers_in_turn(&self) -> bool {
        true
    }

    fn call(&self, call: Call) {
        if call.method == DESCRIBE.index {
            Request::open(Incoming(call), describe::METHOD).1.value(&O::Interface::description());
        } else {
            #[cfg(feature = "ledger")]
            crate::durable::note_called(&self.0);
            O::Interface::call(&self.0, Incoming(call));
        }
    }

    fn call_mut(&mut self, call: Call) {
        #[cfg(feature = "ledger")]
        crate::durable::note_called(&self.0);
        O::Interface::call_mut(&mut self.0, Incoming(call));
    }

    fn call_async(&self, call: Call) -> Turn<'_> {
        O::Interface::call_async(&self.0, Incoming(call))
    }

    fn call_async_mut(&mut self, call: Call) -> Turn<'_> {
        O::Interface::call_async_mut(&mut self.0, Incoming(call))
    }

    fn forwarding_methods(&self) -> &'static [&'static str] {
        O::Interface::forwarding_methods()
    }

    fn is_detached(&self, method: u32) -> bool {
        O::Interface::is_detached(method)
    }

    fn call_detached(&self, call: Call) -> Turn<'static> {
        let this = This::<O>::new(InMemory(turn::this().expect("a method is running")));
        Box::pin(async move { O::Interface::call_detached(&this, Incoming(call)).await })
    }

    fn holds_references(&self) -> bool {
        O::holds_references()
    }

    fn trace(&self, visit: &mut dyn FnMut(&Cap)) {
        self.0.trace_references(&mut Tracer::new(visit));
    }

    fn may_hide_references(&self) -> bool {
        let mut ignore = |_: &Cap| {};
        let mut tracer = Tracer::new(&mut ignore);
        self.0.trace_references(&mut tracer);
        tracer.has_skipped
    }

    fn namer(&self) -> grano_vat::Namer {
        method_name::<O>
    }

    fn type_name(&self) -> &'static str {
        O::NAME
    }
}

/// The state of an object that is not saved, for [`This`].
struct InMemory(Cap);

impl<O: Object> State<O> for InMemory {
    fn take<'a>(&'a self, step: Step<'a, O>) -> BoxFuture<'a, Result<()>> {
        Box::pin(std::future::ready(self.0.between_turns(|servant| {
            let hosted = servant.and_then(|it| (it as &mut dyn Any).downcast_mut::<Hosted<O>>());
            hosted.map(|it| step.run(&mut it.0)).ok_or_else(|| Error::failed("the object was unloaded"))
        })))
    }
}
