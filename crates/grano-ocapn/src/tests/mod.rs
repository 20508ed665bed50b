//! The protocol, message by message, against a scripted peer on the testing netlayer.

mod calls;
mod dialects;
mod ends;
mod handoffs;
mod hellos;
mod payloads;
mod pipelining;
mod portability;
mod pressure;
mod strangers;
mod websockets;

use std::time::Duration;

use grano::{Any, Node, Ref};
use tokio::{net::TcpListener, time::timeout};

use crate::{
    Config, Framing, Locator, Ocapn, Stats, SturdyRef, Value,
    keys::{Id, KeyPair, PublicKey, session_id},
    netlayer::{Connection, testing_tcp::TestingTcp},
    op::{self, BOOTSTRAP, Hello, IMPORT_OBJECT, Op, Position, Target},
    syrup::Syrup,
};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

struct Host {
    ocapn: Ocapn,
    node: Node,
    peer: grano::Peer,
}

impl Host {
    async fn start() -> Self {
        Self::with(Config::default(), Duration::from_secs(30)).await
    }

    /// Publishes `echo`, which returns its arguments, and `greet`, which calls its argument.
    async fn with(config: Config, gift_lifetime: Duration) -> Self {
        Self::on(Node::builder().threads(1).cert_ttl(gift_lifetime), config).await
    }

    async fn on(node: grano::NodeBuilder, config: Config) -> Self {
        let node = node.listen("127.0.0.1:0").await.unwrap();
        let testing_tcp = "127.0.0.1:0".parse().ok();
        let config = Config { testing_tcp, testing_framing: Framing::Bare, ..config };
        let peer = node.transient_peer();
        let ocapn = Ocapn::start(&peer, config).await.unwrap();
        ocapn.publish_as("echo", &ocapn.function(|args| Ok(Value::List(args))));
        let greet = |args: Vec<Value>| {
            let [Value::Ref(guest)] = &args[..] else { panic!("greet takes a reference") };
            crate::send(guest, vec!["Hello".into()]).map(|()| Value::Null)
        };
        ocapn.publish_as("greet", &ocapn.function(greet));
        Self { ocapn, node, peer }
    }

    async fn reaches(&self, wanted: impl Fn(Stats) -> bool) {
        let wait = async {
            while !wanted(self.ocapn.stats()) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("stuck at {:?}", self.ocapn.stats()));
    }

    /// A reference to position 1 of `wire`'s peer.
    async fn import_from(&self, site: &Site, wire: &mut Wire) -> Ref<Any> {
        let object = self.ocapn.open::<Any>(&site.sturdy());
        let Op::Deliver { resolver: Some(resolver), .. } = wire.next_call().await else { panic!("no fetch") };
        wire.tell(resolver, vec![Syrup::symbol("fulfill"), import(1)]).await;
        object.await.unwrap()
    }
}

/// Where a scripted peer lives.
struct Site {
    tcp: TestingTcp,
    listener: TcpListener,
}

impl Site {
    async fn new(name: &str) -> Self {
        let (tcp, listener) =
            TestingTcp::bind("127.0.0.1:0".parse().unwrap(), Framing::Bare, name.into()).await.unwrap();
        Self { tcp, listener }
    }

    fn sturdy(&self) -> SturdyRef {
        SturdyRef { peer: self.tcp.locator.clone(), swiss: b"thing".into() }
    }

    fn wire(&self, connection: Connection) -> Wire {
        let (key, locator) = (KeyPair::generate(), self.tcp.locator.clone());
        Wire {
            connection,
            key,
            their_key: PublicKey([0; 32], crate::Dialect::Current),
            locator,
            next_resolver: 1000,
            releases: Vec::new(),
        }
    }

    async fn dial(&self, host: &Host) -> Wire {
        self.wire(self.tcp.dial(host.ocapn.locator()).await.unwrap())
    }

    async fn accept(&self) -> Wire {
        self.wire(self.tcp.frame(timeout(PATIENCE, self.listener.accept()).await.unwrap().unwrap().0))
    }

    async fn session(&self, host: &Host) -> Wire {
        self.dial(host).await.greeted().await
    }
}

/// A scripted peer's end of one connection.
struct Wire {
    connection: Connection,
    key: KeyPair,
    their_key: PublicKey,
    locator: Locator,
    next_resolver: Position,
    /// The GC operations that were skipped on the way to other messages.
    releases: Vec<Op>,
}

fn import(position: Position) -> Syrup {
    op::descriptor(IMPORT_OBJECT, position)
}

fn text(text: &str) -> Syrup {
    Syrup::String(text.into())
}

impl Wire {
    fn id(&self) -> Id {
        session_id(&self.key.public(), &self.their_key)
    }

    async fn send(&mut self, op: Op) {
        self.connection.send(op).await.unwrap();
    }

    async fn send_hello(&mut self) {
        self.send(Op::Hello(Hello::new(&self.key, &self.locator).into())).await;
    }

    async fn read_hello(&mut self) {
        let Op::Hello(hello) = self.next().await else { panic!("no hello") };
        hello.check().unwrap();
        self.their_key = hello.key;
    }

    async fn greeted(mut self) -> Self {
        self.send_hello().await;
        self.read_hello().await;
        self
    }

    async fn next_raw(&mut self) -> Option<Syrup> {
        timeout(PATIENCE, self.connection.receive()).await.unwrap().unwrap()
    }

    async fn next(&mut self) -> Op {
        Op::from_syrup(self.next_raw().await.expect("the connection is open")).unwrap()
    }

    async fn next_call(&mut self) -> Op {
        loop {
            match self.next().await {
                release @ (Op::GcExports(_) | Op::GcAnswers(_)) => self.releases.push(release),
                other => return other,
            }
        }
    }

    async fn expect_abort(&mut self, words: &str) {
        match self.next_call().await {
            Op::Abort(reason) => assert!(reason.contains(words), "{reason:?} should mention {words:?}"),
            other => panic!("expected an abort, not {other:?}"),
        }
        assert_eq!(self.next_raw().await, None);
    }

    /// Waits until exactly this many mentions of `position` have been released.
    async fn expect_release(&mut self, position: Position, mentions: u64) {
        loop {
            let batches = self
                .releases
                .iter()
                .filter_map(|op| if let Op::GcExports(all) = op { Some(all) } else { None });
            let released: u64 =
                batches.flatten().filter(|(at, _)| *at == position).map(|(_, delta)| delta).sum();
            if released >= mentions {
                return assert_eq!(released, mentions);
            }
            let op = self.next().await;
            self.releases.push(op);
        }
    }

    async fn tell(&mut self, to: Position, args: Vec<Syrup>) {
        self.send(Op::Deliver { to: Target::Export(to), args, answer: None, resolver: None }).await;
    }

    async fn pipeline(&mut self, to: Target, args: Vec<Syrup>, answer: Position) -> Target {
        self.send(Op::Deliver { to, args, answer: Some(answer), resolver: None }).await;
        Target::Answer(answer)
    }

    async fn ask(&mut self, to: Target, args: Vec<Syrup>) {
        self.next_resolver += 1;
        self.send(Op::Deliver { to, args, answer: None, resolver: Some(self.next_resolver) }).await;
    }

    async fn listen(&mut self, to: Target) {
        self.next_resolver += 1;
        self.send(Op::Listen { to, resolver: self.next_resolver }).await;
    }

    /// The outcome of the latest `ask` or `listen`, with a reason as its encoded text.
    async fn outcome(&mut self) -> Result<Syrup, String> {
        let Op::Deliver { to, args, .. } = self.next_call().await else { panic!("no reply") };
        assert_eq!(to, Target::Export(self.next_resolver));
        match (args[0].as_symbol().unwrap(), &args[1]) {
            ("fulfill", value) => Ok(value.clone()),
            ("break", reason) => Err(String::from_utf8(reason.to_bytes()).unwrap()),
            other => panic!("not a resolution: {other:?}"),
        }
    }

    async fn call(&mut self, to: Position, args: Vec<Syrup>) -> Result<Syrup, String> {
        self.ask(Target::Export(to), args).await;
        self.outcome().await
    }

    async fn fetch(&mut self, swiss: &str) -> Position {
        op::position(&self.call(BOOTSTRAP, fetch(swiss)).await.unwrap(), IMPORT_OBJECT).unwrap()
    }
}

fn fetch(swiss: &str) -> Vec<Syrup> {
    vec![Syrup::symbol("fetch"), Syrup::Bytes(swiss.into())]
}

#[track_caller]
fn assert_broken(outcome: Result<Syrup, String>, words: &str) {
    assert!(
        outcome.as_ref().is_err_and(|reason| reason.contains(words)),
        "{outcome:?} should mention {words:?}"
    );
}
