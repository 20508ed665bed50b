//! Gives `snow` the X25519 of aws-lc, which is quicker than its own. A first meeting waits for twelve in a row.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

const LENGTH: usize = 32;

pub struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::<KeyPair>::default())
    }

    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[derive(Default)]
struct KeyPair {
    secret: Zeroizing<[u8; LENGTH]>,
    public: [u8; LENGTH],
    key: Option<PrivateKey>,
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        LENGTH
    }

    fn priv_len(&self) -> usize {
        LENGTH
    }

    fn set(&mut self, secret: &[u8]) {
        let key = PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are a key");
        self.secret.copy_from_slice(secret);
        self.public
            .copy_from_slice(key.compute_public_key().expect("every secret has a public half").as_ref());
        self.key = Some(key);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut secret = Zeroizing::new([0; LENGTH]);
        random.try_fill_bytes(&mut *secret).map(|()| self.set(&*secret))
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &*self.secret
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let (key, public) =
            (self.key.as_ref().ok_or(Error::Dh)?, UnparsedPublicKey::new(&X25519, &public[..LENGTH]));
        agree(key, public, Error::Dh, |shared| {
            out[..LENGTH].copy_from_slice(shared);
            Ok(())
        })
    }
}
