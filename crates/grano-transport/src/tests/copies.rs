//! Two copies of a virtual machine share a connection's keys and numbers, and their datagrams get mixed.

use super::path::Pair;
use super::{CLEAN, ms};

/// What one copy sends for batches of `length` that are filled with these bytes.
fn datagrams(fills: &[u8], length: usize) -> Vec<Vec<u8>> {
    let mut copy = Pair::new(1, CLEAN);
    // On a link this busy, parity covers several datagrams.
    for _ in 0..40 {
        copy.offer_bytes(0, vec![0; 10]);
        copy.run(ms(1) / 10);
    }
    copy.run(ms(5));
    copy.intercept();
    fills.iter().for_each(|fill| copy.offer_bytes(0, vec![*fill; length]));
    copy.run(ms(5));
    copy.intercept()
}

/// Delivers every mixture: each datagram comes from one copy, from the other, or not at all.
fn no_mixture_makes_a_batch_that_nobody_sent(fills: [&[u8]; 2], length: usize) {
    let copies = fills.map(|fills| datagrams(fills, length));
    let (count, mut complete) = (copies[0].len(), 0);
    for mixture in 0..3_usize.pow(count as u32) {
        let mut pair = Pair::new(1, CLEAN);
        let chosen = (0..count).map(|index| (mixture / 3_usize.pow(index as u32) % 3, index));
        chosen.filter(|(copy, _)| *copy < 2).for_each(|(copy, at)| pair.deliver(1, copies[copy][at].clone()));
        let arrived = &pair.ends[1].link.arrived;
        for (number, (bytes, _)) in arrived {
            let was_sent = |fills: &&[u8]| *bytes == vec![fills[*number as usize - 41]; length];
            assert!(fills.iter().any(was_sent), "mixture {mixture} made up batch {number}");
        }
        complete += usize::from(arrived.len() == fills[0].len());
    }
    assert!(complete > 2, "parity still rebuilds what one copy sent");
}

#[test]
fn parity_from_another_copy_rebuilds_nothing_false() {
    no_mixture_makes_a_batch_that_nobody_sent([&[1, 2, 4], &[8, 16, 32]], 100);
}

#[test]
fn pieces_from_two_copies_make_no_batch() {
    no_mixture_makes_a_batch_that_nobody_sent([&[1], &[2]], 3000);
}
