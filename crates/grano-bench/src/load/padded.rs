//! A message body: a fixed header, filled up to the workload's size with incompressible bytes.

use std::sync::LazyLock;

use bytemuck::Pod;
use grano::glue::data::shape::Shape;
use grano::glue::data::{Data, Fault, Head, Read, Reader, Result, Writer};

/// Filling repeats with this period, which is beyond the window of any fast compressor.
const PERIOD: usize = 1 << 18;
const INLINE: usize = 256;

static FILLING: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut bytes = vec![0; PERIOD];
    fastrand::Rng::with_seed(0).fill(&mut bytes);
    bytes
});

/// The filling that follows `header`, in pieces, without end. It differs from message to message.
fn filling(header: &[u8]) -> impl Iterator<Item = &'static [u8]> {
    let start = header.iter().fold(0, |sum, &byte| sum + usize::from(byte)) % 4096;
    std::iter::once(&FILLING[start..]).chain(std::iter::repeat(&FILLING[..]))
}

/// Travels as one byte string of `size` bytes, or of the header's size if that is larger.
/// Reading it checks every byte, and allocates nothing.
#[derive(Clone, Copy)]
pub struct Padded<H> {
    pub header: H,
    pub size: u32,
}

impl<H: Pod> Data for Padded<H> {
    const SHAPE: &'static Shape = grano::Bytes::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        let header = bytemuck::bytes_of(&this.header);
        let size = header.len().max(this.size as usize);
        let (mut inline, mut large) = ([0; INLINE], Vec::new());
        let bytes = inline.get_mut(..size).unwrap_or_else(|| {
            large.resize(size, 0);
            &mut large
        });
        let mut rest = &mut *bytes;
        let mut pieces = std::iter::once(header).chain(filling(header).map(|piece| piece as &[u8]));
        while !rest.is_empty()
            && let Some(piece) = pieces.next()
        {
            let (front, back) = rest.split_at_mut(piece.len().min(rest.len()));
            front.copy_from_slice(&piece[..front.len()]);
            rest = back;
        }
        to.put(Head::Bytes(bytes))
    }
}

impl<'de, H: Pod> Read<'de> for Padded<H> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        let bytes = from.bytes()?;
        let (header, mut rest) =
            bytes.split_at_checked(size_of::<H>()).ok_or_else(|| Fault::new("a message was cut short"))?;
        for piece in filling(header) {
            let (front, back) = rest.split_at(piece.len().min(rest.len()));
            if !piece.starts_with(front) {
                return Err(Fault::new("a message was damaged"));
            }
            if back.is_empty() {
                break;
            }
            rest = back;
        }
        Ok(Padded { header: bytemuck::pod_read_unaligned(header), size: bytes.len() as u32 })
    }
}

#[cfg(test)]
mod tests {
    use grano::Value;

    use super::*;

    #[test]
    fn any_size_survives_and_any_damage_is_noticed() {
        for size in [0, 64, 257, 600_000] {
            let sent = Value::of(&Padded { header: 7u64, size }).unwrap();
            let read: Padded<u64> = sent.to().unwrap();
            assert_eq!((read.header, read.size), (7, size.max(8)));
            let mut bytes: Vec<u8> = sent.to().unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            assert_eq!(Value::Bytes(bytes.into()).to::<Padded<u64>>().is_err(), size > 8);
        }
    }
}
