//! One WebSocket. It has buffers only while a frame has come in part, or output waits for room.

use std::io::{ErrorKind, Read as _};
use std::net::SocketAddr;

use grano_transport::NodeName;
use grano_vat::Time;
use socket2::Socket;
use tungstenite::protocol::frame::coding::{Control, OpCode};

use super::frames::{self, Read, Reader};
use super::upgrade::{self, Answer};

/// Datagrams beyond this are dropped, as by a router, so that the transport slows down.
const MAX_QUEUED: usize = 256 << 10;

/// Why a connection is served here no more.
pub(super) enum End {
    Closed(String),
    /// It asks for the node at these addresses.
    Misdirected(Vec<String>),
}

/// Says what is to become of a good request for that node: a refusal, the addresses of another, or else `None`.
pub(super) type Doorman<'a> =
    &'a mut dyn FnMut(Option<NodeName>) -> Result<Option<Vec<String>>, upgrade::Refusal>;

pub(super) struct Connection {
    pub(super) socket: Socket,
    pub(super) remote: SocketAddr,
    /// Present once it has been upgraded.
    reader: Option<Reader>,
    pub(super) input: Vec<u8>,
    output: Vec<u8>,
    pub(super) has_hung_up: bool,
    /// When it is to be closed, and when it is listed for a look at that.
    pub(super) deadline: Time,
    pub(super) listed: Time,
}

impl Connection {
    pub(super) fn new(socket: Socket, remote: SocketAddr, deadline: Time) -> Self {
        let (reader, input, output, has_hung_up) = Default::default();
        Self { socket, remote, reader, input, output, has_hung_up, deadline, listed: deadline }
    }

    pub(super) fn is_open(&self) -> bool {
        self.reader.is_some()
    }

    /// What its buffers take.
    pub(super) fn bytes(&self) -> usize {
        self.input.capacity() + self.output.capacity() + self.reader.as_ref().map_or(0, Reader::bytes)
    }

    pub(super) fn has_room(&self, is_memory_short: bool) -> bool {
        self.output.len() < if is_memory_short { 1 } else { MAX_QUEUED }
    }

    /// Writes what has waited, and then these bytes. Reading finds out why that has failed, unless for lack of room.
    pub(super) fn write(&mut self, bytes: &[u8]) {
        // The program around this library may not ignore `SIGPIPE`.
        let send = |bytes| self.socket.send_with_flags(bytes, libc::MSG_NOSIGNAL).unwrap_or(0);
        if !self.output.is_empty() {
            self.output.extend_from_slice(bytes);
            let sent = send(&self.output);
            take_off(&mut self.output, sent);
        } else if !bytes.is_empty() {
            self.output = bytes[send(bytes)..].to_vec();
        }
    }

    /// Reads once. Returns whether more may be waiting, or why it has ended. What came before that is still good.
    pub(super) fn serve(
        &mut self,
        scratch: &mut [u8],
        doorman: Doorman<'_>,
        datagrams: &mut Vec<Vec<u8>>,
    ) -> Result<bool, End> {
        self.write(&[]);
        let length = match self.socket.read(scratch) {
            Ok(0) => return Err(End::Closed("the other end has closed it".into())),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(End::Closed(error.to_string())),
        };
        let (mut input, mut replies) = (std::mem::take(&mut self.input), Vec::new());
        input.extend_from_slice(&scratch[..length]);
        // A request is not parsed again for each byte of a line.
        let is_news =
            self.is_open() || scratch[..length].contains(&b'\n') || input.len() >= upgrade::MAX_REQUEST;
        let mut rest = &input[..];
        let outcome = if is_news { self.take(&mut rest, doorman, datagrams, &mut replies) } else { Ok(()) };
        let taken = input.len() - rest.len();
        take_off(&mut input, taken);
        self.input = input;
        self.write(&replies);
        outcome.map(|()| length == scratch.len() || self.has_hung_up)
    }

    fn take(
        &mut self,
        input: &mut &[u8],
        doorman: Doorman<'_>,
        datagrams: &mut Vec<Vec<u8>>,
        replies: &mut Vec<u8>,
    ) -> Result<(), End> {
        if self.reader.is_none() {
            let mut refuse = |refusal| {
                replies.extend(upgrade::refuse(refusal).bytes());
                End::Closed(refusal.into())
            };
            let answer = upgrade::answer(input).map_err(&mut refuse)?;
            let Some(Answer { request_length, wanted, response }) = answer else { return Ok(()) };
            if let Some(addresses) = doorman(wanted).map_err(refuse)? {
                return Err(End::Misdirected(addresses));
            }
            replies.extend(response.bytes());
            *input = &input[request_length..];
        }
        let (has_room, reader) = (self.has_room(false), self.reader.get_or_insert_default());
        loop {
            match reader.read(input) {
                Ok(None) => return Ok(()),
                Ok(Some(Read::Datagram(datagram))) => datagrams.push(datagram),
                Ok(Some(Read::Ping(bytes))) if has_room => {
                    frames::write(OpCode::Control(Control::Pong), &bytes, replies)
                }
                Ok(Some(_)) => {}
                Err(code) => {
                    frames::write_close(code, replies);
                    return Err(End::Closed(format!("it is closed with code {code}")));
                }
            }
        }
    }
}

/// An empty buffer is freed.
fn take_off(buffer: &mut Vec<u8>, bytes: usize) {
    if bytes == buffer.len() { *buffer = Vec::new() } else { drop(buffer.drain(..bytes)) }
}
