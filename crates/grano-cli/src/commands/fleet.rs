//! Commands that add a node to the fleet, or retire one.

use std::path::PathBuf;

use grano::{Contact, Fleet, Ref};
use serde_json::json;

use super::{AdminAccess, rebalance, rolling, survey};
use crate::admin::{Admin, FleetIds, Retired, Untold};
use crate::args::FleetCommand;
use crate::config::layout::{self, Site};
use crate::config::{Address, FILE_NAME, Hint, NodeConfig, fleet, format_contact, parse_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{Output, cell, note, progress, short, table};
use crate::secrets;

pub(super) async fn run(
    command: FleetCommand,
    admin: &Ref<Admin>,
    access: &AdminAccess<'_>,
    output: Output,
) -> Outcome {
    match command {
        FleetCommand::Status => survey::status(admin, output).await,
        FleetCommand::Restart(options) => rolling::restart(admin, access, options, output).await,
        FleetCommand::Rebalance(options) => rebalance::run(admin, options, output).await,
        FleetCommand::List => output.show(&admin.fleet().await??, |FleetIds { seeds, nodes }| {
            let rows = |ids: &[String], is_seed: &str| {
                Vec::from_iter(ids.iter().map(|id| [id.clone(), is_seed.into()]))
            };
            table(["ID", "SEED"], [rows(seeds, "yes"), rows(nodes, "no")].concat())
        }),
        FleetCommand::Add { folder, address, url, keepers } => {
            add(admin, folder, address, url, keepers, output).await
        }
        FleetCommand::Retire { node, to } => {
            let Retired { key, by_itself, untold } =
                progress("Moving its keeping and its tenants", admin.retire_node(node, to)).await??;
            let cure = format!(
                "It has retired, so stop it. They try again by themselves: mend what they say, or take {key} out of their `keeps_for` and fleet files"
            );
            let silent = check_all_told(&untold, &cure)?;
            output.show(&json!({ "retired": key, "silent": silent }), |_| {
                let key = short(&key);
                if by_itself {
                    format!("{key} has no tenants, keeps no ledger and has left the fleet. Stop it, delete its folder, and back its tenants' new homes up.")
                } else {
                    format!("{key} has no tenants and has left the fleet. Back its tenants' new homes up. If its folder still exists, it may hold others' ledgers: keep it until every node that it kept for is ready with two other keepers.")
                }
            })
        }
    }
}

/// It can be repeated, since a folder keeps its key.
async fn add(
    admin: &Ref<Admin>,
    folder: PathBuf,
    address: Address,
    url: Option<String>,
    mut keepers: Vec<String>,
    output: Output,
) -> Outcome {
    super::setup::check_dialable(&address)?;
    if ![0, 2].contains(&keepers.len()) {
        return Err(Failure::new(Exit::Usage, "a node has two keepers, so give --keeper twice"));
    }
    let (key_file, hints) = (folder.join("node.key"), vec![address.to_string()]);
    let is_new = !folder.join(FILE_NAME).exists();
    if !is_new && NodeConfig::load(&folder).map(|it| !it.hints().contains(&hints[0]) || it.fleet.is_none())? {
        let message = format!(
            "{} holds a node at another address, or with no fleet. Fix: choose another folder",
            folder.display()
        );
        return Err(Failure::new(Exit::Failed, message));
    }
    if !is_new {
        keepers = NodeConfig::load(&folder)?.keepers.iter().map(format_contact).collect();
    }
    let url = match url {
        None if is_new => shared_url(&admin.fleet().await??.seeds)?,
        url => url,
    };
    secrets::create_private_dir(&folder)?;
    let key = if is_new && !key_file.exists() {
        secrets::create_key(&key_file)
    } else {
        secrets::read_key(&key_file)
    };
    let id = format_contact(&Contact { key: key?.public(), hints });
    let (keepers, untold) = progress("Telling the fleet", admin.add_node(&id, keepers)).await??;

    if is_new {
        let contacts = |ids: &[String]| {
            let contacts = ids.iter().map(|id| parse_contact(id));
            contacts.collect::<Result<Vec<_>, _>>().map_err(|why| Failure::new(Exit::Failed, why))
        };
        let FleetIds { seeds, nodes } = admin.fleet().await??;
        fleet::write(&folder, &Fleet { seeds: contacts(&seeds)?, nodes: contacts(&nodes)? })?;
        let site = Site { folder: folder.clone(), address, metrics: None };
        layout::write_config(&site, url.as_deref(), &contacts(&keepers)?, &[], fleet::CONFIG_LINES)?;
    }
    let silent = check_all_told(&untold, "Repeat this command once they can")?;
    let folder = folder.display().to_string();
    output.show(&json!({ "folder": folder, "id": id, "silent": silent }), |_| {
        format!("Added {id}. Copy {folder} to its machine, with its permissions, and run `grano node` in it.")
    })
}

/// Where most seeds have a URL, pages would lose each tenant that moves to a node without one.
fn shared_url(seeds: &[String]) -> Outcome<Option<String>> {
    let is_url = |hint: &String| matches!(hint.parse(), Ok(Hint::WebSocket(_)));
    let urls =
        Vec::from_iter(seeds.iter().filter_map(|id| parse_contact(id).ok()?.hints.into_iter().find(is_url)));
    match &urls[..] {
        _ if 2 * urls.len() <= seeds.len() => Ok(None),
        [first, rest @ ..] if !rest.is_empty() && rest.iter().all(|url| url == first) => {
            Ok(Some(first.clone()))
        }
        _ => Err(Failure::new(
            Exit::Usage,
            format_args!(
                "pages reach each node at its own URL, such as {}. Fix: give the new node's with --url",
                cell(&urls[0])
            ),
        )),
    }
}

/// Returns the keys of the nodes that will catch up.
fn check_all_told<'a>(untold: &'a [Untold], cure: &str) -> Outcome<Vec<&'a str>> {
    let (silent, unable): (Vec<_>, Vec<_>) = untold.iter().partition(|it| it.catches_up);
    if !silent.is_empty() {
        let names = Vec::from_iter(silent.iter().map(|it| short(&it.node))).join(", ");
        note(format_args!("These nodes did not answer, and will catch up by themselves: {names}"));
    }
    if unable.is_empty() {
        return Ok(silent.iter().map(|it| &*it.node).collect());
    }
    let lines =
        String::from_iter(unable.iter().map(|it| format!("  {}: {}\n", short(&it.node), cell(&it.why))));
    Err(Failure::new(Exit::Failed, format!("some nodes have not taken the change:\n{lines}{cure}")))
}
