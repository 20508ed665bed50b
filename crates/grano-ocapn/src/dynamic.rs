//! Calls and objects in OCapN's own terms: a list of values in, one value out.

use std::sync::Arc;

use grano::{Error, Ref, Result};
use grano_vat::untyped::AsCap;
use grano_vat::{Call, Method, Payload, Responder, Servant};
use parking_lot::Mutex;

use crate::{
    Value,
    objects::any_method,
    payload,
    value::{invalid, rejection},
};

/// Calls any object, foreign or native. A leading [`Value::Symbol`] names the method.
///
/// The call is sent at once, whether or not the future is awaited.
pub fn call<T: ?Sized>(target: &Ref<T>, args: Vec<Value>) -> impl Future<Output = Result<Value>> + use<T> {
    let reply = payload::from_args(args).map(|call| target.as_cap().call(call));
    async { payload::to_value(reply?.await?).map_err(|error| error.for_started()) }
}

/// Like [`call`], with no reply.
pub fn send<T: ?Sized>(target: &Ref<T>, args: Vec<Value>) -> Result<()> {
    target.as_cap().send(payload::from_args(args)?)
}

pub(crate) struct Function<F>(pub F);

impl<F: Fn(Vec<Value>) -> Result<Value> + Send + Sync + 'static> Servant for Function<F> {
    fn method(&self, _name: &str) -> Option<Method> {
        any_method(false, false)
    }

    fn call(&self, call: Call) {
        // Any other kind would say that the function did not run, or that its reference is broken.
        let failed = |error: Error| Error::failed(error.message());
        let run = |args| self.0(args).and_then(payload::from_value).map_err(failed);
        call.responder.reply(payload::to_args(call.payload).and_then(run));
    }

    fn type_name(&self) -> &'static str {
        "OcapnFunction"
    }
}

/// OCapN's resolver: an object that takes `fulfill` or `break`, once.
#[derive(Clone)]
pub(crate) struct ResolverObject(Arc<Mutex<Option<Responder>>>);

impl ResolverObject {
    pub fn new(responder: Responder) -> Self {
        Self(Arc::new(Mutex::new(Some(responder))))
    }

    pub fn address(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    pub fn is_finished(&self) -> bool {
        self.0.lock().is_none()
    }

    /// Whether the outcome was still wanted.
    pub fn finish(&self, outcome: Result<Payload>) -> bool {
        let responder = self.0.lock().take();
        responder.map(|responder| responder.reply(outcome)).is_some()
    }

    pub fn receive(&self, args: Vec<Value>) -> Result<Value> {
        let outcome = match <[Value; 2]>::try_from(args) {
            Ok([Value::Symbol(verb), value]) if verb == "fulfill" => {
                payload::from_value(value).map_err(|error| error.for_started())
            }
            Ok([Value::Symbol(verb), reason]) if verb == "break" => Err(rejection(reason)),
            _ => return Err(invalid("a resolver takes fulfill or break, and one value")),
        };
        if self.finish(outcome) {
            Ok(Value::Null)
        } else {
            Err(Error::failed("the promise is already resolved"))
        }
    }

    pub fn into_servant(self) -> Box<dyn Servant> {
        Box::new(Function(move |args| self.receive(args)))
    }
}
