//! Frames (RFC 6455, 5). The library's own reader and writer would keep buffers for each connection.

use std::io::Cursor;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

const MAX_MESSAGE: usize = 64 << 10;
const MAX_CONTROL: usize = 125;

pub(super) fn write(opcode: OpCode, payload: &[u8], output: &mut Vec<u8>) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(payload.len() as u64, output).expect("a vector has room");
    output.extend_from_slice(payload);
}

pub(super) fn write_close(code: CloseCode, output: &mut Vec<u8>) {
    write(OpCode::Control(Control::Close), &u16::from(code).to_be_bytes(), output);
}

pub(super) enum Read {
    Datagram(Vec<u8>),
    Ping(Vec<u8>),
    Nothing,
}

#[derive(Default)]
pub(super) struct Reader {
    /// A message whose last frame has yet to come.
    message: Option<(Data, Vec<u8>)>,
}

impl Reader {
    pub(super) fn bytes(&self) -> usize {
        self.message.as_ref().map_or(0, |(_, bytes)| bytes.capacity())
    }

    /// Takes the first frame off `input`, if it is whole. An error is what to close the connection with.
    pub(super) fn read(&mut self, input: &mut &[u8]) -> Result<Option<Read>, CloseCode> {
        let mut cursor = Cursor::new(*input);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(|_| CloseCode::Protocol)? else {
            return Ok(None);
        };
        let FrameHeader { is_final, rsv1: false, rsv2: false, rsv3: false, opcode, mask: Some(mask) } =
            header
        else {
            return Err(CloseCode::Protocol);
        };
        let earlier = self.message.as_ref().map_or(0, |(_, bytes)| bytes.len());
        match opcode {
            OpCode::Control(_) if !is_final || length > MAX_CONTROL as u64 => {
                return Err(CloseCode::Protocol);
            }
            OpCode::Data(_) if length > (MAX_MESSAGE - earlier) as u64 => return Err(CloseCode::Size),
            _ => {}
        }
        let Some((masked, rest)) = input[cursor.position() as usize..].split_at_checked(length as usize)
        else {
            return Ok(None);
        };
        *input = rest;
        let mut payload = masked.to_vec();
        let (words, tail) = payload.as_chunks_mut::<4>();
        let key = u32::from_ne_bytes(mask);
        words.iter_mut().for_each(|word| *word = (u32::from_ne_bytes(*word) ^ key).to_ne_bytes());
        tail.iter_mut().zip(mask).for_each(|(byte, key)| *byte ^= key);
        match (opcode, &mut self.message) {
            (OpCode::Control(Control::Ping), _) => return Ok(Some(Read::Ping(payload))),
            (OpCode::Control(Control::Pong), _) => return Ok(Some(Read::Nothing)),
            (OpCode::Control(Control::Close), _) => return Err(CloseCode::Normal),
            (OpCode::Data(kind @ (Data::Binary | Data::Text)), None) => self.message = Some((kind, payload)),
            (OpCode::Data(Data::Continue), Some((_, bytes))) => bytes.append(&mut payload),
            _ => return Err(CloseCode::Protocol),
        }
        Ok(Some(match self.message.take_if(|_| is_final) {
            Some((Data::Binary, bytes)) => Read::Datagram(bytes),
            _ => Read::Nothing,
        }))
    }
}
