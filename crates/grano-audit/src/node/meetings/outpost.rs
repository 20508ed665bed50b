//! A host with no keepers, in a process of its own. In the storm it is killed every few seconds, and starts again at once.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, bail};
use grano::{DialPolicy, Node, SecretKey};
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::time::sleep;

use super::relay::Relay;
use crate::node::client::{self, millis_below};
use crate::node::objects::Desk;
use crate::node::{Phase, SPEC_VARIABLE, Spec, open_desk, publish};
use crate::record::{self, Event, Fault, Process, log, new_id, now};

/// It dials nobody on this machine, so nothing goes round its relay.
pub const DIALS: DialPolicy = DialPolicy::PublicOnly;
/// More than the outposts of one process.
const LIVES: usize = 10_000;

/// Outposts are numbered after the main nodes and the auditor.
pub fn node(owner: &Spec) -> usize {
    owner.relays.len() + 1 + owner.process.node
}

pub fn key(owner: &Spec) -> SecretKey {
    crate::node::key(node(owner))
}

pub async fn supervise(owner: &Spec, relay: &Relay) -> Result<()> {
    let folder = &owner.folder;
    for life in owner.process.life * LIVES.. {
        let process = Process { node: node(owner), life };
        let spec = Spec { process, relays: vec![relay.address()], is_outpost: true, ..owner.clone() };
        let mut child = Command::new(std::env::current_exe()?)
            .env(SPEC_VARIABLE, serde_json::to_string(&spec)?)
            .stdin(Stdio::piped())
            .spawn()?;
        // Waiting would close it.
        let _lifeline = child.stdin.take();
        let serve = async {
            while !folder.ready(process).exists() {
                sleep(Duration::from_millis(20)).await;
            }
            relay.lead_to(Some(fs::read_to_string(folder.address(process.node))?.parse()?));
            folder.reached(Phase::Storm).await;
            sleep(Duration::from_secs(2) + millis_below(20_000)).await;
            if client::is_resting() { std::future::pending().await } else { anyhow::Ok(()) }
        };
        tokio::select! {
            served = serve => served?,
            exit = child.wait() => bail!("{process:?} ended by itself: {exit:?}"),
        }
        let from = now();
        relay.lead_to(None);
        child.kill().await?;
        log(Event::Fault { process, fault: Fault::Kill, from });
    }
    Ok(())
}

/// Runs until its owner has gone. Nobody else is then left to write its death down.
pub async fn serve(spec: Spec) -> Result<()> {
    let Spec { process, folder, .. } = &spec;
    // The last one, whose owner was killed, may not have noticed that yet.
    let turn = fs::File::create(folder.0.join(format!("{}.turn", process.node)))?;
    turn.lock()?;
    record::begin(&folder.0, *process)?;
    folder.forget_port(process.node);
    let work = async {
        let node = Node::builder().key(crate::node::key(process.node)).data_dir(folder.data(process.node));
        let node = node.advertise(spec.relays[0]).dial_policy(DIALS).restore(Desk::restore).threads(2);
        let idle_link = Duration::from_millis(rand::random_range(0..400));
        let config = grano::Config { cert_ttl: spec.cert_ttl, idle_link, ..Default::default() };
        let node = node.config(config).listen("127.0.0.1:0").await?;
        client::prepare(&node, &spec);
        publish(&folder.address(process.node), node.local_addr())?;
        open_desk(&node, &spec, 0, "outpost", new_id()).await?;
        publish(&folder.ready(*process), "")?;
        std::future::pending::<Result<()>>().await
    };
    let mut owner = tokio::io::stdin();
    tokio::select! {
        failed = work => failed,
        _ = owner.read_u8() => {
            log(Event::Fault { process: *process, fault: Fault::Kill, from: now() });
            std::process::exit(0)
        }
    }
}
