//! A binding's calls of `next` on a stream. One call stands at the source, and each part that is pushed for it answers
//! one of the binding's.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::{MaybeDone, maybe_done};
use grano_vat::turn::{self, Options};
use grano_vat::{Cap, Control, Payload, Pushed, Reply, Result};
use parking_lot::Mutex;

use crate::seam::Id;

#[derive(Default)]
pub struct Reader {
    standing: Arc<Mutex<Option<Standing>>>,
    /// The binding's last wait.
    pub wait: Option<Id>,
}

struct Standing {
    reply: MaybeDone<Reply>,
    pushed: Option<Pushed>,
    control: Option<Arc<Control>>,
    /// How many items the binding has had.
    seen: u64,
}

impl Reader {
    /// The answer to `message`, whose count is `seen`. There is none for another reader than that of the standing call.
    pub fn next(
        &self,
        source: &Cap,
        message: &Payload,
        seen: u64,
    ) -> Option<impl Future<Output = Result<Payload>> + use<>> {
        let ask = || {
            let call = || source.call(Payload::of_bytes(message.bytes.clone()));
            let (reply, mut controls) = turn::with_options(Options::default(), call);
            let control = controls.pop();
            Standing {
                reply: maybe_done(reply),
                pushed: control.as_ref().map(|it| it.listen()),
                control,
                seen,
            }
        };
        let standing = self.standing.clone();
        let is_in_step = standing.lock().get_or_insert_with(ask).seen == seen;
        is_in_step.then(|| poll_fn(move |context| poll(&mut standing.lock(), context)))
    }
}

fn poll(standing: &mut Option<Standing>, context: &mut Context<'_>) -> Poll<Result<Payload>> {
    let Some(Standing { reply, pushed, seen, .. }) = standing else { return Poll::Pending };
    // Parts come before the result, so they are looked for after it.
    let _ = reply.poll_unpin(context);
    if let Some(part) = pushed.as_ref().and_then(|it| it.take(context)) {
        *seen += u64::from(rmp::decode::read_array_len(&mut &part.bytes[..]).unwrap_or(0));
        return Poll::Ready(Ok(part));
    }
    let Some(result) = Pin::new(reply).take_output() else { return Poll::Pending };
    *standing = None;
    Poll::Ready(result)
}

impl Drop for Reader {
    /// The call would keep the source alive until its next item.
    fn drop(&mut self) {
        let control = self.standing.lock().as_mut().and_then(|it| it.control.take());
        control.iter().for_each(|it| it.cancel());
    }
}
