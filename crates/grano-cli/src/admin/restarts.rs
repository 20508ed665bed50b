//! A node restarts for its fleet's operator only while the other members of its ledgers can stand in.
//!
//! It says that it is about to, and then asks those. So of two that are told at once, at least one sees the other.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::host::Host;
use super::questions::Question;
use crate::failure::{Exit, Failure, Outcome};
use crate::monitor::NodeReport;
use crate::output::short;
use crate::restart::{self, Restart};

/// A node tries its program out first.
const FOR_RESTART: Duration = Duration::from_secs(40);

/// Why a node cannot be spared.
#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Hindrance {
    pub why: String,
    /// Whether it is worth asking again soon.
    pub may_pass: bool,
}

impl Host {
    pub(super) async fn restart_node(&self, node: &str, run: String) -> Outcome<Option<Hindrance>> {
        self.ask(self.fleet_node(node)?, &Question::Restart { run }, FOR_RESTART).await.map_err(|error| {
            Failure::new(if error.is_broken() { Exit::OutcomeUnknown } else { Exit::Failed }, error.message())
        })
    }

    pub(super) async fn restart_if_spared(&self, run: &str) -> Outcome<Option<Hindrance>> {
        if run != self.monitor.run {
            return Ok(None);
        } else if let Some(hindrance) = self.hindrance().await? {
            return Ok(Some(hindrance));
        }
        restart::try_program(&self.node, &self.config).await?;
        if self.monitor.restarting.swap(true, SeqCst) {
            return Ok(Some(Hindrance { why: "another command is restarting it".into(), may_pass: true }));
        }
        let hindrance = self.hindrance().await;
        if matches!(hindrance, Ok(None)) {
            tracing::info!("restarting, as the fleet's operator asks");
            // It fails only if the node is already stopping.
            let _ = self.restart.try_send(Restart::Program);
        } else {
            self.monitor.restarting.store(false, SeqCst);
        }
        hindrance
    }

    async fn hindrance(&self) -> Outcome<Option<Hindrance>> {
        let (own, key) = (self.monitor.summary(false), self.node.key().to_string());
        let mut nodes = self.survey(&own.partners, false).await?;
        if let Some(stranger) = own.partners.iter().find(|key| nodes.iter().all(|it| it.key != **key)) {
            let why = format!("{} is not in the fleet, so nobody can say if it is ready", short(stranger));
            return Ok(Some(Hindrance { why, may_pass: false }));
        }
        let not_ready = nodes.iter().find_map(|other| {
            let why = match &other.summary {
                Some(it) if it.is_restarting => "it is restarting",
                // A release that neither can serve with must be taken back from one of them first.
                Some(it) if it.is_unfit && own.is_unfit => return None,
                _ => other.trouble()?,
            };
            Some(format!("it shares a ledger with {}, which is not ready: {why}", short(&other.key)))
        });
        let trouble =
            own.trouble.as_ref().filter(|_| !own.is_unfit).map(|why| format!("it is not ready: {why}"));
        let (may_pass, members) = (
            nodes.iter().all(|it| it.summary.is_some()),
            [&own.partners[..], std::slice::from_ref(&key)].concat(),
        );
        nodes.push(NodeReport { key, summary: Some(own), ..Default::default() });
        // One that has forgotten a ledger, or is cut off from it, may take itself for ready.
        let behind = nodes.iter().find_map(|leader| {
            let absent = leader.summary.as_ref()?.absent.iter().find(|key| members.contains(key))?;
            Some(format!("{} lacks the writes of {}", short(absent), short(&leader.key)))
        });
        let reasons = Vec::from_iter([not_ready.or(trouble), behind].into_iter().flatten());
        Ok((!reasons.is_empty()).then(|| Hindrance { why: reasons.join("; "), may_pass }))
    }
}
