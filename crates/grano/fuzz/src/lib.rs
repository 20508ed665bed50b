//! A node with no sockets, for the targets to feed.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use grano::raw::{
    Call, Cap, Config, Core, Env, Error, ErrorKind, Gate, GateSpec, Method, Payload, Peer, Responder,
    SecretKey, Servant, Time, turn,
};

struct Clock {
    now: AtomicU64,
    draws: AtomicU64,
}

impl Env for Clock {
    fn now(&self) -> Time {
        Time(self.now.fetch_add(1, Relaxed))
    }

    fn random(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.draws.fetch_add(1, Relaxed).to_le_bytes())
    }

    fn wake(&self) {}
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// What the node's objects have kept.
#[derive(Default)]
struct Kept {
    unanswered: Vec<Responder>,
    gates: Vec<Arc<Gate>>,
}

/// Does with references whatever a program might.
struct Thing(Arc<Mutex<Kept>>);

pub const METHODS: [&str; 9] =
    ["echo", "create", "gated", "revoke", "later", "answer", "call", "pipe", "flood"];

impl Servant for Thing {
    fn method(&self, name: &str) -> Option<Method> {
        let index = METHODS.iter().position(|method| *method == name)? as u32;
        Some(Method { index, exclusive: index % 2 == 1, is_async: index % 3 == 2 })
    }

    fn call(&self, Call { method, payload, responder }: Call) {
        let create = || Cap::new(Box::new(Thing(self.0.clone())));
        let given = payload.caps.first().cloned().or_else(turn::this).unwrap();
        let request = || Payload { caps: [&payload.caps[..], &[create()]].concat(), ..Payload::call("echo") };
        let kept = || self.0.lock().unwrap();
        let result = match METHODS[method as usize] {
            "create" => create(),
            "gated" => {
                let gate = Gate::new(GateSpec::default());
                kept().gates.push(gate.clone());
                create().through(&gate).unwrap()
            }
            "revoke" => {
                kept().gates.drain(..).for_each(|gate| gate.close(Error::new(ErrorKind::Revoked, "revoked")));
                given
            }
            "later" => return kept().unanswered.push(responder),
            "answer" => {
                let waiting = kept().unanswered.pop();
                waiting.unwrap_or_default().reply(Ok(Payload::of_cap(given.clone())));
                drop(given.when_broken());
                given
            }
            "call" => return given.deliver(request(), responder),
            "pipe" => given.call_for_cap(request()).call_for_cap(request()),
            "flood" => return given.deliver(Payload { bytes: vec![0; 600_000], ..request() }, responder),
            _ => return responder.reply(Ok(payload)),
        };
        responder.reply(Ok(Payload::of_cap(result)));
    }
}

pub struct Host {
    pub core: Arc<Core>,
    pub peers: [Arc<Peer>; 2],
    clock: Arc<Clock>,
    kept: Arc<Mutex<Kept>>,
}

impl Host {
    /// It uses the keys `seed` to `seed + 2`.
    pub fn new(seed: u8) -> Host {
        let clock = Arc::new(Clock { now: 1.into(), draws: (u64::from(seed) << 32).into() });
        let core = Core::new(Config::default(), key(seed), vec![format!("node:{seed}")], clock.clone());
        let (peers, kept) = ([1, 2].map(|n| core.add_peer(key(seed + n))), Arc::<Mutex<Kept>>::default());
        peers.iter().for_each(|peer| peer.set_root(peer.host(Box::new(Thing(kept.clone())))));
        Host { core, peers, clock, kept }
    }

    pub fn run(&self) {
        self.core.run(usize::MAX);
    }

    pub fn wait(&self, span: Duration) {
        self.clock.now.fetch_add(span.as_nanos() as u64, Relaxed);
        self.core.tick();
        self.run();
    }

    /// Whatever came before, a minute of silence leaves nothing but the roots.
    pub fn assert_recovers(self) {
        for _ in 0..12 {
            drop(std::mem::take(&mut self.kept.lock().unwrap().unanswered));
            self.wait(Duration::from_secs(5));
        }
        assert!(self.peers.iter().all(|peer| peer.stats().exports == 0), "exports outlived their holder");
        // The other side may have announced a longer lease, which our own calls must wait out.
        for _ in 0..4 {
            drop(std::mem::take(&mut self.kept.lock().unwrap().unanswered));
            self.wait(Duration::from_secs(60));
        }
        self.core.take_ready_links(&mut Vec::new());
        assert_eq!(self.core.stats().table_entries, 0);
        for peer in &self.peers {
            let left = peer.stats();
            assert_eq!(left.objects, usize::from(!peer.is_removed()), "{left:?}");
            let used = [left.questions, left.sessions, left.certificates, left.running_methods];
            assert_eq!((used, left.inbox_bytes, left.waiting_bytes), ([0; 4], 0, 0), "{left:?}");
        }
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.core.halt();
    }
}
