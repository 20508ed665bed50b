//! A node that comes back from a folder which is older than both its keepers.

use rustix::process::Signal;

use crate::census::key;
use crate::site::{Site, eventually};

#[test]
fn no_force_puts_an_old_folder_in_place_of_a_ledger_that_new_keepers_serve() {
    let mut site = Site::running(5);
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol document plan --out revoked.ticket").text();
    site.stop(0, Signal::TERM);
    site.sh("cp -a node0 old");
    site.start(0);
    (0..5).for_each(|node| site.await_ready(node));
    site.run("call plan.ticket append new").text();
    site.run("ticket revoke carol revoked.ticket").text();
    for keeper in [1, 2] {
        site.run(&format!("-c node{keeper} fleet retire {}", site.address(keeper))).text();
        site.stop(keeper, Signal::KILL);
    }

    let mut advice = String::new();
    for loss in ["true", "rm -r node0/data node0/admin.*"] {
        site.stop(0, Signal::KILL);
        site.sh(&format!("rm -r node0 && cp -a old node0 && {loss}"));
        site.start(0);
        eventually("it answers", || site.run("status").code == 0);
        eventually("a keeper serves", || site.run("call plan.ticket read").code == 0);
        advice = site.run("keeper force --accept-loss").fails(65, "nothing was forced");
        assert!([3, 4].iter().all(|&keeper| advice.contains(&key(&site, keeper))), "{advice}");
    }

    let keepers = advice.split('`').nth(1).and_then(|it| it.strip_prefix("keepers = ")).unwrap();
    site.stop(0, Signal::KILL);
    site.set(0, "keepers", keepers);
    site.start(0);
    site.await_ready(0);
    assert_eq!(site.run("call plan.ticket read").text().trim(), "new");
    site.run("call revoked.ticket read").fails(77, "revoked");
}
