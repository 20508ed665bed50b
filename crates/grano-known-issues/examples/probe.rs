//! The `grano` command with the further kinds of object that the scripts need.

use std::sync::Arc;
use std::time::Duration;

use grano::{Peer, Reply, Result};

type Name = String;

#[derive(Default)]
struct Probe {
    /// Each waiting poll holds a copy.
    polls: Arc<()>,
    naps: u32,
}

#[grano::object]
impl Probe {
    /// Takes as many seconds as the key says.
    async fn restore(_: Peer, key: String) -> Result<Self> {
        tokio::time::sleep(Duration::from_secs(key.parse().map_err(grano::Error::failed)?)).await;
        Ok(Self::default())
    }

    pub fn float(&self, value: f64) -> String {
        format!("{value:?}")
    }

    pub fn greet(&self, name: Name) -> String {
        format!("Hello, {name}")
    }

    /// Holds the object for a while. Returns how many naps came before.
    pub async fn nap(&mut self, seconds: u64) -> u32 {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        self.naps += 1;
        self.naps - 1
    }

    /// A long poll that is never answered.
    pub fn poll(&self) -> Reply<()> {
        let waiting = self.polls.clone();
        Reply::later(async move {
            let _waiting = waiting;
            std::future::pending().await
        })
    }

    pub fn polls(&self) -> usize {
        Arc::strong_count(&self.polls) - 1
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Pad;

#[grano::object]
impl Pad {}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().restored("probe", Probe::restore).saved::<Pad>("pad").run()
}
