//! TLS 1.3 in which both ends prove a raw Ed25519 public key (RFC 7250).

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use grano_vat::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{self, cipher_suite};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};

use super::cipher::AES_256_GCM_SIV_SHA256;
use super::randomness::{KernelRandom, KernelSeededX25519};

/// It names the framing. The hellos name the protocol's version.
const APPLICATION_PROTOCOL: &[u8] = b"grano/1";
/// The DER that precedes an Ed25519 key's 32 bytes (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub(crate) fn new(key: &SecretKey) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![
                (&*AES_256_GCM_SIV_SHA256).into(),
                // Only a node of another version picks this, and its hello is then refused with that reason.
                cipher_suite::TLS13_AES_128_GCM_SHA256,
            ],
            kx_groups: vec![&KernelSeededX25519],
            secure_random: &KernelRandom,
            ..aws_lc_rs::default_provider()
        });
        let secret = PrivateKeyDer::Pkcs8([SECRET_KEY_PREFIX, &key.seed()[..]].concat().into());
        let public = CertificateDer::from([PUBLIC_KEY_PREFIX, &key.public().0].concat());
        let identity =
            Arc::new(CertifiedKey::new(vec![public], provider.key_provider.load_private_key(secret)?));
        Self::presenting(identity, provider)
    }

    fn presenting(identity: Arc<CertifiedKey>, provider: Arc<CryptoProvider>) -> Result<Self, Error> {
        let verifier = Arc::new(ProofOfKey(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.resumption = Resumption::disabled();
        client.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { client: client.into(), server: server.into() })
    }

    pub(crate) fn client(&self) -> Result<Connection, Error> {
        // Keys decide who answered. An address as the name keeps it out of the handshake.
        let name = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
        Ok(ClientConnection::new(self.client.clone(), name)?.into())
    }

    pub(crate) fn server(&self) -> Result<Connection, Error> {
        Ok(ServerConnection::new(self.server.clone())?.into())
    }
}

/// The key that the other end has proved, once the handshake is over.
pub(crate) fn proven_key(connection: &Connection) -> Option<PublicKey> {
    if connection.is_handshaking() {
        return None;
    }
    parse_key(connection.peer_certificates()?.first()?).ok()
}

fn parse_key(der: &[u8]) -> Result<PublicKey, Error> {
    let bytes = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    bytes.map(PublicKey).filter(|key| !key.is_weak()).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any sound Ed25519 key whose holder signs the handshake. A dialler then compares it with the key
/// that it wanted, before it sends its own.
#[derive(Debug)]
struct ProofOfKey(WebPkiSupportedAlgorithms);

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for ProofOfKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for ProofOfKey {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::cipher::{AeadKey, OutboundPlainMessage};
    use rustls::sign::{Signer, SigningKey};
    use rustls::{ContentType, ProtocolVersion, SignatureAlgorithm};

    use super::*;

    /// The curve's neutral point. With it as the key, this point and a zero sign every message.
    const NEUTRAL: [u8; 32] = *b"\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

    #[derive(Debug)]
    struct NoSecret;

    impl SigningKey for NoSecret {
        fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
            Some(Box::new(Self))
        }

        fn algorithm(&self) -> SignatureAlgorithm {
            SignatureAlgorithm::ED25519
        }
    }

    impl Signer for NoSecret {
        fn sign(&self, _: &[u8]) -> Result<Vec<u8>, Error> {
            Ok([NEUTRAL, [0; 32]].concat())
        }

        fn scheme(&self) -> SignatureScheme {
            SignatureScheme::ED25519
        }
    }

    fn handshake(client: &Tls, server: &Tls) -> Result<[Connection; 2], Error> {
        let mut ends = [client.client()?, server.server()?];
        while ends.iter().any(|end| end.is_handshaking()) {
            let mut bytes = Vec::new();
            ends[0].write_tls(&mut bytes).unwrap();
            ends[1].read_tls(&mut &bytes[..]).unwrap();
            ends[1].process_new_packets()?;
            ends.reverse();
        }
        Ok(ends)
    }

    #[test]
    fn two_records_under_one_nonce_do_not_give_each_other_away() {
        let tls = Tls::new(&SecretKey::from_seed([1; 32])).unwrap();
        let [end, _] = handshake(&tls, &tls).unwrap();
        let cipher = end.negotiated_cipher_suite().unwrap().tls13().unwrap().aead_alg;
        let key = || AeadKey::from([7; 32]);
        let seal = |text: [u8; 64]| {
            let (typ, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
            let plain = OutboundPlainMessage { typ, version, payload: text[..].into() };
            cipher.encrypter(key(), [9; 12].into()).encrypt(plain, 0).unwrap().payload.as_ref().to_vec()
        };
        let (original, copy) = (seal([0; 64]), seal([1; 64]));
        assert!(original.iter().zip(copy).filter(|(ours, theirs)| **ours ^ theirs == 1).count() < 8);
    }

    #[test]
    fn a_key_that_anyone_can_sign_for_is_refused_at_either_end() {
        let honest = Tls::new(&SecretKey::from_seed([1; 32])).unwrap();
        let public = CertificateDer::from([PUBLIC_KEY_PREFIX, &NEUTRAL].concat());
        let identity = CertifiedKey::new(vec![public], Arc::new(NoSecret));
        let weak = Tls::presenting(identity.into(), honest.server.crypto_provider().clone()).unwrap();
        handshake(&honest, &honest).unwrap();
        assert!(handshake(&weak, &honest).is_err());
        assert!(handshake(&honest, &weak).is_err());
    }
}
