//! Gets the hello and the batches out of a connection's streams and datagrams.

use std::io;

use foldhash::HashMap;
use grano_vat::MAX_BATCH;
use quinn_proto::{Connection as Quic, Dir, ReadError, StreamId};

use super::pieces::Decoder;

/// What a connection may make us keep before it has a link, and in unfinished streams after that.
const MAX_HELLO: usize = 8 * 1024;
const MAX_BUFFERED: usize = 3 * MAX_BATCH;

#[derive(Default)]
pub(super) struct Inbound {
    decoder: Decoder,
    /// What has come of the streams that are not finished.
    streams: HashMap<StreamId, Vec<u8>>,
    buffered: usize,
    /// Streams that may have more to read.
    readable: Vec<StreamId>,
}

impl Inbound {
    pub(super) fn opened(&mut self, quic: &mut Quic) {
        while let Some(id) = quic.streams().accept(Dir::Uni) {
            self.streams.insert(id, Vec::new());
            self.readable.push(id);
        }
    }

    pub(super) fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    pub(super) fn readable(&mut self, id: StreamId) {
        self.readable.extend(Some(id).filter(|id| !self.readable.contains(id)));
    }

    /// The other end's first stream, once it is whole. Everything else waits in quinn until then.
    pub(super) fn hello(&mut self, quic: &mut Quic) -> io::Result<Option<Vec<u8>>> {
        self.read(quic, StreamId::new(!quic.side(), Dir::Uni, 0), MAX_HELLO)
    }

    pub(super) fn batches(&mut self, quic: &mut Quic, mut on_batch: impl FnMut(&[u8])) -> io::Result<()> {
        while let Some(datagram) = quic.datagrams().recv() {
            self.decoder
                .feed(datagram, &mut on_batch)
                .ok_or_else(|| io::Error::other("a malformed datagram"))?;
        }
        for id in std::mem::take(&mut self.readable) {
            self.read(quic, id, MAX_BUFFERED)?.inspect(|batch| on_batch(batch));
        }
        Ok(())
    }

    fn read(&mut self, quic: &mut Quic, id: StreamId, limit: usize) -> io::Result<Option<Vec<u8>>> {
        let Some(bytes) = self.streams.get_mut(&id) else { return Ok(None) };
        let mut stream = quic.recv_stream(id);
        let mut chunks = stream.read(true).map_err(io::Error::other)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) if self.buffered + chunk.bytes.len() <= limit => {
                    self.buffered += chunk.bytes.len();
                    bytes.extend_from_slice(&chunk.bytes);
                }
                Ok(Some(_)) => return Err(io::Error::other("too much in unfinished streams")),
                Ok(None) => {
                    self.buffered -= bytes.len();
                    return Ok(self.streams.remove(&id));
                }
                Err(ReadError::Blocked) => return Ok(None),
                Err(error) => return Err(io::Error::other(error)),
            }
        }
    }
}
