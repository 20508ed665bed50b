//! A value inside a saved object, whose changes can be awaited.

use std::fmt;
use std::future::pending;
use std::ops::Deref;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::{Arc, OnceLock, Weak};

use tokio::sync::watch;

use crate::data::shape::Shape;
use crate::data::{self, Read, Reader, Writer};
use crate::durable::objects::log::once_saved;
use crate::stream::{Origin, Undoable};
use crate::{Data, Error, Result, Trace, Tracer};

/// A field whose changes can be awaited. It is saved as a `T` is, and its [`Watcher`]s see a value only once it is saved.
///
/// ```
/// use grano::{Result, This, Watch};
///
/// #[derive(Default, grano::Data)]
/// struct Tank {
///     level: Watch<u32>,
/// }
///
/// #[grano::object]
/// impl Tank {
///     pub fn fill(&mut self, litres: u32) {
///         self.level.set(*self.level + litres);
///     }
///
///     pub async fn next_level(this: &This<Self>) -> Result<u32> {
///         this.read(|tank| tank.level.watch()).await?.changed().await
///     }
/// }
/// ```
///
/// Unlike a channel in an [`Unsaved`](crate::Unsaved) field, it cannot show what a panic then undoes. So another call's
/// panic does not end the object's async methods.
#[derive(Default)]
pub struct Watch<T> {
    latest: Version<T>,
    /// Present once it has been watched. It holds the last value that is known to be saved.
    shown: OnceLock<watch::Sender<Option<Version<T>>>>,
}

#[derive(Default)]
struct Version<T> {
    /// How often it had been set since it was loaded.
    number: u64,
    value: Arc<T>,
}

/// Awaits the saved values of a [`Watch`].
///
/// It fails as `NotDelivered` once that is dropped or replaced, or its object is unloaded, deleted or read again.
pub struct Watcher<T> {
    shown: watch::Receiver<Option<Version<T>>>,
    /// The number of the last value that it gave, or that the step which made it could see.
    seen: u64,
    /// The saved object whose method made it. A method that waits keeps that in memory, and so the `Watch` too.
    object: Option<Weak<dyn Undoable>>,
}

impl<T> Watch<T> {
    /// One that nobody watches yet.
    pub fn new(value: T) -> Self {
        Self { latest: Version { number: 0, value: Arc::new(value) }, shown: OnceLock::new() }
    }
}

impl<T: Send + Sync + 'static> Watch<T> {
    /// Replaces the value. Watchers get it once it is saved.
    pub fn set(&mut self, value: T) {
        self.latest = Version { number: self.latest.number + 1, value: Arc::new(value) };
        self.publish();
    }

    /// A watcher that has seen the present value. It follows this `Watch`, and not the field that holds it.
    pub fn watch(&self) -> Watcher<T> {
        let shown = self.shown.get_or_init(|| watch::Sender::new(None)).subscribe();
        self.publish();
        let object = Origin::current().map(|origin| Arc::downgrade(&origin.object));
        Watcher { shown, seen: self.latest.number, object }
    }

    fn publish(&self) {
        let Some(shown) = self.shown.get().filter(|shown| !shown.is_closed()).cloned() else { return };
        let new = Version { number: self.latest.number, value: self.latest.value.clone() };
        once_saved(move || {
            shown.send_if_modified(|old| {
                let is_newer = old.as_ref().is_none_or(|old| old.number < new.number);
                if is_newer {
                    *old = Some(new);
                }
                is_newer
            });
        });
    }
}

impl<T: Clone> Watcher<T> {
    /// The latest saved value, which is never older than one that it has seen.
    pub async fn latest(&mut self) -> Result<T> {
        self.at_least(self.seen).await
    }

    /// Waits for a later value than it has seen. If several come meanwhile, it gives the latest.
    pub async fn changed(&mut self) -> Result<T> {
        self.at_least(self.seen + 1).await
    }

    async fn at_least(&mut self, number: u64) -> Result<T> {
        let gone = || Error::not_delivered("the value was unloaded or replaced: watch it again");
        // A dropped one's last value may be outdated.
        self.shown.has_changed().map_err(|_| gone())?;
        let end = match &self.object {
            Some(object) => object.upgrade().ok_or_else(gone)?.end(),
            None => Box::pin(pending()),
        };
        let shown = tokio::select! {
            biased;
            shown = self.shown.wait_for(|it| it.as_ref().is_some_and(|it| it.number >= number)) => shown,
            () = end => return Err(gone()),
        };
        let latest = shown.as_deref().ok().and_then(Option::as_ref).ok_or_else(gone)?;
        self.seen = latest.number;
        Ok(T::clone(&latest.value))
    }
}

impl<T> Deref for Watch<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.latest.value
    }
}

impl<T: Data> Data for Watch<T> {
    const SHAPE: &'static Shape = T::SHAPE;
    fn refuse_plain_refs<Saved>() {
        T::refuse_plain_refs::<Saved>();
    }
    const HAS_BLANK: bool = T::HAS_BLANK;
    const IS_OPTION: bool = T::IS_OPTION;

    fn is_blank(this: &Self) -> bool {
        Data::is_blank(&this.latest.value)
    }

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        Data::write(&this.latest.value, to)
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        Data::show_references(&this.latest.value, tracer);
    }
}

impl<'de, T: Read<'de>> Read<'de> for Watch<T> {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        from.take_room(1, size_of::<T>())?;
        T::read(from).map(Self::new)
    }

    fn absent() -> Option<Self> {
        T::absent().map(Self::new)
    }
}

impl<T: Trace> Trace for Watch<T> {
    const PLAIN: bool = T::PLAIN;

    /// Watchers share the value, so its references are not the object's alone.
    fn trace(&self, tracer: &mut Tracer<'_>) {
        if !T::PLAIN {
            tracer.skip();
        }
    }
}

impl<T: fmt::Debug> fmt::Debug for Watch<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.latest.value.fmt(f)
    }
}

impl<T> fmt::Debug for Watcher<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Watcher").finish_non_exhaustive()
    }
}

// These tell `#[grano::object]` that a watched plain value holds no references.
impl<T: UnwindSafe> UnwindSafe for Watch<T> {}
impl<T: RefUnwindSafe> RefUnwindSafe for Watch<T> {}
