//! The node processes of a local run.

use std::fs::File;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use rustix::thread::{CpuSet, sched_setaffinity};
use tempfile::TempDir;

use super::nap;
use crate::check::{Histogram, Latency, Records};
use crate::clock::{Clock, Nanos};
use crate::conditions::Network;
use crate::load::Rig;
use crate::node::SECRET_FILE;
use crate::plan::Plan;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Paused,
    Killed,
}

struct Process {
    child: Child,
    state: State,
    life: usize,
}

impl Drop for Process {
    fn drop(&mut self) {
        // Either fails only if the process is already gone.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// What the nodes are started with, besides the workload.
#[derive(Clone, Copy, Default)]
pub struct NodeOptions<'a> {
    pub history: Option<&'a Path>,
    pub rig: Rig,
    /// Those of each node. Any further nodes are left free.
    pub cores: &'a [Vec<usize>],
}

pub struct Cluster<'a> {
    processes: Vec<Process>,
    pub network: Network,
    pub clock: Clock,
    pub records: Vec<Records>,
    /// The records are files in memory, so that no disk can stall the load that writes them.
    record_files: Vec<File>,
    hosts: String,
    options: NodeOptions<'a>,
    interrupted: Arc<AtomicBool>,
    pub folder: TempDir,
}

impl<'a> Cluster<'a> {
    pub fn start(plan: &Plan, network: Network, options: NodeOptions<'a>) -> Result<Self> {
        let nodes = 0..plan.workload.nodes;
        ensure!(options.cores.len() <= nodes.len(), "--cores names more nodes than the workload has");
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in signal_hook::consts::TERM_SIGNALS {
            signal_hook::flag::register(*signal, interrupted.clone())?;
        }
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("grano-bench-").permissions(private).tempdir()?;
        std::fs::write(folder.path().join(SECRET_FILE), format!("{:x}", rand::random::<u128>()))?;
        std::fs::write(folder.path().join("workload.toml"), &plan.workload.source)?;
        let free_address = |node| Ok(TcpListener::bind((network.ip(node), 0))?.local_addr()?.to_string());
        let hosts = nodes.clone().map(free_address).collect::<Result<Vec<_>>>()?.join(",");
        let memory_file =
            |_| Ok(rustix::fs::memfd_create("records", rustix::fs::MemfdFlags::CLOEXEC)?.into());
        let record_files: Vec<File> = nodes.clone().map(memory_file).collect::<Result<_>>()?;
        let records = nodes
            .clone()
            .map(|node| Records::open(&record_files[node], plan, node))
            .collect::<Result<_>>()?;
        let (processes, clock) = (Vec::new(), Clock::unset());
        let mut cluster =
            Self { processes, network, clock, records, record_files, hosts, options, interrupted, folder };
        for node in nodes {
            cluster.processes.push(cluster.spawn(node, 0).context("cannot honour `nodes`")?);
        }
        Ok(cluster)
    }

    pub fn data_folder(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("data-{node}"))
    }

    fn spawn(&self, node: usize, life: usize) -> Result<Process> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "node"]).arg(self.folder.path().join("workload.toml"));
        command.args([
            format!("--index={node}"),
            format!("--life={life}"),
            format!("--origin={}", self.clock.origin()),
            format!("--hosts={}", self.hosts),
        ]);
        command.arg("--data").arg(self.data_folder(node)).arg("--folder").arg(self.folder.path());
        if let Some(history) = self.options.history {
            command.arg("--history").arg(std::path::absolute(history)?);
        }
        command.args(self.options.rig.arguments());
        // Its own group keeps Ctrl-C for the supervisor, which then cleans up.
        command.stdin(self.record_files[node].try_clone()?).stdout(Stdio::null()).process_group(0);
        self.network.attach(node, &mut command);
        if let Some(cores) = self.options.cores.get(node) {
            let mut only = CpuSet::new();
            cores.iter().for_each(|&core| only.set(core));
            // SAFETY: the closure makes one system call and neither allocates nor locks.
            unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &only)?)) };
        }
        // SAFETY: the closure makes one system call and neither allocates nor locks.
        unsafe {
            command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?))
        };
        Ok(Process { child: command.spawn()?, state: State::Running, life })
    }

    pub fn start_clock(&self, origin: Nanos) {
        self.clock.set_origin(origin);
        self.records.iter().for_each(|records| records.board.origin.store(origin, Relaxed));
    }

    /// Waits until `done` or `deadline`. Fails if a node dies by itself, or the user interrupts.
    pub fn wait(&mut self, deadline: Nanos, done: impl Fn(&Self) -> bool) -> Result<()> {
        loop {
            ensure!(!self.interrupted.load(Relaxed), "interrupted");
            for (node, process) in self.processes.iter_mut().enumerate() {
                if process.state != State::Killed
                    && let Some(status) = process.child.try_wait()?
                {
                    bail!("node {node} stopped by itself, with {status}");
                }
            }
            if self.clock.now() >= deadline || done(self) {
                return Ok(());
            }
            nap(self.clock.now(), deadline);
        }
    }

    /// Fails if a node has seen a promise broken so far.
    pub fn check_promises(&self) -> Result<()> {
        let mut notes = self.records.iter().flat_map(|records| records.board.violation_notes.read());
        notes.next().map_or(Ok(()), |note| bail!("a promise was broken: {note}"))
    }

    /// Those of all the nodes so far.
    pub fn latencies(&self, latency: Latency) -> Histogram {
        let mut all = Histogram::default();
        self.records
            .iter()
            .for_each(|records| all.merge(&records.board.latencies[latency as usize].snapshot()));
        all
    }

    fn signal(&mut self, node: usize, signal: Signal, state: State) -> Result<()> {
        rustix::process::kill_process(Pid::from_child(&self.processes[node].child), signal)?;
        self.processes[node].state = state;
        Ok(())
    }

    pub fn kill(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::KILL, State::Killed)
    }

    pub fn terminate(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::TERM, State::Killed)
    }

    pub fn pause(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::STOP, State::Paused)
    }

    pub fn resume(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::CONT, State::Running)
    }

    /// Waits for a killed node to be gone, lets `prepare` change its data, and starts it again.
    pub fn restart(
        &mut self,
        node: usize,
        prepare: impl FnOnce(PathBuf) -> std::io::Result<()>,
    ) -> Result<()> {
        self.processes[node].child.wait()?;
        prepare(self.data_folder(node))?;
        self.processes[node] = self.spawn(node, self.processes[node].life + 1)?;
        Ok(())
    }

    /// Runs `action` while the node's process is held still.
    pub fn frozen<T>(&mut self, node: usize, action: impl FnOnce() -> T) -> Result<T> {
        if self.processes[node].state != State::Running {
            return Ok(action());
        }
        self.pause(node)?;
        let pid = WaitId::Pid(Pid::from_child(&self.processes[node].child));
        rustix::process::waitid(pid, WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        let result = action();
        self.resume(node)?;
        Ok(result)
    }

    pub fn stop(&mut self) -> Result<()> {
        // All at once, so that none lives to see the others go.
        self.processes.iter_mut().try_for_each(|process| process.child.kill())?;
        self.processes.clear();
        Ok(())
    }
}
