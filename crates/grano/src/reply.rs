//! The answer to a call.

use std::any::Any;
use std::fmt;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use grano_vat::{Error, Payload};
use sync_wrapper::SyncWrapper;

use crate::patience::Patience;
use crate::{Data, OwnedData, Result, data};

/// A boxed future that does not stop its holder from being `Sync`.
pub(crate) type Waiting<T> = SyncWrapper<Pin<Box<dyn Future<Output = Result<T>> + Send>>>;

/// The future result of a call. The call is already on its way; dropping this discards only the answer.
///
/// A method may return a `Reply` that it makes with [`Reply::later`]. Its object then takes other calls while the
/// caller waits. To pass a call on to another object, return a [`Forward`](crate::Forward).
#[must_use = "await the reply to learn of errors, or send with `.oneway()`"]
pub struct Reply<R> {
    source: Source,
    result: PhantomData<fn() -> R>,
}

enum Source {
    Call(grano_vat::Reply),
    /// A call whose result may turn out to be a promise, which is then waited for.
    ByName(Box<(grano_vat::Reply, Patience)>),
    Future(Waiting<Payload>),
}

impl<R> Reply<R> {
    /// An answer that `future` works out, for a method to return. That may be the reply to a call of the method's own.
    ///
    /// ```
    /// use grano::Reply;
    /// use tokio::sync::watch;
    ///
    /// #[derive(grano::Trace)]
    /// struct Door {
    ///     #[trace(skip)]
    ///     is_open: watch::Sender<bool>,
    /// }
    ///
    /// #[grano::object]
    /// impl Door {
    ///     /// As an `async fn`, this would keep `open` waiting for ever.
    ///     pub fn wait(&self) -> Reply<()> {
    ///         let mut is_open = self.is_open.subscribe();
    ///         Reply::later(async move {
    ///             is_open.wait_for(|&open| open).await.map_err(|_| grano::Error::failed("the door is gone"))?;
    ///             Ok(())
    ///         })
    ///     }
    ///
    ///     pub fn open(&mut self) {
    ///         self.is_open.send_replace(true);
    ///     }
    /// }
    /// ```
    pub fn later(future: impl Future<Output = Result<R>> + Send + 'static) -> Self
    where
        R: Data + 'static,
    {
        // A call's reply is passed on as it comes. It runs no code here, so it can show no unsaved state.
        let mut future = Some(future);
        if let Some(reply) =
            (&mut future as &mut dyn Any).downcast_mut::<Option<Self>>().and_then(Option::take)
        {
            return reply;
        }
        let future = future.expect("it is no reply");
        Self::from_future(async move { write(&future.await?) })
    }

    /// An answer that is known already, for a method that only sometimes has to wait.
    pub fn now(value: R) -> Self
    where
        R: Data,
    {
        Self::from_future(std::future::ready(write(&value)))
    }

    /// A reply that has failed.
    pub fn failed(error: Error) -> Self {
        Self::from_future(std::future::ready(Err(error)))
    }

    /// Gives the result to `callback`, on whichever thread has it first. This is cheaper than a task.
    ///
    /// The callback must be quick, and must not block.
    pub fn on_reply(self, callback: impl FnOnce(Result<R>) + Send + 'static)
    where
        R: OwnedData + 'static,
    {
        if let Source::Call(reply) = self.source {
            return reply.on_reply(|answer| callback(read(answer)));
        }
        let run_in_place = |runnable: async_task::Runnable| _ = runnable.run();
        let (first_poll, task) = async_task::Builder::new()
            .propagate_panic(true)
            .spawn(|()| async move { callback(self.await) }, run_in_place);
        task.detach();
        first_poll.run();
    }

    /// Gives a type to an untyped reply.
    pub(crate) fn from_raw(reply: grano_vat::Reply) -> Self {
        Self { source: Source::Call(reply), result: PhantomData }
    }

    /// For a caller who cannot know whether the method returns a promise.
    pub(crate) fn by_name(self) -> Self {
        match self.source {
            Source::Call(reply) => {
                Self { source: Source::ByName(Box::new((reply, Patience::current()))), ..self }
            }
            _ => self,
        }
    }

    /// The answer, still encoded.
    pub(crate) fn into_raw(self) -> impl Future<Output = Result<Payload>> + Send + Unpin + use<R> {
        self.source
    }

    /// Whether waiting for it runs code on this node.
    pub(crate) fn is_work(&self) -> bool {
        matches!(self.source, Source::Future(_))
    }

    /// The bytes that this code takes.
    pub(crate) fn size(&mut self) -> usize {
        match &mut self.source {
            Source::Call(_) | Source::ByName(_) => 0,
            Source::Future(future) => size_of_val(&**future.get_mut()),
        }
    }

    fn from_future(future: impl Future<Output = Result<Payload>> + Send + 'static) -> Self {
        Self { source: Source::Future(SyncWrapper::new(Box::pin(future))), result: PhantomData }
    }
}

impl Future for Source {
    type Output = Result<Payload>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut *self {
            Self::Call(reply) => Pin::new(reply).poll(context),
            Self::ByName(call) => {
                let (reply, patience) = (&mut call.0, call.1);
                let answer = ready!(Pin::new(reply).poll(context))?;
                let Some(cap) = answer.as_cap().cloned() else { return Poll::Ready(Ok(answer)) };
                let returned = async move { patience.bound(cap.returned()).await.map(Payload::of_cap) };
                *self = Self::Future(SyncWrapper::new(Box::pin(returned)));
                self.poll(context)
            }
            Self::Future(future) => future.get_mut().as_mut().poll(context),
        }
    }
}

impl<R: OwnedData> Future for Reply<R> {
    type Output = Result<R>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<R>> {
        let answer = match &mut self.source {
            Source::Call(reply) => Pin::new(reply).poll(context),
            other => Pin::new(other).poll(context),
        };
        answer.map(read)
    }
}

/// A `Vec<u8>` is one byte string, as it is when a method returns it at once.
pub(crate) fn write<R: Data>(result: &R) -> Result<Payload> {
    let payload = data::encode(result)?;
    if std::any::type_name::<R>() != std::any::type_name::<Vec<u8>>() {
        return Ok(payload);
    }
    data::encode(&data::decode::<bytes::Bytes>(payload)?)
}

#[inline]
fn read<R: OwnedData>(answer: Result<Payload>) -> Result<R> {
    data::decode(answer?).map_err(unreadable)
}

/// The method ran, so this is not `Invalid`, which says that the call was turned away.
#[cold]
fn unreadable(error: Error) -> Error {
    Error::failed(format!("the reply cannot be read: {}", error.message()))
}

impl<R> fmt::Debug for Reply<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Reply<{}>", std::any::type_name::<R>())
    }
}
