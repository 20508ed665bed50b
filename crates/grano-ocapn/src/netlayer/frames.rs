//! A session's messages and pings as WebSocket frames.
//!
//! A peer that is receiving a lot has nothing to say, and a ping waits behind all that went before it. So
//! output is cut into fragments with pings among them, whose pongs show that it is still arriving.
//! Every ping carries the number of the last one that the session asked for, which tells the two apart.
//! A peer may also send pongs of its own as heartbeats, so a random mark goes before that number.

use std::{future::ready, io, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, stream};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        Message,
        protocol::{
            WebSocketConfig,
            frame::{
                self,
                coding::{Data, OpCode},
            },
        },
    },
};

use super::{Connection, Frame, Heard, MAX_MESSAGE, pieces::Joiner, problem, watched::Watched};
use crate::keys::random_bytes;

const FRAGMENT: usize = 64 << 10;

pub(crate) fn limits() -> Option<WebSocketConfig> {
    let config = WebSocketConfig::default().read_buffer_size(16 << 10);
    Some(config.max_message_size(Some(MAX_MESSAGE)).max_frame_size(Some(MAX_MESSAGE)))
}

pub(crate) fn connection<S>(mut socket: WebSocketStream<Watched<S>>) -> Connection
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    socket.get_mut().cut_frames();
    let mut joiner = Joiner::default();
    let unsent_pongs = socket.get_ref().unsent_pongs.clone();
    let (writer, reader) = socket.split();
    let (mark, mut last_answered) = (random_bytes(), 0);
    let mut hear = move |message: io::Result<Message>| match message? {
        Message::Binary(piece) => joiner.join(&piece),
        Message::Pong(echo) => match number_of(&echo, &mark) {
            Some(number) if number > last_answered => {
                last_answered = number;
                Ok(Some(Heard::Pong))
            }
            _ => Ok(None),
        },
        Message::Ping(_) => {
            unsent_pongs.fetch_add(1, Relaxed);
            Ok(None)
        }
        _ => Err(problem("messages must be binary")),
    };
    let incoming = reader
        .take_while(|message| ready(!matches!(message, Ok(Message::Close(_)))))
        .filter_map(move |message| ready(hear(message.map_err(problem)).transpose()));

    let mut output = Output { mark, ..Output::default() };
    let outgoing =
        writer.sink_map_err(problem).with_flat_map(move |frame| stream::iter(output.split(frame)).map(Ok));
    Connection { incoming: incoming.fuse().boxed(), outgoing: Box::pin(outgoing), has_pings: true }
}

type Mark = [u8; 32];

/// The number of the ping that a pong answers, if it answers one.
fn number_of(pong: &[u8], mark: &Mark) -> Option<u64> {
    pong.strip_prefix(mark)?.try_into().ok().map(u64::from_be_bytes)
}

#[derive(Default)]
struct Output {
    mark: Mark,
    last_asked: u64,
    bytes_since_ping: usize,
}

impl Output {
    fn split(&mut self, frame: Frame) -> Vec<Message> {
        match frame {
            Frame::Message(bytes) => self.fragments(bytes),
            Frame::KeepAlive => vec![self.ping()],
            Frame::Ping => {
                self.last_asked += 1;
                vec![self.ping()]
            }
        }
    }

    fn fragments(&mut self, mut rest: Bytes) -> Vec<Message> {
        let (mut messages, mut kind) = (Vec::new(), Data::Binary);
        while !rest.is_empty() {
            let piece = rest.split_to(rest.len().min(FRAGMENT - self.bytes_since_ping));
            self.bytes_since_ping += piece.len();
            messages.push(Message::Frame(frame::Frame::message(piece, OpCode::Data(kind), rest.is_empty())));
            kind = Data::Continue;
            if self.bytes_since_ping >= FRAGMENT {
                messages.push(self.ping());
            }
        }
        messages
    }

    fn ping(&mut self) -> Message {
        self.bytes_since_ping = 0;
        Message::Ping([&self.mark[..], &self.last_asked.to_be_bytes()].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pings_are_never_more_than_a_fragment_apart() {
        let mut output = Output::default();
        let messages: Vec<_> = (0..8).flat_map(|_| output.fragments(vec![0; FRAGMENT - 1].into())).collect();
        for between in messages.split(Message::is_ping) {
            let bytes = between.iter().map(|frame| frame.clone().into_data().len());
            assert!(bytes.sum::<usize>() <= FRAGMENT);
        }
    }
}
