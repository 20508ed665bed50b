//! A dialler's unproven key and its hello, as a server name: the one field of TLS's first flight that is ours
//! to fill. They let the host's first reply name the link.

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::BASE32_DNSSEC;
use grano_vat::PublicKey;
use grano_vat::wire::Hello;

/// The bytes in one label of the name, which may have 63 characters. The last label may not be a number.
const LABEL: usize = 35;
const SUFFIX: &str = "grano";

/// A name has no room for hints, so those wait for the third flight.
pub(super) fn to_name(node: PublicKey, hello: &[u8], host: PublicKey) -> String {
    let hello = Hello { hints: "", ..Hello::parse(hello).expect("our own hello parses") }.to_bytes();
    let claim = [&mask(node.0, &hello, host)[..], &hello].concat();
    claim.chunks(LABEL).map(|label| BASE32_DNSSEC.encode(label) + ".").collect::<String>() + SUFFIX
}

pub(super) fn from_name(name: &str, host: PublicKey) -> Option<(PublicKey, Vec<u8>)> {
    let claim = BASE32_DNSSEC.decode(name.strip_suffix(SUFFIX)?.replace('.', "").as_bytes()).ok()?;
    let (node, hello) = claim.split_first_chunk()?;
    Some((PublicKey(mask(*node, hello, host)), hello.to_vec()))
}

/// Hides the dialler's key from an observer who does not know the host's.
fn mask(node: [u8; 32], hello: &[u8], host: PublicKey) -> [u8; 32] {
    let pad = digest(&SHA256, &[&b"grano/2/claim"[..], &host.0, hello].concat());
    std::array::from_fn(|index| node[index] ^ pad.as_ref()[index])
}
