//! `grano node --check`: whether a node would start, while it may be running.
//!
//! It reads the node's files as a start does. Then it gives the settings to a throwaway node on free ports, which has no
//! data, no identity and no neighbours.

use std::net::SocketAddr;

use grano::{DialPolicy, Node, PublicKey, SecretKey};

use crate::config::NodeConfig;
use crate::failure::{Exit, Failure, Outcome};
use crate::hooks::Hooks;
use crate::kinds::Kinds;
use crate::restart::Running;
use crate::{secrets, serve};

fn check_against(running: &Running, config: &NodeConfig, key: PublicKey, trial: &Node) -> Outcome {
    if key != running.key {
        let why = format_args!("{} is another node's key", config.key_file.display());
        return Err(Failure::new(Exit::Config, why));
    }
    let is_own = |port| running.ports.contains(&port);
    serve::try_binding(config.listen.to_string(), &is_own).map_err(|error| {
        Failure::new(Exit::Io, format_args!("cannot listen on {}: {error}", config.listen))
    })?;
    serve::check_other_ports(config, &is_own)?;
    Ok(grano::internals::check_stored(trial, &running.stored)?)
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
    Running::read()?.map_or(Ok(()), |running| check_against(&running, &config, key, &trial))?;
    if let Some(ocapn) = &mut config.ocapn {
        ocapn.listen.iter_mut().chain(&mut ocapn.testing_tcp).for_each(|it: &mut SocketAddr| it.set_port(0));
    }
    config.dial = DialPolicy::Nobody;
    serve::start_ocapn(&trial, &throwaway, &config).await.map(drop)
}
