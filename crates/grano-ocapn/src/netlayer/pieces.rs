//! Messages of any size in bounded memory.
//!
//! tungstenite gives only whole messages. So each binary frame is cut into small messages before it reads them, and
//! those are joined afterwards. A piece's last byte says whether it ends its message.

use std::io::{self, Cursor};

use bytes::{BufMut, BytesMut};
use tokio_tungstenite::tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Data, OpCode},
};

use super::{Heard, MAX_MESSAGE, problem};
use crate::syrup::{Skimmer, decode_message};

#[derive(Default)]
pub(super) struct Cutter {
    /// As much of a header as has come, or else its frame and how much is left of that.
    header: Vec<u8>,
    frame: Option<(FrameHeader, u64)>,
    is_within_message: bool,
}

fn is_cut(header: &FrameHeader) -> bool {
    matches!(header.opcode, OpCode::Data(Data::Binary | Data::Continue))
}

impl Cutter {
    pub fn cut(&mut self, mut input: &[u8], output: &mut BytesMut) -> io::Result<()> {
        while !input.is_empty() || matches!(self.frame, Some((_, 0))) {
            let Some((header, left)) = &mut self.frame else {
                self.header.extend(input.split_off_first());
                self.begin_frame(output)?;
                continue;
            };
            let piece;
            (piece, input) = input.split_at((*left).min(input.len() as u64) as usize);
            *left -= piece.len() as u64;
            if is_cut(header) {
                let whole =
                    FrameHeader { is_final: true, opcode: OpCode::Data(Data::Binary), ..header.clone() };
                whole.format(piece.len() as u64 + 1, &mut output.writer()).map_err(problem)?;
                output.extend_from_slice(piece);
                header.mask.iter_mut().for_each(|mask| mask.rotate_left(piece.len() % 4));
                output
                    .put_u8(u8::from(header.is_final && *left == 0) ^ header.mask.map_or(0, |mask| mask[0]));
            } else {
                output.extend_from_slice(piece);
            }
            self.frame.take_if(|(_, left)| *left == 0);
        }
        Ok(())
    }

    fn begin_frame(&mut self, output: &mut BytesMut) -> io::Result<()> {
        self.frame = FrameHeader::parse(&mut Cursor::new(&self.header)).map_err(problem)?;
        let Some((header, _)) = &self.frame else { return Ok(()) };
        let continues = header.opcode == OpCode::Data(Data::Continue);
        if !is_cut(header) {
            output.extend_from_slice(&self.header);
        } else if std::mem::replace(&mut self.is_within_message, !header.is_final) != continues {
            return Err(problem("a fragment is out of place"));
        }
        self.header.clear();
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Joiner {
    message: Vec<u8>,
    /// It takes over once the message is too large.
    skimmer: Option<Skimmer>,
}

impl Joiner {
    pub fn join(&mut self, piece: &[u8]) -> io::Result<Option<Heard>> {
        let (&is_last, bytes) = piece.split_last().ok_or_else(|| problem("a message came too early"))?;
        let too_large = || problem("message too large");
        if self.message.len() + bytes.len() > MAX_MESSAGE {
            self.skimmer.insert(Skimmer::default()).feed(&std::mem::take(&mut self.message));
        }
        match &mut self.skimmer {
            Some(skimmer) if skimmer.bytes_kept() > MAX_MESSAGE => return Err(too_large()),
            Some(skimmer) => skimmer.feed(bytes),
            None => self.message.extend_from_slice(bytes),
        }
        if is_last == 0 {
            return Ok(None);
        }
        let (size, message) = match std::mem::take(self) {
            Self { skimmer: Some(skimmer), .. } => {
                (skimmer.bytes_kept(), skimmer.finish().ok_or_else(too_large)?)
            }
            Self { message, .. } => (message.len(), decode_message(&message).map_err(problem)?),
        };
        Ok(Some(Heard::Message(message, size)))
    }
}
