//! Builds a call on the caller's side.

use grano_vat::{Cap, Payload};
use ref_cast::RefCast;

use crate::data::{Data, Head, Writer};
use crate::interface::Target;
use crate::post::{Addressee, Post};
use crate::{Arg, Forward, Promise, Reply, Result, Serde};

/// A call under construction, or the reason why it cannot be made.
pub struct Outgoing(Result<Payload>);

impl Outgoing {
    #[inline]
    pub fn new(method: &str, arguments: u32) -> Self {
        let mut payload = Payload::call(method);
        Head::List(arguments as usize).write(&mut payload.bytes);
        Self(Ok(payload))
    }

    #[inline]
    pub fn arg<T>(mut self, value: &impl Arg<T>) -> Self {
        // The list of arguments is one level.
        if let Ok(payload) = &mut self.0
            && let Err(fault) = Writer::for_call(payload).deeper(true, |to| Arg::<T>::write(value, to))
        {
            self.0 = Err(fault.not_encoded());
        }
        self
    }

    pub fn serde_arg<T>(self, value: &T) -> Self
    where
        Serde<T>: Data,
    {
        self.arg::<Serde<T>>(Serde::ref_cast(value))
    }

    #[inline]
    pub fn call<R>(self, Target(target): &Target) -> Reply<R> {
        match self.0 {
            Ok(payload) => Reply::from_raw(target.call(payload)),
            Err(error) => Reply::failed(error),
        }
    }

    #[inline]
    pub fn call_for_ref<T: ?Sized>(self, Target(target): &Target) -> Promise<T> {
        Promise::of_call(self.0.map_or_else(Cap::broken, |payload| target.call_for_cap(payload)))
    }

    pub fn forward<R>(self, Target(target): &Target) -> Forward<R> {
        Forward::new(Some(target.clone()), self.0)
    }

    pub fn post(self, to: &Addressee) -> Post {
        Post { to: to.clone(), call: self.0, when: None, is_outright: false, fallback: None }
    }

    #[inline]
    pub fn send(self, Target(target): &Target) -> Result<()> {
        target.send(self.0?)
    }
}
