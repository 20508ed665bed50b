//! One node as a child process.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

use crate::failure::{Exit, Failure, Outcome};

const START_DEADLINE: Duration = Duration::from_secs(120);
const STOP_DEADLINE: Duration = Duration::from_secs(30);

pub(crate) struct NodeProcess {
    folder: PathBuf,
    child: Child,
    /// The node stops when this pipe closes, so it cannot outlive us, however we end.
    leash: Option<ChildStdin>,
}

impl NodeProcess {
    pub(crate) fn spawn(folder: PathBuf) -> Outcome<Self> {
        let log_path = log_file(&folder);
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .map_err(Failure::io("write", &log_path))?;
        let program = std::env::current_exe()?;
        let mut command = Command::new(&program);
        crate::config::Environment::variables().for_each(|variable| _ = command.env_remove(variable));
        let mut child = command
            .args(["node", "--supervised", "--config"])
            .arg(&folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            // Ctrl-C goes to the supervisor alone, which then stops the nodes.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .map_err(Failure::io("run", &program))?;
        Ok(Self { folder, leash: child.stdin.take(), child })
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(crate) fn pid(&self) -> Option<u32> {
        self.child.id()
    }

    /// Waits for the one line that a node prints when it first serves.
    pub(crate) async fn ready(&mut self) -> Outcome {
        let Some(stdout) = self.child.stdout.take() else { return Ok(()) };
        match tokio::time::timeout(START_DEADLINE, BufReader::new(stdout).lines().next_line()).await {
            Ok(Ok(Some(_))) => Ok(()),
            Ok(_) => {
                let status = self.exited().await?;
                Err(self.failure(&format!("did not start ({status})")))
            }
            Err(_) => Err(self.failure("is still not serving")),
        }
    }

    pub(crate) async fn exited(&mut self) -> Outcome<ExitStatus> {
        Ok(self.child.wait().await?)
    }

    /// Ends the process with SIGKILL, as a crash would.
    #[cfg(feature = "bench")]
    pub(crate) async fn kill(&mut self) -> Outcome {
        Ok(self.child.kill().await?)
    }

    pub(crate) async fn stop(mut self) -> Outcome {
        self.leash.take();
        match tokio::time::timeout(STOP_DEADLINE, self.exited()).await {
            Ok(Ok(status)) if status.success() => Ok(()),
            Ok(status) => Err(self.failure(&format!("ended badly ({})", status?))),
            Err(_) => Err(self.failure("did not stop, and was killed")),
        }
    }

    fn failure(&self, what: &str) -> Failure {
        let path = log_file(&self.folder);
        let log = std::fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(5)..].join("\n  ");
        let message = format!("{} {what}. The end of {}:\n  {tail}", self.folder.display(), path.display());
        Failure::new(Exit::Failed, message)
    }
}

fn log_file(folder: &Path) -> PathBuf {
    folder.join("node.log")
}
