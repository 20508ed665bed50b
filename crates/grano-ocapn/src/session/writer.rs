//! The task that writes a session's messages, so that a full socket never stops the session reading.

use std::{io, sync::Arc, time::Duration};

use futures_util::SinkExt;
use tokio::{
    runtime,
    sync::{OwnedSemaphorePermit, mpsc},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    budget::{Budget, Charge},
    netlayer::{Frame, Outgoing},
};

const LAST_WRITES_TIME: Duration = Duration::from_secs(1);
const WRITE_BATCH: usize = 512;

type Queued = (Frame, Charge, Option<OwnedSemaphorePermit>);

pub(super) struct Writer {
    queue: mpsc::UnboundedSender<Queued>,
    budget: Arc<Budget>,
    task: AbortOnDropHandle<io::Result<Outgoing>>,
}

impl Writer {
    pub fn start(outgoing: Outgoing, budget: Arc<Budget>, runtime: &runtime::Handle) -> Self {
        let (queue, messages) = mpsc::unbounded_channel();
        Self { queue, budget, task: AbortOnDropHandle::new(runtime.spawn(write(outgoing, messages))) }
    }

    /// `room` is given back once the message is written.
    pub fn write(&self, message: Vec<u8>, room: Option<OwnedSemaphorePermit>) {
        let charge = self.budget.charge(message.len());
        // If writing has failed then so will reading, and that ends the session.
        let _ = self.queue.send((Frame::Message(message.into()), charge, room));
    }

    pub fn ping(&self) {
        let _ = self.queue.send((Frame::Ping, self.budget.charge(0), None));
    }

    /// Gives the connection back, unless what is queued cannot be written promptly.
    pub async fn stop(self) -> Option<Outgoing> {
        drop(self.queue);
        timeout(LAST_WRITES_TIME, self.task).await.ok()?.ok()?.ok()
    }
}

async fn write(mut outgoing: Outgoing, mut frames: mpsc::UnboundedReceiver<Queued>) -> io::Result<Outgoing> {
    let mut batch = Vec::new();
    while frames.recv_many(&mut batch, WRITE_BATCH).await > 0 {
        for (frame, _charge, _room) in batch.drain(..) {
            outgoing.feed(frame).await?;
        }
        outgoing.flush().await?;
    }
    Ok(outgoing)
}
