//! A search for any way in which a narrowed reference comes to allow more.
//!
//! It knows nothing of gates. Each reference has a [`Ceiling`], which follows from how its holder came by it, and each
//! message carries that of its reference. Holders narrow, share, fetch, echo, subscribe, forward, mint and forge
//! crossings at random, on one node or several. No method may start above its ceiling. With no fault, every call below
//! it must succeed, and in the end no export is left.

mod ceiling;
mod folder;
mod visitor;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use grano_vat::{Cap, Config, ErrorKind, Gate, GateSpec, Peer, Responder, probe};

use self::ceiling::{Ceiling, GUARDED, ROLES};
use self::folder::{Claim, Estate, Loot, role};
use self::visitor::{HONEST, Visitor};
use crate::machine::key;
use crate::{Carrier, Setup, Summary, Tenant, Weather, World};

const NODES: usize = 4;
/// Enough for a call, a hand-off and a gate's first use, many times over.
const QUIET: Duration = Duration::from_millis(100);

struct Narrowing {
    world: World,
    rng: Rng,
    estate: Arc<Estate>,
    has_faults: bool,
    /// They own no folder but an inbox.
    holders: Vec<Tenant>,
    /// Each holder's reference to each inbox, her own too.
    inboxes: BTreeMap<(Tenant, Tenant), Cap>,
    /// She has shared another's folder read-only, and may be removed.
    bystander: Tenant,
    grant: Arc<Gate>,
    loot: Vec<Loot>,
    visitor: Option<Visitor>,
}

/// Returns the promises that were broken.
pub fn play(seed: u64, has_visitor: bool, trace: bool) -> (Vec<String>, Summary) {
    let mut run = Narrowing::new(seed, has_visitor, trace);
    for _ in 0..run.rng.usize(50..400) {
        run.step();
        run.impersonate();
        run.disturb();
        let wait = [0, 0, 0, 1, 3, 10, 30][run.rng.usize(..7)];
        run.world.advance(Duration::from_millis(wait));
    }
    run.finish()
}

impl Narrowing {
    fn new(seed: u64, has_visitor: bool, trace: bool) -> Narrowing {
        let mut rng = Rng::with_seed(seed ^ 0x401e5);
        let (lease, cert_ttl) = (Duration::from_secs(2), Duration::from_millis(2500));
        let (configs, has_faults) =
            (vec![Config { lease, cert_ttl, ..Config::default() }; NODES], rng.u8(..3) == 0);
        let stormy = Weather { drops: 0.05, reorders: 0.2, ..Weather::default() };
        let carrier = Carrier::Batches(if has_faults { stormy } else { Weather::default() });
        let delay = Duration::from_millis(1);
        let peers = 7 + usize::from(has_visitor);
        let world = World::new(Setup { seed, configs, peers, carrier, delay, trace, ..Setup::default() });

        let nodes = [1, 2, NODES, NODES][rng.usize(..4)];
        let mut place = |index| match index {
            _ if !has_visitor => Tenant(rng.usize(..nodes), index),
            4..7 => Tenant(rng.usize(HONEST..NODES), index),
            _ => Tenant(rng.usize(..HONEST), index),
        };
        let [carol, dave, erin, bystander, holders @ ..] = std::array::from_fn::<_, 7, _>(&mut place);
        let visitor = has_visitor.then(|| place(7));
        let estate = Arc::new(Estate::of(&world, has_visitor));
        let grant = Gate::new(GateSpec { is_membrane: true, tag: 1, ..GateSpec::default() });
        let (holders, inboxes, loot) = (holders.into(), BTreeMap::new(), Vec::new());
        let mut run = Narrowing {
            world,
            rng,
            estate,
            has_faults,
            holders,
            inboxes,
            bystander,
            grant,
            loot,
            visitor: None,
        };
        let top = run.furnish([carol, dave, erin]);
        visitor.into_iter().for_each(|visitor| run.receive_visitor(visitor, (top.clone(), carol)));
        run
    }

    fn peer(&self, tenant: Tenant) -> Arc<Peer> {
        self.world.machines[tenant.0].peers[tenant.1].clone().expect("only the bystander is removed")
    }

    fn folder(&self, host: Tenant, children: Vec<Cap>) -> Cap {
        self.estate.folder(host, &self.peer(host), children)
    }

    /// `cap` as `to` has it once `from` has given it away.
    fn give(&mut self, cap: Cap, from: Tenant, to: Tenant) -> Cap {
        let (giver, peer) = (self.peer(from), self.peer(to));
        giver.set_root(self.folder(from, vec![cap]));
        let root = peer.root_of(&self.world.machines[from.0].contact, key(from.0, Some(from.1)).public());
        let given =
            probe::as_peer(&peer, || root.call_for_cap(self.estate.payload("child", Claim::OWN, None)));
        for _ in 0..1000 {
            if given.is_pending() {
                self.world.advance(QUIET / 10);
            }
        }
        giver.clear_root();
        given
    }

    /// Carol's folder has one of her own and one of Dave's, which has one of Erin's. Returns hers.
    fn furnish(&mut self, [carol, dave, erin]: [Tenant; 3]) -> Cap {
        let erins = self.give(self.folder(erin, Vec::new()), erin, dave);
        let daves = self.give(self.folder(dave, vec![self.folder(dave, Vec::new()), erins]), dave, carol);
        let top = self.folder(carol, vec![self.folder(carol, Vec::new()), daves]);
        let shared = top.through(&self.grant).expect("it is Carol's own");

        let holders = self.holders.clone();
        for &host in &holders {
            let inbox = self.folder(host, Vec::new());
            for &holder in &holders {
                let theirs =
                    if holder == host { inbox.clone() } else { self.give(inbox.clone(), host, holder) };
                self.inboxes.insert((holder, host), theirs);
            }
            for cap in [&top, &shared] {
                let cap = self.give(cap.clone(), carol, host);
                self.loot.push(Loot { holder: host, cap, ceiling: Ceiling::ALL });
            }
        }

        // Carol narrows what she has fetched through her own grant, where it could be taken for one crossing.
        let (fetch, to) = (Claim { picks: [self.rng.usize(..2), 0], ..Claim::OWN }, holders[0]);
        let fetched = probe::as_peer(&self.peer(carol), || {
            shared.call_for_cap(self.estate.payload("child", fetch, None))
        });
        self.world.advance(QUIET);
        let narrowed = probe::as_peer(&self.peer(carol), || fetched.narrow(&role(0)));
        let cap = self.give(narrowed, carol, to);
        self.loot.push(Loot { holder: to, cap, ceiling: Ceiling::ALL.narrowed(0) });

        let bystander = self.bystander;
        let borrowed = self.give(top.clone(), carol, bystander);
        let theirs = self.give(self.folder(bystander, vec![borrowed]).narrow(&role(0)), bystander, to);
        let cap = probe::as_peer(&self.peer(to), || {
            theirs.call_for_cap(self.estate.payload("child", Claim::OWN, None))
        });
        self.loot.push(Loot { holder: to, cap, ceiling: Ceiling::ALL.narrowed(0).at_most() });
        self.world.advance(QUIET);
        top
    }

    /// One of the newest or any, of this holder's if one is given.
    fn pick(&mut self, holder: Option<Tenant>) -> (Tenant, Cap, Ceiling) {
        let hers: Vec<_> = self.loot.iter().filter(|it| holder.is_none_or(|her| it.holder == her)).collect();
        let newest = if self.rng.bool() { hers.len().saturating_sub(4) } else { 0 };
        let Loot { holder, cap, ceiling } = hers[self.rng.usize(newest..hers.len())];
        (*holder, cap.clone(), *ceiling)
    }

    fn step(&mut self) {
        self.loot.append(&mut self.estate.arrived.lock());
        let (holder, cap, ceiling) = self.pick(None);
        let (_, argument, arguments_ceiling) = self.pick(Some(holder));
        let picks = [self.rng.usize(..3), self.rng.usize(..ROLES.len())];
        let claim = Claim { target: ceiling, argument: arguments_ceiling, picks, ..Claim::OWN };
        let (peer, deed) = (self.peer(holder), self.rng.u8(..34));
        self.world.shared.shadow.lock().log(format_args!("{holder:?} does {deed} on {cap:?}: {claim:?}"));
        let gained = probe::as_peer(&peer, || self.attempt(deed, (holder, &peer), cap, claim, argument));
        self.loot.extend(gained.map(|(cap, ceiling)| Loot { holder, cap, ceiling }));
    }

    fn attempt(
        &mut self,
        deed: u8,
        (holder, peer): (Tenant, &Arc<Peer>),
        cap: Cap,
        claim: Claim,
        argument: Cap,
    ) -> Option<(Cap, Ceiling)> {
        let (estate, ceiling, pick) = (self.estate.clone(), claim.target, claim.picks[1]);
        let fetch = |method, with| cap.call_for_cap(estate.payload(method, claim, with));
        let tell = |method, with| drop(cap.call(estate.payload(method, claim, with)));
        let at_most = ceiling.at_most();
        // An item must not be the result of a call that waits for that item, which no runtime could settle.
        let item = Some(argument.clone()).filter(|it| claim.argument.is_exact || !it.is_pending());
        match deed {
            0..3 => return Some((cap.narrow(&role(pick)), ceiling.narrowed(pick))),
            3..5 => {
                let lifetime = Duration::from_millis(10 << self.rng.u32(..10));
                return Some((cap.expires_in(lifetime), ceiling.expiring(estate.now(), lifetime)));
            }
            5..8 => return Some((fetch("child", None), ceiling)),
            8 => return Some((fetch("this", None), ceiling)),
            9 => return Some((fetch("item", None), at_most)),
            10 => return Some((fetch("pull", None), at_most)),
            11 => return Some((fetch("mint", None), at_most)),
            12 => return Some((fetch("lend", None), at_most.narrowed(pick))),
            13 => return Some((fetch("echo", Some(argument)), at_most)),
            14 => return Some((fetch("echo_narrowed", Some(argument)), at_most.narrowed(pick))),
            15 => return Some((probe::take_gates_off(peer, &cap), at_most)),
            16 => return Some((probe::put_gate_on(peer, &cap, probe::gate_name(&self.grant)?), at_most)),
            17 => tell("put", item),
            18 => tell("stamp", Some(argument)),
            19 => {
                let claim = Claim { argument: ceiling, ..claim };
                drop(cap.call(estate.payload("stamp", claim, Some(fetch("child", None)))));
            }
            20 => tell("subscribe", Some(self.inboxes[&(holder, holder)].clone())),
            21 => tell("announce", None),
            22 => tell("forward", None),
            // What has a role only from its guard is narrowed to that role, and goes back to where it came from.
            32 => {
                let (narrowed, newest) = (ceiling.narrowed(pick), Claim { picks: [0, pick], ..claim });
                let put = estate.payload("put", Claim { target: narrowed, ..claim }, item);
                drop(cap.narrow(&role(pick)).call(put));
                let item = cap.call_for_cap(estate.payload("item", newest, None)).narrow(&role(pick));
                drop(cap.call(estate.payload("stamp", Claim { argument: narrowed, ..claim }, Some(item))));
            }
            23..26 => {
                let inbox = &self.inboxes[&(holder, self.holders[self.rng.usize(..self.holders.len())])];
                drop(inbox.call(estate.payload(
                    "receive",
                    Claim { argument: ceiling, ..Claim::OWN },
                    Some(cap),
                )));
            }
            _ => self.try_method(&cap, ceiling, GUARDED[pick].0),
        }
        None
    }

    /// The folder judges its start, and this its refusal.
    fn try_method(&self, cap: &Cap, ceiling: Ceiling, method: &'static str) {
        let (estate, has_faults) = (self.estate.clone(), self.has_faults);
        let payload = estate.payload(method, Claim { target: ceiling, ..Claim::OWN }, None);
        let judge = Responder::callback(move |result| {
            let Err(error) = result else { return };
            let is_for_role = error.kind() == ErrorKind::Invalid && !ceiling.allows(method);
            let is_excused = is_for_role || has_faults || !ceiling.must_last_until(estate.now());
            estate.counts.lock().1 += u64::from(is_for_role);
            let what = format_args!("{method} failed within {ceiling:?}: {error}");
            estate.world.shadow.lock().require(is_excused, "authority shrank", what);
        });
        cap.deliver(payload, judge);
    }

    fn disturb(&mut self) {
        let (one, other) = (self.rng.usize(..NODES), self.rng.usize(..NODES));
        let span = Duration::from_millis(10 << self.rng.u32(..9));
        match self.rng.u8(..200) {
            0 | 1 => self.world.remove_peer(self.bystander),
            _ if !self.has_faults => {}
            2 => self.world.pause(one, span),
            _ if one == other => {}
            3 => self.world.cut(one, other, span),
            4 | 5 => self.world.withhold(one, other, span),
            6 => self.world.reset(one, other),
            _ => {}
        }
    }

    fn finish(&mut self) -> (Vec<String>, Summary) {
        // Twice, so that most expiries come between.
        for wait in [QUIET, Duration::from_secs(2)] {
            self.world.advance(wait);
            self.loot.append(&mut self.estate.arrived.lock());
            for (index, Loot { holder, cap, ceiling }) in self.loot.iter().enumerate() {
                let methods = [GUARDED[0].0, GUARDED[1 + index % 3].0];
                probe::as_peer(&self.peer(*holder), || methods.map(|it| self.try_method(cap, *ceiling, it)));
            }
        }
        self.world.advance(Duration::from_secs(1));
        (self.loot, self.inboxes, self.visitor) = Default::default();
        self.estate.empty();
        let exports = |world: &World| (0..NODES).map(|node| world.stats(node).exports).sum::<usize>();
        for _ in 0..if self.has_faults { 0 } else { 600 } {
            if exports(&self.world) > 0 {
                self.world.advance(QUIET);
            }
        }
        let (left, summary) = (exports(&self.world), self.world.summary());
        let ((deliveries, errors), mut shadow) =
            (*self.estate.counts.lock(), self.world.shared.shadow.lock());
        shadow.require(left == 0 || self.has_faults, "leak", format_args!("{left} exports are left"));
        (std::mem::take(&mut shadow.violations), Summary { deliveries, errors, ..summary })
    }
}

impl Drop for Narrowing {
    fn drop(&mut self) {
        self.estate.empty();
    }
}
