//! The `grano` command with the further kinds of object that the scripts need.

mod account;
mod board;

use std::time::Duration;

use grano::{Error, Peer, Result};

/// It takes its time.
struct Probe {
    naps: u32,
}

#[grano::object]
impl Probe {
    /// Takes as many seconds as the key says.
    async fn restore(_: Peer, key: String) -> Result<Self> {
        tokio::time::sleep(Duration::from_secs(key.parse().map_err(Error::failed)?)).await;
        Ok(Self { naps: 0 })
    }

    /// Holds the object for a while. Returns how many naps came before.
    pub async fn nap(&mut self, seconds: u64) -> u32 {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        self.naps += 1;
        self.naps - 1
    }
}

fn main() -> std::process::ExitCode {
    let app =
        grano_cli::App::new().restored("probe", Probe::restore).restored("board", board::Board::restore);
    app.saved::<account::Account>("account").allow_saved_refs("account").run()
}
