//! The two parts of TLS that need random bytes, which they take from the kernel.
//!
//! rustls would take them from aws-lc's generator. That aborts the process if a thread first uses it
//! while another is exiting, or if its test of the processor's timing jitter fails.

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use rustls::crypto::{ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

#[derive(Debug)]
pub(crate) struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(bytes).map_err(|_| GetRandomFailed)
    }
}

#[derive(Debug)]
pub(crate) struct KernelSeededX25519;

impl SupportedKxGroup for KernelSeededX25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut seed = Zeroizing::new([0; 32]);
        KernelRandom.fill(&mut *seed)?;
        let secret = PrivateKey::from_private_key(&X25519, &*seed).expect("any 32 bytes are a key");
        let public = secret.compute_public_key().expect("every secret has a public half");
        Ok(Box::new(Exchange { secret, public }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct Exchange {
    secret: PrivateKey,
    public: PublicKey,
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, share: &[u8]) -> Result<SharedSecret, Error> {
        let invalid = || Error::from(PeerMisbehaved::InvalidKeyShare);
        // aws-lc would also take a key wrapped in DER, which TLS forbids.
        let share: [u8; 32] = share.try_into().map_err(|_| invalid())?;
        agree(&self.secret, UnparsedPublicKey::new(&X25519, share), invalid(), |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_stock_exchange_and_refuses_a_share_of_small_order() {
        let start = || KernelSeededX25519.start().unwrap();
        let ours = start();
        assert_ne!(ours.pub_key(), start().pub_key());
        let theirs = rustls::crypto::aws_lc_rs::kx_group::X25519.start_and_complete(ours.pub_key()).unwrap();
        assert_eq!(ours.complete(&theirs.pub_key).unwrap().secret_bytes(), theirs.secret.secret_bytes());
        assert!(start().complete(&[0; 32]).is_err());
    }
}
