//! A client and a node must agree on every input. `key_table.rs` compares their verdicts on odd signatures.

use curve25519_dalek::constants::EIGHT_TORSION;

use super::{aws, portable};

/// Keys, each with a text of another length.
fn inputs() -> impl Iterator<Item = ([u8; 32], Vec<u8>)> {
    (0..=255_u8).map(|round| {
        let mut text = vec![0; usize::from(round) * 7];
        blake3::Hasher::new().update(&[round, 1]).finalize_xof().fill(&mut text);
        (blake3::hash(&[round]).into(), text)
    })
}

#[test]
fn hashes_and_comparisons_agree() {
    for (seed, text) in inputs() {
        assert_eq!(aws::sha512(&[&seed, &text]), portable::sha512(&[&seed, &text]));
        for other in [&seed[..], &seed[1..], &[0; 32]] {
            assert_eq!([aws::equal(&seed, other), portable::equal(&seed, other)], [seed == other; 2]);
        }
    }
}

#[test]
fn signatures_agree() {
    for (seed, text) in inputs() {
        let (native, plain) = (aws::Signer::new(&seed), portable::Signer::new(&seed));
        let (key, mut signature) = (native.public(), native.sign(&text));
        assert_eq!((key, signature), (plain.public(), plain.sign(&text)));
        assert!(aws::verify(&key, &text, &signature) && portable::verify(&key, &text, &signature));
        signature[text.len() % 64] ^= 1;
        assert!(!aws::verify(&key, &text, &signature) && !portable::verify(&key, &text, &signature));
    }
}

#[test]
fn shared_secrets_agree() {
    for (seed, text) in inputs() {
        let (native, plain) = (aws::Agreement::new(&seed), portable::Agreement::new(&seed));
        assert_eq!(native.public(), plain.public());
        // Any bytes are a key, also off the curve or above the field's order.
        for public in [blake3::hash(&text).into(), [0xff; 32]] {
            assert_eq!(native.agree(&public).unwrap(), plain.agree(&public).unwrap());
        }
        let weak = EIGHT_TORSION[text.len() % 8].to_montgomery().0;
        assert_eq!([native.agree(&weak), plain.agree(&weak)], [None; 2]);
    }
}

#[test]
fn sealed_datagrams_agree() {
    for (seed, text) in inputs() {
        let (key, nonce) = (seed.first_chunk().unwrap(), *seed.last_chunk().unwrap());
        let (native, plain) = (aws::Cipher::new(key), portable::Cipher::new(key));
        let (mut sealed, mut same) = (text.clone(), text.clone());
        let tag = native.seal(nonce, b"head", &mut sealed);
        assert_eq!((tag, &sealed), (plain.seal(nonce, b"head", &mut same), &same));
        sealed.extend(tag);

        let open = |header: &[u8], sealed: &[u8]| {
            let opened = native.open(nonce, header, &mut sealed.to_vec()).map(<[u8]>::to_vec);
            assert_eq!(plain.open(nonce, header, &mut sealed.to_vec()), opened.as_deref());
            opened
        };
        assert_eq!(open(b"head", &sealed), Some(text));
        assert_eq!(
            [open(b"other", &sealed), open(b"head", &sealed[1..]), open(b"head", &[])],
            [None, None, None]
        );
    }
}
