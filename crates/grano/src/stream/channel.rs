//! A stream that a task feeds through a channel.

use futures_util::stream;
use tokio::sync::mpsc;

use super::Stream;
use crate::{Error, Result};

/// What the channel carries. It is a trait only so that the compiler can say what to send.
#[diagnostic::on_unimplemented(
    message = "a channel of `{Self}` cannot tell its stream's end from its producer's failure",
    note = "make it a channel of `grano::Result<Option<{T}>>`: send `Ok(Some(item))` for each item, and then `Ok(None)` or an `Err`"
)]
pub trait ItemOrEnd<T>: Send + 'static {
    fn open(self) -> Result<Option<T>>;
}

#[diagnostic::do_not_recommend]
impl<T: Send + 'static> ItemOrEnd<T> for Result<Option<T>> {
    fn open(self) -> Self {
        self
    }
}

/// Takes a channel of `Result<Option<T>>`. Send `Ok(Some(item))` for each item, and then `Ok(None)` or an `Err`.
///
/// The stream fails if all senders are dropped before that, as in a panic. They wait while the channel is full, and
/// fail when the reader has gone.
impl<T: Send + 'static, I: ItemOrEnd<T>> From<mpsc::Receiver<I>> for Stream<T> {
    fn from(mut items: mpsc::Receiver<I>) -> Self {
        let cut = || Err(Error::failed("the stream's senders were dropped before its end"));
        Self::new(stream::poll_fn(move |context| {
            items.poll_recv(context).map(|item| item.map_or_else(cut, I::open).transpose())
        }))
    }
}
