//! The time that a datagram waits in its socket is no queue on the path.

use super::path::{Conditions, Pair};
use super::{LOSSY, NARROW, ms};

/// Offers 4 MB a second. After two seconds both ends fall 8 ms behind, for eight more, which is several of a
/// bottleneck's cycles. Returns the cuts in those.
fn cuts_once_late(conditions: Conditions) -> u32 {
    let mut pair = Pair::new(1, conditions);
    let [before, after] = [(0, 2000), (8, 8000)].map(|(lateness, millis)| {
        pair.ends.iter_mut().for_each(|end| end.lateness = ms(lateness));
        for _ in 0..millis {
            pair.offer(0, 4000, false);
            pair.run(ms(1));
        }
        pair.cuts(0)
    });
    pair.finish();
    after - before
}

#[test]
fn random_losses_cut_no_window_when_the_nodes_fall_behind() {
    assert_eq!(cuts_once_late(LOSSY), 0);
}

#[test]
fn a_real_bottleneck_still_does() {
    assert!(cuts_once_late(NARROW) > 0);
}
