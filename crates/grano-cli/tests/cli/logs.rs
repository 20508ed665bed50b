//! A node whose log cannot be written.

use rustix::process::Signal;

use crate::site::Site;

fn serves_with_its_log_after(prelude: &str) {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    site.start_after(prelude, 0);
    site.await_ready(0);
    // The node logs each client's leaving.
    for _ in 0..3 {
        site.run("call plan.ticket append line").text();
    }
    site.stop(0, Signal::TERM);
}

#[test]
fn a_log_on_a_full_disk_stops_no_node() {
    serves_with_its_log_after("exec >/dev/full 2>&1");
}

#[test]
fn a_log_that_nobody_reads_stops_no_node() {
    let fill = "! dd if=/dev/zero of=log oflag=nonblock bs=4096 2>/dev/null";
    serves_with_its_log_after(&format!("mkfifo log && exec 2<>log >&2 && {fill}"));
}
