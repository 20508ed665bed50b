//! One URL may lead to any node of a fleet, so a client says in its query which one it wants.

use grano_vat::PublicKey;

const PARAMETER: &str = "grano_node=";

/// The first 16 digits of a node's key. It only finds the node, which then proves the whole key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeName(u64);

impl NodeName {
    pub fn of(key: PublicKey) -> Self {
        Self(u64::from_be_bytes(*key.0.first_chunk().expect("a key has 32 bytes")))
    }

    /// The one that a URL or a request's target asks for.
    pub fn in_url(url: &str) -> Option<Self> {
        let digits = url.split_once('?')?.1.split('&').find_map(|it| it.strip_prefix(PARAMETER))?;
        u64::from_str_radix(digits, 16).ok().map(Self)
    }

    /// Makes a hint ask for this node, if it is a URL that asks for none.
    pub fn add_to(self, hint: &str) -> String {
        if !hint.contains("://") || Self::in_url(hint).is_some() {
            return hint.into();
        }
        format!("{hint}{}{PARAMETER}{:016x}", if hint.contains('?') { '&' } else { '?' }, self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_the_first_node_that_is_added_and_an_address_names_none() {
        let [relay, guest] = [1, 2].map(|it| NodeName::of(PublicKey([it; 32])));
        assert_eq!(relay.add_to("wss://a.test/grano"), "wss://a.test/grano?grano_node=0101010101010101");
        assert_eq!(NodeName::in_url(&guest.add_to(&relay.add_to("via:wss://a.test/?x=1"))), Some(relay));
        assert_eq!(relay.add_to("a.test:7100"), "a.test:7100");
    }
}
