//! Appending many small things to a buffer.
//!
//! A `Vec` loads its length and capacity again after each byte, since that byte might have been one of them. A pen
//! keeps its place in registers.

/// The most bytes that a number takes.
const LONGEST_NUMBER: usize = 10;

/// The end of a buffer. All before `at` is written, and from there to `end` is the buffer's spare room.
pub struct Pen<'a> {
    buffer: &'a mut Vec<u8>,
    at: *mut u8,
    end: *mut u8,
}

#[inline(always)]
fn spare_room(buffer: &mut Vec<u8>) -> (*mut u8, *mut u8) {
    let room = buffer.spare_capacity_mut().as_mut_ptr_range();
    (room.start.cast(), room.end.cast())
}

/// # Safety
///
/// `at` must be that of a pen on this buffer.
#[inline(always)]
unsafe fn end_at(buffer: &mut Vec<u8>, at: *mut u8) {
    // SAFETY: it is within the capacity, and all before it is written.
    unsafe { buffer.set_len(at.addr() - buffer.as_ptr().addr()) }
}

impl Pen<'_> {
    /// Appends what `write` writes.
    #[inline(always)]
    pub fn append(buffer: &mut Vec<u8>, write: impl FnOnce(&mut Pen<'_>)) {
        let (at, end) = spare_room(buffer);
        let mut pen = Pen { buffer, at, end };
        write(&mut pen);
        // SAFETY: both are the pen's own.
        unsafe { end_at(pen.buffer, pen.at) }
    }

    /// Lends the buffer itself, with all that has been written.
    #[inline(always)]
    pub fn lend(&mut self, change: impl FnOnce(&mut Vec<u8>)) {
        // SAFETY: both are the pen's own.
        unsafe { end_at(self.buffer, self.at) };
        // If `change` panics, the pen must not point into memory that it has freed.
        let mut lent = std::mem::take(self.buffer);
        (self.at, self.end) = spare_room(self.buffer);
        change(&mut lent);
        *self.buffer = lent;
        (self.at, self.end) = spare_room(self.buffer);
    }

    #[inline(always)]
    fn make_room(&mut self, bytes: usize) {
        /// # Safety
        ///
        /// As for [`end_at`].
        #[cold]
        #[inline(never)]
        unsafe fn grow(buffer: &mut Vec<u8>, at: *mut u8, bytes: usize) -> (*mut u8, *mut u8) {
            // SAFETY: the caller has promised that.
            unsafe { end_at(buffer, at) };
            buffer.reserve(bytes);
            spare_room(buffer)
        }
        if self.end.addr() - self.at.addr() < bytes {
            // SAFETY: both are the pen's own.
            (self.at, self.end) = unsafe { grow(self.buffer, self.at, bytes) };
        }
    }

    /// # Safety
    ///
    /// There must be room.
    #[inline(always)]
    unsafe fn push_in_room(&mut self, byte: u8) {
        // SAFETY: the caller has promised that.
        unsafe {
            self.at.write(byte);
            self.at = self.at.add(1);
        }
    }

    #[inline(always)]
    pub fn push(&mut self, byte: u8) {
        self.make_room(1);
        // SAFETY: the room has just been made.
        unsafe { self.push_in_room(byte) }
    }

    #[inline(always)]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.make_room(bytes.len());
        // SAFETY: the room has just been made, and nothing else can borrow it.
        unsafe {
            self.at.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            self.at = self.at.add(bytes.len());
        }
    }

    /// Seven bits to a byte, the lowest first.
    #[inline(always)]
    pub fn push_varint(&mut self, mut number: u64) {
        self.make_room(LONGEST_NUMBER);
        // SAFETY: ten bytes have room for 70 bits.
        unsafe {
            while number >= 0x80 {
                self.push_in_room(number as u8 | 0x80);
                number >>= 7;
            }
            self.push_in_room(number as u8);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::put;

    #[test]
    fn it_writes_what_a_vec_would_wherever_the_room_ends() {
        for (capacity, before) in (0..48).flat_map(|capacity| [(capacity, 0), (capacity, capacity / 2)]) {
            let mut expected = vec![7; before];
            let mut buffer = Vec::with_capacity(capacity);
            buffer.extend(&expected);
            Pen::append(&mut buffer, |pen| {
                pen.push(1);
                pen.push_varint(u64::MAX);
                pen.extend_from_slice(&[2; 13]);
                pen.lend(|buffer| buffer.extend([3; 5]));
                pen.extend_from_slice(&[]);
                pen.push_varint(128);
            });
            put(&(1_u8, u64::MAX, [2_u8; 13], [3_u8; 5], 128_u64), &mut expected);
            assert_eq!(buffer, expected);
        }
    }
}
