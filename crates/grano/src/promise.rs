//! References to objects that are not known yet.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use grano_vat::Cap;
use sync_wrapper::SyncWrapper;

use crate::data::shape::Shape;
use crate::data::{self, Data, Read, Reader, Writer};
use crate::patience::Patience;
use crate::reply::Waiting;
use crate::{Ref, Result, Trace, Tracer};

/// The future result of a call that returns a reference.
///
/// Await it for the [`Ref`], or use it as one straight away: calls on it travel behind the call that it
/// came from, and a chain of them costs one round trip. If the promise fails, so do they.
///
/// If the method returned a promise of its own, awaiting waits for that too, and gives its error.
#[must_use = "await the promise to learn of errors, call it, or send with `.oneway()`"]
pub struct Promise<T: ?Sized> {
    reference: Ref<T>,
    waiting: Option<Waiting<Cap>>,
    /// Whether awaiting goes on through any further promises that this one resolves to.
    to_the_end: bool,
    patience: Patience,
}

/// Settles the promise from [`Promise::pending`]. Dropping it fails the promise.
pub struct Resolver<T: ?Sized> {
    raw: grano_vat::Resolver,
    interface: PhantomData<fn(&T)>,
}

impl<T: ?Sized> Promise<T> {
    /// A promise that this program will settle. Calls on it wait until then.
    pub fn pending() -> (Self, Resolver<T>) {
        let (cap, raw) = Cap::promise();
        raw.note_kept();
        (Self::from_cap(cap), Resolver { raw, interface: PhantomData })
    }

    /// Gives a type to an untyped promise.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn from_cap(cap: Cap) -> Self {
        Self::from(Ref::from_cap(cap))
    }

    /// For the result of a call that has just been made.
    #[inline]
    pub(crate) fn of_call(cap: Cap) -> Self {
        Self { patience: Patience::current(), ..Self::from_cap(cap) }
    }

    /// For a promise that passes through others before its outcome is known.
    pub(crate) fn to_the_end(cap: Cap) -> Self {
        Self { to_the_end: true, ..Self::from_cap(cap) }
    }

    /// The promise as a reference, without waiting.
    pub fn into_ref(self) -> Ref<T> {
        self.reference
    }
}

impl<T: ?Sized> Resolver<T> {
    /// Settles the promise on an object, or fails it.
    pub fn resolve(self, outcome: Result<Ref<T>>) {
        self.raw.resolve(outcome.map_or_else(Cap::broken, Ref::into_cap));
    }
}

impl<T: ?Sized> From<Ref<T>> for Promise<T> {
    fn from(reference: Ref<T>) -> Self {
        Self { reference, waiting: None, to_the_end: false, patience: Patience::default() }
    }
}

impl<T: ?Sized> Deref for Promise<T> {
    type Target = Ref<T>;

    fn deref(&self) -> &Ref<T> {
        &self.reference
    }
}

impl<T: ?Sized> Unpin for Promise<T> {}

impl<T: ?Sized> Future for Promise<T> {
    type Output = Result<Ref<T>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { reference, waiting, to_the_end, patience } = self.get_mut();
        let future = waiting.get_or_insert_with(|| {
            let (cap, to_the_end, patience) = (reference.as_cap().clone(), *to_the_end, *patience);
            SyncWrapper::new(Box::pin(async move {
                if to_the_end {
                    return cap.settled().await;
                }
                let result = cap.result().await?;
                patience.bound(result.returned()).await
            }))
        });
        let outcome = ready!(future.get_mut().as_mut().poll(context));
        *waiting = None;
        Poll::Ready(outcome.map(Ref::from_cap))
    }
}

impl<T: ?Sized> Clone for Promise<T> {
    fn clone(&self) -> Self {
        Self { reference: self.reference.clone(), waiting: None, ..*self }
    }
}

data::serde::never!([T: ?Sized] Promise<T>);

/// A promise travels as a [`Ref`] does.
impl<T: ?Sized> Data for Promise<T> {
    const SHAPE: &'static Shape = Ref::<T>::SHAPE;
    fn refuse_plain_refs<Saved>() {
        <Ref<T> as Data>::refuse_plain_refs::<Saved>();
    }

    #[inline]
    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        Data::write(&this.reference, to)
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        this.trace(tracer);
    }
}

impl<'de, T: ?Sized> Read<'de> for Promise<T> {
    #[inline]
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        from.reference().map(Self::to_the_end)
    }
}

impl<T: ?Sized> fmt::Debug for Promise<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Promise<{}>", std::any::type_name::<T>())
    }
}

impl<T: ?Sized> Trace for Promise<T> {
    fn trace(&self, tracer: &mut Tracer<'_>) {
        self.as_cap().trace(tracer);
    }
}
