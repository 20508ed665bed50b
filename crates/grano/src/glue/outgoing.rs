//! Builds a call on the caller's side.

use std::marker::PhantomData;

use grano_vat::{Cap, Payload};
use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};

use crate::codec::head::Head;
use crate::codec::{self, Nesting, Spelling, untagged};
use crate::interface::Target;
use crate::{Arg, Promise, Reply, Result};

/// A call under construction, or the reason why it cannot be made.
pub struct Outgoing(Result<Payload>);

struct Written<'a, A, T>(&'a A, PhantomData<T>);

impl<A: Arg<T>, T> Serialize for Written<'_, A, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.write(serializer)
    }
}

impl Outgoing {
    #[inline]
    pub fn new(method: &str, arguments: u32) -> Self {
        let mut payload = Payload::call(method);
        Head::List(arguments as usize).write(&mut payload.bytes);
        Self(Ok(payload))
    }

    #[inline]
    pub fn arg<T>(mut self, value: &impl Arg<T>) -> Self {
        if let Ok(payload) = &mut self.0
            && let Err(error) = codec::encode_with(
                &Written(value, PhantomData),
                payload,
                Spelling::Readable,
                Nesting::ARGUMENT,
            )
        {
            self.0 = Err(error);
        }
        self
    }

    /// The same for a parameter that the host reads as a `T`.
    #[inline]
    pub fn owned_arg<T: DeserializeOwned>(self, value: &impl Arg<T>) -> Self {
        let encode = || codec::encode(&Written(value, PhantomData));
        match value.itself().map(|itself| untagged::check(itself, encode)) {
            Some(Err(error)) => Self(self.0.and(Err(error))),
            _ => self.arg(value),
        }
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
        Promise::from_cap(self.0.map_or_else(Cap::broken, |payload| target.call_for_cap(payload)))
    }

    #[inline]
    pub fn send(self, Target(target): &Target) -> Result<()> {
        target.send(self.0?)
    }
}
