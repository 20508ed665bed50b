//! Saves what the fleet changes of a node's settings, so that they hold after a restart.

use std::path::Path;

use grano::{Contact, FleetChange, Node};

use super::NodeConfig;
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
            FleetChange::Keepers(nodes) => save_lists(&self.path, &[("keepers", nodes)]),
            FleetChange::KeepsFor(nodes) => save_lists(&self.path, &[("keeps_for", nodes)]),
            FleetChange::Fleet(fleet) => self
                .fleet
                .iter()
                .try_for_each(|file| save_lists(file, &[("seeds", &fleet.seeds), ("nodes", &fleet.nodes)])),
        }
    }
}

/// The rest of the file stays as it is.
pub(super) fn save_lists(path: &Path, lists: &[(&str, &[Contact])]) -> Outcome {
    let _alone = ONE_AT_A_TIME.lock();
    // Renaming over a symbolic link would leave the real file as it was.
    let path = path.canonicalize().map_err(Failure::io("read", path))?;
    let parse = |text: &str| {
        text.parse::<toml_edit::DocumentMut>().map_err(|error| Failure::new(Exit::Config, error))
    };
    let mut document = parse(&std::fs::read_to_string(&path).map_err(Failure::io("read", &path))?)?;
    for &(key, nodes) in lists {
        document[key] = parse(&list(key, nodes))?[key].clone();
    }
    PrivateFile::stage(&path)?.replace(document.to_string().as_bytes())
}
