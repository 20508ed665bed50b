//! What a program adds to its nodes besides objects: its settings, its own work and its metrics.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use grano::{Fallible, Node};
use prometheus_client::registry::Registry;
use tokio::task::JoinSet;

use crate::config::NodeConfig;
use crate::failure::{Exit, Failure, Outcome};

type Apply = Box<dyn FnOnce(toml::Table) -> Fallible<()> + Send + Sync>;
type Work = Box<dyn Fn(Node) -> BoxFuture<'static, Fallible<()>> + Send + Sync>;

pub(crate) struct Settings {
    /// Whether a table is of their type. Unlike `apply`, it can run beside a live node.
    pub fit: fn(toml::Table) -> Fallible<()>,
    pub apply: Apply,
}

#[derive(Default)]
pub(crate) struct Hooks {
    pub settings: Option<Settings>,
    pub work: Vec<Work>,
    pub metrics: Arc<Registry>,
}

impl Hooks {
    pub(crate) fn apply_settings(&mut self, config: &NodeConfig) -> Outcome {
        self.check_settings(config)?;
        let applied = self.settings.take().map_or(Ok(()), |it| (it.apply)(config.app.clone()));
        applied.map_err(|problem| config.wrong_for_app(problem))
    }

    pub(crate) fn check_settings(&self, config: &NodeConfig) -> Outcome {
        match &self.settings {
            Some(it) => (it.fit)(config.app.clone()).map_err(|problem| config.wrong_for_app(problem)),
            None if config.app.is_empty() => Ok(()),
            None => Err(config.wrong_for_app("this program has no settings of its own")),
        }
    }

    /// Returns only if some of the work fails. It is in tasks, so that a panic too lets the node hand over.
    pub(crate) async fn work(&self, node: &Node) -> Failure {
        let mut tasks = JoinSet::from_iter(self.work.iter().map(|work| work(node.clone())));
        while let Some(ending) = tasks.join_next().await {
            if let Err(error) = ending.unwrap_or_else(|panic| Err(panic.into())) {
                return Failure::new(
                    Exit::Failed,
                    format_args!("the program's own work has failed: {error}"),
                );
            }
        }
        std::future::pending().await
    }
}
