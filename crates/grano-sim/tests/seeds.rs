//! A fixed set of random runs.

use grano_sim::{run_seed, search};

#[test]
fn fixed_seeds_keep_every_promise() {
    let summary = search(0..2000, |seed| run_seed(seed, false)).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(summary.deliveries > 100_000 && summary.errors > 10_000 && summary.frees > 10_000, "{summary:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprint = |seed| run_seed(seed, false).unwrap().fingerprint;
    for seed in 0..50 {
        assert_eq!(fingerprint(seed), fingerprint(seed));
        assert_ne!(fingerprint(seed), fingerprint(seed + 1));
    }
}
