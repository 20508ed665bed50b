//! The WebSocket netlayer that Endo and Goblins share.
//!
//! A designator is a public key. The listener proves it by signing the dialler's challenge.
//! The dialler proves nothing.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use data_encoding::BASE32_NOPAD;
use futures_util::SinkExt;
use grano_runtime::Scope;
use grano_vat::Reach;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls::pki_types::ServerName};
use tokio_tungstenite::{
    accept_hdr_async_with_config, client_async_with_config,
    tungstenite::{
        handshake::server::{Request, Response},
        http::Uri,
    },
};
use tokio_util::either::Either;

use super::{
    Connection, Frame,
    exit::{self, unless_exiting},
    frames, problem, tls,
    watched::Watched,
};
use crate::{
    Config, Locator,
    keys::{Envelope, KeyPair, PublicKey, random_bytes},
    syrup::Syrup,
};

pub(crate) const TRANSPORT: &str = "websocket";
const CHALLENGE: &str = "init:peer-auth";
/// Marks the URL of [`WebSocket::alias`].
const ALIAS_QUERY: &str = "alias";

pub(crate) struct WebSocket {
    pub locator: Locator,
    /// The same key at the same address, spelled differently. Endo allows one session per spelling.
    pub alias: Locator,
    key: KeyPair,
    acceptor: Option<TlsAcceptor>,
    connector: TlsConnector,
    allow_plaintext: bool,
    may_dial: Box<dyn Fn(IpAddr, Reach) -> bool + Send + Sync>,
}

struct Url {
    secure: bool,
    host: String,
    port: u16,
    has_query: bool,
}

impl Url {
    fn parse(text: &str) -> io::Result<Self> {
        let bad = || problem(format!("{text:?} is not a ws:// or wss:// URL"));
        let uri: Uri = text.parse().map_err(|_| bad())?;
        let (secure, default_port) = match uri.scheme_str() {
            Some("ws") => (false, 80),
            Some("wss") => (true, 443),
            _ => return Err(bad()),
        };
        let host = uri.host().ok_or_else(bad)?.trim_matches(['[', ']']).into();
        Ok(Self {
            secure,
            host,
            port: uri.port_u16().unwrap_or(default_port),
            has_query: uri.query().is_some(),
        })
    }
}

fn permit_plaintext(allowed: bool, address: SocketAddr) -> io::Result<()> {
    if allowed || address.ip().is_loopback() {
        return Ok(());
    }
    Err(problem(format!(
        "ws:// on {address} would send secrets unencrypted: use TLS, or set allow_plaintext"
    )))
}

impl WebSocket {
    /// `hints` are the node's own addresses, which decide what the dial policy allows.
    pub async fn bind(
        config: &Config,
        key: KeyPair,
        mut hints: Vec<String>,
    ) -> io::Result<(Self, Option<TcpListener>)> {
        exit::watch();
        let acceptor = tls::acceptor(config)?;
        let designator = BASE32_NOPAD.encode(&key.public().0).to_lowercase();
        let mut locator = Locator { designator, transport: TRANSPORT.into(), hints: Default::default() };
        let mut alias = locator.clone();
        let mut listener = None;
        if let Some(address) = config.listen {
            permit_plaintext(config.allow_plaintext || acceptor.is_some(), address)?;
            if address.ip().is_unspecified() && config.advertise.is_none() {
                return Err(problem(format!("nobody can dial {address}: set advertise to this node's URL")));
            }
            let address = listener.insert(super::bind(address).await?).local_addr()?;
            let scheme = if acceptor.is_some() { "wss" } else { "ws" };
            let url = config.advertise.clone().unwrap_or_else(|| format!("{scheme}://{address}"));
            let Url { host, port, has_query, .. } = Url::parse(&url)?;
            hints.push(format!("{host}:{port}"));
            let has_path = url.matches('/').count() > 2;
            let separator = match (has_query, has_path) {
                (true, _) => "&",
                (false, true) => "?",
                (false, false) => "/?",
            };
            alias.hints.insert("url".into(), format!("{url}{separator}{ALIAS_QUERY}"));
            locator.hints.insert("url".into(), url);
        } else if config.advertise.is_some() || acceptor.is_some() {
            return Err(problem("advertise and tls_certificate mean nothing without listen"));
        } else {
            alias.hints.insert(ALIAS_QUERY.into(), String::new());
        }
        let (connector, allow_plaintext) = (tls::connector(config)?, config.allow_plaintext);
        let (policy, allows) = (config.dial_policy, config.dial_policy.filter(&hints));
        let may_dial = Box::new(move |ip, reach| allows(ip) && policy.lends(reach, ip));
        Ok((Self { locator, alias, key, acceptor, connector, allow_plaintext, may_dial }, listener))
    }

    /// Also returns the spelling of our location that was dialled, which our hello must repeat.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<(Connection, &Locator)> {
        let stream = match &self.acceptor {
            Some(acceptor) => Either::Left(unless_exiting(|| acceptor.accept(stream)).await?),
            None => Either::Right(stream),
        };
        let mut dialled = &self.locator;
        let inspect = |request: &Request, response: Response| {
            if request.uri().query().is_some_and(|query| query.split('&').any(|part| part == ALIAS_QUERY)) {
                dialled = &self.alias;
            }
            Ok(response)
        };
        let socket = accept_hdr_async_with_config(Watched::new(stream), inspect, frames::limits())
            .await
            .map_err(problem)?;
        let mut connection = frames::connection(socket);
        let challenge = receive(&mut connection).await?;
        // Signing anything but a labelled challenge could forge some other statement.
        challenge.fields::<1>(CHALLENGE).ok_or_else(|| problem("the first message is no challenge"))?;
        send(&mut connection, self.key.seal(challenge).into_syrup()).await?;
        Ok((connection, dialled))
    }

    /// For somebody with `reach`. It returns the peer's own too.
    pub async fn dial(&self, peer: &Locator, reach: Reach) -> io::Result<(Connection, Reach)> {
        let key = BASE32_NOPAD.decode(peer.designator.to_uppercase().as_bytes()).ok();
        let key = key
            .and_then(|key| key.try_into().ok())
            .map(|key| PublicKey(key, crate::Dialect::Current))
            .ok_or_else(|| problem("its designator is not a key"))?;
        if key.is_weak() {
            return Err(problem("its designator is a key that anyone can sign for"));
        }
        let text = peer.hints.get("url").ok_or_else(|| problem("it has no url hint"))?;
        let url = Url::parse(text)?;
        let permit = |address: SocketAddr| match (self.may_dial)(address.ip(), reach) {
            true => permit_plaintext(self.allow_plaintext || url.secure, address),
            false => Err(problem(format!("the dial policy forbids {address}"))),
        };
        let stream = super::connect(&url.host, url.port, permit).await?;
        let reach = Scope::reach(stream.peer_addr()?.ip());
        let stream = if url.secure {
            let name = ServerName::try_from(url.host).map_err(problem)?;
            Either::Left(unless_exiting(|| self.connector.connect(name, stream)).await?)
        } else {
            Either::Right(stream)
        };
        let (socket, _) =
            client_async_with_config(text, Watched::new(stream), frames::limits()).await.map_err(problem)?;
        let mut connection = frames::connection(socket);
        let challenge = Syrup::record(CHALLENGE, [Syrup::Bytes(random_bytes().into())]);
        send(&mut connection, challenge.clone()).await?;
        match Envelope::from_syrup(&receive(&mut connection).await?) {
            Some(answer) if key.has_signed(&challenge, &answer.signature) => Ok((connection, reach)),
            _ => Err(problem("whoever answered does not hold its key")),
        }
    }
}

async fn send(connection: &mut Connection, value: Syrup) -> io::Result<()> {
    connection.outgoing.send(Frame::Message(value.to_bytes().into())).await
}

async fn receive(connection: &mut Connection) -> io::Result<Syrup> {
    connection.receive().await?.ok_or_else(|| problem("the connection closed"))
}
