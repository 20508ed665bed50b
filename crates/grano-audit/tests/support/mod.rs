//! Runs an audit as a test program of its own, since it starts copies of itself as nodes.

use anyhow::{Result, ensure};
use grano_audit::Plan;

/// Whether the audit has cores of its own, as in CI.
pub fn judges_deadlines() -> bool {
    std::env::var_os("GRANO_AUDIT_DEADLINES").is_some()
}

/// Elsewhere the load is cut to what the machine can carry, or its queues would never empty.
pub fn rate(full: u32) -> u32 {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    if judges_deadlines() { full } else { full.min(cores) }
}

/// Fails on any violation, and unless each of the `needed` things has happened. Without cores of its own, a run
/// that was short of them may be late.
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
    let has_passed =
        if judges_deadlines() { verdict.violations.is_empty() } else { verdict.is_only_starved() };
    ensure!(has_passed, "the records are in {}", folder.keep().display());
    for &needed in needed {
        let has_happened = verdict.counts.get(needed).is_some_and(|&times| times > 0);
        ensure!(has_happened, "there were no {needed}; the records are in {}", folder.keep().display());
    }
    Ok(())
}
