//! Saves what the fleet changes of a node's settings, so that they hold after a restart.

use std::path::Path;

use grano::{Contact, FleetChange, Node};

use super::NodeConfig;
use super::environment::real;
use super::layout::list;
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::PrivateFile;

static ONE_AT_A_TIME: std::sync::Mutex<()> = std::sync::Mutex::new(());

impl NodeConfig {
    /// No change is saved meanwhile, or the node would go back to a list from before that. It blocks.
    pub(crate) fn read_fleet_into(&self, node: &Node) -> Outcome {
        let _alone = ONE_AT_A_TIME.lock();
        self.fleet().map(|fleet| node.set_fleet(fleet))
    }

    pub(crate) fn save_change(&self, change: &FleetChange) -> Outcome {
        match change {
            FleetChange::Keepers(nodes) => self.save_keepers(nodes),
            FleetChange::KeepsFor(nodes) => save_lists(&self.keeping_file()?, &[("keeps_for", nodes)]),
            FleetChange::Fleet(fleet) => self.fleet.iter().try_for_each(|given| {
                let file = self.fleet_in_volume().map_or_else(|| real(given), Ok)?;
                save_lists(&file, &[("seeds", &fleet.seeds), ("nodes", &fleet.nodes)])
            }),
        }
    }
}

/// A volume's files are empty until their first change.
pub(super) fn read_if_present(path: &Path) -> Outcome<String> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(String::new()),
        text => text.map_err(Failure::io("read", path)),
    }
}

/// The rest of the file stays as it is.
pub(super) fn save_lists(path: &Path, lists: &[(&str, &[Contact])]) -> Outcome {
    let _alone = ONE_AT_A_TIME.lock();
    let parse = |text: &str| {
        text.parse::<toml_edit::DocumentMut>().map_err(|error| Failure::new(Exit::Config, error))
    };
    let mut document = parse(&read_if_present(path)?)?;
    for &(key, nodes) in lists {
        document[key] = parse(&list(key, nodes))?[key].clone();
    }
    PrivateFile::stage(path)?.replace(document.to_string().as_bytes())
}
