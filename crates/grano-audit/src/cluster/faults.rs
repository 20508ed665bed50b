//! Starting node processes, and making them fail.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::network::Network;
use crate::node::{SPEC_VARIABLE, Spec};
use crate::record::{Event, Fault, log, now};

pub struct Member {
    spec: Spec,
    child: Child,
    network: Arc<Network>,
}

fn spawn(spec: &Spec, network: &Network) -> Result<Child> {
    let log = spec.folder.0.join(format!("{}.{}.log", spec.process.node, spec.process.life));
    let mut pids = network.pids.lock();
    let child = Command::new(std::env::current_exe()?)
        .env(SPEC_VARIABLE, serde_json::to_string(spec)?)
        .stderr(fs::File::create(log)?)
        .kill_on_drop(true)
        .spawn()?;
    pids[spec.process.node] = child.id().context("a new process has an id")?;
    Ok(child)
}

async fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(Command::new("cp").arg("-aT").args([from, to]).status().await?.success(), "cp failed");
    Ok(())
}

impl Member {
    pub fn start(spec: Spec, network: Arc<Network>) -> Result<Self> {
        Ok(Self { child: spawn(&spec, &network)?, spec, network })
    }

    pub fn is_ready(&self) -> bool {
        self.spec.folder.ready(self.spec.process).exists()
    }

    /// Fails if the process has exited by itself.
    pub fn expect_running(&mut self) -> Result<()> {
        let exit = self.child.try_wait()?;
        ensure!(exit.is_none(), "{:?} ended by itself: {exit:?}", self.spec.process);
        Ok(())
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has exited")?;
        Ok(kill_process(pid, signal)?)
    }

    /// Takes the copy of the data folder that [`Fault::OldDisk`] puts back.
    pub async fn copy_disk(&self) -> Result<()> {
        let data = self.spec.folder.data(self.spec.process.node);
        let from = now();
        self.signal(Signal::STOP)?;
        sleep(Duration::from_millis(100)).await;
        copy(&data, &data.with_extension("old")).await?;
        log(Event::Fault { process: self.spec.process, fault: Fault::Pause, from });
        self.signal(Signal::CONT)
    }

    pub async fn suffer(&mut self, fault: Fault, length: Duration) -> Result<()> {
        self.expect_running()?;
        // A process that has yet to listen would die of the signal.
        while fault == Fault::DearPackets && self.network.address(self.spec.process.node).is_none() {
            sleep(Duration::from_millis(100)).await;
            self.expect_running()?;
        }
        let (process, from) = (self.spec.process, now());
        let (me, others) = (process.node, (0..self.spec.relays.len()).filter(|&node| node != process.node));
        let ahead = |step| (me + step) % self.spec.relays.len();
        let both_ways = |other| [(me, other), (other, me)];
        let cuts: Vec<_> = match fault {
            Fault::Isolate => others.flat_map(both_ways).collect(),
            Fault::Mute => others.map(|other| (me, other)).collect(),
            Fault::CutFrom(step) => both_ways(ahead(step)).into(),
            Fault::CutFromKeepers => [ahead(1), ahead(2)].map(both_ways).concat(),
            _ => Vec::new(),
        };
        self.network.cut(&cuts);
        match fault {
            Fault::Pause => self.signal(Signal::STOP)?,
            Fault::DearPackets => self.signal(Signal::USR1)?,
            Fault::Reset => self.network.reset(me),
            _ if fault.ends_process() => {
                self.end(fault).await.inspect_err(|_| log(Event::Fault { process, fault, from }))?
            }
            _ => {}
        }
        sleep(length).await;
        log(Event::Fault { process, fault, from });
        self.network.heal(&cuts);
        if fault == Fault::Pause {
            self.signal(Signal::CONT)?;
        } else if fault == Fault::DearPackets {
            self.signal(Signal::USR2)?;
        } else if fault.ends_process() {
            self.spec.process.life += 1;
            self.child = spawn(&self.spec, &self.network)?;
        }
        Ok(())
    }

    async fn end(&mut self, fault: Fault) -> Result<()> {
        self.signal(if fault == Fault::Stop { Signal::TERM } else { Signal::KILL })?;
        let exit = timeout(Duration::from_secs(60), self.child.wait()).await;
        let exit = exit.with_context(|| format!("{:?} did not stop", self.spec.process))??;
        ensure!(fault != Fault::Stop || exit.success(), "{:?} stopped badly: {exit}", self.spec.process);
        self.network.forget_address(self.spec.process.node);
        let data = self.spec.folder.data(self.spec.process.node);
        if matches!(fault, Fault::OldDisk | Fault::EmptyDisk | Fault::Restore) {
            fs::remove_dir_all(&data)?;
            // It was on the same disk.
            fs::remove_file(data.with_extension("data.witness"))?;
        }
        if fault == Fault::OldDisk {
            copy(&data.with_extension("old"), &data).await?;
        } else if fault == Fault::Restore {
            let backup = self.spec.folder.backup();
            tokio::task::spawn_blocking(|| grano::restore_backup(backup, data, grano::Purpose::Live))
                .await??;
        }
        Ok(())
    }
}
