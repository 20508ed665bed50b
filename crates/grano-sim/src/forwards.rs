//! A search for a hidden gap behind facets, a flush that succeeds falsely, or a call that starts after its break.
//!
//! Alice sends numbered lines through a chain of facets to a document. Meanwhile shares are revoked, the facets' targets
//! are replaced by promises that may fail, nodes are cut off or restarted, Alice is removed, and a keeper takes the document over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use grano_vat::{
    Call, Cap, Config, Error, ErrorKind, Gate, GateSpec, Method, Payload, Peer, Quotas, Resolver, Responder,
    Servant, probe,
};
use parking_lot::Mutex;

use crate::machine::key;
use crate::{Setup, Summary, World};

/// One more is the keeper.
const NODES: usize = 3;
const QUIET: Duration = Duration::from_millis(100);
/// A method that gets this after a line's number panics, once it has started.
const PANIC: u8 = 1;
/// A call that has this there is refused.
const BAD: u8 = 12;

#[derive(Default)]
struct Books {
    /// The one-way messages that were accepted.
    sent: BTreeSet<u8>,
    started: BTreeSet<u8>,
    /// The calls that failed with a break, and those that the document refused, with any line that then passed them.
    broken: BTreeSet<u8>,
    refused: BTreeMap<u8, Option<u8>>,
    violations: Vec<String>,
}

impl Books {
    fn note_start(&mut self, number: u8) {
        self.expect_all_before(number, "line");
        if self.started.range(number..).next().is_some() {
            self.violations.push(format!("P2: line {number} started twice or late, behind a facet"));
        } else if self.broken.contains(&number) {
            self.violations
                .push(format!("P2: line {number} started after its call had broken, behind a facet"));
        }
        self.refused.range_mut(..number).for_each(|(_, by)| *by = Some(number));
        self.started.insert(number);
    }

    fn finish(&mut self) -> Vec<String> {
        for (refused, by) in self.refused.iter().filter(|(it, _)| self.broken.contains(it)) {
            self.violations.extend(
                by.map(|by| format!("P2: line {by} passed the hidden refusal of {refused}, behind a facet")),
            );
        }
        std::mem::take(&mut self.violations)
    }

    fn expect_all_before(&mut self, number: u8, what: &str) {
        if let Some(missing) = self.sent.range(..number).find(|it| !self.started.contains(it)) {
            self.violations
                .push(format!("P2: {what} {number} passed the one-way line {missing}, behind a facet"));
        }
    }
}

/// An object with one synchronous `&self` method, by any name.
struct Plain<F>(F, bool);

impl<F: Fn(Call) + Send + Sync + 'static> Servant for Plain<F> {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn answers_later(&self, _: u32) -> bool {
        self.1
    }

    fn forwarding_methods(&self) -> &'static [&'static str] {
        if self.1 { &["append"] } else { &[] }
    }

    fn call(&self, call: Call) {
        self.0(call);
    }
}

fn document(books: Arc<Mutex<Books>>) -> Box<dyn Servant> {
    let append = move |Call { payload, responder, .. }| {
        let Some((_, &[number, mood, ..])) = payload.split_call() else { return };
        if mood == BAD {
            books.lock().refused.insert(number, None);
            let kind = if number % 2 == 0 { ErrorKind::Overloaded } else { ErrorKind::Invalid };
            return responder.reply(Err(Error::new(kind, "this line is refused")));
        }
        books.lock().note_start(number);
        if mood == PANIC {
            std::panic::resume_unwind(Box::new(()));
        }
        responder.reply(Ok(Payload::default()));
    };
    Box::new(Plain(append, false))
}

/// A facet or the document, and its host.
struct Stop {
    node: usize,
    host: Arc<Peer>,
    /// What is fetched from its host's root comes through this.
    gate: Arc<Mutex<Option<Arc<Gate>>>>,
}

struct Chain {
    world: World,
    rng: Rng,
    /// For refusals, removals and restarts.
    mishaps: Rng,
    books: Arc<Mutex<Books>>,
    /// The document comes first.
    stops: Vec<Stop>,
    /// For each but the last, the next one's references to it so far.
    targets: Vec<Arc<Mutex<Vec<Cap>>>>,
    promises: Vec<(usize, Resolver)>,
}

/// Returns the promises that were broken.
pub fn play(seed: u64, trace: bool) -> (Vec<String>, Summary) {
    let mut chain = Chain::new(seed, trace);
    let node = chain.rng.usize(..NODES);
    let alice = chain.add_peer(node, chain.stops.len());
    let facet = chain.fetch(&alice, chain.stops.len() - 1);
    chain.world.advance(QUIET);
    for step in 0..chain.rng.u8(10..80) {
        let stop = chain.rng.usize(..chain.targets.len());
        match chain.rng.u8(..60) {
            0 => chain.revoke(stop),
            1 => chain.cut(),
            2 => chain.take_over(),
            3 => chain.point_at(stop),
            4 => chain.promise(stop),
            5..8 => chain.settle(),
            8 => chain.stops[stop].host.throttle(chain.rng.bool().then_some(20.0)),
            9..15 => chain.flush(&alice, &facet, step),
            _ => chain.send(&alice, &facet, step),
        }
        match chain.mishaps.u16(..500) {
            0 => chain.remove(&alice),
            1 => chain.restart_facet(node),
            _ => {}
        }
        if chain.rng.bool() {
            chain.world.advance(Duration::from_millis(chain.rng.u64(..10)));
        }
    }
    chain.flush(&alice, &facet, u8::MAX);
    (0..chain.promises.len()).for_each(|_| chain.settle());
    chain.world.advance(Duration::from_secs(6));
    let violations = chain.books.lock().finish();
    (violations, chain.world.summary())
}

fn share() -> Arc<Gate> {
    Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() })
}

impl Chain {
    fn new(seed: u64, trace: bool) -> Chain {
        let mut rng = Rng::with_seed(seed ^ 0xfacade);
        let small = Quotas { running_methods: 6, inbox_bytes: 1 << 20, ..Quotas::default() };
        let config = |_| {
            let quotas = if rng.u8(..4) == 0 { small.clone() } else { Quotas::default() };
            Config { lease: Duration::from_secs(2), quotas, ..Config::default() }
        };
        let (configs, delay) = ((0..=NODES).map(config).collect(), Duration::from_millis(1));
        let world = World::new(Setup { seed, configs, peers: 0, delay, trace, ..Setup::default() });
        let (books, stops, targets, promises) = Default::default();
        let mut chain = Chain { world, rng, mishaps: Rng::with_seed(!seed), books, stops, targets, promises };
        let mut servant = document(chain.books.clone());
        for stop in 0..chain.rng.usize(2..5) {
            let node = chain.rng.usize(..NODES);
            let hosted = chain.host(node, stop, servant);
            chain.stops.push(hosted);
            let target = Arc::new(Mutex::new(Vec::<Cap>::new()));
            chain.targets.push(target.clone());
            let forward = move |call: Call| {
                let target = target.lock().last().cloned().expect("it has one");
                target.forward(call.payload, call.responder);
            };
            servant = Box::new(Plain(forward, true));
        }
        chain.targets.pop();
        (0..chain.targets.len()).for_each(|stop| chain.point_at(stop));
        chain
    }

    fn log(&self, event: std::fmt::Arguments<'_>) {
        self.world.shared.shadow.lock().log(event);
    }

    fn add_peer(&self, node: usize, number: usize) -> Arc<Peer> {
        self.log(format_args!("peer {number} is on node {node}"));
        self.world.machines[node].vat.add_peer(key(0, Some(number)))
    }

    fn host(&mut self, node: usize, stop: usize, servant: Box<dyn Servant>) -> Stop {
        let (host, gate) = (self.add_peer(node, stop), Arc::new(Mutex::new(self.rng.bool().then(share))));
        let (object, latest) = (host.host(servant), gate.clone());
        let give = move |call: Call| {
            let shared = latest.lock().iter().try_fold(object.clone(), |object, gate| object.through(gate));
            call.responder.reply(shared.map(Payload::of_cap));
        };
        host.set_root(host.host(Box::new(Plain(give, false))));
        Stop { node, host, gate }
    }

    fn fetch(&self, holder: &Arc<Peer>, stop: usize) -> Cap {
        let Stop { node, host, .. } = &self.stops[stop];
        let root = holder.root_of(&self.world.machines[*node].contact, host.key());
        probe::as_peer(holder, || root.call_for_cap(Payload::call("give")))
    }

    /// Gives the facet in front of it a new reference, as a saved one gets after a break.
    fn point_at(&self, stop: usize) {
        self.log(format_args!("stop {stop} is fetched"));
        self.targets[stop].lock().push(self.fetch(&self.stops[stop + 1].host, stop));
    }

    fn promise(&mut self, stop: usize) {
        self.log(format_args!("stop {stop} is promised"));
        let (promise, resolver) = Cap::promise();
        self.targets[stop].lock().push(promise);
        self.promises.push((stop, resolver));
    }

    fn settle(&mut self) {
        let Some((stop, resolver)) = self.promises.pop() else { return };
        let is_kept = self.rng.bool();
        self.log(format_args!("the promise of stop {stop} is kept: {is_kept}"));
        if is_kept {
            resolver.resolve(self.fetch(&self.stops[stop + 1].host, stop));
        } else {
            drop(resolver);
            self.point_at(stop);
        }
    }

    fn revoke(&self, stop: usize) {
        self.log(format_args!("stop {stop} is revoked, and shared anew"));
        let old = self.stops[stop].gate.lock().replace(share());
        old.into_iter().for_each(|gate| gate.close(Error::new(ErrorKind::Revoked, "revoked by its host")));
        self.point_at(stop);
    }

    fn cut(&mut self) {
        let from = self.rng.usize(..NODES);
        let to = (from + self.rng.usize(1..NODES)) % NODES;
        self.world.cut(from, to, Duration::from_millis(self.rng.u64(..4000)));
    }

    fn remove(&self, alice: &Arc<Peer>) {
        self.log(format_args!("Alice is removed"));
        alice.vat().remove_peer(alice);
    }

    /// Its next process says goodbye for it, though its forwards live on.
    fn restart_facet(&mut self, alices_node: usize) {
        let node = self.stops.last().expect("there is a facet").node;
        if node != alices_node {
            self.world.restart_in_place(node);
        }
    }

    /// The facet reaches the keeper before its reference to the dead home has broken.
    fn take_over(&mut self) {
        let home = self.stops[0].node;
        if home == NODES || self.stops[1..].iter().any(|it| it.node == home) {
            return;
        }
        self.world.pause(home, Duration::from_secs(3600));
        self.stops[0] = self.host(NODES, 0, document(self.books.clone()));
        let again = self.fetch(&self.stops[1].host, 0);
        self.world.advance(QUIET);
        self.targets[0].lock().push(again);
    }

    fn send(&mut self, alice: &Arc<Peer>, facet: &Cap, number: u8) {
        let mut payload = Payload::call("append");
        let mood = payload.bytes.len() + 1;
        payload.bytes.extend([number, self.rng.u8(..12)]);
        payload.bytes.extend(std::iter::repeat_n(0, if self.rng.u8(..40) == 0 { 600_000 } else { 0 }));
        let is_call = self.rng.u8(..4) == 0;
        self.log(format_args!("line {number} is sent, as a call: {is_call}"));
        if is_call {
            if self.mishaps.u8(..4) == 0 {
                payload.bytes[mood] = BAD;
            }
            self.call(alice, facet, payload, number);
        } else if probe::as_peer(alice, || facet.send(payload)).is_ok() {
            self.books.lock().sent.insert(number);
        }
    }

    fn call(&self, alice: &Arc<Peer>, facet: &Cap, payload: Payload, number: u8) {
        let books = self.books.clone();
        let note = move |result: Result<_, Error>| {
            books.lock().broken.extend(result.is_err_and(|it| it.is_broken()).then_some(number))
        };
        probe::as_peer(alice, || facet.deliver(payload, Responder::callback(note)));
    }

    fn flush(&self, alice: &Arc<Peer>, facet: &Cap, number: u8) {
        self.log(format_args!("flush {number} is sent"));
        let (reply, books) = (probe::as_peer(alice, || facet.flush()), self.books.clone());
        let judge = async move {
            if reply.await.is_ok() {
                books.lock().expect_all_before(number, "flush");
            }
        };
        alice.spawn(judge).detach();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_facet_s_restart_is_no_goodbye_for_the_forwards_that_wait_on_another_node() {
        let has_far_target = |it: &Chain| it.stops.len() == 2 && it.stops[0].node != it.stops[1].node;
        for mut chain in (0..).map(|seed| Chain::new(seed, false)).filter(has_far_target).take(5) {
            let alice = chain.add_peer(NODES, 2);
            let facet = chain.fetch(&alice, 1);
            chain.world.advance(QUIET);
            chain.stops[0].host.throttle(Some(20.0));
            for number in 0..40 {
                let mut payload = Payload::call("append");
                payload.bytes.extend([number, 0]);
                chain.call(&alice, &facet, payload, number);
            }
            chain.world.advance(QUIET);
            chain.restart_facet(NODES);
            let _redial = chain.fetch(&alice, 1);
            chain.world.advance(Duration::from_secs(6));
            let mut books = chain.books.lock();
            assert!(!books.broken.is_empty());
            assert_eq!(books.finish(), [""; 0]);
        }
    }
}
