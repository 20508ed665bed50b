//! `tcp-testing-only`: plain TCP that believes whatever it is told, so it never leaves loopback.

use std::{io, net::SocketAddr};

use bytes::{Buf, BytesMut};
use futures_util::StreamExt;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::codec::{Decoder, Encoder, FramedRead, FramedWrite};

use super::{Connection, Frame, Heard, MAX_MESSAGE, problem};
use crate::{
    Framing, Locator,
    syrup::{self, DecodeError, Syrup},
};

pub(crate) const TRANSPORT: &str = "tcp-testing-only";

pub(crate) struct TestingTcp {
    pub locator: Locator,
    framing: Framing,
}

fn require_loopback(address: SocketAddr) -> io::Result<()> {
    if address.ip().is_loopback() {
        return Ok(());
    }
    Err(problem(format!("{TRANSPORT} has no security and works only on loopback, not on {address}")))
}

impl TestingTcp {
    pub async fn bind(
        address: SocketAddr,
        framing: Framing,
        designator: String,
    ) -> io::Result<(Self, TcpListener)> {
        require_loopback(address)?;
        let listener = super::bind(address).await?;
        let port = listener.local_addr()?.port();
        let hints = [("host".into(), address.ip().to_string()), ("port".into(), port.to_string())].into();
        Ok((Self { locator: Locator { designator, transport: TRANSPORT.into(), hints }, framing }, listener))
    }

    pub async fn dial(&self, peer: &Locator) -> io::Result<Connection> {
        let port = peer.hints.get("port").and_then(|port| port.parse().ok());
        let (host, port) =
            peer.hints.get("host").zip(port).ok_or_else(|| problem("it needs host and port hints"))?;
        Ok(self.frame(super::connect(host, port, require_loopback).await?))
    }

    pub fn frame(&self, stream: TcpStream) -> Connection {
        let (reader, writer) = stream.into_split();
        Connection {
            incoming: FramedRead::new(reader, Codec(self.framing)).boxed(),
            outgoing: Box::pin(FramedWrite::new(writer, Codec(self.framing))),
            has_pings: false,
        }
    }
}

struct Codec(Framing);

impl Decoder for Codec {
    type Item = Heard;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Self::Item>> {
        let (value, length) = match syrup::decode_prefix(buffer) {
            Err(DecodeError::Incomplete) if buffer.len() > MAX_MESSAGE => {
                return Err(problem("message too large"));
            }
            Err(DecodeError::Incomplete) => return Ok(None),
            result => result.map_err(problem)?,
        };
        buffer.advance(length);
        let message = match (self.0, value) {
            (Framing::Bare, message) => message,
            (Framing::Prefixed, Syrup::Bytes(bytes)) => syrup::decode_message(&bytes).map_err(problem)?,
            (Framing::Prefixed, _) => return Err(problem("a message lacks its length prefix")),
        };
        Ok(Some(Heard::Message(message, length)))
    }
}

impl Encoder<Frame> for Codec {
    type Error = io::Error;

    fn encode(&mut self, frame: Frame, out: &mut BytesMut) -> io::Result<()> {
        if let Frame::Message(message) = frame {
            if self.0 == Framing::Prefixed {
                out.extend_from_slice(format!("{}:", message.len()).as_bytes());
            }
            out.extend_from_slice(&message);
        }
        Ok(())
    }
}
