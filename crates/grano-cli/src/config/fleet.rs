//! The fleet file, which lists one operator's nodes. Every node has the same.

use std::path::Path;

use grano::{Contact, Fleet};

use super::layout::list;
use super::table::{Key, Table};
use super::{FLEET, contact};
use crate::failure::Outcome;

pub(crate) const FILE_NAME: &str = "fleet.toml";
/// A ticket names two seeds that are not among its three nodes.
const NEW_SEEDS: usize = 5;

const SEEDS: Key = Key { name: "seeds", example: r#"["KEY@HOST:PORT", "KEY@HOST:PORT"]"# };
const NODES: Key = Key { name: "nodes", example: r#"["KEY@HOST:PORT"]"# };

/// `config` is the file that names it.
pub(crate) fn load(config: &Path, path: &Path) -> Outcome<Fleet> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| FLEET.wrong(config, format_args!("cannot read {}: {error}", path.display())))?;
    let table = Table::parse(path, &text, &[SEEDS, NODES])?;
    let fleet = Fleet { seeds: table.list(SEEDS, contact)?, nodes: table.list(NODES, contact)? };
    if fleet.seeds.is_empty() {
        return Err(table.wrong(SEEDS, "a fleet needs a seed"));
    }
    Ok(fleet)
}

pub(crate) fn render(nodes: &[Contact]) -> String {
    let (seeds, others) = nodes.split_at(NEW_SEEDS.min(nodes.len()));
    format!(
        "# One operator's nodes. Give each the same file. They notice a change without a restart.\n\n\
         # These know where every tenant is. Tickets name them, so choose addresses that last.\n{}\n\
         # All the others.\n{}",
        list(SEEDS.name, seeds),
        list(NODES.name, others),
    )
}
