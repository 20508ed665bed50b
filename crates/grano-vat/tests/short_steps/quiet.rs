//! A quiet link costs nothing between its heartbeats.

use std::time::Duration;

use grano_vat::TICK;

use crate::net::{GATEWAY, HOST, Net};

#[test]
fn most_ticks_have_nothing_to_do_for_a_quiet_link() {
    let mut net = Net::new();
    let doc = net.ask(GATEWAY, HOST, "new");
    net.wait(Duration::from_secs(2));
    let mut visits = 0;
    for _ in 0..250 {
        let vat = &net.nodes[HOST].vat;
        visits += usize::from(vat.links().next_tick_of_links() <= vat.now() + TICK);
        net.wait(TICK);
    }
    // There have been ten heartbeats.
    assert!((10..=35).contains(&visits), "{visits} of 250 ticks were for the link");
    assert_eq!(doc.failure(), None);
}
