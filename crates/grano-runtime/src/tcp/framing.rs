//! Cuts a byte stream into records, each preceded by its length as a big-endian `u32`.
//!
//! A batch's record ends in a checksum. A resumed copy of a virtual machine goes on with its original's stream, so
//! the two halves of a record may each be authentic and yet not belong together.

use std::io;

use grano_vat::MAX_BATCH;
use xxhash_rust::xxh3::xxh3_64;

const PREFIX: usize = 4;
const CHECKSUM: usize = 8;
const MAX_RECORD: usize = MAX_BATCH + CHECKSUM;
/// What is set aside on the word of a prefix alone. It covers an ordinary full batch.
const RESERVE: usize = 64 * 1024;

pub(crate) fn prefix(length: usize) -> [u8; PREFIX] {
    (length as u32).to_be_bytes()
}

pub(crate) fn checksum(batch: &[u8]) -> [u8; CHECKSUM] {
    xxh3_64(batch).to_le_bytes()
}

pub(crate) fn batch_in(record: &[u8]) -> io::Result<&[u8]> {
    let sound = record.split_last_chunk().filter(|(batch, sum)| checksum(batch) == **sum);
    sound.map(|(batch, _)| batch).ok_or_else(|| io::Error::other("a batch does not match its checksum"))
}

#[derive(Default)]
pub(crate) struct Deframer {
    /// The start of a record whose end has not arrived, prefix included.
    partial: Vec<u8>,
}

impl Deframer {
    pub(crate) fn buffered(&self) -> usize {
        self.partial.len()
    }

    /// Passes on every record that `bytes` completes. A record that lies within `bytes` is not copied.
    pub(crate) fn feed(
        &mut self,
        mut bytes: &[u8],
        mut on_record: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some((record, rest)) = bytes.split_at_checked(needed(bytes)?)
            {
                on_record(&record[PREFIX..])?;
                bytes = rest;
                continue;
            }
            let missing = needed(&self.partial)? - self.partial.len();
            let (taken, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.reserve(missing.min(RESERVE));
            self.partial.extend_from_slice(taken);
            bytes = rest;
            if self.partial.len() == needed(&self.partial)? {
                on_record(&std::mem::take(&mut self.partial)[PREFIX..])?;
            }
        }
        Ok(())
    }
}

/// How many bytes the record at the start of `bytes` takes, as far as they tell.
fn needed(bytes: &[u8]) -> io::Result<usize> {
    let Some(prefix) = bytes.first_chunk() else { return Ok(PREFIX) };
    match u32::from_be_bytes(*prefix) as usize {
        length @ ..=MAX_RECORD => Ok(PREFIX + length),
        length => {
            Err(io::Error::other(format!("a record of {length} bytes is over the limit of {MAX_RECORD}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn records_survive_any_cutting() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let sent: Vec<Vec<u8>> =
                (0..20).map(|_| (0..random.random_range(0..40)).map(|_| random.random()).collect()).collect();
            let stream: Vec<u8> =
                sent.iter().flat_map(|record| [&prefix(record.len())[..], record].concat()).collect();
            let (mut deframer, mut received) = (Deframer::default(), Vec::new());
            for piece in stream.chunks(random.random_range(1..100)) {
                let collect = |record: &[u8]| {
                    received.push(record.to_vec());
                    Ok(())
                };
                deframer.feed(piece, collect).unwrap();
            }
            assert_eq!(received, sent, "seed {seed}");
        }
    }

    #[test]
    fn halves_of_two_batches_make_no_batch() {
        let [first, second] = [[1; 100], [2; 100]].map(|batch| [&batch[..], &checksum(&batch)].concat());
        assert_eq!(batch_in(&first).unwrap(), [1; 100]);
        for cut in 1..first.len() {
            assert!(batch_in(&[&first[..cut], &second[cut..]].concat()).is_err(), "cut at {cut}");
        }
    }

    #[test]
    fn an_oversized_record_is_refused_at_its_prefix() {
        let prefix = (MAX_RECORD as u32 + 1).to_be_bytes();
        assert!(Deframer::default().feed(&prefix, |_| Ok(())).is_err());
        let mut deframer = Deframer::default();
        deframer.feed(&prefix[..2], |_| Ok(())).unwrap();
        assert!(deframer.feed(&prefix[2..], |_| Ok(())).is_err());
    }
}
