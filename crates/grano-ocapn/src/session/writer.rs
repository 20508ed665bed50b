//! The task that writes a session's messages, so that a full socket never stops the session reading.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::SinkExt;
use tokio::{runtime, sync::mpsc, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    budget::{Budget, Charge},
    handle::{Room, Unsent},
    netlayer::{Frame, Outgoing},
};

const LAST_WRITES_TIME: Duration = Duration::from_secs(1);
const WRITE_BATCH: usize = 512;

type Queued = (Frame, Option<Charge>, Room, Unsent);

pub(super) struct Writer {
    queue: mpsc::UnboundedSender<Queued>,
    /// How many frames have yet to reach the socket.
    unwritten: Arc<AtomicUsize>,
    budget: Arc<Budget>,
    task: AbortOnDropHandle<io::Result<Outgoing>>,
}

impl Writer {
    pub fn start(outgoing: Outgoing, budget: Arc<Budget>, runtime: &runtime::Handle) -> Self {
        let (queue, messages) = mpsc::unbounded_channel();
        let unwritten = Arc::<AtomicUsize>::default();
        let task = AbortOnDropHandle::new(runtime.spawn(write(outgoing, messages, unwritten.clone())));
        Self { queue, unwritten, budget, task }
    }

    pub fn unwritten(&self) -> usize {
        self.unwritten.load(Relaxed)
    }

    pub fn write(&self, message: Vec<u8>, unsent: Unsent) {
        let charge = self.budget.charge(message.len());
        self.push((Frame::Message(message.into()), Some(charge), None, unsent));
    }

    /// For our own calls, which the window bounds. `room` is given back once the message is written.
    pub fn write_call(&self, message: Vec<u8>, room: Room) {
        self.push((Frame::Message(message.into()), None, room, None));
    }

    fn push(&self, queued: Queued) {
        self.unwritten.fetch_add(1, Relaxed);
        // If writing has failed then so will reading, and that ends the session.
        let _ = self.queue.send(queued);
    }

    pub fn ping(&self, ping: Frame) {
        self.push((ping, Some(self.budget.charge(0)), None, None));
    }

    /// Gives the connection back, unless what is queued cannot be written promptly.
    pub async fn stop(self) -> Option<Outgoing> {
        drop(self.queue);
        timeout(LAST_WRITES_TIME, self.task).await.ok()?.ok()?.ok()
    }
}

async fn write(
    mut outgoing: Outgoing,
    mut frames: mpsc::UnboundedReceiver<Queued>,
    unwritten: Arc<AtomicUsize>,
) -> io::Result<Outgoing> {
    let mut batch = Vec::new();
    while let count @ 1.. = frames.recv_many(&mut batch, WRITE_BATCH).await {
        for (frame, _charge, _room, _unsent) in batch.drain(..) {
            outgoing.feed(frame).await?;
        }
        outgoing.flush().await?;
        unwritten.fetch_sub(count, Relaxed);
    }
    Ok(outgoing)
}
