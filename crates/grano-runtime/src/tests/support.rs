//! Nodes with one test object.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use grano_vat::{Call, Cap, Config, Contact, Method, Payload, Peer, Result, SecretKey, Servant};

use super::relay::Relay;
use crate::{DialPolicy, Driver, NetConfig};

/// Long enough that only a hang reaches it.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Node {
    pub driver: Driver,
    pub key: SecretKey,
    pub peer: Arc<Peer>,
}

impl Node {
    pub fn start() -> Self {
        Self::with(NetConfig::default())
    }

    pub fn with(net: NetConfig) -> Self {
        Self::configured(net, Config::default().lease)
    }

    pub fn configured(net: NetConfig, lease: Duration) -> Self {
        Self::keyed(net, Config { lease, ..Config::default() }, new_key())
    }

    pub fn keyed(net: NetConfig, config: Config, key: SecretKey) -> Self {
        let driver = Driver::start(net, config, key.clone()).unwrap();
        let peer = driver.vat().add_peer(new_key());
        peer.set_root(peer.host(Box::new(Echo::default())));
        Self { driver, key, peer }
    }

    pub fn contact(&self) -> Contact {
        self.driver.vat().contact().clone()
    }

    /// The root object of `other`, dialled at `hints`.
    pub fn reach_at(&self, other: &Node, hints: &[String]) -> Cap {
        self.peer.root_of(&Contact { key: other.contact().key, hints: hints.to_vec() }, other.peer.key())
    }

    pub fn reach(&self, other: &Node) -> Cap {
        self.reach_at(other, &other.contact().hints)
    }
}

/// Two nodes that can only meet through a relay. It starts by passing only TCP.
pub async fn relayed() -> (Node, Node, Relay) {
    let (alice, relay) = (Node::start(), Relay::bind().await);
    // Keeps Carol from dialling back.
    let dial_policy = DialPolicy::PublicOnly;
    let carol = Node::with(NetConfig { advertise: relay.hints.clone(), dial_policy, ..NetConfig::default() });
    relay.forward_to(carol.driver.local_addr());
    (alice, carol, relay)
}

pub fn new_key() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

/// Answers each call with how many it has had before, and the call's bytes. `create` gives a new one.
#[derive(Default)]
struct Echo(AtomicU64);

impl Servant for Echo {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, call: Call) {
        if call.payload.split_call().unwrap().0 == "create" {
            return call.responder.reply(Ok(Payload::of_cap(Cap::new(Box::new(Echo::default())))));
        }
        let bytes =
            [&self.0.fetch_add(1, SeqCst).to_be_bytes(), call.payload.split_call().unwrap().1].concat();
        call.responder.reply(Ok(Payload { bytes, ..Payload::default() }));
    }

    fn type_name(&self) -> &'static str {
        "Echo"
    }
}

/// An object whose every method runs `method`.
pub fn object(method: impl Fn() + Send + Sync + 'static) -> Box<dyn Servant> {
    struct Object<F>(F);

    impl<F: Fn() + Send + Sync + 'static> Servant for Object<F> {
        fn method(&self, _: &str) -> Option<Method> {
            Some(Method { index: 0, exclusive: false, is_async: false })
        }

        fn call(&self, call: Call) {
            self.0();
            call.responder.reply(Ok(Payload::default()));
        }

        fn type_name(&self) -> &'static str {
            "Object"
        }
    }
    Box::new(Object(method))
}

/// Calls an echo at once. The future checks the bytes that come back, and gives the call's number.
pub fn echo(cap: &Cap, bytes: &[u8]) -> impl Future<Output = Result<u64>> + use<> {
    let mut payload = Payload::call("echo");
    payload.bytes.extend_from_slice(bytes);
    let (reply, sent) = (cap.call(payload), bytes.to_vec());
    async move {
        let reply = tokio::time::timeout(PATIENCE, reply).await.expect("no reply and no error")?;
        let (number, echoed) = reply.bytes.split_first_chunk().unwrap();
        assert!(echoed == sent, "the bytes changed on the way");
        Ok(u64::from_be_bytes(*number))
    }
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let poll = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("it never happened that {what}"));
}

/// Blocks the threads that enter it until it is opened.
#[derive(Default)]
pub struct Latch {
    pub entered: AtomicU64,
    open: Mutex<bool>,
    opened: Condvar,
}

impl Latch {
    pub fn enter(&self) {
        self.entered.fetch_add(1, SeqCst);
        drop(self.opened.wait_while(self.open.lock().unwrap(), |open| !*open));
    }

    pub fn open(&self) {
        *self.open.lock().unwrap() = true;
        self.opened.notify_all();
    }
}
