//! An experiment: one line of the log for each datagram, with its frames.

use grano_vat::wire::{Frame, Packet, decode, each};

use crate::PacketCause;
use crate::datagram::{Header, Item};
use crate::haste::Haste;
use crate::outbox::Piece;

pub fn note(header: Header, cause: PacketCause, haste: Haste, size: usize, pieces: &[Piece], is_probe: bool) {
    if !tracing::enabled!(tracing::Level::INFO) {
        return;
    }
    let mut names = Vec::new();
    for piece in pieces {
        let Item::Whole { bytes, .. } = piece.item() else {
            names.push("piece".to_string());
            continue;
        };
        let Ok(Packet::Batch(batch)) = decode(&bytes) else {
            names.push("goodbye".into());
            continue;
        };
        names.push(if batch.prompt { "prompt" } else { "batch" }.into());
        for frame in each::<Frame<'_>>(batch.frames).chain(each(batch.ordered)).flatten() {
            let mut name = format!("{frame:?}").split([' ', '(']).next().unwrap_or_default().to_string();
            if let Frame::Call { asked, .. } = frame {
                let text = grano_vat::wire::encode(&frame);
                let method = text.split(|it| !it.is_ascii_lowercase() && *it != b'_').find(|it| it.len() >= 4);
                let kind = if asked.is_some() { "Call" } else { "Send" };
                name = format!("{kind}:{}", String::from_utf8_lossy(method.unwrap_or_default()));
            }
            names.push(name);
        }
    }
    let [from, to] = [header.from, header.to].map(u32::from_le_bytes);
    tracing::info!("PKT {from} {to} {} {cause:?} {haste:?} {size} {is_probe} {}", header.number, names.join(","));
}
