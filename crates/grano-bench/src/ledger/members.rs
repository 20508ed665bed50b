//! Three member processes on this machine.

use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use grano::Ticket;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

pub struct Members {
    running: [Option<Child>; 3],
    addresses: String,
    seed: u128,
    no_takeover: bool,
    folder: TempDir,
}

impl Members {
    pub fn new(dir: &Path, takeover: bool) -> Result<Self> {
        // A node listens for UDP on the same port, which the kernel's choice knows nothing of.
        let suits_udp = |port: &TcpListener| port.local_addr().and_then(UdpSocket::bind).is_ok();
        let ports = (0..100).map(|_| TcpListener::bind("127.0.0.1:0"));
        let ports = ports.filter(|port| port.as_ref().map_or(true, suits_udp));
        let ports: Vec<_> = ports.take(3).collect::<Result<_, _>>()?;
        ensure!(ports.len() == 3, "no ports are free for both TCP and UDP");
        let addresses =
            ports.iter().map(|port| Ok(port.local_addr()?.to_string())).collect::<Result<Vec<_>>>()?;
        let folder = TempDir::with_prefix_in("grano-ledger-", dir)?;
        let (seed, no_takeover) = (fastrand::u128(..), !takeover);
        Ok(Self { running: Default::default(), addresses: addresses.join(","), seed, no_takeover, folder })
    }

    pub fn data(&self, index: usize) -> PathBuf {
        self.folder.path().join(index.to_string())
    }

    /// Starts members, and returns the ticket that the first mints once it serves, and how long that took.
    pub async fn start(&mut self, indices: &[usize]) -> Result<(Ticket, f64)> {
        let start = Instant::now();
        for &index in indices {
            self.spawn(index)?;
        }
        let output =
            self.running[0].as_mut().and_then(|home| home.stdout.take()).context("the home is not new")?;
        let line = timeout(Duration::from_secs(60), BufReader::new(output).lines().next_line()).await;
        let line = line.context("the home did not serve within a minute")??.context("the home exited")?;
        Ok((line.parse()?, start.elapsed().as_secs_f64()))
    }

    pub fn spawn(&mut self, index: usize) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "ledger", "member", "--nodes", &self.addresses]);
        command.args(["--index", &index.to_string(), "--seed", &self.seed.to_string()]);
        command.arg("--data").arg(self.data(index)).args(self.no_takeover.then_some("--no-takeover"));
        self.running[index] = Some(command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?);
        Ok(())
    }

    pub async fn kill(&mut self, indices: &[usize]) -> Result<()> {
        for &index in indices {
            self.running[index].take().context("it is not running")?.kill().await?;
        }
        Ok(())
    }
}
