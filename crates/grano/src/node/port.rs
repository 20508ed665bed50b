//! Keeping the port that a node picked for itself, since its tickets name it.

use std::fs;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use grano_ledger::Provenance;
use grano_vat::{Error, Result};

use crate::NetConfig;
use crate::durable::{Settings, write_line};

const PORT_FILE: &str = "node.port";

/// The port of a node that has a data folder, and was told to listen on any port.
pub(super) struct SavedPort {
    data_dir: PathBuf,
}

impl SavedPort {
    pub fn of(settings: &Settings, net: &NetConfig) -> Option<Self> {
        Some(Self { data_dir: settings.data_dir().filter(|_| net.listen.port() == 0)?.to_owned() })
    }

    /// Where to listen in place of `any_port`. Call it once the folder is locked.
    pub fn address(&self, any_port: SocketAddr) -> Result<SocketAddr> {
        let path = self.data_dir.join(PORT_FILE);
        let refusal = |why: String| {
            Error::failed(format!("{why}. To take a port that earlier tickets do not name, delete {path:?}"))
        };
        let port = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(any_port),
            text => text.and_then(|text| text.trim().parse().map_err(io::Error::other)),
        };
        let mut usual = any_port;
        usual.set_port(port.map_err(|error| refusal(format!("cannot read the node's port: {error}")))?);
        match TcpListener::bind(usual) {
            Ok(_) => Ok(usual),
            Err(error) if Provenance::of(&self.data_dir, None) == Ok(Provenance::Latest) => {
                Err(refusal(format!("cannot listen on {usual}, as this node did before: {error}")))
            }
            // A copy that is being tried out may run beside its original.
            Err(_) => Ok(any_port),
        }
    }

    pub fn save(&self, port: u16) -> Result<()> {
        let path = self.data_dir.join(PORT_FILE);
        write_line(&path, port).map_err(|error| Error::failed(format!("cannot write {path:?}: {error}")))
    }
}
