//! Writes the folders of new nodes: a key, and a configuration that names their keepers.

use std::path::{Path, PathBuf};

use grano::{Contact, Fleet};

use super::{Address, FILE_NAME, fleet, format_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::{self, PrivateFile};

/// A node to be set up.
pub(crate) struct Site {
    pub folder: PathBuf,
    pub address: Address,
    /// `None` leaves the default, which is the next port on loopback.
    pub metrics: Option<Address>,
}

pub(crate) fn node_folder(root: &Path, index: usize) -> PathBuf {
    root.join(format!("node{index}"))
}

/// Writes every site's folder. Several sites form a fleet.
///
/// With `keepers`, which takes three sites or more, each node is kept by the next two.
pub(crate) fn write(sites: &[Site], keepers: bool, extra_lines: &str) -> Outcome<Vec<Contact>> {
    let files = sites.iter().flat_map(|site| [FILE_NAME, "node.key"].map(|name| site.folder.join(name)));
    if let Some(existing) = files.into_iter().find(|file| file.exists()) {
        let message = format!("{} exists, and a node's identity is never overwritten", existing.display());
        return Err(Failure::new(Exit::Failed, message + ". Fix: choose another folder"));
    }
    let mut contacts = Vec::new();
    for site in sites {
        secrets::create_private_dir(&site.folder)?;
        let key = secrets::create_key(&site.folder.join("node.key"))?;
        contacts.push(Contact { key: key.public(), hints: vec![site.address.to_string()] });
    }
    let mut all = Fleet::default();
    contacts.iter().for_each(|node| all.add(node.clone()));
    for (index, site) in sites.iter().enumerate() {
        let (keepers, wards) = if keepers { ring(&contacts, index) } else { Default::default() };
        let mut lines = extra_lines.to_owned();
        if sites.len() > 1 {
            fleet::write(&site.folder, &all)?;
            lines += fleet::CONFIG_LINES;
        }
        write_config(site, None, &keepers, &wards, &lines)?;
    }
    Ok(contacts)
}

pub(crate) fn write_config(
    site: &Site,
    url: Option<&str>,
    keepers: &[Contact],
    wards: &[Contact],
    extra_lines: &str,
) -> Outcome {
    PrivateFile::stage(&site.folder.join(FILE_NAME))?
        .create((render(site, url, keepers, wards) + extra_lines).as_bytes())
}

/// A node's keepers, and the nodes that it keeps for.
fn ring(contacts: &[Contact], index: usize) -> (Vec<Contact>, Vec<Contact>) {
    let count = contacts.len();
    let after = |steps: usize| contacts[(index + steps) % count].clone();
    (vec![after(1), after(2)], vec![after(count - 1), after(count - 2)])
}

fn render(site: &Site, url: Option<&str>, keepers: &[Contact], wards: &[Contact]) -> String {
    let mut text = format!(
        "# A grano node. Start it with `grano node`. Paths are relative to this file.\n\
         listen = \"{}\"\n\n\
         # Where others dial this node. Tickets carry it, so choose a name that lasts.\n\
         advertise = {}\n\n\
         data_dir = \"data\"\n\
         key_file = \"node.key\"\n\
         admin_file = \"admin.cap\"\n\n\
         # Serves /metrics, /healthz and /readyz.\n\
         metrics = \"{}\"\n\n\
         # The two nodes that hold replicas of this node's ledger. With none, tickets die with the disk.\n",
        site.address.to_bind(),
        toml::Value::from(Vec::from_iter([&*site.address.to_string()].into_iter().chain(url))),
        site.metrics.clone().unwrap_or_else(|| super::default_metrics(&site.address)),
    );
    text += &list("keepers", keepers);
    text += "\n# The nodes whose ledgers this node keeps.\n";
    text + &list("keeps_for", wards)
}

pub(super) fn list(key: &str, nodes: &[Contact]) -> String {
    let lines: String = nodes.iter().map(|node| format!("\n  \"{}\",", format_contact(node))).collect();
    let end = if lines.is_empty() { "" } else { "\n" };
    format!("{key} = [{lines}{end}]\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::NodeConfig;

    #[test]
    fn every_keeper_knows_whom_it_keeps() {
        let root = tempfile::tempdir().unwrap();
        let site = |index| Site {
            folder: node_folder(root.path(), index),
            address: format!("host{index}.example.com:7100").parse().unwrap(),
            metrics: None,
        };
        let sites: Vec<_> = (0..5).map(site).collect();
        let contacts = write(&sites, true, "").unwrap();
        let configs: Vec<_> = sites.iter().map(|site| NodeConfig::load(&site.folder).unwrap()).collect();
        for (home, config) in contacts.iter().zip(&configs) {
            config.check_against(home.key).unwrap();
            assert!(config.listen.is_wildcard() && config.listen.port == 7100);
            assert_eq!(config.keepers.len(), 2);
            for keeper in &config.keepers {
                let index = contacts.iter().position(|contact| contact == keeper).unwrap();
                assert!(configs[index].keeps_for.contains(home));
            }
        }
        assert!(write(&sites, true, "").unwrap_err().message.contains("never overwritten"));
    }
}
