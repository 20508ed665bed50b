//! Ordinary web TLS, for `wss://`.

use std::{io, path::Path, sync::Arc};

use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use super::problem;
use crate::Config;

fn certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(found) if found.is_empty() => Err(problem(format!("{path:?} holds no PEM certificate"))),
        found => found.map_err(|error| problem(format!("cannot read certificates from {path:?}: {error}"))),
    }
}

pub(super) fn acceptor(config: &Config) -> io::Result<Option<TlsAcceptor>> {
    let (chain, key) = match (&config.tls_certificate, &config.tls_key) {
        (Some(chain), Some(key)) => (certificates(chain)?, key),
        (None, None) => return Ok(None),
        _ => return Err(problem("tls_certificate and tls_key must be given together")),
    };
    let key = PrivateKeyDer::from_pem_file(key)
        .map_err(|error| problem(format!("cannot read a private key from {key:?}: {error}")))?;
    let server = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| problem(format!("cannot use tls_certificate and tls_key: {error}")))?;
    Ok(Some(Arc::new(server).into()))
}

pub(super) fn connector(config: &Config) -> io::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match &config.tls_roots {
        Some(path) => certificates(path)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let builder = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(problem)?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}
