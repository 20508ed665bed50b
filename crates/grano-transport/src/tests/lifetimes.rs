//! How long links and their keys last.

use std::time::Duration;

use super::ms;
use super::nodes::Nodes;

#[test]
fn a_quiet_link_changes_its_keys_every_few_minutes() {
    let mut nodes = Nodes::new(1_000_000);
    nodes.run(Duration::from_secs(600));
    assert!(nodes.wait_for(nodes.call(100)) < ms(50));
    let totals = nodes.ends.each_ref().map(|end| end.transport.totals());
    assert_eq!(totals.map(|it| (it.handshakes, it.connections)), [(4, 1); 2]);
    assert!(!nodes.links_broken());
}

#[test]
fn new_keys_do_not_shrink_the_window() {
    let mut nodes = Nodes::new(100_000_000);
    let mut warm = Duration::MAX;
    for _ in 0..10 {
        warm = nodes.wait_for(nodes.call(1 << 20));
    }
    nodes.run(Duration::from_secs(200));
    assert_eq!(nodes.ends[0].transport.totals().handshakes, 2);
    assert!(nodes.wait_for(nodes.call(1 << 20)) < warm + ms(20));
}
