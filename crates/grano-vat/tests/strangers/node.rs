//! A real node with no sockets, whose objects do with references whatever a program might.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use grano_vat::{
    Call, Cap, Config, Env, Error, ErrorKind, Gate, GateSpec, Method, Pause, Payload, Peer, Resolver,
    Responder, SecretKey, Servant, Time, Vat, turn,
};

struct Clock {
    start: Instant,
    now: AtomicU64,
    draws: AtomicU64,
}

impl Env for Clock {
    fn now(&self) -> Time {
        Time(self.now.fetch_add(1, Relaxed))
    }

    fn instant(&self) -> Instant {
        self.start + Duration::from_nanos(self.now.load(Relaxed))
    }

    fn random(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.draws.fetch_add(1, Relaxed).to_le_bytes())
    }

    fn wake(&self) {}
}

/// One of 40 fixed keys.
pub fn key(seed: u8) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..40).map(|seed| SecretKey::from_seed([seed; 32])).collect());
    &KEYS[usize::from(seed)]
}

/// What the node's objects have kept.
#[derive(Default)]
pub struct Kept {
    /// The arguments of each `note`, in the order of delivery.
    pub notes: Vec<u8>,
    pub references: Vec<Cap>,
    pub unanswered: Vec<Responder>,
    unresolved: Vec<Resolver>,
    pub gates: Vec<Arc<Gate>>,
    pauses: Vec<Pause>,
    calls: Vec<Arc<grano_vat::Control>>,
    watches: Vec<Box<dyn Send>>,
}

struct Thing(Arc<Mutex<Kept>>);

pub const METHODS: [&str; 23] = [
    "echo",
    "create",
    "gated",
    "revoke",
    "later",
    "answer",
    "call",
    "pipe",
    "flood",
    "keep",
    "give",
    "promise",
    "resolve",
    "watch",
    "pause",
    "resume",
    "hesitate",
    "cancel",
    "large",
    "note",
    "neighbour",
    "share",
    "tell",
];

impl Servant for Thing {
    fn method(&self, name: &str) -> Option<Method> {
        let index = METHODS.iter().position(|method| *method == name)? as u32;
        Some(Method { index, exclusive: index % 2 == 1, is_async: index % 3 == 2 })
    }

    fn call(&self, Call { method, payload, responder }: Call) {
        let create = || Cap::new(Box::new(Thing(self.0.clone())));
        let kept = || self.0.lock().unwrap();
        let last_kept = kept().references.last().cloned();
        let given = payload.caps.first().cloned().or(last_kept.clone()).or_else(turn::this).unwrap();
        let request = || {
            let caps = payload.caps.iter().cloned().chain(last_kept.clone()).chain([create()]);
            Payload { caps: caps.collect(), ..Payload::call("echo") }
        };
        let result = match METHODS[method as usize] {
            "create" => create(),
            "gated" => {
                let gate = Gate::new(GateSpec::default());
                kept().gates.push(gate.clone());
                create().through(&gate).unwrap()
            }
            "share" => {
                let parents = turn::gates().membranes().clone();
                let gate = Gate::new(GateSpec { parents, is_membrane: true, ..GateSpec::default() });
                kept().gates.push(gate.clone());
                create().through(&gate).unwrap_or_else(Cap::broken)
            }
            "revoke" => {
                let gates = std::mem::take(&mut kept().gates);
                gates.iter().for_each(|gate| gate.close(Error::new(ErrorKind::Revoked, "revoked")));
                given
            }
            "later" => {
                kept().watches.push(Box::new(turn::caller_gone()));
                return kept().unanswered.push(responder);
            }
            "answer" => {
                let waiting = kept().unanswered.pop();
                waiting.iter().for_each(|it| _ = it.push(b"\x90"));
                waiting.unwrap_or_default().reply(Ok(Payload::of_cap(given.clone())));
                given
            }
            "call" => return given.deliver(request(), responder),
            "tell" => return drop(given.send(Payload::call("echo"))),
            "pipe" => given.call_for_cap(request()).call_for_cap(request()),
            "flood" => return given.deliver(Payload { bytes: vec![0; 200_000], ..request() }, responder),
            "neighbour" => {
                let this = turn::peer().unwrap();
                let other = this.vat().peers().into_iter().find(|peer| peer.key() != this.key());
                let root = this.root_of(&this.vat().contact(), other.map_or(this.key(), |other| other.key()));
                return root.deliver(Payload { caps: request().caps, ..Payload::call("pipe") }, responder);
            }
            "keep" => return kept().references.extend(payload.caps),
            "give" => last_kept.unwrap_or(given),
            "promise" => {
                let (promise, resolver) = Cap::promise();
                kept().unresolved.push(resolver);
                promise
            }
            "resolve" => {
                let resolver = kept().unresolved.pop();
                return resolver.into_iter().for_each(|resolver| resolver.resolve(given.clone()));
            }
            "watch" => {
                let watch = Box::new(given.when_broken());
                return kept().watches.push(watch);
            }
            "pause" => {
                let pause = turn::this().unwrap().pause();
                return kept().pauses.extend(pause);
            }
            "resume" => return drop(std::mem::take(&mut kept().pauses)),
            "hesitate" => {
                let (promise, calls) =
                    turn::with_options(Default::default(), || given.call_for_cap(request()));
                calls.iter().for_each(|call| drop(call.listen()));
                kept().calls.extend(calls);
                promise
            }
            "cancel" => {
                let (_, new) = turn::with_options(Default::default(), || given.call(request()));
                let old = kept().calls.pop();
                old.iter().for_each(|call| call.orphan());
                return old.into_iter().chain(new).for_each(|call| call.cancel());
            }
            "large" => return responder.reply(Ok(Payload { bytes: vec![0; 100_000], ..request() })),
            "note" => return kept().notes.extend(payload.split_call().unwrap().1),
            _ => return responder.reply(Ok(payload)),
        };
        responder.reply(Ok(Payload::of_cap(result)));
    }
}

pub struct Node {
    pub vat: Arc<Vat>,
    pub peers: [Arc<Peer>; 2],
    clock: Arc<Clock>,
    kept: Arc<Mutex<Kept>>,
}

impl Node {
    /// It uses the keys `seed` to `seed + 2`.
    pub fn new(seed: u8, config: Config) -> Node {
        let clock =
            Arc::new(Clock { start: Instant::now(), now: 1.into(), draws: (u64::from(seed) << 32).into() });
        let vat = Vat::new(config, key(seed).clone(), vec![format!("node:{seed}")], clock.clone());
        let (peers, kept) =
            ([1, 2].map(|n| vat.add_peer(key(seed + n).clone())), Arc::<Mutex<Kept>>::default());
        peers.iter().for_each(|peer| peer.set_root(peer.host(Box::new(Thing(kept.clone())))));
        Node { vat, peers, clock, kept }
    }

    pub fn kept(&self) -> MutexGuard<'_, Kept> {
        self.kept.lock().unwrap()
    }

    pub fn run(&self) {
        const ENDLESS: usize = 1 << 20;
        assert!(self.vat.run(ENDLESS) < ENDLESS, "the node never comes to rest");
        let mut links = self.vat.links();
        while links.next_ready_link().is_some() {}
    }

    /// Moves the clock on with no tick, as work would.
    pub fn spender(&self) -> impl Fn(Duration) + Send + Sync + use<> {
        let clock = self.clock.clone();
        move |span| _ = clock.now.fetch_add(span.as_nanos() as u64, Relaxed)
    }

    /// Moves the clock on, and leaves what that causes to the caller.
    pub fn pass(&self, span: Duration) {
        self.spender()(span);
        self.vat.tick();
    }

    pub fn wait(&self, span: Duration) {
        self.pass(span);
        self.run();
    }

    /// Drops what the objects have kept, until the messages that this lets through keep nothing more.
    fn forget(&self) {
        loop {
            let kept = std::mem::take(&mut *self.kept());
            drop(kept);
            if self.vat.run(usize::MAX) == 0 {
                return;
            }
        }
    }

    /// Whatever came before, a minute of silence leaves no export, and then nothing but the roots.
    pub fn assert_recovers(self) {
        let wait = |times, seconds| {
            for _ in 0..times {
                self.forget();
                self.wait(Duration::from_secs(seconds));
            }
        };
        wait(12, 5);
        assert!(self.peers.iter().all(|peer| peer.stats().exports == 0), "exports outlived their holder");
        // The other side may have announced a longer lease, which our own calls must wait out.
        wait(4, 60);
        let stats = self.vat.stats();
        assert_eq!((stats.table_entries, stats.budget_bytes), (0, 0), "{stats:?}");
        assert!(self.vat.link_stats().is_empty(), "a link outlived its silence");
        for peer in &self.peers {
            let left = peer.stats();
            assert_eq!((left.objects, left.inbox_messages), (usize::from(!peer.is_removed()), 0), "{left:?}");
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.forget();
            self.vat.halt();
        }
    }
}
