//! Items that their reader pulls. A stream travels as a reference to its [source], whose one method gives the next batch.

mod channel;
mod io;
mod origin;
mod remote;
mod source;

use std::cell::Cell;
use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use parking_lot::Mutex;

pub(crate) use self::origin::Origin;
#[cfg(feature = "ledger")]
pub(crate) use self::origin::Undoable;
use self::remote::Remote;
use crate::data::shape::Shape;
use crate::data::{self, Fault, Read, Reader, Writer};
use crate::{Any, Data, Error, OwnedData, Ref, Result, Trace, Tracer};

/// Takes the count of items so far. Gives a list of items, which may be empty, or nil at the end.
const NEXT: &str = "next";

/// Items that come one after another, as fast as their reader takes them. A method can take one or return one.
///
/// ```
/// use grano::{Result, Stream};
///
/// struct Abacus;
///
/// #[grano::object]
/// impl Abacus {
///     pub fn count(&self, to: u64) -> Stream<u64> {
///         Stream::iter(1..=to)
///     }
///
///     pub async fn sum(&self, mut numbers: Stream<u64>) -> Result<u64> {
///         let mut sum = 0;
///         while let Some(number) = numbers.next().await? {
///             sum += number;
///         }
///         Ok(sum)
///     }
/// }
///
/// # #[tokio::main] async fn main() -> Result<()> {
/// # let network = grano::testing::Network::new();
/// # let abacus = network.peer().await.host(Abacus);
/// assert_eq!(abacus.sum(abacus.count(100).await?).await?, 5050);
/// # Ok(()) }
/// ```
///
/// - It travels as a reference, and breaks or is revoked as one. One that a method sends also ends with its caller's access.
/// - It has one reader, and cannot be passed on once it has been read from, except inside a [new](Self::new) one.
/// - Dropping it drops whatever makes its items.
/// - It is a `futures` stream of `Result<T>` too. As is usual for those, that gives an error once and then ends.
///
/// Its reader is sent at most two batches ahead, and each passes its gates. While she waits, small items from a Rust
/// maker on another node are pushed to her, up to 16 KiB for each time that she asks. A waiting reader counts
/// against its host's quota `running_methods`, and holds up no stop or move.
///
/// A saved object's stream shows only what is saved. It fails as `NotDelivered` once one of that object's methods
/// has been undone, and ends when the object is unloaded or deleted.
#[must_use = "a stream makes its items only when it is read"]
pub struct Stream<T>(Mutex<State<T>>);

enum State<T> {
    /// It has not been sent, so no object stands for it.
    Local {
        items: BoxStream<'static, Result<T>>,
        /// No later turn can feed it, so it need not wait for its [`Origin`].
        is_fixed: bool,
    },
    Remote(Remote<T>),
    Ended(Option<Error>),
    /// It has given this error as a `futures` stream. To repeat it to the same reader would make `collect` and its
    /// like endless.
    Told(Error, Outer),
}

/// The address of the items of the stream that is reading others, through any adapters.
type Outer = Option<usize>;

thread_local!(static OUTER: Cell<Outer> = const { Cell::new(None) });

/// Puts back what [`OUTER`] was, also after a panic.
struct Restore(Outer);

impl Drop for Restore {
    fn drop(&mut self) {
        OUTER.set(self.0);
    }
}

impl<T: Send + 'static> Stream<T> {
    /// The items of a `futures` stream, up to its first error. It is polled only when the reader asks for more.
    pub fn new(items: impl futures_util::Stream<Item = Result<T>> + Send + 'static) -> Self {
        let mut items = Box::pin(items);
        let items = stream::poll_fn(move |context| {
            let _restore = Restore(OUTER.replace(Some((&raw const *items).addr())));
            items.as_mut().poll_next(context)
        });
        Self(State::Local { items: items.boxed(), is_fixed: false }.into())
    }

    /// For items that show nothing which could still be undone.
    pub(crate) fn fixed(items: impl futures_util::Stream<Item = Result<T>> + Send + 'static) -> Self {
        Self(State::Local { items: items.boxed(), is_fixed: true }.into())
    }

    /// The items of an iterator, which may be endless.
    pub fn iter(items: impl IntoIterator<Item = T, IntoIter: Send + 'static>) -> Self {
        Self::fixed(stream::iter(items.into_iter().map(Ok)))
    }
}

impl<T: OwnedData> Stream<T> {
    /// The next item, or `None` at the end. It is safe to cancel, as in `tokio::select!`.
    ///
    /// # Errors
    ///
    /// If the stream has failed, broken or been revoked, which is final. No item before the error is missing.
    #[expect(clippy::should_implement_trait, reason = "it is asynchronous")]
    pub fn next(&mut self) -> impl Future<Output = Result<Option<T>>> {
        poll_fn(|context| self.poll(context))
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<T>>> {
        let state = self.0.get_mut();
        let item = match state {
            State::Local { items, .. } => ready!(items.poll_next_unpin(context)).transpose(),
            State::Remote(remote) => ready!(remote.poll(context)),
            State::Ended(error) => error.clone().map_or(Ok(None), Err),
            State::Told(error, _) => Err(error.clone()),
        };
        if !matches!(item, Ok(Some(_))) {
            *state = State::Ended(item.as_ref().err().cloned());
        }
        Poll::Ready(item)
    }
}

impl<T> Unpin for Stream<T> {}

impl<T: OwnedData> futures_util::Stream for Stream<T> {
    type Item = Result<T>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<T>>> {
        if matches!(self.0.get_mut(), State::Told(_, outer) if *outer == OUTER.get()) {
            return Poll::Ready(None);
        }
        let item = ready!(self.poll(context));
        if let Err(error) = &item {
            *self.0.get_mut() = State::Told(error.clone(), OUTER.get());
        }
        Poll::Ready(item.transpose())
    }
}

data::serde::never!([T] Stream<T>);

impl<T: Data + 'static> Data for Stream<T> {
    const SHAPE: &'static Shape = Ref::<Any>::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        if to.is_save {
            return Err(Fault::new(
                "a `Stream` cannot be saved: save a `Log`, or keep it in an `Unsaved` field",
            ));
        }
        let mut state = this.0.lock();
        let remote = match std::mem::replace(&mut *state, State::Ended(None)) {
            State::Local { items, is_fixed } => {
                Remote::new(source::host(items, Origin::current().filter(|_| !is_fixed)))
            }
            State::Ended(error) => Remote::new(source::host::<T>(stream::iter(error).map(Err).boxed(), None)),
            State::Told(error, _) => {
                Remote::new(source::host::<T>(stream::iter([error]).map(Err).boxed(), None))
            }
            State::Remote(remote) => remote,
        };
        let written = match remote.is_begun {
            true => {
                Err(Fault::new("this stream has been read from: pass the rest on as `Stream::new(stream)`"))
            }
            false => to.reference(&source::pass_on(remote.source.as_cap())),
        };
        *state = State::Remote(remote);
        written
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        this.trace(tracer);
    }
}

impl<'de, T: Data + 'static> Read<'de> for Stream<T> {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        Ok(Self(State::Remote(Remote::new(from.reference()?)).into()))
    }
}

impl<T> Trace for Stream<T> {
    fn trace(&self, tracer: &mut Tracer<'_>) {
        match self.0.try_lock().as_deref() {
            Some(State::Remote(remote)) => remote.source.trace(tracer),
            _ => tracer.skip(),
        }
    }
}

impl<T> fmt::Debug for Stream<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Stream<{}>", std::any::type_name::<T>())
    }
}
