//! Records over TLS over one non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;

use grano_vat::PublicKey;
use socket2::Socket;

use super::framing::{self, Deframer};
use super::tls;
use crate::stats::Counters;

pub(crate) struct Stream {
    socket: Socket,
    tls: rustls::Connection,
    deframer: Deframer,
    remote: Option<PublicKey>,
    has_written: bool,
}

impl Stream {
    pub(crate) fn new(socket: Socket, mut tls: rustls::Connection) -> Self {
        // The caller queues more only once the socket has taken everything.
        tls.set_buffer_limit(None);
        Self { socket, tls, deframer: Deframer::default(), remote: None, has_written: false }
    }

    pub(crate) fn socket(&self) -> &Socket {
        &self.socket
    }

    pub(crate) fn into_socket(self) -> Socket {
        self.socket
    }

    /// The key that the other end has proved, once the TLS handshake is over.
    pub(crate) fn remote(&self) -> Option<PublicKey> {
        self.remote
    }

    /// The bytes of a record that has begun to arrive.
    pub(crate) fn buffered(&self) -> usize {
        self.deframer.buffered()
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.has_written
    }

    /// Reads once into `scratch` and passes on the records, with their sender. Returns the bytes read,
    /// which is 0 if there were none to read. The end of the stream is an error.
    pub(crate) fn read(
        &mut self,
        scratch: &mut [u8],
        counters: &Counters,
        mut on_record: impl FnMut(PublicKey, &[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        let closed = || io::Error::new(ErrorKind::UnexpectedEof, "the other end closed the connection");
        let length = match (&self.socket).read(scratch) {
            Ok(0) => return Err(closed()),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            Err(error) => return Err(error),
        };
        counters.received(1, length);

        let mut ciphertext = &scratch[..length];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(closed());
            }
            let mut unread =
                self.tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            self.remote = self.remote.or_else(|| tls::proven_key(&self.tls));
            let Some(remote) = self.remote else { continue };
            let mut reader = self.tls.reader();
            while unread > 0 {
                let plaintext = reader.fill_buf()?;
                self.deframer.feed(plaintext, |record| on_record(remote, record))?;
                let taken = plaintext.len();
                reader.consume(taken);
                unread -= taken;
            }
        }
        Ok(length)
    }

    pub(crate) fn queue_hello(&mut self, hello: &[u8]) -> io::Result<()> {
        self.queue(hello, &[])
    }

    pub(crate) fn queue_batch(&mut self, batch: &[u8]) -> io::Result<()> {
        self.queue(batch, &framing::checksum(batch))
    }

    /// Encrypts a record, for [`Self::write`] to send.
    fn queue(&mut self, bytes: &[u8], checksum: &[u8]) -> io::Result<()> {
        let prefix = framing::prefix(bytes.len() + checksum.len());
        // With no buffer limit, rustls takes it all.
        self.tls.writer().write_vectored(&[&prefix, bytes, checksum].map(IoSlice::new)).map(drop)
    }

    /// Changes the keys of both directions, with the next write.
    pub(crate) fn change_keys(&mut self) -> io::Result<()> {
        self.tls.refresh_traffic_keys().map_err(io::Error::other)
    }

    /// Writes what is queued. Returns whether the socket took it all.
    pub(crate) fn write(&mut self, counters: &Counters) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut NoSignal(&self.socket)) {
                Ok(length) => {
                    self.has_written = true;
                    counters.sent(1, length);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Tells the other end that nothing follows. Records carry their own length, so a cut cannot pass
    /// for the end of one, and TLS's closing alert would add nothing.
    pub(crate) fn finish(&self) -> io::Result<()> {
        self.socket.shutdown(Shutdown::Write)
    }
}

/// Writes without raising `SIGPIPE`, which the program around this library may not ignore.
struct NoSignal<'a>(&'a Socket);

impl Write for NoSignal<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send_with_flags(bytes, libc::MSG_NOSIGNAL)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        match pieces {
            [only] => self.write(only),
            _ => self.0.send_vectored_with_flags(pieces, libc::MSG_NOSIGNAL),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
