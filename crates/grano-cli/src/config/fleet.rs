//! The fleet file, which lists one operator's nodes. Every node has the same.

use std::path::Path;

use grano::Fleet;

use super::layout::list;
use super::table::{Key, Table};
use super::{FLEET, contact};
use crate::failure::Outcome;
use crate::secrets::PrivateFile;

pub(super) const FILE_NAME: &str = "fleet.toml";
/// What a new node's configuration says of it.
pub(crate) const CONFIG_LINES: &str = "\n# The list of all your nodes.\nfleet = \"fleet.toml\"\n";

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

/// Into a new node's folder.
pub(crate) fn write(folder: &Path, Fleet { seeds, nodes }: &Fleet) -> Outcome {
    let text = format!(
        "# One operator's nodes. Give each the same file. They notice a change without a restart.\n\n\
         # These know where every tenant is. Tickets name them, so choose addresses that last.\n{}\n\
         # All the others.\n{}",
        list(SEEDS.name, seeds),
        list(NODES.name, nodes),
    );
    PrivateFile::stage(&folder.join(FILE_NAME))?.replace(text.as_bytes())
}
