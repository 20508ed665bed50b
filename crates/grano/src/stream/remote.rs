//! The reader's side of a stream. It asks for one batch while it hands out the last, and takes those that are pushed meanwhile.

use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use grano_vat::Pushed;

use super::NEXT;
use crate::data::shape::Shape;
use crate::data::{self, Head, Read, Reader, Writer};
use crate::glue::{Outgoing, Target};
use crate::{Any, CallOptions, Canceller, Data, Error, ErrorKind, OwnedData, Ref, Reply, Result};

pub(super) struct Remote<T> {
    pub source: Ref<Any>,
    pub is_begun: bool,
    /// How many items have come.
    seen: u64,
    items: std::vec::IntoIter<T>,
    /// Why the item after those cannot be read.
    unreadable: Option<Error>,
    asking: Option<Asking<T>>,
    /// The wait after a refusal.
    room: Option<BoxFuture<'static, ()>>,
    /// A call that is revoked while it waits has only `Failed`. One more call tells whether that is why.
    failure: Option<Error>,
}

struct Asking<T> {
    reply: Reply<Option<Batch<T>>>,
    /// It waits here while parts are left, since those came first.
    answer: Option<Result<Option<Batch<T>>>>,
    call: Canceller,
    pushed: Option<Pushed>,
}

/// A list that is read up to its first unreadable item, since the reader is owed those before it.
struct Batch<T> {
    items: Vec<T>,
    unreadable: Option<Error>,
}

impl<T: Data> Data for Batch<T> {
    const SHAPE: &'static Shape = Vec::<T>::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        Data::write(&this.items, to)
    }
}

impl<'de, T: Read<'de>> Read<'de> for Batch<T> {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        let Head::List(count) = from.peek()? else {
            return Ok(Self { items: Vec::read(from)?, unreadable: None });
        };
        let mut items = Vec::new();
        let read = from.tuple(count, |from| {
            from.take_room(count, size_of::<T>())?;
            items.reserve_exact(count);
            (0..count).try_for_each(|_| T::read(from).map(|item| items.push(item)))
        });
        let unreadable = read.err().map(|fault| Error::failed(format!("an item cannot be read: {fault}")));
        Ok(Self { items, unreadable })
    }
}

impl<T> Remote<T> {
    pub fn new(source: grano_vat::Cap) -> Self {
        let (items, unreadable, asking, room, failure) = Default::default();
        Self {
            source: Ref::from_cap(source),
            is_begun: false,
            seen: 0,
            items,
            unreadable,
            asking,
            room,
            failure,
        }
    }

    fn ask(&mut self) -> &mut Asking<T> {
        self.is_begun = true;
        let call = || Outgoing::new(NEXT, 1).arg::<u64>(&self.seen).call(Target::of(self.source.as_cap()));
        self.asking.get_or_insert_with(|| {
            let (reply, call) = CallOptions::new().cancellable(call);
            Asking { reply, answer: None, pushed: call.listen(), call }
        })
    }
}

impl<T: OwnedData> Remote<T> {
    fn poll_batch(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Batch<T>>>> {
        let Asking { reply, answer, pushed, .. } = self.ask();
        if answer.is_none()
            && let Poll::Ready(result) = reply.poll_unpin(context)
        {
            *answer = Some(result);
        }
        if let Some(part) = pushed.as_ref().and_then(|it| it.take(context)) {
            return Poll::Ready(data::decode(part).map(Some));
        }
        let Some(answer) = answer.take() else { return Poll::Pending };
        self.asking = None;
        Poll::Ready(answer)
    }

    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<T>>> {
        loop {
            if let Some(item) = self.items.next() {
                return Poll::Ready(Ok(Some(item)));
            } else if let Some(error) = &self.unreadable {
                return Poll::Ready(Err(error.clone()));
            } else if let Some(room) = &mut self.room {
                ready!(room.poll_unpin(context));
                self.room = None;
            }
            let answer = ready!(self.poll_batch(context));
            match (answer, self.failure.take()) {
                (Err(error), _) if error.kind() == ErrorKind::Revoked || error.is_broken() => {
                    return Poll::Ready(Err(error));
                }
                (_, Some(failure)) => return Poll::Ready(Err(failure)),
                (Ok(None), None) => return Poll::Ready(Ok(None)),
                (Ok(Some(Batch { items, unreadable })), None) => {
                    self.seen += items.len() as u64;
                    self.items = items.into_iter();
                    self.unreadable = unreadable;
                    if self.unreadable.is_none() {
                        self.ask();
                    }
                }
                (Err(error), None) => match error.kind() {
                    ErrorKind::Failed => self.failure = Some(error),
                    ErrorKind::Overloaded if Ref::failure(&self.source).is_none() => {
                        self.room = Some(room_at(self.source.clone()).boxed())
                    }
                    _ => return Poll::Ready(Err(error)),
                },
            }
        }
    }
}

/// `ready` knows nothing of a host's quotas, so there is a pause too.
async fn room_at(source: Ref<Any>) {
    if let Some(holder) = source.as_cap().holding_peer() {
        let pause = std::time::Duration::from_millis(rand::random_range(50..250));
        crate::Peer::from_raw(holder).sleep(pause).await;
    }
    source.ready().await;
}

impl<T> Drop for Remote<T> {
    /// The call would keep the source alive until its next item.
    fn drop(&mut self) {
        self.asking.iter().for_each(|it| it.call.cancel());
    }
}
