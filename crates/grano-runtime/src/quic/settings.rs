//! How quinn is set up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::{hkdf, hmac};
use grano_vat::{MAX_BATCH, SecretKey};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, MtuDiscoveryConfig, NoneTokenStore,
    RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
};

use super::congestion::Path;
use super::tls::Tls;

pub(super) const MIN_MTU: u16 = 1200;
/// Four of these fill one segmented write.
const MAX_MTU: u16 = 16_000;
/// Acknowledgements ride along with output. One leaves alone only after this many packets, or this long.
pub(super) const PACKETS_PER_ACK: u32 = 12;
const ACK_DELAY: Duration = Duration::from_millis(25);
const MAX_STREAMS: u32 = 256;
/// Handshakes that wait for their first step.
const MAX_INCOMING: usize = 1024;

pub(super) struct Settings {
    client: ClientConfig,
    server: ServerConfig,
    endpoint: Arc<EndpointConfig>,
}

impl Settings {
    pub(super) fn new(key: &SecretKey) -> Result<Self, rustls::Error> {
        const SUITE: &str = "the provider has AES-128-GCM";
        let tls = Tls::new(key)?;
        let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls.client).expect(SUITE)));
        client.token_store(Arc::new(NoneTokenStore));
        let tokens = hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&rand::random::<[u8; 32]>());
        let crypto = QuicServerConfig::try_from(tls.server).expect(SUITE);
        let mut server = ServerConfig::new(Arc::new(crypto), Arc::new(tokens));
        server.max_incoming(MAX_INCOMING).incoming_buffer_size(4 * u64::from(MIN_MTU));
        server.validation_token.sent(0);

        // The same after a restart, so that the new process can reset the old one's connections.
        let resets = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.seed()[..]), b"grano/2/resets");
        let mut endpoint = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, resets.as_ref())));
        endpoint.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(8)));
        endpoint.max_udp_payload_size(MAX_MTU).expect("within QUIC's bounds");
        Ok(Self { client, server, endpoint: endpoint.into() })
    }

    pub(super) fn endpoint(&self) -> Endpoint {
        Endpoint::new(self.endpoint.clone(), Some(self.server.clone().into()), true, None)
    }

    /// `limit` is the largest payload that the first hop takes.
    pub(super) fn client(&self, now: Instant, limit: u16) -> (ClientConfig, Path) {
        let (mut client, (transport, path)) = (self.client.clone(), transport(now, limit));
        client.transport_config(transport);
        (client, path)
    }

    pub(super) fn server(&self, now: Instant, limit: u16) -> (Arc<ServerConfig>, Path) {
        let (mut server, (transport, path)) = (self.server.clone(), transport(now, limit));
        server.transport_config(transport);
        (server.into(), path)
    }
}

fn transport(now: Instant, limit: u16) -> (Arc<TransportConfig>, Path) {
    let is_loopback = limit >= MAX_MTU;
    let mtu = if is_loopback { MAX_MTU } else { MIN_MTU };
    let path = Path::new(now, mtu, is_loopback);

    let mut discovery = MtuDiscoveryConfig::default();
    // With so coarse a step, an Ethernet path takes one probe.
    discovery.upper_bound(limit.min(MAX_MTU)).minimum_change(200).black_hole_cooldown(Duration::from_secs(2));
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((PACKETS_PER_ACK - 1).into())
        .max_ack_delay(Some(ACK_DELAY))
        .reordering_threshold(VarInt::from_u32(0));

    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(MAX_STREAMS.into())
        .stream_receive_window((MAX_BATCH as u32).into())
        .receive_window((2 * MAX_BATCH as u32).into())
        .send_window(2 * MAX_BATCH as u64)
        .send_fairness(false)
        // Only time declares a packet lost, so that reordering does not. Parity is the quick repair.
        .packet_threshold(u32::MAX)
        .time_threshold(1.25)
        .initial_rtt(Duration::from_millis(60))
        .initial_mtu(mtu)
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(path.clone()));
    (transport.into(), path)
}
