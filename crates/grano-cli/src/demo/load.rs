//! Runs the benchmark on a small workload, and tells what its checker found.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;

use serde::Deserialize;

use super::{Narrator, expect};
use crate::failure::{Exit, Failure, Outcome};
use crate::output::progress;

const PROMISES: [(&str, &str); 5] = [
    ("P1", "only passed references reach objects"),
    ("P2", "at most once, and in order"),
    ("P3", "a certificate works once, for its recipient"),
    ("P4", "nothing freed early, nothing leaked"),
    ("P5", "tickets last, revocations hold"),
];

/// The part of the benchmark's report that the demo tells.
#[derive(Deserialize)]
struct Report {
    valid: bool,
    invalid_because: Vec<String>,
    violations: BTreeMap<String, u64>,
    bystander_errors: u64,
    bystander_broken_refs: u64,
    checked: Checked,
    per_s: Rates,
    share_ms: Spread,
}

#[derive(Deserialize)]
struct Checked {
    deliveries: u64,
    shares: u64,
    probes: u64,
    frees: u64,
    revocations: u64,
}

#[derive(Deserialize)]
struct Rates {
    messages: f64,
    shares: f64,
}

#[derive(Deserialize)]
struct Spread {
    p50: Option<f64>,
    p99: Option<f64>,
}

pub(super) async fn run(folder: &Path, narrator: &Narrator) -> Outcome {
    narrator.chapter("Under load")?;
    narrator.say("60 tenants on three new nodes share 10,000 objects, while a checker watches.")?;
    let report = progress("Running the load", measure(folder)).await?;
    tell(&report, narrator)
}

fn tell(report: &Report, narrator: &Narrator) -> Outcome {
    let Report { per_s, share_ms, checked, .. } = report;
    let millis = |time: Option<f64>| time.map_or("never".to_owned(), |time| format!("{time:.2} ms"));
    narrator
        .say(format_args!("{:.0} messages and {:.0} hand-offs a second.", per_s.messages, per_s.shares))?;
    narrator.say(format_args!(
        "Share and use: p50 {}, p99 {}.",
        millis(share_ms.p50),
        millis(share_ms.p99)
    ))?;
    let evidence = [
        (checked.probes, "forgeries tried"),
        (checked.deliveries, "deliveries"),
        (checked.shares, "hand-offs"),
        (checked.frees, "objects freed"),
        (checked.revocations, "revocations"),
    ];
    let mut all_kept = true;
    for ((name, promise), (count, things)) in PROMISES.into_iter().zip(evidence) {
        let verdict = match report.violations.get(name) {
            Some(0) if count > 0 => "kept".to_owned(),
            Some(0) | None => "NOT CHECKED".to_owned(),
            Some(violations) => format!("BROKEN {violations} times"),
        };
        all_kept &= verdict == "kept";
        narrator.say(format_args!("{name} {verdict}: {promise} ({count} {things})"))?;
    }
    expect(report.valid, &format!("the run was valid, but: {}", report.invalid_because.join("; ")))?;
    expect(all_kept, "every promise was kept")?;
    let (errors, breaks) = (report.bystander_errors, report.bystander_broken_refs);
    let calm = format!("nothing would fail, but {errors} operations did and {breaks} references broke");
    expect(errors + breaks == 0, &calm)
}

async fn measure(folder: &Path) -> Outcome<Report> {
    let (workload, report) = (folder.join("load.toml"), folder.join("report.json"));
    std::fs::write(&workload, include_str!("load.toml")).map_err(Failure::io("write", &workload))?;
    let mut bench = tokio::process::Command::new(std::env::current_exe()?);
    bench
        .args(["bench", "run"])
        .arg(&workload)
        .arg("--report")
        .arg(&report)
        .stdin(Stdio::null())
        .kill_on_drop(true);
    // Its nodes' folders then go with ours, even if it is interrupted.
    bench.env("TMPDIR", folder);
    let run = bench.output().await?;
    let Ok(report) = std::fs::read(&report) else {
        let said = String::from_utf8_lossy(&run.stderr);
        return Err(Failure::new(
            Exit::Failed,
            format_args!("the load did not run ({}):\n{said}", run.status),
        ));
    };
    serde_json::from_slice(&report)
        .map_err(|error| Failure::new(Exit::Failed, error).context("the load's report"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::Output;

    #[test]
    fn a_load_in_which_anything_failed_fails_the_demo() {
        let passes = |errors: u64, breaks: u64| {
            let report = serde_json::json!({
                "valid": true, "invalid_because": [], "bystander_errors": errors, "bystander_broken_refs": breaks,
                "violations": { "P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0 },
                "checked": { "deliveries": 1, "shares": 1, "probes": 1, "frees": 1, "revocations": 1 },
                "per_s": { "messages": 1, "shares": 1 }, "share_ms": {},
            });
            let narrator = Narrator { output: Output { json: true }, start: std::time::Instant::now() };
            tell(&serde_json::from_value(report).unwrap(), &narrator).is_ok()
        };
        assert_eq!([passes(0, 0), passes(1, 0), passes(0, 1)], [true, false, false]);
    }
}
