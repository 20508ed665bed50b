//! A program with all the standard commands.

use std::collections::HashSet;
use std::process::ExitCode;
use std::sync::Arc;

use futures_util::FutureExt;
use grano::{Fallible, Node, Object, Peer, Savable};
use prometheus_client::registry::Metric;
use serde::de::DeserializeOwned;

use crate::args::Arguments;
use crate::failure::Exit;
use crate::hooks::Hooks;
use crate::kinds::{Kind, Kinds};
use crate::output::{self, Output};

/// The `grano` command, with the kinds of object that its nodes can host.
///
/// Two kinds cannot share a name, nor can their types, because the ledger knows a type by its name alone.
/// Such a program refuses to run.
#[must_use]
pub struct App {
    /// Or the first mistake in setting them up.
    kinds: Result<Kinds, String>,
    hooks: Hooks,
    metric_names: HashSet<String>,
}

impl Default for App {
    fn default() -> Self {
        Self::new()
    }
}

impl App {
    /// Starts with the [stock](crate::stock) objects.
    pub fn new() -> Self {
        let relay = Kind::stateless::<grano::Relay>(grano::NodeBuilder::serve_relays);
        crate::stock::register(Self {
            kinds: Ok(Kinds::default()),
            hooks: Hooks::default(),
            metric_names: HashSet::new(),
        })
        .change(|kinds| kinds.insert("relay", relay))
    }

    /// Adds a kind of object that keeps its state in the ledger. `object create` starts one from its default.
    pub fn saved<T>(self, kind: &'static str) -> Self
    where
        T: Savable + Default,
    {
        self.change(|kinds| kinds.insert(kind, Kind::saved::<T>()))
    }

    /// Adds a kind of object that `restore` builds, from its tenant and its name, when a ticket is opened.
    /// `ticket mint` calls it too, so that there is no ticket for a name that it rejects.
    pub fn restored<T, Restoring>(self, kind: &'static str, restore: fn(Peer, String) -> Restoring) -> Self
    where
        T: Object,
        Restoring: Future<Output = grano::Result<T>> + Send + 'static,
    {
        self.change(|kinds| kinds.insert(kind, Kind::restored(restore)))
    }

    /// Lets holders [save](grano::Ref::save) their references to a kind that has been added, as a share's `link` does.
    pub fn allow_saved_refs(self, kind: &str) -> Self {
        self.change(|kinds| kinds.choose(kind, "allowing saved references to it", |it| it.allow_saved_refs))
    }

    /// Has references to a kind that has been added [follow](grano::NodeBuilder::follows) a planned restart or move.
    pub fn follows(self, kind: &str) -> Self {
        self.change(|kinds| kinds.choose(kind, "having its references follow", |it| it.follows))
    }

    /// Has them [break](grano::NodeBuilder::breaks_at_moves) instead.
    pub fn breaks_at_moves(self, kind: &str) -> Self {
        self.change(|kinds| {
            kinds.choose(kind, "having its references break at moves", |it| it.breaks_at_moves)
        })
    }

    /// [Shows](grano::NodeBuilder::show_holders) who holds a kind's tickets to the tenants whose objects it keeps.
    pub fn show_holders(self, kind: &str) -> Self {
        self.change(|kinds| kinds.choose(kind, "showing its holders", |it| it.show_holders))
    }

    /// Says that the facet `F` [leads to](grano::NodeBuilder::facet_of) the `T` that it is named after.
    pub fn facet_of<F: Object, T: Object>(self) -> Self {
        let declare = grano::NodeBuilder::facet_of::<F::Interface, T::Interface>;
        self.change(|kinds| kinds.choose_for::<F>("saying what it is a facet of", declare))
    }

    /// Takes a stock kind out, so that one of yours can have its name or its type's name.
    ///
    /// Tickets and saved objects that were made with that type's name then belong to your type.
    pub fn without(self, kind: &str) -> Self {
        self.change(|kinds| kinds.remove(kind))
    }

    /// Gives `apply` the `[app]` table of a node's configuration, once, before the node starts. An absent table is empty.
    ///
    /// The node refuses to start if the table is no `S`, or if `apply` fails.
    pub fn settings<S: DeserializeOwned>(
        mut self,
        apply: impl FnOnce(S) -> Fallible<()> + Send + Sync + 'static,
    ) -> Self {
        let earlier = self.hooks.settings.replace(crate::hooks::Settings {
            fit: |table| Ok(table.try_into::<S>().map(drop)?),
            apply: Box::new(|table| apply(table.try_into()?)),
        });
        self.change(|_| earlier.map_or(Ok(()), |_| Err("a program has only one type of `settings`".into())))
    }

    /// Runs `work` beside each node, from its start until it begins to stop. If that fails, the node stops.
    ///
    /// It runs again when the node restarts at a new address. For work that goes with a tenant, follow [`Node::peer_events`].
    pub fn on_start<Work>(mut self, work: impl Fn(Node) -> Work + Send + Sync + 'static) -> Self
    where
        Work: Future<Output = Fallible<()>> + Send + 'static,
    {
        self.hooks.work.push(Box::new(move |node| work(node).boxed()));
        self
    }

    /// Adds a metric to each node's `/metrics` page. Keep a clone of it, to count with. A counter gains the suffix `_total`.
    ///
    /// Prometheus drops a whole page for one bad name, so a program that has one refuses to run.
    pub fn metric(mut self, name: &str, help: &str, metric: impl Metric) -> Self {
        let is_word = name.starts_with(|it: char| !it.is_ascii_digit())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        if !is_word
            || name.starts_with("grano_")
            || name.ends_with("_total")
            || !self.metric_names.insert(name.into())
        {
            let rule = "use letters, digits and `_`, with no digit or `grano_` first and no `_total` last, and each name once";
            return self.change(|_| Err(format!("a metric cannot be named {name:?}: {rule}")));
        }
        Arc::get_mut(&mut self.hooks.metrics).expect("no node runs yet").register(name, help, metric);
        self
    }

    fn change(self, change: impl FnOnce(&mut Kinds) -> Result<(), String>) -> Self {
        Self { kinds: self.kinds.and_then(|mut kinds| change(&mut kinds).map(|()| kinds)), ..self }
    }

    /// Runs the command that this process's arguments name.
    pub fn run(self) -> ExitCode {
        let kinds = match self.kinds {
            Ok(kinds) => kinds,
            Err(mistake) => {
                output::note(format_args!("grano: {mistake}"));
                return ExitCode::from(Exit::Config as u8);
            }
        };
        let parsed = Arguments::read();
        let Arguments { command, target, json } = match parsed {
            Ok(arguments) => arguments,
            Err(help) if !help.use_stderr() => help.exit(),
            Err(mistake) => {
                output::note(output::redact_arguments(mistake.to_string().trim_end()));
                return ExitCode::from(Exit::Usage as u8);
            }
        };
        let output = Output { json };
        let outcome = match command {
            #[cfg(feature = "bench")]
            crate::args::Command::Bench(command) => return grano_bench::run(command),
            command => tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()
                .map_err(Into::into)
                .and_then(|runtime| {
                    let outcome =
                        runtime.block_on(crate::commands::run(command, &target, kinds, self.hooks, output));
                    // A read of standard input cannot be cancelled, so don't wait for one.
                    runtime.shutdown_background();
                    outcome
                }),
        };
        match outcome {
            Ok(()) => ExitCode::SUCCESS,
            Err(failure) => {
                output.report(&failure);
                ExitCode::from(failure.exit as u8)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default, grano::Data)]
    struct Folder;

    #[grano::object]
    impl Folder {}

    #[test]
    fn a_metric_whose_name_would_spoil_the_page_is_refused() {
        let counter = <prometheus_client::metrics::counter::Counter>::default;
        let with = |name| App::new().metric("hits", "", counter()).metric(name, "", counter()).kinds;
        assert!(with("http2_hits").is_ok());
        for name in ["my-hits", "", "2nd", "hits", "grano_links", "hits_total"] {
            assert!(with(name).is_err_and(|it| it.contains(name)), "{name}");
        }
    }

    #[test]
    fn a_stock_kind_gives_up_its_names_only_when_asked() {
        let mistake = App::new().saved::<Folder>("tray").kinds.err().unwrap();
        assert!(mistake.contains(r#".without("folder")"#), "{mistake}");
        let kinds = App::new().without("folder").saved::<Folder>("folder").kinds.unwrap();
        assert!(kinds.storage("folder").is_ok());
        assert!(App::new().without("foldr").kinds.is_err());
    }
}
