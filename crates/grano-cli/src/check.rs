//! `grano node --check`: whether a node would start, while it may be running.
//!
//! It reads the node's files as a start does. Then it gives the settings to a throwaway node on free ports, which has no
//! data, no identity and no neighbours.

use std::net::SocketAddr;

use grano::{DialPolicy, Node, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::admin::Host;
use crate::config::NodeConfig;
use crate::failure::{Exit, Failure, Outcome};
use crate::hooks::Hooks;
use crate::kinds::Kinds;
use crate::{secrets, serve};

/// Set if standard input has a [`Running`].
pub(crate) const ASKED_BY_NODE: &str = "GRANO_CHECK_FOR_NODE";

/// What only the running node knows. It is JSON, since another release reads it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Running {
    key: PublicKey,
    ports: Vec<u16>,
    stored: Vec<u8>,
}

impl Running {
    pub(crate) fn of(Host { node, config, .. }: &Host) -> Outcome<Self> {
        let ocapn = serve::ocapn_addresses(config).map(|address| address.port());
        let ports = config.metrics.iter().map(|it| it.port).chain(ocapn).chain([node.local_addr().port()]);
        Ok(Self { key: node.key(), ports: ports.collect(), stored: grano::internals::describe_stored(node)? })
    }

    fn read() -> Outcome<Option<Self>> {
        let read = |_| serde_json::from_reader(std::io::stdin().lock()).map_err(std::io::Error::from);
        Ok(std::env::var_os(ASKED_BY_NODE).map(read).transpose()?)
    }

    fn check(&self, config: &NodeConfig, key: PublicKey, trial: &Node) -> Outcome {
        if key != self.key {
            let why = format_args!("{} is another node's key", config.key_file.display());
            return Err(Failure::new(Exit::Config, why));
        }
        let is_own = |port| self.ports.contains(&port);
        serve::try_binding(config.listen.to_string(), &is_own).map_err(|error| {
            Failure::new(Exit::Io, format_args!("cannot listen on {}: {error}", config.listen))
        })?;
        serve::check_other_ports(config, &is_own)?;
        Ok(grano::internals::check_stored(trial, &self.stored)?)
    }
}

pub(crate) async fn run(mut config: NodeConfig, kinds: &Kinds, hooks: &Hooks) -> Outcome {
    serve::log_level(&config)?;
    hooks.check_settings(&config)?;
    serve::check_places(&config)?;
    let key = secrets::read_key(&config.key_file)?.public();
    config.check_against(key)?;
    grano::internals::Relays::advertise(&config.relay_tickets()?, &mut config.hints())?;
    config.fleet_if_present()?;
    serve::check_admin_file(&config)?;

    let throwaway = SecretKey::from_seed(secrets::random());
    let builder = serve::tuned(&config).key(throwaway.clone()).dial_policy(DialPolicy::Nobody).threads(1);
    let trial = kinds.register(builder).listen(config.listen.with_port(0).to_string()).await;
    let trial = trial.map_err(|error| serve::cannot_start(&config, error))?;
    Running::read()?.map_or(Ok(()), |running| running.check(&config, key, &trial))?;
    if let Some(ocapn) = &mut config.ocapn {
        ocapn.listen.iter_mut().chain(&mut ocapn.testing_tcp).for_each(|it: &mut SocketAddr| it.set_port(0));
    }
    config.dial = DialPolicy::Nobody;
    serve::start_ocapn(&trial, &throwaway, &config).await.map(drop)
}
