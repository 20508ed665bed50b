//! Carrying records between machines: copies to witnesses during the run, and claims after it.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use futures_util::StreamExt;
use parking_lot::Mutex;

use super::Run;
use super::tokens::token_log_path;
use crate::check::inbox_path;
use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::files::{open_in_place, open_to_append};
use crate::plan::Plan;
use crate::summary::Summary;

const CHUNK: u64 = 1 << 20;
pub const SUMMARY_EXTENSION: &str = "summary";

#[derive(Clone, Copy, grano::Data)]
pub enum Parcel {
    Tokens,
    /// With the bound on the sender's clock error.
    Claims(Nanos),
    /// The sender's verdicts so far, whole.
    Summary,
}

/// The points after the load at which the machines wait for one another.
#[derive(Clone, Copy, PartialEq, Eq, Hash, grano::Data)]
pub enum Stage {
    Released,
    Drained,
    ClaimsSent,
    Judged,
}

pub struct Post {
    plan: &'static Plan,
    pub folder: PathBuf,
    out: PathBuf,
    index: usize,
    reached: Mutex<HashMap<Stage, HashSet<usize>>>,
    survivors: usize,
    worst_clock_error: AtomicI64,
}

static POST: OnceLock<Post> = OnceLock::new();

pub fn post() -> Result<&'static Post> {
    POST.get().context("this node does not have a machine to itself")
}

fn read_chunk(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (open_in_place(path)?, Vec::new());
    file.seek(SeekFrom::Start(offset))?;
    file.take(CHUNK).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Sends the rest of a file from `offset`, which follows what the other machine has stored.
async fn send_file(run: &Run, to: usize, parcel: Parcel, path: &Path, offset: &mut u64) -> Result<()> {
    loop {
        let bytes = read_chunk(path, *offset)?;
        if bytes.is_empty() {
            return Ok(());
        }
        run.harness.of(to).store(run.index, parcel, *offset, &bytes).await?;
        *offset += bytes.len() as u64;
    }
}

impl Post {
    pub fn install(plan: &'static Plan, folder: PathBuf, out: PathBuf, index: usize) -> &'static Self {
        let survivors = plan.survivors().count();
        POST.get_or_init(|| Self {
            plan,
            folder,
            out,
            index,
            reached: Mutex::default(),
            survivors,
            worst_clock_error: 0.into(),
        })
    }

    pub fn store(&self, sender: usize, parcel: Parcel, offset: u64, bytes: &[u8]) -> Result<()> {
        let path = match parcel {
            Parcel::Summary => return self.leave_summary(sender, bytes),
            Parcel::Tokens => token_log_path(&self.folder, sender),
            Parcel::Claims(clock_error) => {
                self.worst_clock_error.fetch_max(clock_error, Relaxed);
                inbox_path(&self.folder, self.index, sender)
            }
        };
        Ok(open_in_place(&path)?.write_all_at(bytes, offset)?)
    }

    pub fn worst_clock_error(&self) -> Nanos {
        self.worst_clock_error.load(Relaxed)
    }

    pub fn tokens_of(&self, owner: usize, offset: u64) -> io::Result<Vec<u8>> {
        read_chunk(&token_log_path(&self.folder, owner), offset)
    }

    pub fn reached(&self, node: usize, stage: Stage) -> bool {
        let mut reached = self.reached.lock();
        let nodes = reached.entry(stage).or_default();
        nodes.extend(Some(node).filter(|&node| !self.plan.workload.loses(node)));
        nodes.len() >= self.survivors
    }

    /// Replaces the summary of those records, in one step.
    pub fn leave_summary(&self, node: usize, bytes: &[u8]) -> Result<()> {
        let name = format!("node-{node}-{:016x}.{SUMMARY_EXTENSION}", Summary::decode(bytes)?.records_id);
        let draft = self.out.join(format!("{name}.part"));
        File::create(&draft)?.write_all(bytes)?;
        Ok(fs::rename(draft, self.out.join(name))?)
    }

    /// Waits for every surviving machine to reach `stage`, and says whether they did by `deadline`.
    pub async fn meet(&self, run: &Run, stage: Stage, deadline: Nanos) -> bool {
        let root = super::clock_sync::root(self.plan);
        let pause = (self.survivors as Nanos * MILLISECOND).clamp(100 * MILLISECOND, SECOND);
        loop {
            if run.harness.of(root).reached(self.index, stage).await.unwrap_or(false) {
                return true;
            }
            if run.now() >= deadline {
                return false;
            }
            run.sleep(pause).await;
        }
    }

    pub async fn send_claims(&self, run: &Run, hosts: Vec<usize>, deadline: Nanos) {
        let parcel = Parcel::Claims(run.clock_error());
        let send = |host| async move {
            let (path, mut offset) = (inbox_path(&self.folder, host, self.index), 0);
            while let Err(error) = send_file(run, host, parcel, &path, &mut offset).await {
                if run.now() >= deadline {
                    return run.records.flaw(|| format!("its claims did not reach node {host}: {error}"));
                }
                run.sleep(SECOND).await;
            }
        };
        let is_lost = |node| self.plan.workload.loses(node);
        let others =
            hosts.into_iter().filter(|&host| host != self.index && !is_lost(host) && !is_lost(self.index));
        futures_util::stream::iter(others).for_each_concurrent(64, send).await;
    }

    /// The machine that keeps this one's copies, if a fault may take this one's disk.
    fn witness(&self) -> Option<usize> {
        let workload = &self.plan.workload;
        let killed =
            workload.faults.iter().any(|fault| fault.kind.kills() && fault.nodes.contains(&self.index));
        self.plan.witness_of(self.index).filter(|_| killed || workload.loses(self.index))
    }

    pub async fn fetch_own_tokens(&self, run: &Run) -> Result<()> {
        let Some(witness) = self.witness() else { return Ok(()) };
        let mut file = open_to_append(&token_log_path(&self.folder, self.index))?;
        loop {
            let bytes = run.harness.of(witness).tokens_of(self.index, file.metadata()?.len()).await?;
            if bytes.is_empty() {
                return Ok(());
            }
            file.write_all(&bytes)?;
        }
    }

    /// Keeps the witness's copies of the token lists and the verdicts fresh.
    pub fn start_copying(&'static self, run: &'static Run) {
        let Some(witness) = self.witness() else { return };
        run.tokens.copied.store(0, Relaxed);
        tokio::spawn(async move {
            let (path, mut offset) = (token_log_path(&self.folder, self.index), 0);
            loop {
                // What does not get through now is sent next time.
                _ = send_file(run, witness, Parcel::Tokens, &path, &mut offset).await;
                run.tokens.copied.store(offset, Relaxed);
                run.sleep(100 * MILLISECOND).await;
            }
        });
        tokio::spawn(async move {
            while let Some(bytes) =
                run.must("summarising", Summary::of(run.plan, run.records, false).encode())
            {
                _ = run.harness.of(witness).store(self.index, Parcel::Summary, 0u64, bytes).await;
                run.sleep(SECOND).await;
            }
        });
    }
}
