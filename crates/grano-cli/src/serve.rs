//! `grano node`: one node, from its start to its hand-over.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write};
use std::net::ToSocketAddrs;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use grano::internals::redact;
use grano::{FleetChange, Node, NodeBuilder, Peer, SecretKey};
use grano_ocapn::Ocapn;
use grano_vat::untyped::Raw;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

use crate::admin::{self, Admin, Host};
use crate::config::{LogFormat, NodeConfig, format_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::hooks::Hooks;
use crate::kinds::Kinds;
use crate::monitor::{self, Monitor};
use crate::output::{Output, shell_word};
use crate::restart::{self, Restart};
use crate::secrets;

/// A node that does not serve after this long says why.
const SLOW_START: Duration = Duration::from_secs(5);
const READ_FLEET: Duration = Duration::from_secs(5);
/// How many lines may wait for standard error.
const LOG_BACKLOG: usize = 10_000;

/// How a node was asked to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// The others go on, so a keeper should take the tenants first.
    HandOver,
    Now,
}

pub(crate) struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub(crate) fn listen() -> Outcome<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    pub(crate) async fn next(&mut self) -> Stop {
        tokio::select! {
            _ = self.terminate.recv() => Stop::HandOver,
            _ = self.interrupt.recv() => Stop::Now,
        }
    }
}

pub(crate) async fn run(
    config: NodeConfig,
    kinds: Kinds,
    mut hooks: Hooks,
    supervised: bool,
    output: Output,
) -> Outcome {
    let mut signals = Signals::listen()?;
    // Its default is to end the process, which systemd takes for a clean exit and does not restart.
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP: the configuration is read only at a start");
        }
    });
    let flushes_the_log = start_logging(&config, log_level(&config)?, output);
    // Each link is a socket, and the usual soft limit is 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(std::io::Error::from)?;
    hooks.apply_settings(&config)?;
    let kinds = Arc::new(kinds);
    let mut started = start(config.clone(), &kinds, None).await?;
    while let Some(restart) = run_until_stopped(started, &hooks, &mut signals, supervised, output).await? {
        let Restart::AtNewAddress(former) = restart else {
            drop(flushes_the_log);
            return Err(restart::replace_process());
        };
        let restart = async |setback| start(config.reload()?, &kinds, setback).await;
        started = match restart(None).await {
            Ok(started) => started,
            Err(failure) => {
                tracing::warn!(why = failure.message, "going back to the earlier address");
                former.put_back()?;
                restart(Some(failure.message)).await?
            }
        };
    }
    Ok(())
}

struct Started {
    host: Arc<Host>,
    key: SecretKey,
    restarts: mpsc::Receiver<Restart>,
}

async fn start(mut config: NodeConfig, kinds: &Arc<Kinds>, setback: Option<String>) -> Outcome<Started> {
    crate::stock::limit_objects_to(config.object_bytes);
    check_places(&config)?;
    // The node sees to its own links, but OCapN dials by itself.
    if grano::Purpose::of(&config.data_dir).map_err(|error| Failure::new(Exit::Io, error))?
        == grano::Purpose::Drill
    {
        config.dial = grano::DialPolicy::Nobody;
    }
    let key = node_key(&config)?;
    check_the_rest_can_start(&config)?;
    let builder = config.relay_tickets()?.iter().fold(builder(&config, key.clone()), NodeBuilder::relay);
    let listening =
        kinds.register(builder.fleet(config.fleet_if_present()?)).listen(config.listen.to_string()).await;
    let node = listening.map_err(|error| cannot_start(&config, error))?;
    admin::remove_staged_copies(&config.data_dir);
    let monitor = Arc::new(Monitor::new(node.clone()));
    let ocapn = start_ocapn(&node, &key, &config).await?;
    let (restart, restarts) = mpsc::channel(1);
    let host = Arc::new(Host {
        node,
        config,
        kinds: kinds.clone(),
        monitor,
        ocapn,
        replacing: Default::default(),
        restart,
        setback,
        making: Default::default(),
        sending: Default::default(),
    });
    Ok(Started { host, key, restarts })
}

pub(crate) fn cannot_start(config: &NodeConfig, error: grano::Error) -> Failure {
    let is_io = error.message().starts_with("cannot listen on") || error.message().contains("(os error ");
    let failure = if is_io { Failure::new(Exit::Io, error) } else { error.into() };
    failure.context(format_args!("cannot start {}", config.path.display()))
}

/// Returns how the node is to start again, if it is.
async fn run_until_stopped(
    started: Started,
    hooks: &Hooks,
    signals: &mut Signals,
    supervised: bool,
    output: Output,
) -> Outcome<Option<Restart>> {
    let Started { host, key, mut restarts } = started;
    let (mut tasks, mut restart, mut own_failure) = (JoinSet::new(), None, None);
    tasks.spawn(follow_fleet_file(host.clone()));
    let (running, stopped) = tokio::sync::oneshot::channel::<()>();
    let exporting = host.config.otlp.clone().map(|collector| {
        let spans = host.node.record_spans(host.config.trace_every);
        tokio::spawn(monitor::otlp::export(spans, host.node.key(), collector, stopped))
    });
    let stop = tokio::select! {
        failure = serve(&host, &key, hooks, &mut tasks, output) => Err(failure),
        failure = hooks.work(&host.node) => {
            own_failure = Some(failure);
            Ok(Stop::HandOver)
        }
        asked = restarts.recv() => {
            restart = asked;
            Ok(Stop::HandOver)
        }
        error = host.node.ledger_failure() => Err(Failure::new(Exit::Io, error)),
        stop = signals.next() => Ok(stop),
        () = supervisor_gone(), if supervised => Ok(Stop::Now),
    };
    let hand_over = matches!(stop, Ok(Stop::HandOver));
    tracing::info!(hand_over, "stopping");
    host.monitor.set_stopping();
    let mut closing =
        pin!(async { if hand_over { host.node.shutdown().await } else { host.node.close().await } });
    loop {
        tokio::select! {
            _ = &mut closing => break tracing::info!("stopped"),
            _ = signals.next() => if restart.take().is_none() {
                return Err(Failure::new(Exit::Failed, "stopped by a second signal, before closing cleanly"));
            },
        }
    }
    drop(running);
    OptionFuture::from(exporting).await;
    // The next start needs their ports.
    tasks.shutdown().await;
    if let (Some(ocapn), Some(_)) = (&host.ocapn, &restart) {
        ocapn.shutdown().await;
    }
    own_failure.map_or(stop, Err).map(|_| restart)
}

async fn follow_fleet_file(host: Arc<Host>) {
    let mut has_warned = false;
    loop {
        tokio::time::sleep(READ_FLEET).await;
        let host = host.clone();
        let reading = tokio::task::spawn_blocking(move || host.config.read_fleet_into(&host.node));
        match reading.await.unwrap_or_else(|error| Err(Failure::new(Exit::Failed, error))) {
            Ok(()) => has_warned = false,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(failure) => tracing::warn!(why = failure.message, "going on with the fleet as it was"),
        }
    }
}

/// Opens the node to its operator, and returns only if that fails.
async fn serve(
    host: &Arc<Host>,
    key: &SecretKey,
    hooks: &Hooks,
    tasks: &mut JoinSet<()>,
    output: Output,
) -> Failure {
    let open = async {
        let Host { node, config, monitor, .. } = &**host;
        let binding = config.metrics.as_ref().map(|address| TcpListener::bind(address.to_string()));
        let listener = OptionFuture::from(binding).await.transpose();
        let listener = listener.map_err(|error| config.cannot_serve_metrics(&error))?;
        admin::install(node, key, &config.admin_file, Admin(host.clone()))?;
        host.answer_fleet();
        // Only now, so that a node that says it is ready can be administered.
        let mut metrics = None;
        if let Some(listener) = listener {
            metrics = Some(listener.local_addr()?.to_string());
            tasks.spawn(monitor::serve_http(listener, monitor.clone(), hooks.metrics.clone()));
        }
        tasks.spawn(monitor::systemd::report(monitor.clone()));
        let id = format_contact(&node.contact());
        tracing::info!(
            id,
            metrics,
            keepers = config.keepers.len(),
            version = env!("CARGO_PKG_VERSION"),
            "listening"
        );
        if tokio::time::timeout(SLOW_START, monitor.until_serving()).await.is_err() {
            tracing::warn!(why = monitor.trouble(), "not serving yet");
            monitor.until_serving().await;
        }
        tracing::info!("serving");
        // Standard output may be the log, which can fail or block.
        std::thread::Builder::new().spawn(move || {
            output.show(&json!({ "id": id, "metrics": metrics }), |_| format!("Serving as {id}"))
        })?;
        Ok(())
    };
    match open.await {
        Ok(()) => std::future::pending().await,
        Err(failure) => failure,
    }
}

pub(crate) async fn start_ocapn(node: &Node, key: &SecretKey, config: &NodeConfig) -> Outcome<Option<Ocapn>> {
    let Some(settings) = config.ocapn.clone() else { return Ok(None) };
    let settings = grano_ocapn::Config { dial_policy: config.dial, ..settings };
    // Not a tenant: it belongs to this node's address, so it must stay when the tenants move to a keeper.
    let peer = node.raw().add_peer(SecretKey::from_seed(blake3::derive_key("grano OCapN peer", &key.seed())));
    let started = Ocapn::start(&Peer::from_raw(peer), settings).await;
    let ocapn = started.map_err(|error| config.cannot_speak_ocapn(&error))?;
    tracing::info!(locator = %ocapn.locator(), "listening for OCapN");
    Ok(Some(ocapn))
}

/// With the settings that concern neither its data nor other nodes.
pub(crate) fn tuned(config: &NodeConfig) -> NodeBuilder {
    let mut builder = Node::builder().lease(config.lease).cert_ttl(config.cert_ttl).grace(config.grace);
    builder = config.memory_budget.into_iter().fold(builder, NodeBuilder::memory_budget);
    builder = config.advertise.iter().fold(builder, NodeBuilder::advertise);
    if config.advertises_listen() && config.listen.port != 0 {
        builder = builder.advertise(&config.listen);
    }
    builder.quotas(config.quotas.clone())
}

fn builder(config: &NodeConfig, key: SecretKey) -> NodeBuilder {
    let mut builder = tuned(config).key(key).data_dir(&config.data_dir);
    builder = builder.keepers(config.keepers.clone()).keeps_for(config.keeps_for.clone());
    builder = builder.witness(config.witness()).dial_policy(config.dial);
    if config.fleet.is_some() {
        builder = builder.expect_fleet();
    }
    let files = config.clone();
    builder = builder.on_fleet_change(move |change| {
        match &change {
            // The list may have a thousand nodes.
            FleetChange::Fleet(fleet) => {
                tracing::info!(nodes = fleet.everyone().count(), "the fleet changes")
            }
            change => tracing::info!(?change, "the fleet changes this node's settings"),
        }
        files.save_change(&change).map_err(|failure| grano::Error::failed(failure.message))
    });
    builder = builder.spares(config.spares.clone());
    if let Some(silence) = config.spare_after {
        builder = builder.spare_after(silence);
    }
    if let Some(takeover) = config.takeover {
        builder = builder.takeover(takeover);
    }
    if let Some(threads) = config.threads {
        builder = builder.threads(threads.get());
    }
    builder
}

/// Those in which the node writes.
pub(crate) fn check_places(config: &NodeConfig) -> Outcome {
    config.check_volume()?;
    check_data_is_there(config)?;
    for file in [&config.witness(), &config.admin_file] {
        // A first start makes the data folder, and those above it.
        let is_made = |folder: &Path| config.data_dir.starts_with(folder) && !folder.exists();
        let Some(folder) = file.parent().filter(|it| !it.as_os_str().is_empty() && !is_made(it)) else {
            continue;
        };
        let access = rustix::fs::access(folder, rustix::fs::Access::WRITE_OK);
        access.map_err(std::io::Error::from).map_err(Failure::io("write", file))?;
    }
    Ok(())
}

/// The node would refuse too, but could not name the commands. A disk that is mounted late is worth a retry.
fn check_data_is_there(config: &NodeConfig) -> Outcome {
    if !config.keepers.is_empty() || !config.has_lost_its_data()? {
        return Ok(());
    }
    let (data_dir, path) = (config.data_dir.display(), shell_word(&config.path));
    let message = format!(
        "{data_dir} is missing or empty, but this node has run before and has no keepers to get its data from.\n\
         Fix: mount it or put it back, or `grano restore --live FILE`. To go on with no tenants: \
         grano restore --empty --config {path}"
    );
    Err(Failure::new(Exit::Io, message))
}

/// Opening the data folder may raise its format, after which the earlier program could not go on in it.
fn check_the_rest_can_start(config: &NodeConfig) -> Outcome {
    // Then the start fails before that, and can tell a second node from another program.
    if try_binding(config.listen.to_string(), &|_| false).is_err() {
        return Ok(());
    }
    check_other_ports(config, &|_| false)?;
    check_admin_file(config)
}

/// For a port that is the node's own, it tries only the address.
pub(crate) fn try_binding(address: impl ToSocketAddrs, is_own: &dyn Fn(u16) -> bool) -> std::io::Result<()> {
    let mut found = Vec::from_iter(address.to_socket_addrs()?);
    found.iter_mut().filter(|it| is_own(it.port())).for_each(|it| it.set_port(0));
    std::net::TcpListener::bind(&found[..]).map(drop)
}

pub(crate) fn check_other_ports(config: &NodeConfig, is_own: &dyn Fn(u16) -> bool) -> Outcome {
    let metrics = config.metrics.iter().try_for_each(|address| try_binding(address.to_string(), is_own));
    metrics.map_err(|error| config.cannot_serve_metrics(&error))?;
    let ocapn = config.ocapn_addresses().try_for_each(|address| try_binding(address, is_own));
    ocapn.map_err(|error| config.cannot_speak_ocapn(&error))
}

pub(crate) fn check_admin_file(config: &NodeConfig) -> Outcome {
    if config.admin_file.exists() {
        admin::AdminCapability::read(&config.admin_file).map(drop)
    } else {
        Ok(())
    }
}

fn node_key(config: &NodeConfig) -> Outcome<SecretKey> {
    // Only a node that nobody knows yet may make up an identity.
    let is_new = !config.data_dir.exists() && config.keepers.is_empty() && config.keeps_for.is_empty();
    let may_write =
        config.environment.volume.as_ref().is_none_or(|volume| config.key_file.starts_with(volume));
    let key = if is_new && may_write && !config.key_file.exists() {
        secrets::create_key(&config.key_file)?
    } else {
        secrets::read_key(&config.key_file)?
    };
    config.check_against(key.public())?;
    Ok(key)
}

async fn supervisor_gone() {
    // An error ends the pipe as surely as its closing does.
    let _ = tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await;
}

pub(crate) fn log_level(config: &NodeConfig) -> Outcome<LevelFilter> {
    let given = std::env::var_os("GRANO_LOG").unwrap_or_default();
    match given.to_string_lossy().trim() {
        "" => Ok(config.log),
        text => text.parse().map_err(|_| {
            let levels = "error, warn, info, debug, trace or off";
            Failure::new(
                Exit::Config,
                format!("GRANO_LOG is {text:?}, which is not a log level: use {levels}"),
            )
        }),
    }
}

fn start_logging(config: &NodeConfig, level: LevelFilter, output: Output) -> WorkerGuard {
    // Libraries report each retry of what grano reports once, so only their warnings are shown.
    let filter = format!("{},openraft=off,grano={level}", level.min(LevelFilter::WARN));
    // Events are logged under the node's locks, so a log that blocks or fails must lose lines instead.
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(LOG_BACKLOG).lossy(true).finish(Redacted);
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // A program built on `App` may have installed its own subscriber, which then stays.
    let is_json = output.json || config.log_format == LogFormat::Json;
    let installed = if is_json {
        logs.json().flatten_event(true).try_init()
    } else {
        logs.with_ansi(std::io::stderr().is_terminal()).try_init()
    };
    if installed.is_ok() {
        std::panic::set_hook(Box::new(move |panic| log_panic(panic, is_json)));
    }
    guard
}

/// In one line, since its text may hold what a caller has sent. The process may end before the log's thread runs.
fn log_panic(panic: &std::panic::PanicHookInfo<'_>, is_json: bool) {
    let place = panic.location().map(ToString::to_string).unwrap_or_default();
    let (text, backtrace) = (panic.payload_as_str().unwrap_or_default(), Backtrace::capture());
    let backtrace = (backtrace.status() == BacktraceStatus::Captured).then(|| backtrace.to_string());
    let line = match is_json {
        true => json!({ "level": "ERROR", "message": "panicked", "at": place, "text": text, "backtrace": backtrace }).to_string() + "\n",
        false => format!("panicked at {place}: {text:?}\n{}", backtrace.unwrap_or_default()),
    };
    let _ = Redacted.write(line.as_bytes());
}

/// Standard error, without the tickets that others may have put in names and reasons. It is given whole lines.
struct Redacted;

impl Write for Redacted {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        std::io::stderr().write_all(redact(&String::from_utf8_lossy(line)).as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
