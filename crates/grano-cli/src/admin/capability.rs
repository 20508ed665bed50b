//! The admin file, and the bootstrap object that checks its secret.
//!
//! Administration does not go through the ledger, as tickets do, because an operator needs it most when the
//! ledger is down.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use grano::{Contact, Node, Peer, PublicKey, Ref, SecretKey};
use grano_vat::untyped::{IntoCap, Raw};
use serde::{Deserialize, Serialize};

use super::Admin;
use crate::config::{Address, format_contact, parse_contact, parse_public_key};
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::{self, PrivateFile};

/// Whoever has this administers one node. It has no `Debug`, so that it cannot be logged.
pub(crate) struct AdminCapability {
    pub node: Contact,
    peer: PublicKey,
    secret: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Stored {
    node: String,
    peer: String,
    secret: String,
}

impl AdminCapability {
    pub(crate) fn read(path: &Path) -> Outcome<Self> {
        let text = secrets::read_private(path)?;
        let parse = || {
            let stored: Stored = toml::from_str(&text).ok()?;
            let mut secret = [0; 32];
            hex::decode_to_slice(stored.secret, &mut secret).ok()?;
            Some(Self {
                node: parse_contact(&stored.node).ok()?,
                peer: parse_public_key(&stored.peer).ok()?,
                secret,
            })
        };
        parse().ok_or_else(|| {
            let fix =
                "Fix: copy it again, or delete the node's own and restart the node, which writes a new one";
            Failure::new(
                Exit::Config,
                format_args!("{} is not an admin file, or is damaged. {fix}", path.display()),
            )
        })
    }

    fn write(&self, path: &Path) -> Outcome {
        let stored = Stored {
            node: format_contact(&self.node),
            peer: self.peer.to_string(),
            secret: hex::encode(self.secret),
        };
        let text = toml::to_string(&stored).expect("three strings are valid TOML");
        PrivateFile::stage(path)?
            .replace(format!("# Whoever can read this file administers the node.\n{text}").as_bytes())
    }

    /// Dials only the socket in a configuration. A copy of a node's folder advertises the original,
    /// and holds a secret that opens it, but a command about the copy must never reach it.
    pub(crate) fn confine_to(&mut self, listen: &Address) {
        if listen.port != 0 {
            let address = listen.to_string();
            self.node.hints = vec![address.parse().map_or(address, |socket| from_here(socket).to_string())];
        }
    }

    /// What gets an operator's link into a node that is full.
    fn pass(&self) -> u64 {
        let hash = blake3::derive_key("grano 2027 admin pass", &self.secret);
        u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
    }

    /// Asks the node for its [`Admin`] object.
    pub(crate) async fn open(&self, client: &Peer) -> Outcome<Ref<Admin>> {
        client.raw().vat().links().show_pass(self.node.key, self.pass());
        let bootstrap = Ref::<AdminBootstrap>::from_cap(client.raw().root_of(&self.node, self.peer));
        let refusal = "the node refused this admin file: it has been replaced, or is another node's";
        bootstrap.open(self.secret).await?.ok_or_else(|| Failure::new(Exit::Refused, refusal))
    }
}

/// Hosts `admin` behind the secret in the admin file, which is written anew with the node's present address.
/// Returns the key of the peer that hosts it.
pub(crate) fn install(node: &Node, node_key: &SecretKey, path: &Path, admin: Admin) -> Outcome<PublicKey> {
    let key = SecretKey::from_seed(blake3::derive_key("grano 2027 admin peer", &node_key.seed()));
    let earlier = if path.exists() { Some(AdminCapability::read(path)?) } else { None };
    // A file that came along with another node's folder must not give that node's operator this one.
    let secret =
        earlier.filter(|file| file.peer == key.public()).map_or_else(secrets::random, |file| file.secret);
    let capability = AdminCapability { node: contact_from_here(node), peer: key.public(), secret };
    capability.write(path)?;
    node.raw().links().honour_pass(capability.pass());
    let peer = Peer::from_raw(node.raw().add_peer(key));
    peer.raw().set_the_nodes();
    let bootstrap = peer.host(AdminBootstrap { secret_hash: blake3::hash(&secret), admin: peer.host(admin) });
    peer.raw().set_root(bootstrap.into_cap());
    Ok(capability.peer)
}

/// The node's contact, then its own socket: behind a router, the advertised address may not work from within.
fn contact_from_here(node: &Node) -> Contact {
    let (mut contact, local) = (node.contact(), from_here(node.local_addr()));
    if !contact.hints.contains(&local.to_string()) {
        contact.hints.push(local.to_string());
    }
    contact
}

fn from_here(mut socket: SocketAddr) -> SocketAddr {
    if socket.ip().is_unspecified() {
        socket.set_ip(if socket.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    socket
}

#[derive(grano::Trace)]
struct AdminBootstrap {
    #[trace(skip)]
    secret_hash: blake3::Hash,
    admin: Ref<Admin>,
}

#[grano::object]
impl AdminBootstrap {
    pub fn open(&self, secret: [u8; 32]) -> Option<Ref<Admin>> {
        // `blake3::Hash` compares in constant time.
        let fits = blake3::hash(&secret) == self.secret_hash;
        if !fits {
            tracing::warn!("refused a wrong admin secret");
        }
        fits.then(|| self.admin.clone())
    }
}
