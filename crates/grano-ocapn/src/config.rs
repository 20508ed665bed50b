//! What an operator may set.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use grano_runtime::DialPolicy;
use serde::Deserialize;

/// An endpoint's settings. The default listens nowhere, and can dial WebSocket peers.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Where to accept WebSocket connections.
    pub listen: Option<SocketAddr>,
    /// The `ws://` or `wss://` URL that others should dial, if not the listening address.
    pub advertise: Option<String>,
    /// A PEM certificate chain. With `tls_key`, the listener speaks `wss://`.
    pub tls_certificate: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    /// PEM certificates to trust when dialling `wss://`, in place of the system's.
    pub tls_roots: Option<PathBuf>,
    /// Permits `ws://` beyond loopback, where anyone on the path can read Swiss numbers and forge messages.
    pub allow_plaintext: bool,
    /// Which addresses a foreign locator may lead to.
    #[serde(skip)]
    pub dial_policy: DialPolicy,
    /// Turns on the `tcp-testing-only` netlayer, which has no security, on this loopback address.
    pub testing_tcp: Option<SocketAddr>,
    pub testing_framing: Framing,
    /// The dialect in which it dials first. A caller is answered in her own.
    pub dialect: Dialect,
    /// How many connections may be open or opening, in each direction. At most an eighth of the limit on
    /// open files is used.
    pub max_connections: usize,
    /// The memory that one session may hold in tables and queues. It is aborted beyond that.
    pub session_bytes: usize,
    /// Once all sessions together hold this much, those above an equal share of it are aborted.
    pub total_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: None,
            advertise: None,
            tls_certificate: None,
            tls_key: None,
            tls_roots: None,
            allow_plaintext: false,
            dial_policy: DialPolicy::default(),
            testing_tcp: None,
            testing_framing: Framing::Prefixed,
            dialect: Dialect::Current,
            max_connections: 256,
            session_bytes: 256 << 20,
            total_bytes: 1 << 30,
        }
    }
}

impl Config {
    /// Makes relative paths start from `folder`, such as that of a configuration file.
    pub fn relative_to(mut self, folder: &Path) -> Self {
        for path in [&mut self.tls_certificate, &mut self.tls_key, &mut self.tls_roots].into_iter().flatten()
        {
            *path = folder.join(&*path);
        }
        self
    }
}

/// How the testing netlayer marks where a message ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Framing {
    /// Each message is a Syrup byte string, as Endo and the public test suite expect.
    Prefixed,
    /// Messages simply follow each other.
    Bare,
}

/// The two forms of CapTP that are in use. A session keeps to that of its first hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dialect {
    /// As Endo speaks.
    Current,
    /// As the public test suite speaks: keys as plain bytes, `op:deliver-only`, and listen modes.
    Draft,
}
