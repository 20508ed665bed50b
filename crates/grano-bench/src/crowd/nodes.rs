//! The nodes' processes.

use std::net::{TcpListener, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use grano::Ticket;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::Args;

pub struct Nodes<'a> {
    args: &'a Args,
    running: Vec<Child>,
    addresses: Vec<String>,
    seed: u128,
    folder: TempDir,
}

impl<'a> Nodes<'a> {
    pub fn start(args: &'a Args) -> Result<Self> {
        let count = usize::from(args.nodes) + if args.keepers { 2 } else { 0 };
        // A node listens for UDP on the same port, which the kernel's choice knows nothing of.
        let ports = (0..100 * count).filter_map(|_| TcpListener::bind("127.0.0.1:0").ok());
        let ports = ports.filter(|port| port.local_addr().and_then(UdpSocket::bind).is_ok());
        let ports: Vec<_> = ports.take(count).collect();
        ensure!(ports.len() == count, "no ports are free for both TCP and UDP");
        let addresses =
            ports.into_iter().map(|it| Ok(it.local_addr()?.to_string())).collect::<Result<_>>()?;
        let folder = TempDir::with_prefix("grano-crowd-")?;
        let mut nodes = Self { args, running: Vec::new(), addresses, seed: fastrand::u128(..), folder };
        nodes.running = (0..count).map(|index| nodes.spawn(index)).collect::<Result<_>>()?;
        Ok(nodes)
    }

    fn spawn(&self, index: usize) -> Result<Child> {
        let Args { nodes, threads, memory_budget, eager_links, .. } = self.args;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "crowd-node", "--nodes", &self.addresses.join(",")]);
        command.args([
            format!("--homes={nodes}"),
            format!("--index={index}"),
            format!("--seed={}", self.seed),
        ]);
        command
            .arg(format!("--threads={threads}"))
            .args(memory_budget.map(|it| format!("--memory-budget={it}")));
        command.args(eager_links.map(|it| format!("--eager-links={it}")));
        command.arg("--data").arg(self.folder.path().join(index.to_string()));
        let mut only = CpuSet::new();
        self.args.cores.get(index).into_iter().flatten().for_each(|&core| only.set(core));
        // SAFETY: the closure makes two system calls and neither allocates nor locks.
        unsafe {
            command.pre_exec(move || {
                rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
                if only.count() > 0 {
                    sched_setaffinity(None, &only)?;
                }
                Ok(())
            })
        };
        Ok(command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?)
    }

    /// Waits until a home serves, and returns a ticket for its lobby.
    pub async fn lobby(&mut self, index: usize) -> Result<Ticket> {
        let output = self.running[index].stdout.take().context("the node is not new")?;
        let line = timeout(Duration::from_secs(60), BufReader::new(output).lines().next_line()).await;
        Ok(line.context("a node did not serve within a minute")??.context("a node exited")?.parse()?)
    }

    pub async fn pause_first(&self, span: Duration) -> Result<()> {
        let id = self.running[0].id().and_then(|id| Pid::from_raw(id as i32)).context("a node exited")?;
        kill_process(id, Signal::STOP)?;
        tokio::time::sleep(span).await;
        Ok(kill_process(id, Signal::CONT)?)
    }

    /// Kills the first, and starts it again.
    pub async fn restart_first(&mut self) -> Result<()> {
        self.running[0].kill().await?;
        self.running[0] = self.spawn(0)?;
        Ok(())
    }
}
