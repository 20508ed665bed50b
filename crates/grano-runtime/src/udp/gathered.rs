//! Writes that wait for the end of a busy turn's flush, and then leave back to back.
//!
//! Sealing and the kernel's sending each push the other out of the processor's caches. And where a tunnel carries the
//! packets, each that comes alone has to wake it. See `journal/a-tick-for-long-paths.md`.

use grano_transport::Address;

/// More than this leaves at once. It is not worth a copy, and the first would wait for long.
const MOST_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Gathered {
    pub(super) is_on: bool,
    bytes: Vec<u8>,
    /// Each with its length, and the size of its datagrams.
    writes: Vec<(Address, usize, usize)>,
}

impl Gathered {
    /// Returns whether it has taken the write. If not, that must follow those that it has.
    pub(super) fn add(&mut self, address: Address, bytes: &[u8], size: usize) -> bool {
        let takes = self.is_on && self.bytes.len() + bytes.len() <= MOST_BYTES;
        if takes {
            self.writes.push((address, bytes.len(), size));
            self.bytes.extend_from_slice(bytes);
        }
        takes
    }

    /// Gives them out in order.
    pub(super) fn drain(&mut self, mut write: impl FnMut(Address, &[u8], usize)) {
        let mut rest = &self.bytes[..];
        for (address, length, size) in self.writes.drain(..) {
            write(address, rest.split_off(..length).expect("they were added together"), size);
        }
        self.bytes.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_come_out_whole_and_in_order_and_only_so_many_wait() {
        let to = |port| Address { remote: ([127, 0, 0, 1], port).into(), local: None };
        let mut gathered = Gathered::default();
        assert!(!gathered.add(to(1), &[1], 1));
        gathered.is_on = true;
        for _ in 0..2 {
            assert!(gathered.add(to(1), &[1; 5], 3) && gathered.add(to(2), &[2; 4], 4));
            assert!(!gathered.add(to(3), &[3; MOST_BYTES], 1200));
            let mut written = Vec::new();
            gathered.drain(|address, bytes, size| written.push((address, bytes.to_vec(), size)));
            assert_eq!(written, [(to(1), vec![1; 5], 3), (to(2), vec![2; 4], 4)]);
        }
    }
}
