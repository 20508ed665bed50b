//! Addresses and nodes as operators write them.

use std::fmt::{self, Display};
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use grano::internals::VIA;
use grano::{Contact, PublicKey};

/// `host:port`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    host: String,
    pub port: u16,
}

impl Address {
    pub(crate) fn loopback(port: u16) -> Self {
        Self { host: "127.0.0.1".to_owned(), port }
    }

    pub(crate) fn with_port(&self, port: u16) -> Self {
        Self { host: self.host.clone(), port }
    }

    /// Also reads `*:PORT`, as every address that this machine has.
    pub(crate) fn parse_listen(text: &str) -> Result<Self, String> {
        let Some(port) = text.trim().strip_prefix("*:") else { return text.parse() };
        let has_ipv6 = std::net::UdpSocket::bind("[::1]:0").is_ok();
        format!("{}:{port}", if has_ipv6 { "[::]" } else { "0.0.0.0" }).parse()
    }

    fn ip(&self) -> Option<IpAddr> {
        self.host.trim_matches(['[', ']']).parse().ok()
    }

    /// Whether this stands for every interface, and so tells nobody where to dial.
    pub(crate) fn is_wildcard(&self) -> bool {
        self.ip().is_some_and(|ip| ip.is_unspecified())
    }

    /// What to bind so that others can reach a node under this address, which may be a router's.
    pub(crate) fn to_bind(&self) -> Self {
        let host = match self.ip() {
            Some(ip) if ip.is_loopback() => &self.host,
            None if self.host == "localhost" => &self.host,
            Some(IpAddr::V6(_)) => "[::]",
            Some(IpAddr::V4(_)) => "0.0.0.0",
            None => "*",
        };
        Self { host: host.to_owned(), port: self.port }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let is_name = |host: &str| {
            !host.is_empty()
                && host.chars().all(|c| c.is_ascii_alphanumeric() || matches!(c, '.' | '-' | '_'))
        };
        let (host, port) = text
            .rsplit_once(':')
            .filter(|(host, _)| is_name(host) || text.parse::<SocketAddr>().is_ok())
            .ok_or_else(|| format!("`{text}` is not HOST:PORT"))?;
        let port = port.parse().map_err(|_| format!("`{port}` is not a port from 0 to 65535"))?;
        Ok(Self { host: host.to_owned(), port })
    }
}

impl Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

/// Where a node can be dialled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Hint {
    Direct(Address),
    /// A reverse proxy's URL, for clients. The node checks the rest of it when it starts.
    WebSocket(String),
    /// That of one of the node's relays.
    Via(Box<Hint>),
}

impl Hint {
    pub(crate) fn direct(&self) -> Option<&Address> {
        if let Self::Direct(address) = self { Some(address) } else { None }
    }
}

impl FromStr for Hint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(Ok(relay)) = text.trim().strip_prefix(VIA).map(str::parse) {
            return Ok(Self::Via(Box::new(relay)));
        }
        match text.trim().split_once("://") {
            Some(("ws" | "wss", rest)) if rest.contains(',') => Err("write a comma in a URL as %2C".into()),
            Some(("ws" | "wss", _)) => Ok(Self::WebSocket(text.trim().into())),
            _ => text.parse().map(Self::Direct),
        }
    }
}

impl Display for Hint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Direct(address) => address.fmt(f),
            Self::WebSocket(url) => url.fmt(f),
            Self::Via(relay) => write!(f, "{VIA}{relay}"),
        }
    }
}

pub(crate) fn parse_public_key(text: &str) -> Result<PublicKey, String> {
    let mut key = [0; 32];
    // The text is not repeated: it could be a secret key pasted by mistake.
    hex::decode_to_slice(text.trim(), &mut key)
        .map_err(|_| "a node's key is 64 hexadecimal digits, as `grano id` prints it".to_owned())?;
    Some(PublicKey(key))
        .filter(|key| !key.is_weak())
        .ok_or("anyone can sign for that key, so it names no node".into())
}

/// Reads `KEY@HOST:PORT`, with further addresses after commas.
pub(crate) fn parse_contact(text: &str) -> Result<Contact, String> {
    let (key, addresses) =
        text.split_once('@').ok_or("a node is written KEY@HOST:PORT, as `grano id` prints it")?;
    let hints = addresses.split(',').map(|address| Ok(address.parse::<Hint>()?.to_string()));
    Ok(Contact { key: parse_public_key(key)?, hints: hints.collect::<Result<_, String>>()? })
}

pub(crate) fn format_contact(contact: &Contact) -> String {
    format!("{}@{}", contact.key, contact.hints.join(","))
}
