//! The stream under a WebSocket, where a peer can be seen to have stopped sending or reading.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::BytesMut;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

use super::{pieces::Cutter, problem};

/// A peer from which no byte is read for this long is gone, and what it held is freed.
const SILENCE: Duration = Duration::from_secs(30);

/// Reading waits at this many. A peer that pings once a fragment gets this far ahead only if it sends
/// more than sockets can buffer, so two that are both waiting to write never wait for each other.
const MOST_UNSENT_PONGS: usize = 1024;

pub(crate) struct Watched<S> {
    stream: S,
    silence: Pin<Box<Sleep>>,
    /// The pings read since the last flush. tungstenite buffers a pong for each, without limit.
    pub unsent_pongs: Arc<AtomicUsize>,
    waiting_reader: Option<Waker>,
    cutter: Option<Cutter>,
    /// What that has made, and has yet to be read.
    pieces: BytesMut,
}

impl<S> Watched<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            silence: Box::pin(sleep(SILENCE)),
            unsent_pongs: Arc::default(),
            waiting_reader: None,
            cutter: None,
            pieces: BytesMut::new(),
        }
    }

    /// For when the handshake is over.
    pub(super) fn cut_frames(&mut self) {
        self.cutter = Some(Cutter::default());
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (this, start) = (&mut *self, buffer.filled().len());
        while this.pieces.is_empty() {
            ready!(this.read_uncut(cx, buffer))?;
            let Some(cutter) = this.cutter.as_mut().filter(|_| buffer.filled().len() > start) else { break };
            cutter.cut(&buffer.filled()[start..], &mut this.pieces)?;
            buffer.set_filled(start);
        }
        buffer.put_slice(&this.pieces.split_to(this.pieces.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> Watched<S> {
    fn read_uncut(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.unsent_pongs.load(Relaxed) >= MOST_UNSENT_PONGS {
            self.waiting_reader = Some(cx.waker().clone());
        } else if let Poll::Ready(read) = Pin::new(&mut self.stream).poll_read(cx, buffer) {
            self.silence.as_mut().reset(Instant::now() + SILENCE);
            return Poll::Ready(read);
        }
        self.silence.as_mut().poll(cx).map(|()| Err(problem("the peer has stopped answering")))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    /// tungstenite flushes only once it has written all that it had buffered.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        self.unsent_pongs.store(0, Relaxed);
        if let Some(reader) = self.waiting_reader.take() {
            reader.wake();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
