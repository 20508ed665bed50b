//! Tickets: persistent references as text that survives being pasted.

use std::fmt;
use std::str::FromStr;

use data_encoding::{BASE32_NOPAD_NOCASE, HEXLOWER_PERMISSIVE};
use grano_vat::{Contact, Error, ErrorKind, PublicKey, Result};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::address::{Address, Written, written};

const SCHEME: &str = "grano";
const VERSION: char = '1';
const CHECKSUM_LEN: usize = 5;

/// A persistent reference: whoever knows this text can open the object, until it is revoked.
///
/// A ticket is a secret. `Display` and serde give its text, and `Debug` does not. Parsing ignores
/// case, white space and punctuation, such as mail quoting and markup, and detects damage by a checksum.
#[derive(Clone, PartialEq, Eq)]
pub struct Ticket {
    host: PublicKey,
    secret: Secret,
    address: Address,
}

impl Ticket {
    pub(crate) fn at(address: Address, host: PublicKey, secret: Secret) -> Self {
        Self { host, secret, address }
    }

    #[cfg(test)]
    pub(crate) fn new(
        host: PublicKey,
        secret: Secret,
        home: Contact,
        keepers: impl Iterator<Item = Contact>,
    ) -> Self {
        Self::at(Address::new(home, keepers, Vec::new()), host, secret)
    }

    /// The peer that minted this ticket and hosts its object.
    pub fn host(&self) -> PublicKey {
        self.host
    }

    /// Where to look for the host: its home node first, then that node's keepers.
    pub fn nodes(&self) -> &[Contact] {
        &self.address.nodes
    }

    /// Up to two more nodes, which know where the host has gone. They are never shown the secret.
    pub fn seeds(&self) -> &[Contact] {
        &self.address.seeds
    }

    pub(crate) fn address(&self) -> &Address {
        &self.address
    }

    /// For one that another node has sent, and that the program has not chosen to open.
    #[cfg(feature = "ledger")]
    pub(crate) fn confined(self, reach: grano_vat::Reach) -> Self {
        Self { address: self.address.confined(reach), ..self }
    }

    /// The name under which the host lists and revokes this ticket.
    pub fn grant_id(&self) -> GrantId {
        self.secret.digest().0
    }

    /// A well-formed ticket that the host never minted, for checking that it refuses guesses.
    pub fn with_random_secret(&self) -> Self {
        Self { secret: Secret::random(), ..self.clone() }
    }

    pub(crate) fn secret(&self) -> &Secret {
        &self.secret
    }

    fn to_bytes(&self) -> Vec<u8> {
        let body = Body { host: self.host.0, secret: self.secret.0, nodes: written(self.nodes()) };
        let mut bytes = postcard::to_stdvec(&body).expect("arrays and strings always encode");
        if !self.seeds().is_empty() {
            bytes =
                postcard::to_extend(&written(self.seeds()), bytes).expect("arrays and strings always encode");
        }
        bytes.extend(checksum(&bytes));
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk()?;
        if checksum(body) != *sum {
            return None;
        }
        let (Body { host, secret, nodes }, rest) = postcard::take_from_bytes(body).ok()?;
        let seeds = match postcard::take_from_bytes::<Vec<Written>>(rest) {
            _ if rest.is_empty() => Vec::new(),
            Ok((seeds, [])) if !seeds.is_empty() => seeds,
            _ => return None,
        };
        Some(Self::at(Address::read(nodes, seeds)?, PublicKey(host), Secret(secret)))
    }
}

#[derive(Serialize, Deserialize)]
struct Body {
    host: [u8; 32],
    secret: [u8; 32],
    nodes: Vec<Written>,
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_LEN] {
    let hash = blake3::hash(body);
    std::array::from_fn(|i| hash.as_bytes()[i])
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = BASE32_NOPAD_NOCASE.encode(&self.to_bytes());
        text.make_ascii_lowercase();
        write!(f, "{SCHEME}{VERSION}{text}")
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Ticket(grant {} of peer {})", self.grant_id(), self.host)
    }
}

impl FromStr for Ticket {
    type Err = Error;

    // No error here may quote the text: even a damaged ticket holds most of a secret.
    fn from_str(pasted: &str) -> Result<Self> {
        let invalid = |why: &str| Error::new(ErrorKind::Invalid, why.to_owned());
        // Terminals, mail and chat put all sorts of marks around a long word and inside it.
        let mut text = pasted.to_owned();
        text.retain(char::is_alphanumeric);
        text.make_ascii_lowercase();
        if text.is_empty() {
            return Err(invalid("the ticket is empty"));
        }
        // Base32 has no 1, so the prefix cannot occur inside a ticket.
        let starts = text.matches(&format!("{SCHEME}{VERSION}")).count();
        if starts > 1 {
            return Err(invalid("this text holds more than one ticket"));
        }
        let Some(versioned) = text.strip_prefix(SCHEME) else {
            return Err(invalid(match starts {
                0 => "this is not a ticket, or its start is missing: tickets begin with `grano1`",
                _ => "there is other text before the ticket, which begins with `grano1`",
            }));
        };
        if versioned.starts_with(|c: char| c.is_ascii_digit() && c != VERSION) {
            return Err(invalid("the ticket is damaged, or was made by a newer version of grano"));
        }
        let ticket = versioned
            .strip_prefix(VERSION)
            .and_then(|body| BASE32_NOPAD_NOCASE.decode(body.as_bytes()).ok())
            .and_then(|bytes| Self::from_bytes(&bytes))
            .ok_or_else(|| {
                invalid("the ticket is damaged: part of it is missing or changed, or other text follows it, so copy it again")
            })?;
        if ticket.host.is_weak() || ticket.address.everyone().any(|node| node.key.is_weak()) {
            return Err(invalid("the ticket names a key that anyone can sign for, so no grano node made it"));
        }
        Ok(ticket)
    }
}

impl Serialize for Ticket {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Ticket {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

crate::data::serde::trusted!(Ticket: "ticket", TEXT;);

/// The unguessable part of a ticket. Hosts store only its digest.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Secret(pub [u8; 32]);

impl Secret {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// The two halves of the secret's hash: a public name, and a proof that only the ledger holds.
    pub fn digest(&self) -> (GrantId, [u8; 16]) {
        let hash = blake3::derive_key("grano ticket secret 1", &self.0);
        (GrantId(std::array::from_fn(|i| hash[i])), std::array::from_fn(|i| hash[16 + i]))
    }
}

/// Names a grant to its host, for listing and revoking. It is no secret, and opens nothing.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct GrantId(pub(crate) [u8; 16]);

impl fmt::Display for GrantId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&HEXLOWER_PERMISSIVE.encode(&self.0))
    }
}

impl fmt::Debug for GrantId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "GrantId({self})")
    }
}

impl FromStr for GrantId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let digits = text.trim_matches(|c: char| !c.is_alphanumeric());
        let bytes = HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok();
        bytes
            .and_then(|bytes| bytes.try_into().ok())
            .map(Self)
            .ok_or_else(|| Error::new(ErrorKind::Invalid, "a grant id is 32 hexadecimal digits"))
    }
}

impl Serialize for GrantId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for GrantId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

crate::data::serde::trusted!(GrantId: "grant id", TEXT;);

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn tickets() -> impl Strategy<Value = Ticket> {
        let contact = || {
            (any::<[u8; 32]>(), vec(".{0,30}", 0..3))
                .prop_map(|(key, hints)| Contact { key: PublicKey(key), hints })
        };
        (any::<([u8; 32], [u8; 32])>(), contact(), vec(contact(), 0..3), vec(contact(), 0..3)).prop_map(
            |((host, secret), home, keepers, seeds)| {
                Ticket::at(Address::new(home, keepers.into_iter(), seeds), PublicKey(host), Secret(secret))
            },
        )
    }

    #[test]
    fn a_ticket_that_names_a_weak_key_is_refused() {
        let (weak, sound) = (PublicKey([0; 32]), crate::node::random_key().public());
        for [host, home, keeper] in [[weak, sound, sound], [sound, weak, sound], [sound, sound, weak]] {
            let contact = |key| Contact { key, hints: Vec::new() };
            let ticket = Ticket::new(host, Secret::random(), contact(home), [contact(keeper)].into_iter());
            let error = ticket.to_string().parse::<Ticket>().unwrap_err();
            assert!(error.message().contains("anyone can sign"), "{error}");
        }
    }

    proptest! {
        #[test]
        fn a_ticket_survives_pasting(ticket in tickets(), width in 1..100usize, quote in "[\"'`“]?", gap in "[ \t\r\n]{1,3}", shout: bool) {
            let text = ticket.to_string();
            let lines: Vec<_> = text.as_bytes().chunks(width).map(String::from_utf8_lossy).collect();
            let pasted = format!("{gap}{quote}{}{quote}{gap}", lines.join(&gap));
            let pasted = if shout { pasted.to_uppercase() } else { pasted };
            prop_assert_eq!(pasted.parse::<Ticket>().unwrap(), ticket);
        }

        #[test]
        fn a_changed_character_is_reported_as_damage(ticket in tickets(), at: Index, with in "[a-z0-9]") {
            let mut text = ticket.to_string();
            let at = SCHEME.len() + at.index(text.len() - SCHEME.len());
            prop_assume!(text[at..=at] != with);
            text.replace_range(at..=at, &with);
            let error = text.parse::<Ticket>().unwrap_err().to_string();
            prop_assert!(error.contains("damaged"), "{error}");
            prop_assert!(!error.contains(&text[60..80]));
        }

        #[test]
        fn a_cut_ticket_is_reported_as_damage(ticket in tickets(), at: Index) {
            let text = ticket.to_string();
            let cut = &text[..SCHEME.len() + at.index(text.len() - SCHEME.len())];
            prop_assert!(cut.parse::<Ticket>().unwrap_err().to_string().contains("damaged"));
        }

        #[test]
        fn other_text_is_an_error(text in "(grano1)?.{0,200}") {
            prop_assert_eq!(text.parse::<Ticket>().unwrap_err().kind(), ErrorKind::Invalid);
        }

        #[test]
        fn debug_shows_only_public_names(ticket in tickets()) {
            let expected = format!("Ticket(grant {} of peer {})", ticket.grant_id(), ticket.host());
            prop_assert_eq!(format!("{ticket:#?}"), expected);
        }

        #[test]
        fn a_grant_id_survives_its_text(bytes: [u8; 16]) {
            prop_assert_eq!(format!(" '{}'\n", GrantId(bytes)).parse::<GrantId>().unwrap(), GrantId(bytes));
        }
    }
}
