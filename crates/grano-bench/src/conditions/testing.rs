//! Running a test that needs network namespaces, on a machine that may not allow them.

use std::io::Write;

use super::{Network, Spec, as_root, may_become_root};

/// Runs `test` where it can make network namespaces: in this process, or else in a copy that is the
/// root of a user namespace. Failing both, it says that the test was skipped.
///
/// # Panics
///
/// Instead of skipping, if `CI` is `true`.
pub fn with_namespaces(test: impl FnOnce()) {
    let Err(why) = Network::start(&Spec { nodes: 1, rtt_ms: vec![vec![1.0]], ..Spec::default() }) else {
        return test();
    };
    let thread = std::thread::current();
    let name = thread.name().expect("a test's thread has its name");
    if !rustix::process::geteuid().is_root() && may_become_root().is_ok() {
        let mut copy = as_root(std::env::current_exe().expect("a test has an executable"));
        let copy = copy.args(["--exact", name]).stderr(std::process::Stdio::inherit()).output();
        let copy = copy.expect("`unshare` has just worked");
        return assert!(copy.status.success(), "{}", String::from_utf8_lossy(&copy.stdout));
    }
    assert!(std::env::var_os("CI").is_none_or(|ci| ci != "true"), "CI may skip no test: {why}");
    // Not `eprintln!`, which the test runner hides when a test passes.
    _ = std::io::stderr().write_all(format!("SKIPPED {name}: {why}\n").as_bytes());
}
