//! Random runs that pass references in and out through membranes, revoke them, and judge who is cut off.
//!
//! They use the same worlds and faults as the others, but a model of their own: a forwarder is an object with its
//! own identity and its own moment of delivery, which the shadow knows nothing of.

mod judge;
mod model;
mod party;

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Cap, Error, ErrorKind, Gate, GateSpec, Gates, Payload, Peer, Responder, TICK, probe};

use self::model::{Message, Model, Origin};
use self::party::{Books, Op};
use crate::Wants;
use crate::actions::{FAULTS, Run};
use crate::machine::key;
use crate::shadow::Tenant;

type Action = fn(&mut Sharing) -> Option<()>;

const WORK: [(usize, Action); 9] = [
    (3, Sharing::open),
    (24, Sharing::message),
    (1, Sharing::burst),
    (8, Sharing::answer),
    (5, Sharing::gate),
    (1, Sharing::revoke),
    (1, Sharing::extend_lease),
    (3, Sharing::release),
    (3, Sharing::try_old),
];

/// A handle, its holder, and the reference.
type Held = (usize, Tenant, Arc<Peer>, Cap);

struct Sharing {
    run: Run,
    books: Arc<Books>,
    gates: Vec<Arc<Gate>>,
}

/// Plays one run, and lets go of everything.
pub fn play(run: Run) -> Run {
    let model = Model { extensions: vec![0; run.world.machines.len()], ..Model::default() };
    let (world, (held, unanswered)) = (run.world.shared.clone(), Default::default());
    let books = Arc::new(Books { world, model: model.into(), held, unanswered });
    let mut sharing = Sharing { run, books, gates: Vec::new() };
    sharing.play();
    sharing.finish();
    sharing.run
}

impl Sharing {
    fn play(&mut self) {
        let actions: Vec<_> = WORK.iter().flat_map(|&(weight, action)| vec![action; weight]).collect();
        let faults = [0.0, 0.0, 0.01, 0.03][self.run.rng.usize(..4)];
        for _ in 0..self.run.rng.usize(100..600) {
            if self.run.rng.f64() < faults {
                FAULTS[self.run.rng.usize(..FAULTS.len())](&mut self.run);
            }
            self.forget_the_dead();
            actions[self.run.rng.usize(..actions.len())](self);
            let longest = [0, 0, 0, 10_000, 10_000, 100_000][self.run.rng.usize(..6)];
            if longest > 0 {
                self.run.world.advance(Duration::from_micros(self.run.rng.u64(..longest)));
            }
        }
    }

    /// Heals the world, tries every handle once more, and demands an end to every call.
    fn finish(&mut self) {
        self.run.world.heal();
        self.books.model.lock().extensions.iter_mut().for_each(|count| *count += 1);
        self.forget_the_dead();
        let handles: Vec<_> = self.books.held.lock().keys().copied().collect();
        for held in handles.into_iter().filter_map(|handle| self.held(handle)).collect::<Vec<_>>() {
            self.post(held, Op::Keep, &[], Wants::Reply, 0);
        }
        let is_troubled = {
            let shadow = self.books.world.shadow.lock();
            shadow.tight || !shadow.is_undisturbed()
        };
        // One-way messages may go on arriving, and bring more references.
        let (mut quiet_since, end) = (self.run.world.now(), self.run.world.now() + Duration::from_secs(300));
        while self.run.world.now() < end.min(quiet_since + self.run.lease * 2) {
            self.forget_the_dead();
            while self.answer_with(None).is_some() {}
            let is_owed = self.books.model.lock().owed(is_troubled).is_some();
            if is_owed || !std::mem::take(&mut *self.books.held.lock()).is_empty() {
                quiet_since = self.run.world.now();
            }
            self.run.world.advance(TICK);
        }
        let owed = self.books.model.lock().owed(is_troubled);
        self.books.world.shadow.lock().require(owed.is_none(), "P3", format_args!("{owed:?} never ended"));
        self.run
            .world
            .machines
            .iter()
            .flat_map(|it| it.peers.iter().flatten())
            .for_each(|it| it.clear_root());
    }

    fn forget_the_dead(&mut self) {
        let held: Vec<_> = self.books.held.lock().extract_if(.., |_, (peer, _)| peer.is_removed()).collect();
        let calls: Vec<_> = self.books.unanswered.lock().extract_if(.., |_, it| it.1.is_removed()).collect();
        drop((held, calls));
    }

    fn tenant(&mut self) -> Option<(Tenant, Arc<Peer>)> {
        let tenant = Tenant(self.run.node(), self.run.rng.usize(..self.run.world.setup.peers));
        Some((tenant, self.run.world.peer(tenant)?))
    }

    /// A handle, if its holder is running.
    fn held(&self, handle: usize) -> Option<Held> {
        let (peer, cap) = self.books.held.lock().get(&handle).cloned()?;
        let holder = self.books.model.lock().handles[handle].holder;
        self.run.world.peer(holder).map(|_| (handle, holder, peer, cap))
    }

    /// Prefers new handles, which have crossed the most and are still in races.
    fn pick(&mut self, suits: impl Fn(&Held) -> bool) -> Option<Held> {
        let window = [3, 12, usize::MAX][self.run.rng.usize(..3)];
        let handles: Vec<_> = self.books.held.lock().keys().rev().copied().collect();
        // A promise that passed through dozens of forwarders would be taken for a cycle.
        let is_short = |it: &usize| self.books.model.lock().path(*it).is_none_or(|path| path.hops.len() < 6);
        let suitable =
            handles.into_iter().filter(is_short).filter_map(|handle| self.held(handle)).filter(suits);
        let suitable: Vec<_> = suitable.take(window).collect();
        self.run.rng.choice(suitable)
    }

    fn open(&mut self) -> Option<()> {
        let ((holder, peer), (host, hosting)) = (self.tenant()?, self.tenant()?);
        let (handle, root) = self.books.host(host, &hosting, true);
        self.books.held.lock().remove(&handle);
        hosting.set_root(root);
        let root = peer.root_of(&self.run.world.machines[host.0].contact, key(host.0, Some(host.1)).public());
        let id = self.new_message(Message::default());
        let promise = probe::as_peer(&peer, || root.call_for_cap(Op::Create.payload(id, 0)));
        self.books.hold(holder, &peer, Origin::ResultOf(id), promise);
        Some(())
    }

    fn new_message(&self, message: Message) -> usize {
        let (world, mut model) = (&self.run.world, self.books.model.lock());
        let has_lapsed = |node: usize| !world.tenures[node].holds_at(world.machines[node].vat.now());
        let lapses = model.extensions.iter().enumerate().map(|(node, &it)| has_lapsed(node).then_some(it));
        let (id, lapses) = (model.messages.len(), lapses.collect());
        message.on.into_iter().for_each(|on| model.handles[on].sent.push(id));
        model.messages.push(Message { lapses, ..message });
        id
    }

    fn post(
        &mut self,
        (on, holder, peer, target): Held,
        op: Op,
        with: &[Held],
        wants: Wants,
        padding: usize,
    ) {
        let given = with.iter().map(|it| self.books.model.lock().give(it.0, self.run.rng.u8(..8) == 0));
        let arguments: Vec<_> = given.collect();
        let caps = with.iter().zip(&arguments);
        let caps =
            caps.map(|((.., cap), given)| if given.is_outright { cap.outright() } else { cap.clone() });
        let (caps, text) = (caps.collect(), format!("{on}.{op:?}({arguments:?}), {wants:?}"));
        let (is_one_way, is_awaited) = (wants == Wants::Nothing, wants == Wants::Reply);
        let id = self.new_message(Message {
            on: Some(on),
            arguments,
            is_one_way,
            is_awaited,
            ..Message::default()
        });
        self.books.log(format_args!("message {id} = {text}"));

        let (payload, books, sender) =
            (Payload { caps, ..op.payload(id, padding) }, self.books.clone(), peer.clone());
        let on_outcome = move |result: Result<Payload, Error>| {
            let mut model = books.model.lock();
            match sender.is_removed() {
                true => model.messages[id].has_ended = true,
                false => model.on_outcome(id, result.map(drop), &mut books.world.shadow.lock()),
            }
        };
        probe::as_peer(&peer, || match wants {
            Wants::Nothing => _ = target.send(payload).map_err(|error| on_outcome(Err(error))),
            Wants::Reply => target.deliver(payload, Responder::callback(on_outcome)),
            Wants::Promise => {
                _ = self.books.hold(holder, &peer, Origin::ResultOf(id), target.call_for_cap(payload))
            }
        });
    }

    fn message(&mut self) -> Option<()> {
        let on = self.pick(|_| true)?;
        let with: Vec<_> =
            (0..self.run.rng.usize(..3)).filter_map(|_| self.pick(|it| it.1 == on.1)).collect();
        let op = [Op::Keep, Op::Keep, Op::Later, Op::Later].into_iter().chain(Op::ALL);
        let op = self.run.rng.choice(op.collect::<Vec<_>>())?;
        let wants = match op {
            Op::Keep | Op::KeepOutright if self.run.rng.bool() => Wants::Nothing,
            Op::Keep | Op::KeepOutright => Wants::Reply,
            _ => Wants::Promise,
        };
        self.post(on, op, &with, wants, 0);
        Some(())
    }

    /// Sometimes enough to use up the credit of a forwarder's session.
    fn burst(&mut self) -> Option<()> {
        let (on, padding) = (self.pick(|_| true)?, if self.run.rng.u8(..8) == 0 { 400_000 } else { 0 });
        (0..6).for_each(|_| self.post(on.clone(), Op::Keep, &[], Wants::Nothing, padding));
        Some(())
    }

    /// Calls a handle that should be dead.
    fn try_old(&mut self) -> Option<()> {
        let books = self.books.clone();
        let on = self.pick(|it| books.model.lock().is_revoked(it.0) == Some(true))?;
        self.post(on.clone(), Op::Keep, &[], Wants::Reply, 0);
        self.books.held.lock().remove(&on.0).map(drop)
    }

    fn answer(&mut self) -> Option<()> {
        let unanswered: Vec<_> = self.books.unanswered.lock().iter().map(|(id, it)| (*id, it.0)).collect();
        let ((message, host), books) = (self.run.rng.choice(unanswered)?, self.books.clone());
        // A promise will do if it waits for a later answer alone, so that none waits for itself.
        let is_safe = |handle: usize| {
            let mut model = books.model.lock();
            let origin = model.handles[handle].origin;
            model.path(handle).is_some()
                || matches!(origin, Origin::ResultOf(it) if it > message && model.messages[it].is_delivered
                    && model.messages[it].result.is_none())
        };
        let with = self.pick(|it| it.1 == host && is_safe(it.0))?;
        self.answer_with(Some((message, with)))
    }

    /// By default it answers the oldest call with a new object.
    fn answer_with(&mut self, choice: Option<(usize, Held)>) -> Option<()> {
        let mut unanswered = self.books.unanswered.lock();
        let message = choice.as_ref().map(|it| it.0).or(unanswered.keys().next().copied())?;
        let (host, peer, responder) = unanswered.remove(&message)?;
        drop(unanswered);
        let with = choice.map_or_else(|| self.books.host(host, &peer, false), |(_, it)| (it.0, it.3));
        let is_outright = self.run.rng.u8(..8) == 0;
        probe::as_peer(&peer, || self.books.answer(message, with, is_outright, responder));
        Some(())
    }

    /// Puts a gate on an object or a forwarder of the holder's own. It may be a re-share of an earlier one.
    fn gate(&mut self) -> Option<()> {
        let is_own = |(_, _, peer, cap): &Held| cap.local_peer().is_some_and(|host| Arc::ptr_eq(&host, peer));
        let (handle, holder, peer, cap) = self.pick(is_own)?;
        let (rng, mut model) = (&mut self.run.rng, self.books.model.lock());
        let tenure = &self.run.world.tenures[holder.0];
        let is_of_this_life = |gate: &Arc<Gate>| gate.spec().tenure.iter().all(|it| Arc::ptr_eq(it, tenure));
        let siblings = (0..self.gates.len()).filter(|&it| {
            model.gates[it].peer == holder
                && model.gates[it].lineage.iter().all(|&it| is_of_this_life(&self.gates[it]))
        });
        let parent = rng.choice(siblings.collect::<Vec<_>>()).filter(|_| rng.u8(..3) == 0);
        let (number, is_membrane, is_leased) = (self.gates.len(), rng.u8(..5) > 0, rng.u8(..3) == 0);
        let lineage =
            parent.iter().flat_map(|&it| &model.gates[it].lineage).copied().chain([number]).collect();
        model.gates.push(model::Gate { peer: holder, lineage, is_membrane, is_leased, revoked_at: None });
        drop(model);
        let parents =
            parent.map_or(Ok(Gates::default()), |it| Gates::default().with(&self.gates[it])).ok()?;
        let (tenure, tag) = (is_leased.then(|| tenure.clone()), rng.u8(..2).into());
        self.gates.push(Gate::new(GateSpec { tenure, tag, parents, is_membrane, expires: None }));
        self.books
            .log(format_args!("gate {number} under {parent:?}: membrane {is_membrane}, leased {is_leased}"));
        self.books.hold(holder, &peer, Origin::Gated(handle, number), cap.through(&self.gates[number]).ok()?);
        Some(())
    }

    fn revoke(&mut self) -> Option<()> {
        let number = self.run.rng.choice(0..self.gates.len())?;
        self.books.log(format_args!("gate {number} is revoked"));
        let mut model = self.books.model.lock();
        let sent = model.messages.len();
        model.gates[number].revoked_at.get_or_insert(sent);
        drop(model);
        self.gates[number].close(Error::new(ErrorKind::Revoked, "revoked by its host"));
        Some(())
    }

    fn extend_lease(&mut self) -> Option<()> {
        let (node, span) = (self.run.node(), Duration::from_millis(self.run.rng.u64(..3000)));
        self.books.log(format_args!("node {node} has its lease for {span:?}"));
        self.books.model.lock().extensions[node] += 1;
        self.run.world.extend_tenure(node, span);
        Some(())
    }

    fn release(&mut self) -> Option<()> {
        let (handle, ..) = self.pick(|_| true)?;
        self.books.log(format_args!("handle {handle} is dropped"));
        self.books.held.lock().remove(&handle).map(drop)
    }
}
