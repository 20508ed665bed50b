//! `grano bench micro bystander`: how long other tenants' calls wait while a node is put under stress.
//!
//! Carol is the host. Bob is its client, and runs the stress. Alice does nothing but make the timed calls.

mod scene;
mod stresses;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use futures_util::future::BoxFuture;
use grano::{Node, NodeBuilder, Quotas};
pub use scene::{Brief, Outcome, perform};
use scene::{Scene, Window};
use serde_json::{Value, json};
use stresses::STRESSES;

use super::Args;
use super::desk::{Desk, add_tenant};
use super::meter::rounded;
use super::party::Stage;
use super::pulse::{Pulse, Waits};
use crate::clock::{duration, monotonic, to_seconds};

const CALL_GAP: Duration = Duration::from_millis(1);
/// A call that is still open when the stress is over has this long to end, which is more than a break takes.
const PATIENCE: Duration = Duration::from_secs(30);

/// Where a bystander's calls go.
#[derive(Clone, Copy, Debug)]
enum Route {
    /// To an idle tenant of the host.
    Host,
    /// To another object of the tenant under stress.
    Tenant,
    /// To an idle tenant of the client.
    Client,
    /// Through that tenant to the host's, over the link that the stress uses.
    Link,
}

#[derive(Debug)]
pub struct Stress {
    name: &'static str,
    about: &'static str,
    size: usize,
    routes: &'static [Route],
    /// Whether the size is also each peer's quota of open calls.
    fills_quota: bool,
    /// Fails unless the stress ends rightly.
    run: for<'a> fn(&'a Scene) -> BoxFuture<'a, Result<()>>,
}

impl Stress {
    pub fn parser() -> impl TypedValueParser<Value = &'static Self> {
        let value = |it: &Self| PossibleValue::new(it.name).help(format!("{} ({})", it.about, it.size));
        PossibleValuesParser::new(STRESSES.iter().map(value)).try_map(|name| Self::named(&name))
    }

    fn named(name: &str) -> Result<&'static Self> {
        STRESSES.iter().find(|stress| stress.name == name).context("no such stress")
    }

    /// The settings of Bob's and Carol's nodes.
    pub fn builder(&self, args: &Args) -> NodeBuilder {
        let mut quotas = Quotas::default();
        if self.fills_quota {
            quotas.questions = args.size_or(self.size);
        }
        Node::builder().quotas(quotas)
    }
}

pub async fn measure(stage: &Stage, args: &Args) -> Result<Value> {
    let stress = args.stress.context("`bystander` needs --stress")?;
    let (carol, bob, size) = (stage.carol().await?, stage.bob().await?, args.size_or(stress.size));
    let tenant = carol.agent.add_tenant("stressed").await?;
    let (at_host, at_client) = (carol.agent.add_tenant("idle").await?, bob.agent.add_tenant("idle").await?);
    let mut pulses = Vec::new();
    for route in stress.routes {
        let desk = |ticket| stage.alice.open::<Desk>(ticket);
        let object = match route {
            Route::Host => desk(&at_host).object(),
            Route::Tenant => desk(&tenant).object(),
            Route::Client => desk(&at_client).object(),
            Route::Link => desk(&at_client).relay(&at_host),
        };
        pulses.push(Pulse::start(&stage.alice, object.await?, CALL_GAP));
    }

    let (name, healthy) = (stress.name.into(), add_tenant(&stage.node, "healthy").await?);
    let (brief, began) = (Brief { name, size, tenant, healthy, host: carol.process }, monotonic());
    let Outcome { window, failure } =
        match tokio::time::timeout(Duration::from_secs(args.seconds()), bob.agent.perform(brief)).await {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(error)) => {
                Outcome { window: None, failure: Some(format!("the client was lost: {error}")) }
            }
            Err(_) => Outcome { window: None, failure: Some(format!("it took over {} s", args.seconds())) },
        };
    // A stress that gave no times is timed as a whole.
    let Window { start, end, busy } = window.unwrap_or(Window { start: began, end: monotonic(), busy: None });
    let [from, to] = [start, end].map(|time| Instant::now() - duration(monotonic() - time));
    while !pulses.iter().all(|pulse| pulse.has_ended_through(to)) && to.elapsed() < PATIENCE {
        tokio::time::sleep(10 * CALL_GAP).await;
    }

    let mut figures = json!({
        "stress": stress.name,
        "size": size,
        "ended_rightly": failure.is_none(),
        "failure": failure,
        "timed_s": rounded(to_seconds(end - start)),
        "busy": busy.map(|busy| busy.map(rounded)),
        "bystander": Waits::of(&pulses, from, to).context("the bystander made no call")?,
    });
    for (route, pulse) in stress.routes.iter().zip(&pulses) {
        figures["routes"][format!("{route:?}").to_lowercase()] = json!(Waits::of([pulse], from, to));
    }
    Ok(figures)
}
