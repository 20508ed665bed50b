//! The processes of a microbenchmark: starting them, pinning them and reading their costs.

use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use grano::{Node, NodeBuilder, Peer, Ref};
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::CpuSet;

use super::meter::{Caller, Laps, Loops};
use super::objects::{Agent, Object, Sink};

pub const LOOPBACK: &str = "127.0.0.1:0";

/// Which cores the parties run on.
pub struct Cores {
    /// Alice's, Carol's and Bob's.
    named: [Vec<usize>; 3],
    allowed: Vec<usize>,
}

impl Cores {
    /// A named party has `each` cores, counting up from its own.
    pub fn from_environment(each: usize) -> Result<Self> {
        let set = rustix::thread::sched_getaffinity(None)?;
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect();
        let named: [usize; 3] = match std::env::var("CORES") {
            Ok(text) => (text.split(',').map(|core| core.trim().parse().ok()).collect::<Option<Vec<_>>>())
                .and_then(|cores| cores.try_into().ok())
                .with_context(|| format!("CORES must be three core numbers, such as 2,4,6, not {text:?}"))?,
            // Neighbouring numbers are often two threads of one core.
            Err(_) if allowed.len() > 6 => [2, 4, 6].map(|index| allowed[index]),
            Err(_) => [0, 1, 2].map(|index| allowed[index % allowed.len()]),
        };
        let with_next = |core| [core].into_iter().chain(allowed.iter().copied().find(|&next| next > core));
        let named = named.map(|core| with_next(core).take(each).collect());
        Ok(Self { named, allowed })
    }

    pub fn alice(&self) -> &[usize] {
        &self.named[0]
    }

    pub fn carol(&self) -> &[usize] {
        &self.named[1]
    }

    /// The host's cores, and one core each for as many callers.
    pub fn for_crowd(&self, count: usize) -> Result<(&[usize], &[usize])> {
        let have = self.allowed.len();
        ensure!(
            count <= have / 2,
            "a host with {count} cores and its callers need twice that; there are {have}"
        );
        Ok((&self.allowed[..count], &self.allowed[have - count..]))
    }

    /// The host's cores, and all the others.
    pub fn split(&self, count: usize) -> Result<(&[usize], &[usize])> {
        let have = self.allowed.len();
        ensure!(count < have, "this case needs more than {count} cores; there are {have}");
        Ok(self.allowed.split_at(count))
    }
}

pub fn pin(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    rustix::thread::sched_setaffinity(None, &set)
        .with_context(|| format!("cannot run on cores {cores:?}; set CORES"))
}

/// A process whose costs can be read.
#[derive(Clone, Copy, grano::Data)]
pub struct Process(u32);

impl Process {
    pub fn this() -> Self {
        Self(std::process::id())
    }

    /// User plus kernel time of all its threads.
    pub fn cpu(&self) -> Result<Duration> {
        let (mut clock, mut time) = (0, libc::timespec::default());
        // SAFETY: both calls only write through the pointers to these locals.
        let read = unsafe {
            libc::clock_getcpuclockid(self.0 as libc::pid_t, &raw mut clock) == 0
                && libc::clock_gettime(clock, &raw mut time) == 0
        };
        ensure!(read, "process {} has ended", self.0);
        Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    pub fn resident_bytes(&self) -> Result<u64> {
        let rollup = std::fs::read_to_string(format!("/proc/{}/smaps_rollup", self.0))?;
        let kib = rollup.lines().find_map(|line| line.strip_prefix("Rss:")?.trim().strip_suffix(" kB"));
        Ok(kib.context("the kernel reports no resident size")?.parse::<u64>()? * 1024)
    }
}

/// Another node's process. It ends when this is dropped, or when this process dies.
pub struct Party {
    pub agent: Ref<Agent>,
    pub process: Process,
    child: Running,
}

impl Party {
    /// The command for a node with one worker for each of `cores`.
    pub fn command(cores: &[usize]) -> io::Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).args(cores.iter().map(|core| format!("--serve={core}")));
        // A party that is stopped would not notice its pipe closing.
        // SAFETY: the closure makes one system call and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(command)
    }

    pub async fn start(mut command: Command, alice: &Peer) -> Result<Self> {
        // A killed party cannot delete its own data folder.
        let folder = tempfile::tempdir()?;
        let child =
            command.env("TMPDIR", folder.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut child = Running(child, folder);
        let mut ticket = String::new();
        BufReader::new(child.0.stdout.take().expect("it was piped")).read_line(&mut ticket)?;
        ensure!(!ticket.is_empty(), "another party did not start");
        let agent = alice.open::<Agent>(&ticket.trim().parse()?).await?;
        Ok(Self { agent, process: Process(child.0.id()), child })
    }

    pub fn kill(&mut self) -> io::Result<()> {
        self.child.0.kill()
    }
}

struct Running(Child, #[expect(dead_code, reason = "deleted on drop")] tempfile::TempDir);

impl Drop for Running {
    fn drop(&mut self) {
        // These fail only if it has already ended.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Alice's node, from which the other parties are started.
pub struct Stage {
    pub node: Node,
    pub alice: Peer,
    pub cores: Cores,
    caller: Caller,
}

impl Stage {
    pub async fn new(cores: Cores, caller: Caller) -> Result<Self> {
        let node = start_node(Node::builder().temporary(), cores.alice().len(), LOOPBACK).await?;
        Ok(Self { alice: node.peer("alice").await?, node, cores, caller })
    }

    /// Starts loops in this process.
    pub fn loops<F>(&self, count: usize, weight: u64, body: impl FnMut(usize, Laps) -> F) -> Loops
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        Loops::start_as(self.caller, &self.alice, count, weight, body)
    }

    pub async fn carol(&self) -> Result<Party> {
        self.start(self.cores.carol()).await
    }

    pub async fn bob(&self) -> Result<Party> {
        self.start(&self.cores.named[2]).await
    }

    pub async fn start(&self, cores: &[usize]) -> Result<Party> {
        Party::start(Party::command(cores)?, &self.alice).await
    }

    pub async fn close(self) {
        self.node.shutdown().await;
    }
}

async fn start_node(builder: NodeBuilder, threads: usize, address: &str) -> Result<Node> {
    let builder = builder.threads(threads).saved::<Sink>().restore(|_: &str| Ok(Object::new()));
    Ok(builder.listen(address).await?)
}

/// Prints a ticket to this party's agent, and serves until Alice's end of the pipe closes.
pub async fn serve(builder: NodeBuilder, threads: usize, address: &str) -> Result<()> {
    let node = start_node(builder, threads, address).await?;
    let peer = node.peer("party").await?;
    let agent = peer.host(Agent::new(node.clone(), peer.clone()));
    println!("{}", peer.mint_for(&agent, "agent").outright().await?.ticket());
    tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink())).await??;
    node.shutdown().await;
    Ok(())
}
