//! The typed reference.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;

use grano_vat::{Cap, Error, PublicKey};

use crate::data::shape::{REFERENCE, Shape};
use crate::data::{self, Data, Read, Reader, Writer};
use crate::interface::Target;
use crate::trace::probe::Noticed;
use crate::{Interface, Result, Trace, Tracer};

/// A reference to an object: in this process, on another machine, or still promised.
///
/// Holding it is the permission to call the object, and passing it in a call or a result shares that
/// permission. The recipient then talks to the object's host directly.
///
/// - It has the object's methods. A call is sent when it is made, whether or not its [`Reply`](crate::Reply) is
///   awaited, and calls on one reference arrive in that order, at most once.
/// - Clones are cheap. The object is freed once every reference to it, anywhere, has been dropped.
/// - It has no `==` and no hash, since only the host can say what it leads to. Ask for its [`identity`](Self::identity).
/// - A reference that breaks stays broken. See [`broken`](Self::broken).
///
/// Functions such as [`Ref::host`] take the reference as an argument, so that they do not hide an object's
/// method of the same name.
pub struct Ref<T: ?Sized> {
    cap: Cap,
    interface: PhantomData<fn(&T)>,
    /// How the macros notice a type that holds references.
    noticed: PhantomData<Noticed>,
}

impl<T: ?Sized> Ref<T> {
    /// The object's methods as one-way sends, which cost less than calls and have no reply.
    ///
    /// A send fails at once if the reference is broken or its queue is full. It keeps its place among the
    /// calls on this reference, so the reply to a later call shows that it arrived.
    pub fn oneway(&self) -> &T::Oneway
    where
        T: Interface,
    {
        self.cap.prefetch();
        T::oneway_client(Target::of(&self.cap))
    }

    /// The object's methods as [forwards](crate::Forward), for a facet's method to return.
    ///
    /// `doc.forward()` is the same, unless the object has a method of that name.
    pub fn forward(this: &Self) -> &T::Forwarder
    where
        T: Interface,
    {
        T::forwarder(Target::of(&this.cap))
    }

    /// Waits until this reference breaks, and says why. Watching does not keep the object alive.
    ///
    /// The error also says how many of the reference's one-way messages were [lost](Error::lost).
    pub fn broken(&self) -> impl Future<Output = Error> + Send + use<T> {
        self.cap.report_break()
    }

    /// Waits until there is room to send, so that a fast sender is slowed down instead of refused.
    pub async fn ready(&self) {
        self.cap.ready().await;
    }

    /// Confirms that every message which was sent on the reference before has started.
    ///
    /// A one-way message has no reply, so this is how its sender learns that it was not [lost](Error::lost): in a
    /// break, or because it fits no method. A reference that still works tells of each loss once, and later flushes
    /// cover the other messages. It is sent at once, like a call, and runs no method.
    pub fn flush(this: &Self) -> impl Future<Output = Result<()>> + Send + use<T> {
        this.cap.report_flush()
    }

    /// Waits until a promised object is known. Any other reference gives itself.
    pub async fn resolved(&self) -> Result<Self> {
        self.cap.settled().await.map(Self::from_cap)
    }

    /// The same reference under another type, such as [`Any`](crate::Any).
    ///
    /// This gives no authority: the host checks each call, and refuses a method that the object lacks.
    pub fn cast<U: ?Sized>(self) -> Ref<U> {
        Ref::from_cap(self.cap)
    }

    /// Why this reference is broken, if it is known to be.
    pub fn failure(this: &Self) -> Option<Error> {
        this.cap.failure()
    }

    /// The key of the peer that hosts the object, if that is known yet.
    pub fn host(this: &Self) -> Option<PublicKey> {
        this.cap.host()
    }

    /// Whether the object is in this node, so that calls do not touch the network.
    pub fn is_local(this: &Self) -> bool {
        this.cap.local_peer().is_some()
    }

    /// Gives a type to an untyped reference.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn from_cap(cap: Cap) -> Self {
        Self { cap, interface: PhantomData, noticed: PhantomData }
    }

    /// The untyped reference.
    pub(crate) fn as_cap(&self) -> &Cap {
        &self.cap
    }

    /// The untyped reference.
    pub(crate) fn into_cap(self) -> Cap {
        self.cap
    }
}

impl<T: Interface + ?Sized> Deref for Ref<T> {
    type Target = T::Client;

    fn deref(&self) -> &T::Client {
        self.cap.prefetch();
        T::client(Target::of(&self.cap))
    }
}

impl<T: ?Sized> Clone for Ref<T> {
    fn clone(&self) -> Self {
        Self::from_cap(self.cap.clone())
    }
}

impl<T: ?Sized> fmt::Debug for Ref<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Ref<{}>", std::any::type_name::<T>())
    }
}

data::serde::never!([T: ?Sized] Ref<T>);

impl<T: ?Sized> Data for Ref<T> {
    const SHAPE: &'static Shape = &Shape::new("reference", REFERENCE, &[]);
    fn refuse_plain_refs<Saved>() {
        const {
            panic!(
                "a plain `Ref` or `Promise` in saved state would come back broken after a restart: hold a \
                 `SavedRef`, or if that is fine, wrap the field's type in `grano::UntilRestart`"
            )
        }
    }

    #[inline]
    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        to.reference(&this.cap)
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        this.trace(tracer);
    }
}

impl<'de, T: ?Sized> Read<'de> for Ref<T> {
    #[inline]
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        from.reference().map(Self::from_cap)
    }
}

impl<T: ?Sized> Trace for Ref<T> {
    fn trace(&self, tracer: &mut Tracer<'_>) {
        self.as_cap().trace(tracer);
    }
}
