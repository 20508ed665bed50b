//! Builds a call on the caller's side.

use std::marker::PhantomData;

use grano_vat::{Cap, Payload};
use serde::{Serialize, Serializer};

use crate::codec::head::Head;
use crate::codec::untagged::ReadBack;
use crate::codec::{self, Nesting, Spelling};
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
    pub fn arg<T>(mut self, value: &impl Arg<T>, read_back: ReadBack) -> Self {
        if let Ok(payload) = &mut self.0
            && let Err(error) = append(value, read_back, payload)
        {
            self.0 = Err(error);
        }
        self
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

    #[inline]
    pub fn send(self, Target(target): &Target) -> Result<()> {
        target.send(self.0?)
    }
}

#[inline]
fn append<T>(value: &impl Arg<T>, read_back: ReadBack, payload: &mut Payload) -> Result<()> {
    let start = payload.bytes.len();
    codec::encode_with(&Written(value, PhantomData), payload, Spelling::Readable, Nesting::ARGUMENT)?;
    read_back.read(payload, start).map_or(Ok(()), |arrival| value.compare(arrival))
}
