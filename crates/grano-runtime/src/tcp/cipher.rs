//! A TLS 1.3 cipher suite with AES-256-GCM-SIV.
//!
//! A resumed copy of a virtual machine seals other records under the nonces that its original has used. With
//! each of TLS's own ciphers, whoever has seen both can read them and forge more.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::cipher::{
    self, AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::{CipherSuite, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, Tls13CipherSuite};

/// RFC 8446 leaves the numbers that start with 0xff to private use.
const NUMBER: u16 = 0xff67;

pub(super) static AES_256_GCM_SIV_SHA256: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let stock = TLS13_AES_128_GCM_SHA256.tls13().expect("it is a suite of TLS 1.3");
    Tls13CipherSuite {
        common: CipherSuiteCommon { suite: CipherSuite::from(NUMBER), ..stock.common },
        hkdf_provider: stock.hkdf_provider,
        aead_alg: &Siv,
        quic: None,
    }
});

struct Siv;

impl Tls13AeadAlgorithm for Siv {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(Direction::new(&key, iv))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(Direction::new(&key, iv))
    }

    fn key_len(&self) -> usize {
        AES_256_GCM_SIV.key_len()
    }

    fn extract_keys(&self, _: AeadKey, _: Iv) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

struct Direction {
    key: LessSafeKey,
    iv: Iv,
}

impl Direction {
    fn new(key: &AeadKey, iv: Iv) -> Self {
        let key =
            UnboundKey::new(&AES_256_GCM_SIV, key.as_ref()).expect("it has the length that was asked for");
        Self { key: LessSafeKey::new(key), iv }
    }

    fn nonce(&self, number: u64) -> Nonce {
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, number).0)
    }
}

impl MessageEncrypter for Direction {
    fn encrypt(
        &mut self,
        plain: OutboundPlainMessage<'_>,
        number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let length = self.encrypted_payload_len(plain.payload.len());
        let mut record = PrefixedPayload::with_capacity(length);
        record.extend_from_chunks(&plain.payload);
        record.extend_from_slice(&[plain.typ.into()]);
        let header = Aad::from(make_tls13_aad(length));
        let sealed = self.key.seal_in_place_append_tag(self.nonce(number), header, &mut record);
        sealed.map_err(|_| Error::EncryptError)?;
        Ok(OutboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, record))
    }

    /// A byte for the content's type, and the tag.
    fn encrypted_payload_len(&self, plain: usize) -> usize {
        plain + 1 + AES_256_GCM_SIV.tag_len()
    }
}

impl MessageDecrypter for Direction {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = Aad::from(make_tls13_aad(record.payload.len()));
        let opened = self.key.open_in_place(self.nonce(number), header, &mut record.payload);
        let length = opened.map_err(|_| Error::DecryptError)?.len();
        record.payload.truncate(length);
        record.into_tls13_unpadded_message()
    }
}
