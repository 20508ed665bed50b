//! Runs an audit as a test program of its own, since it starts copies of itself as nodes.

use anyhow::{Result, ensure};
use grano_audit::Plan;

/// Fails on any violation, and unless each of the `needed` things has happened.
pub fn audit(plan: &Plan, needed: &[&str]) -> Result<()> {
    grano_audit::serve_if_asked()?;
    // nextest first asks each program for its tests, and then for those that are ignored.
    let has = |flag| std::env::args().any(|argument| argument == flag);
    if has("--list") {
        if !has("--ignored") {
            println!("{}: test", env!("CARGO_CRATE_NAME"));
        }
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    grano_audit::audit(plan, folder.path())?;
    let verdict = grano_audit::check(folder.path())?;
    println!("{verdict}");
    ensure!(verdict.violations.is_empty(), "the records are in {}", folder.keep().display());
    for &needed in needed {
        let has_happened = verdict.counts.get(needed).is_some_and(|&times| times > 0);
        ensure!(has_happened, "there were no {needed}; the records are in {}", folder.keep().display());
    }
    Ok(())
}
