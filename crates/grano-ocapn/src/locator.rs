//! Where a peer is, and where an object is: as `ocapn://` text and as Syrup.

use std::{
    collections::BTreeMap,
    fmt::{self, Write},
    net::IpAddr,
    str::FromStr,
};

use grano::{Sturdy, Value};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use tokio_tungstenite::tungstenite::http::Uri;

use crate::syrup::{self, Syrup};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// An OCapN peer: `ocapn://DESIGNATOR.TRANSPORT?HINT=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Locator {
    /// Who the peer is. On the WebSocket netlayer, its public key.
    pub designator: String,
    /// The netlayer's name.
    pub transport: String,
    /// How to reach the peer. Hints are no part of its identity.
    pub hints: BTreeMap<String, String>,
}

/// A persistent reference: `ocapn://DESIGNATOR.TRANSPORT/s/SWISS?HINT=VALUE`.
///
/// Whoever knows it can use the object, so `Debug` leaves the Swiss number out.
#[derive(Clone, PartialEq, Eq)]
pub struct SturdyRef {
    pub peer: Locator,
    pub swiss: Vec<u8>,
}

/// Why some text is no locator. It never repeats the text, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad OCapN locator: {0}")]
pub struct LocatorError(&'static str);

/// What decides whether two locators name one peer.
pub(crate) type PeerName = (String, String);

impl Locator {
    pub(crate) fn name(&self) -> PeerName {
        (self.transport.clone(), self.designator.clone())
    }

    pub(crate) fn is_same_peer(&self, other: &Self) -> bool {
        self.transport == other.transport && self.designator == other.designator
    }

    /// Whether its address means another machine to each who dials it.
    pub(crate) fn is_on_loopback(&self) -> bool {
        let url = self.hints.get("url").and_then(|url| url.parse::<Uri>().ok());
        let host = url.as_ref().and_then(Uri::host).or(self.hints.get("host").map(String::as_str));
        let is_local = |ip: IpAddr| ip.to_canonical().is_loopback() || ip.is_unspecified();
        host.is_some_and(|it| {
            it.eq_ignore_ascii_case("localhost") || it.trim_matches(['[', ']']).parse().is_ok_and(is_local)
        })
    }

    /// Whether it says where to dial, on one of the netlayers that we have.
    pub(crate) fn has_address(&self) -> bool {
        self.hints.contains_key("url") || self.hints.contains_key("port")
    }

    pub(crate) fn to_syrup(&self) -> Syrup {
        let hints = self.hints.iter().map(|(key, value)| (key.clone(), Syrup::String(value.clone())));
        let hints = if self.hints.is_empty() { Syrup::Bool(false) } else { Syrup::structure(hints) };
        let transport = Syrup::symbol(self.transport.clone());
        Syrup::record("ocapn-peer", [transport, Syrup::String(self.designator.clone()), hints])
    }

    pub(crate) fn from_syrup(value: &Syrup) -> Option<Self> {
        let [transport, designator, hints] = value.fields("ocapn-peer")?;
        let hints = match hints {
            Syrup::Bool(false) => BTreeMap::new(),
            Syrup::Dict(entries) => entries
                .iter()
                .map(|(key, value)| Some((key.as_str().or(key.as_symbol())?.into(), value.as_str()?.into())))
                .collect::<Option<_>>()?,
            _ => return None,
        };
        Some(Self {
            designator: designator.as_str()?.into(),
            transport: transport.as_symbol()?.into(),
            hints,
        })
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, swiss: Option<&[u8]>) -> fmt::Result {
        let escape = |text| percent_encode(str::as_bytes(text), ESCAPED);
        let mut text = format!("ocapn://{}.{}", escape(&self.designator), escape(&self.transport));
        if let Some(swiss) = swiss {
            write!(text, "/s/{}", percent_encode(swiss, ESCAPED))?;
        }
        for (index, (key, value)) in self.hints.iter().enumerate() {
            write!(text, "{}{}={}", if index == 0 { '?' } else { '&' }, escape(key), escape(value))?;
        }
        // A last dot would be read as the end of a sentence.
        match text.strip_suffix('.') {
            Some(start) => write!(f, "{start}%2E"),
            None => f.write_str(&text),
        }
    }
}

impl SturdyRef {
    /// A ticket, to be opened at the OCapN endpoint of the node that hosts its object.
    pub fn of_ticket(peer: Locator, ticket: &grano::Ticket) -> Self {
        Self { peer, swiss: ticket.to_string().into() }
    }

    /// What a [`Value::Sturdy`] holds. `Value::from` is the other way.
    pub fn from_value(value: &Value) -> Option<Self> {
        let Value::Sturdy(Sturdy(bytes)) = value else { return None };
        Self::from_syrup(&syrup::decode(bytes).ok()?)
    }

    pub(crate) fn to_syrup(&self) -> Syrup {
        Syrup::record("ocapn-sturdyref", [self.peer.to_syrup(), Syrup::Bytes(self.swiss.clone())])
    }

    pub(crate) fn from_syrup(value: &Syrup) -> Option<Self> {
        let [peer, swiss] = value.fields("ocapn-sturdyref")?;
        Some(Self { peer: Locator::from_syrup(peer)?, swiss: swiss_number(swiss)?.to_vec() })
    }
}

impl From<SturdyRef> for Value {
    fn from(sturdy: SturdyRef) -> Self {
        Self::Sturdy(Sturdy(sturdy.to_syrup().to_bytes().into()))
    }
}

/// The draft makes a Swiss number bytes in one place and text in another.
pub(crate) fn swiss_number(value: &Syrup) -> Option<&[u8]> {
    value.as_bytes().or(value.as_str().map(str::as_bytes))
}

fn unescape(text: &str) -> Result<String, LocatorError> {
    let text = percent_decode_str(text).decode_utf8();
    Ok(text.map_err(|_| LocatorError("a % escape is not UTF-8"))?.into_owned())
}

/// Takes off what chat, mail and markup put around a link. A link has no checksum, so a last character
/// that could be part of it stays, unless it closes something that came before the link.
fn unwrap(pasted: &str) -> &str {
    let (before, text) = pasted.split_at(pasted.find(char::is_alphanumeric).unwrap_or_default());
    text.trim_end_matches(|c: char| match c {
        '_' | '~' => before.contains(c),
        ']' => before.contains('['),
        '-' | '/' | '=' | '+' | '%' => false,
        _ => !c.is_alphanumeric(),
    })
}

fn parse(pasted: &str) -> Result<(Locator, Option<Vec<u8>>), LocatorError> {
    let text = unwrap(pasted);
    let rest = match text.split_once("://") {
        Some((scheme, rest)) if scheme.eq_ignore_ascii_case("ocapn") => rest,
        _ => return Err(LocatorError("it must start with ocapn://")),
    };
    if rest.contains(char::is_whitespace) {
        return Err(LocatorError("it has a space or a line break inside"));
    }
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (name, path) = rest.split_once('/').unwrap_or((rest, ""));
    let (designator, transport) = name
        .rsplit_once('.')
        .filter(|(designator, transport)| !designator.is_empty() && !transport.is_empty())
        .ok_or(LocatorError("DESIGNATOR.TRANSPORT must follow ocapn://"))?;
    let swiss = match path.strip_prefix("s/") {
        Some(swiss) if !swiss.is_empty() => Some(percent_decode_str(swiss).collect()),
        None if path.is_empty() => None,
        _ => return Err(LocatorError("the only possible path is /s/SWISS-NUMBER")),
    };
    let mut hints = BTreeMap::new();
    for hint in query.split('&').filter(|hint| !hint.is_empty()) {
        let (key, value) = hint.split_once('=').ok_or(LocatorError("a hint must be NAME=VALUE"))?;
        if hints.insert(unescape(key)?, unescape(value)?).is_some() {
            return Err(LocatorError("a hint is given twice"));
        }
    }
    Ok((Locator { designator: unescape(designator)?, transport: unescape(transport)?, hints }, swiss))
}

impl FromStr for Locator {
    type Err = LocatorError;

    fn from_str(text: &str) -> Result<Self, LocatorError> {
        match parse(text)? {
            (peer, None) => Ok(peer),
            _ => Err(LocatorError("it names an object, not a peer")),
        }
    }
}

impl FromStr for SturdyRef {
    type Err = LocatorError;

    fn from_str(text: &str) -> Result<Self, LocatorError> {
        match parse(text)? {
            (peer, Some(swiss)) => Ok(Self { peer, swiss }),
            _ => Err(LocatorError("it names a peer, not an object: /s/SWISS-NUMBER is missing")),
        }
    }
}

impl fmt::Display for Locator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, None)
    }
}

impl fmt::Display for SturdyRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.peer.write(f, Some(&self.swiss))
    }
}

impl fmt::Debug for SturdyRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SturdyRef").field("peer", &self.peer).finish_non_exhaustive()
    }
}
