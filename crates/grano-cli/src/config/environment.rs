//! What a container's environment says of its node, over a configuration that it cannot write.

use std::path::{Path, PathBuf};

use toml::Value;

use super::table::{Key, Table};
use super::{
    ADVERTISE, Address, Hint, KEEPERS, KEEPS_FOR, LISTEN, METRICS, NodeConfig, WITNESS_FILE, contact,
};
use crate::failure::{Exit, Failure, Outcome};

const VOLUME: &str = "GRANO_VOLUME";
const ADDRESSES: [(&str, Key); 3] =
    [("GRANO_LISTEN", LISTEN), ("GRANO_ADVERTISE", ADVERTISE), ("GRANO_METRICS", METRICS)];
/// In the volume. It has each of these lists once the fleet has changed that.
const KEEPING: &str = "keeping.toml";
const KEEPING_KEYS: [Key; 2] = [KEEPERS, KEEPS_FOR];

/// The default is for a node that is not this process's own.
#[derive(Clone, Debug, Default)]
pub(crate) struct Environment {
    /// The folder for all that the node writes, if that is not the one which has its configuration.
    pub volume: Option<PathBuf>,
    addresses: Vec<(&'static str, Value)>,
}

fn wrong(variable: &str, problem: impl std::fmt::Display) -> Failure {
    Failure::new(Exit::Config, format_args!("{variable}: {problem}"))
}

impl Environment {
    pub(crate) fn variables() -> impl Iterator<Item = &'static str> {
        ADDRESSES.iter().map(|it| it.0).chain([VOLUME])
    }

    pub(crate) fn read() -> Outcome<Self> {
        let given = |name| std::env::var_os(name).filter(|it| !it.to_string_lossy().trim().is_empty());
        let mut addresses = Vec::new();
        for (variable, key) in ADDRESSES {
            let Some(text) = given(variable).map(|it| it.to_string_lossy().into_owned()) else { continue };
            let value = match key.name {
                "advertise" => {
                    let hints = text.split(',').map(|hint| Ok(hint.parse::<Hint>()?.to_string()));
                    hints.collect::<Result<Vec<_>, String>>().map(Value::from)
                }
                _ => Address::parse_listen(&text).map(|address| address.to_string().into()),
            };
            addresses.push((key.name, value.map_err(|problem| wrong(variable, problem))?));
        }
        let volume = given(VOLUME).map(PathBuf::from);
        // To make it would hide a mount that is missing.
        if let Some(volume) = volume.as_ref().filter(|it| !it.is_dir()) {
            let problem =
                format_args!("{} is no folder. Fix: mount the node's volume there", volume.display());
            return Err(Failure { exit: Exit::Io, ..wrong(VOLUME, problem) });
        }
        Ok(Self { volume, addresses })
    }

    /// Replaces those of the file's values that are out of date.
    pub(super) fn apply(&self, table: &mut Table) -> Outcome {
        self.addresses.iter().for_each(|(name, value)| table.set(name, value.clone()));
        let Some(path) = self.volume.as_ref().map(|volume| volume.join(KEEPING)) else { return Ok(()) };
        let saved = Table::parse(&path, &super::fleet_change::read_if_present(&path)?, &KEEPING_KEYS)?;
        for key in KEEPING_KEYS {
            saved.list(key, contact)?;
            saved
                .optional(key, |value| Ok(value.clone()))?
                .into_iter()
                .for_each(|it| table.set(key.name, it));
        }
        Ok(())
    }
}

impl NodeConfig {
    /// The file in which changes to `keepers` and `keeps_for` are saved.
    pub(super) fn keeping_file(&self) -> Outcome<PathBuf> {
        self.environment.volume.as_ref().map_or_else(|| real(&self.path), |volume| Ok(volume.join(KEEPING)))
    }

    /// The volume's own fleet file, which stands in for the given one once the fleet has changed.
    pub(super) fn fleet_in_volume(&self) -> Option<PathBuf> {
        self.fleet.as_ref().and(self.environment.volume.as_ref()).map(|it| it.join(super::fleet::FILE_NAME))
    }

    /// Fails if the node could not keep a new address in its file.
    pub(super) fn check_address_is_the_files(&self) -> Outcome {
        let Environment { volume, addresses } = &self.environment;
        if volume.is_none() && addresses.iter().all(|(name, _)| *name == METRICS.name) {
            return Ok(());
        }
        let why = "this node cannot change its own address. Fix: set GRANO_ADVERTISE, and restart it. Tickets follow";
        Err(Failure::new(Exit::Config, why))
    }

    /// Before anything is written.
    pub(crate) fn check_volume(&self) -> Outcome {
        let Some(volume) = &self.environment.volume else { return Ok(()) };
        let folder = self.path.parent().unwrap_or(Path::new(""));
        let former = self.data_dir.strip_prefix(volume).map(|name| folder.join(name));
        if let Some(former) = former.ok().filter(|it| it.exists() && !self.data_dir.exists()) {
            let [former, volume] = [former.display(), volume.display()];
            return Err(wrong(
                VOLUME,
                format_args!("this node's data is in {former}. Fix: move it to {volume}"),
            ));
        }
        // A new container has lost what /dev/shm knew, so nothing else would show it.
        if self.keepers.is_empty() && self.witness_file.is_none() {
            let problem = "with no keepers, a snapshot of the volume would revive revoked tickets. Name a file in a \
                           second volume, which lasts and is never rolled back";
            return Err(WITNESS_FILE.wrong(&self.path, problem));
        }
        Ok(())
    }
}

/// Renaming over a symbolic link would leave the real file as it was.
pub(super) fn real(path: &Path) -> Outcome<PathBuf> {
    path.canonicalize().map_err(Failure::io("read", path))
}
