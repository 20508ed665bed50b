//! A program with settings, start-up work and a metric of its own. Its `grano.toml` needs `app = { tenant = "carol" }`.

use std::sync::{LazyLock, OnceLock};

use grano::{Fallible, Log, Node, Stream};
use grano_cli::prometheus_client::metrics::counter::Counter;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    tenant: String,
}

static SETTINGS: OnceLock<Settings> = OnceLock::new();
static SIGNATURES: LazyLock<Counter> = LazyLock::new(Counter::default);

#[derive(Default, grano::Data)]
struct Guestbook {
    names: Log<String>,
}

#[grano::object]
impl Guestbook {
    pub fn sign(&mut self, name: String) -> u64 {
        SIGNATURES.inc();
        self.names.push(name)
    }

    pub fn follow(&self, after: u64) -> Stream<(u64, String)> {
        self.names.follow(after)
    }
}

fn keep(settings: Settings) -> Fallible<()> {
    SETTINGS.get_or_init(|| settings);
    Ok(())
}

/// Sees that the tenant exists, and has a guestbook.
async fn furnish(node: Node) -> Fallible<()> {
    let tenant = node.peer(&SETTINGS.wait().tenant).await?;
    if tenant.saved_objects().await?.is_empty() {
        tenant.create("hall", Guestbook::default()).await?;
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    let app = grano_cli::App::new().saved::<Guestbook>("guestbook").settings(keep).on_start(furnish);
    app.metric("guestbook_signatures", "Names signed", SIGNATURES.clone()).run()
}
