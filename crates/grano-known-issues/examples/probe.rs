//! The `grano` command with a further kind of object, which takes its time.

use std::time::Duration;

use grano::{Peer, Ref, Result, Ticket};

struct Probe {
    naps: u32,
}

#[grano::object]
impl Probe {
    /// Takes as many seconds as the key says.
    async fn restore(_: Peer, key: String) -> Result<Self> {
        tokio::time::sleep(Duration::from_secs(key.parse().map_err(grano::Error::failed)?)).await;
        Ok(Self { naps: 0 })
    }

    /// Holds the object for a while. Returns how many naps came before.
    pub async fn nap(&mut self, seconds: u64) -> u32 {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        self.naps += 1;
        self.naps - 1
    }

    /// The probe behind a ticket, on whichever node.
    pub async fn open(&self, ticket: String) -> Result<Ref<Probe>> {
        Peer::current().expect("a method has a peer").open(&ticket.parse::<Ticket>()?).await
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().restored("probe", Probe::restore).run()
}
