//! A fixed set of random runs.

use grano_sim::{run_busy_links_seed, run_large_seed, run_seed, run_sharing_seed, run_threads_seed, search};

#[test]
fn fixed_seeds_keep_every_promise() {
    let summary = search(0..2000, |seed| run_seed(seed, false)).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(summary.deliveries > 100_000 && summary.errors > 10_000 && summary.frees > 10_000, "{summary:?}");
}

#[test]
fn fixed_seeds_keep_every_promise_while_threads_are_held_up() {
    let summary = search(0..500, |seed| run_threads_seed(seed, false))
        .unwrap_or_else(|failure| panic!("{failure} --threads"));
    assert!(summary.deliveries > 25_000 && summary.errors > 2500 && summary.frees > 2500, "{summary:?}");
}

#[test]
fn a_step_for_a_busy_link_is_left_exactly_once() {
    let summary = search(0..40, |seed| run_busy_links_seed(seed, false))
        .unwrap_or_else(|failure| panic!("{failure}, with busy links"));
    assert!(summary.deliveries > 1000, "{summary:?}");
}

/// In this world a piped message is declined, and gains its guard only when it is sent again.
#[test]
fn a_declined_message_is_still_its_senders() {
    run_sharing_seed(13153, false).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprint = |seed| run_seed(seed, false).unwrap().fingerprint;
    for seed in 0..50 {
        assert_eq!(fingerprint(seed), fingerprint(seed));
        assert_ne!(fingerprint(seed), fingerprint(seed + 1));
        let [one, again] = [(); 2].map(|()| run_threads_seed(seed, false).unwrap().fingerprint);
        assert_eq!(one, again);
    }
}

#[test]
fn a_world_of_hundreds_of_nodes_keeps_every_promise() {
    let summary = run_large_seed(0, 300, false).unwrap_or_else(|failure| panic!("{failure} --nodes 300"));
    assert!(summary.deliveries > 10_000 && summary.errors > 1000 && summary.frees > 3000, "{summary:?}");
}

/// In this world a reference has two possible paths. The one that it took cannot be passed on, and is revoked.
#[test]
fn a_revoked_reference_that_cannot_be_passed_on_arrives_revoked() {
    run_sharing_seed(33376, false).unwrap_or_else(|failure| panic!("{failure}"));
}

/// In this world a reference goes back after its held gate has lapsed. It fails, and later gives its guard's reason.
#[test]
fn a_reference_that_was_dead_when_it_went_back_may_end_as_revoked() {
    run_sharing_seed(23552, false).unwrap_or_else(|failure| panic!("{failure}"));
}
