//! Commands that work on files alone.

use std::path::{Path, PathBuf};

use clap::CommandFactory;
use grano::Contact;
use serde::Serialize;
use serde_json::json;

use crate::args::Arguments;
use crate::config::layout::{self, Site};
use crate::config::{Address, NodeConfig, format_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{self, Output, shell_word, table};
use crate::secrets;

#[derive(Serialize)]
struct NewNode {
    folder: String,
    id: String,
}

pub(super) fn check_dialable(address: &Address) -> Outcome {
    if address.is_wildcard() || address.port == 0 {
        let message = format!("nobody can dial {address}; give the address that other machines will use");
        return Err(Failure::new(Exit::Usage, message));
    }
    Ok(())
}

pub(super) fn init(folder: &Path, addresses: Vec<Address>, output: Output) -> Outcome {
    let usage = |message: String| Err(Failure::new(Exit::Usage, message));
    if addresses.len() == 2 {
        return usage("a node needs two keepers, so give one --address, or three or more".to_owned());
    }
    for (index, address) in addresses.iter().enumerate() {
        check_dialable(address)?;
        if addresses[..index].contains(address) {
            return usage(format!("two nodes cannot both be at {address}"));
        }
    }
    let several = addresses.len() > 1;
    let folder_of = |index| if several { layout::node_folder(folder, index) } else { PathBuf::from(folder) };
    // Nodes that bind the same socket are on different machines, so all can have the usual metrics port.
    let apart = addresses.iter().all(|address| address.to_bind() == addresses[0].to_bind());
    // Otherwise above every node's own port and each different, so that they can share one machine.
    let highest = addresses.iter().map(|address| address.port).max().unwrap_or_default();
    let metrics = |index| {
        u16::try_from(usize::from(highest) + 1 + index).ok().filter(|_| !apart).map(Address::loopback)
    };
    let site = |(index, address)| Site { folder: folder_of(index), address, metrics: metrics(index) };
    let sites: Vec<_> = addresses.into_iter().enumerate().map(site).collect();
    let contacts = layout::write(&sites, several, "")?;

    let written = |(site, contact): (&Site, _)| NewNode {
        folder: site.folder.display().to_string(),
        id: format_contact(contact),
    };
    let nodes: Vec<_> = sites.iter().zip(&contacts).map(written).collect();
    output.show(&nodes, |nodes| {
        let next = if several {
            "Copy each folder to its machine, with its permissions, and run `grano node` in it.".to_owned()
        } else {
            format!("Start it with: grano node --config {}", shell_word(folder))
        };
        table(["FOLDER", "ID"], nodes.iter().map(|node| [node.folder.clone(), node.id.clone()])) + &next
    })
}

pub(super) fn id(config: &NodeConfig, output: Output) -> Outcome {
    let key = secrets::read_key(&config.key_file)?.public();
    config.check_against(key)?;
    let mut hints = config.hints();
    grano::internals::Relays::advertise(&config.relay_tickets()?, &mut hints)?;
    let id = format_contact(&Contact { key, hints });
    output.show(&json!({ "id": id }), |_| id.clone())
}

pub(super) fn completions(shell: clap_complete::Shell) -> Outcome {
    // A program built on `App` completes under its own name.
    let program = std::env::current_exe()?;
    let name = program.file_name().unwrap_or_default().to_string_lossy();
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), name, &mut script);
    output::print(&String::from_utf8_lossy(&script))
}
