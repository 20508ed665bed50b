//! One run of one test, in namespaces of its own.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use crate::list::Test;

/// How a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It failed for its stated reason.
    Shown,
    /// It saw the right behaviour.
    Passed,
    /// It was killed at its time limit.
    TimedOut,
    /// It failed for any other reason.
    Trouble,
}

/// Where the programs that tests run are, and where their logs go.
pub struct Sandbox {
    /// Cargo's folder for the profile, such as `target/debug`.
    pub built: PathBuf,
}

impl Sandbox {
    /// The file with the output of a test's last run.
    pub fn log(&self, test: &Test) -> PathBuf {
        self.built.join("known-issues").join(&test.file).with_added_extension("log")
    }

    /// Runs a test in an empty folder, with only a loopback network. All that it started ends with it,
    /// since the kernel empties a process namespace when its first process, `timeout`, ends.
    pub fn run(&self, test: &Test) -> Result<Outcome> {
        let (folder, log) = (tempfile::tempdir()?, self.log(test));
        fs::create_dir_all(log.parent().context("the log has no folder")?)?;
        let output = File::create(&log)?;

        let mut command = Command::new("unshare");
        // A user namespace has only one group, and some tests tell their nodes' packets apart by theirs.
        if output.metadata()?.uid() != 0 {
            command.arg("--map-root-user");
        }
        command.args(["--net", "--pid", "--mount-proc", "--kill-child"]);
        command.args(["timeout", "--foreground", "--signal=KILL", &test.seconds.to_string()]);
        // A node that is killed leaves files in /dev/shm.
        command.args(["sh", "-ec", r#"ip link set lo up; mount -t tmpfs none /dev/shm; exec "$@""#, "sh"]);
        match test.file.strip_suffix(".rs") {
            Some(case) => command.arg(self.built.join("examples/case")).arg(case),
            None => command.args(["python3", "-Bu"]).arg(test.script()),
        };
        command.env("GRANO", self.built.join("grano")).env("PROBE", self.built.join("examples/probe"));
        command.env("PROGRAMS", self.built.join("examples")).env("PYTHONDONTWRITEBYTECODE", "1");
        command.env_remove("GRANO_CONFIG").env_remove("GRANO_ADMIN").env_remove("GRANO_LOG");
        command.current_dir(&folder).env("TMPDIR", folder.path());
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let status = command.status().context("cannot run `unshare`")?;
        Ok(judge(status.code(), &String::from_utf8_lossy(&fs::read(log)?), &test.reason))
    }
}

fn judge(code: Option<i32>, output: &str, reason: &str) -> Outcome {
    let bugs = output.lines().filter_map(|line| line.strip_prefix("BUG: "));
    // A bare verdict follows what its script saw.
    let seen = output.split_once("\nBUG\n").map(|(seen, _)| seen);
    match code {
        Some(0) => Outcome::Passed,
        Some(1) if bugs.chain(seen).any(|bug| bug.contains(reason)) => Outcome::Shown,
        Some(124 | 137) => Outcome::TimedOut,
        _ => Outcome::Trouble,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failure_for_the_stated_reason_shows_a_bug() {
        assert_eq!(judge(Some(1), "ready\nBUG: 3 lines are lost", "lines are lost"), Outcome::Shown);
        assert_eq!(judge(Some(1), "BUG: the node hangs", "lines are lost"), Outcome::Trouble);
        assert_eq!(judge(Some(1), "Traceback\n  bug('lines are lost')", "lines are lost"), Outcome::Trouble);
        assert_eq!(judge(Some(0), "BUG: 3 lines are lost", "lines are lost"), Outcome::Passed);
        assert_eq!(judge(Some(1), "3 lines are lost\nBUG\n", "lines are lost"), Outcome::Shown);
        assert_eq!(judge(Some(1), "the node hangs\nBUG\n", "lines are lost"), Outcome::Trouble);
    }
}
