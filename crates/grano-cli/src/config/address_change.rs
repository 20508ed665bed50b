//! Writes a node's new address into its configuration file.

use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;

use super::{Address, Hint, NodeConfig};
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::PrivateFile;

/// A configuration file as it was before a change of address.
pub(crate) struct FormerFile {
    path: PathBuf,
    text: String,
}

impl FormerFile {
    pub(crate) fn put_back(self) -> Outcome {
        PrivateFile::stage(&self.path)?.replace(self.text.as_bytes())
    }
}

impl NodeConfig {
    /// For the configuration of a running node. It changes nothing if it can tell that the node would not start.
    /// Returns where that will listen.
    pub(crate) fn save_address(
        &self,
        advertise: &[Hint],
        listen: Option<Address>,
    ) -> Outcome<(Address, FormerFile)> {
        self.check_address_is_the_files()?;
        let listen = listen.or_else(|| self.listen_for(advertise)).unwrap_or_else(|| self.listen.clone());
        let path = super::environment::real(&self.path)?;
        let text = std::fs::read_to_string(&path).map_err(Failure::io("read", &path))?;
        let mut document: toml_edit::DocumentMut =
            text.parse().map_err(|error| Failure::new(Exit::Config, error))?;
        // A proxy's URL does not move with the node.
        let is_url = |hint: &&Hint| matches!(hint, Hint::WebSocket(_));
        let kept =
            self.advertise.iter().filter(|old| is_url(old) && !advertise.iter().any(|new| is_url(&new)));
        let hints = advertise.iter().chain(kept).map(Hint::to_string);
        document["advertise"] = toml_edit::value(toml_edit::Array::from_iter(hints));
        if listen != self.listen {
            document["listen"] = toml_edit::value(listen.to_string());
            // Its default follows `listen`, and whatever watches the node does not.
            if let Some(metrics) = &self.metrics {
                document.entry("metrics").or_insert(toml_edit::value(metrics.to_string()));
            }
        }
        Self::parse(&self.path, &document.to_string(), &self.environment)?.fleet_if_present()?;
        // The node has its present port itself.
        let trial =
            listen.with_port(if listen.port == self.listen.port { 0 } else { listen.port }).to_string();
        TcpListener::bind(&trial).and_then(|_| UdpSocket::bind(&trial)).map_err(|error| {
            let message =
                format!("cannot listen on {listen}: {error}. Nothing was changed. Fix: give --listen");
            Failure::new(Exit::Io, message)
        })?;
        PrivateFile::stage(&path)?.replace(document.to_string().as_bytes())?;
        Ok((listen, FormerFile { path, text }))
    }

    fn listen_for(&self, advertise: &[Hint]) -> Option<Address> {
        let new = advertise.iter().find_map(Hint::direct)?;
        // A router may lead that port to another.
        let keeps_port = self.advertise.iter().filter_map(Hint::direct).any(|old| old.port == new.port);
        let host = if self.listen.is_wildcard() { &self.listen } else { new };
        Some(host.with_port(if keeps_port { self.listen.port } else { new.port }))
    }
}
