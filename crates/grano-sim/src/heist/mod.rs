//! A search for any way in which a holder keeps access, or keeps hearing, after its revocation.
//!
//! It knows nothing of the rules of membranes, so it judges the rules themselves. Three owners keep secret folders,
//! which Mallory reaches only through grants, and public ones that she can always reach. She has folders of her own
//! too, and a node that lies. She moves, echoes, subscribes and mints at random, and then her grants are revoked.
//! Nothing that she can still reach may lead to a secret folder, and no secret folder may be heard from.
//! And what she has moved from one folder to another must have failed before that, so that its owner was warned.

mod folder;
mod lobby;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use grano_vat::{Cap, Config, Error, ErrorKind, Gate, GateSpec, Gates, Peer, probe};

use self::folder::{Estate, Listed, Verb};
use self::lobby::Lobby;
use crate::machine::key;
use crate::{Setup, Summary, Tenant, World};

const CAROL: Tenant = Tenant(0, 0);
const NEIGHBOUR: Tenant = Tenant(0, 1);
const DAVE: Tenant = Tenant(1, 0);
const MALLORY: Tenant = Tenant(2, 0);
/// It hosts her folders, so that nothing reaches her with a guard on it.
const ACCOMPLICE: Tenant = Tenant(2, 1);

const MOST_STEPS: usize = 400;
/// Enough for a call, a hand-off and a gate's first use, many times over.
const QUIET: Duration = Duration::from_millis(100);

/// One thing that Mallory does. Loot is numbered by the step that brought it.
#[derive(Clone, Copy, Debug)]
struct Step {
    number: usize,
    on: usize,
    with: usize,
    deed: Deed,
    then_wait: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Deed {
    /// With the numbers that pick items.
    Call(Verb, [u8; 2]),
    /// Has a folder make two more, and puts one in the other.
    Misplace,
    TakeGatesOff,
    /// The same, from a session that her own node has under Carol's key.
    PoseAsCarol,
    /// One of the owners' grants.
    PutGateOn(usize),
}

/// Returns the promises that were broken. A trace shows only the steps that are needed for that.
pub fn play(seed: u64, trace: bool) -> (Vec<String>, Summary) {
    let mut heist = Heist::new(seed, false);
    let first = heist.loot.len();
    let steps: Vec<_> =
        (first..first + heist.rng.usize(20..MOST_STEPS)).map(|number| heist.improvise(number)).collect();
    let outcome = (heist.revoke(), heist.world.summary());
    if trace {
        replay(seed, &shrink(seed, steps), true);
    }
    outcome
}

fn replay(seed: u64, steps: &[Step], trace: bool) -> Vec<String> {
    let mut heist = Heist::new(seed, trace);
    steps.iter().for_each(|&step| heist.take(step));
    heist.revoke()
}

/// Leaves out each step that a failure can do without, using one of its inputs in place of its result.
fn shrink(seed: u64, mut steps: Vec<Step>) -> Vec<Step> {
    for index in (0..3).flat_map(|_| (0..MOST_STEPS).rev()) {
        let Some(&Step { number, on, with, .. }) = steps.get(index) else { continue };
        let without = |stand_in| {
            let swap = |loot| if loot == number { stand_in } else { loot };
            let others = steps.iter().filter(|step| step.number != number);
            others.map(|&step| Step { on: swap(step.on), with: swap(step.with), ..step }).collect::<Vec<_>>()
        };
        let fails = |fewer: &Vec<Step>| !replay(seed, fewer, false).is_empty();
        if let Some(fewer) = [on, with, 0, 1, 2, 3].map(without).into_iter().find(fails) {
            steps = fewer;
        }
    }
    steps
}

struct Heist {
    world: World,
    rng: Rng,
    estate: Arc<Estate>,
    /// The grants that lead to secrets, and those that do not.
    doomed: Vec<Arc<Gate>>,
    lasting: Vec<Arc<Gate>>,
    /// What Mallory holds.
    loot: BTreeMap<usize, Cap>,
    impostor: Arc<Peer>,
}

fn grant(cap: &Cap, parent: Option<&Arc<Gate>>) -> (Arc<Gate>, Cap) {
    let parents = parent.map_or(Ok(Gates::default()), |it| Gates::default().with(it)).expect("few gates");
    let gate = Gate::new(GateSpec { parents, is_membrane: true, tag: 1, ..GateSpec::default() });
    (gate.clone(), cap.through(&gate).expect("a local object"))
}

impl Heist {
    fn new(seed: u64, trace: bool) -> Heist {
        let (configs, delay) = (vec![Config::default(); 3], Duration::from_millis(1));
        let world = World::new(Setup { seed, configs, delay, trace, ..Setup::default() });
        let estate = Arc::new(Estate { world: world.shared.clone(), ..Estate::default() });
        let (rng, (doomed, lasting, loot)) = (Rng::with_seed(seed ^ 0x5eed), Default::default());
        let impostor = world.machines[MALLORY.0].vat.add_peer(key(CAROL.0, Some(CAROL.1)));
        let mut heist = Heist { world, rng, estate, doomed, lasting, loot, impostor };
        heist.furnish();
        heist
    }

    fn peer(&self, tenant: Tenant) -> Arc<Peer> {
        self.world.peer(tenant).expect("nothing fails")
    }

    fn folder(&self, host: Tenant, is_secret: bool, items: Vec<Cap>) -> Cap {
        self.estate.folder(host, &self.peer(host), is_secret, items)
    }

    /// `cap` as `to` has it once its host has given it away.
    fn give(&mut self, cap: Cap, host: Tenant, to: Tenant) -> Cap {
        let (tray, peer) = (self.folder(host, false, vec![cap]), self.peer(to));
        self.estate.folders.lock().pop();
        self.peer(host).set_root(tray);
        let root = peer.root_of(&self.world.machines[host.0].contact, key(host.0, Some(host.1)).public());
        let given = probe::as_peer(&peer, || root.call_for_cap(Verb::Get.payload(to, [0; 2], None, false)));
        self.world.advance(QUIET);
        self.peer(host).clear_root();
        given
    }

    fn furnish(&mut self) {
        let mut items = vec![self.folder(CAROL, true, Vec::new())];
        let mut public = vec![(self.folder(CAROL, false, Vec::new()), CAROL)];
        let hosts = [&[DAVE][..], &[NEIGHBOUR], &[DAVE, NEIGHBOUR], &[]][self.rng.usize(..4)];
        for &host in hosts {
            let document = self.folder(host, true, Vec::new());
            let mut folders = [self.folder(host, true, vec![document]), self.folder(host, false, Vec::new())];
            if self.rng.u8(..3) == 0 {
                let (gate, share) = grant(&folders[0], None);
                self.doomed.push(gate);
                public.push((share, host));
            }
            if host == DAVE && self.rng.u8(..3) == 0 {
                let (gate, _) = grant(&folders[0], None);
                folders = folders.map(|it| it.through(&gate).expect("a local object"));
            }
            let [secret, open] = folders;
            items.push(self.give(secret, host, CAROL));
            public.push((open, host));
        }
        if self.rng.u8(..3) == 0 {
            let (public, host) = public.last().cloned().expect("Carol has one");
            let mounted = if host == CAROL { public } else { self.give(public, host, CAROL) };
            items.push(self.peer(CAROL).host(Box::new(Lobby(mounted))));
        }
        let (top, (lasting, open)) = (self.folder(CAROL, true, items), grant(&public[0].0, None));
        let (first, share) = grant(&top, Some(&lasting).filter(|_| self.rng.u8(..3) == 0));
        if self.rng.u8(..3) == 0 {
            let (second, share) = grant(&top, Some(&first).filter(|_| self.rng.bool()));
            self.doomed.push(second);
            public.push((share, CAROL));
        }
        self.doomed.push(first);
        self.lasting.push(lasting);
        public.extend([(open, CAROL), (self.folder(ACCOMPLICE, false, Vec::new()), ACCOMPLICE)]);
        // A few things to play with make a long chain of steps likelier.
        public.retain(|_| self.rng.u8(..3) > 0);
        for (cap, host) in public.into_iter().chain([(share, CAROL)]) {
            let given = self.give(cap, host, MALLORY);
            self.world.shared.shadow.lock().log(format_args!("loot {} is from {host:?}", self.loot.len()));
            self.loot.insert(self.loot.len(), given);
        }
    }

    /// One of the newest, one of the first, or any.
    fn pick(&mut self) -> usize {
        let (count, near) = (self.loot.len(), self.rng.usize(..self.loot.len().min(4)));
        let place = [count - 1 - near, count - 1 - near, near, self.rng.usize(..count)][self.rng.usize(..4)];
        *self.loot.keys().nth(place).expect("below the count")
    }

    fn improvise(&mut self, number: usize) -> Step {
        use Verb::*;
        let verbs = [
            Put,
            Put,
            Put,
            Put,
            Get,
            Get,
            Get,
            Echo,
            Echo,
            Echo,
            Create,
            Fresh,
            Notify,
            Notify,
            Pull,
            Revocable,
            Mint,
            MintInTask,
            ForwardMint,
            ForwardSubscribe,
            PassOnGet,
            PassOnMint,
        ];
        let (on, with, rng) = (self.pick(), self.pick(), &mut self.rng);
        let deed = match rng.u8(..22) {
            0 => Deed::TakeGatesOff,
            20 => Deed::PoseAsCarol,
            21 => Deed::Misplace,
            1 => Deed::PutGateOn(rng.usize(..self.doomed.len() + self.lasting.len())),
            _ => Deed::Call(verbs[rng.usize(..verbs.len())], [rng.u8(..4), rng.u8(..4)]),
        };
        let step = Step {
            number,
            on,
            with,
            deed,
            then_wait: Duration::from_millis(rng.u64(..20).saturating_sub(5)),
        };
        self.take(step);
        step
    }

    fn take(&mut self, step: Step) {
        self.world.shared.shadow.lock().log(format_args!("{step:?}"));
        let result = self.attempt(step);
        self.loot.extend(result.map(|cap| (step.number, cap)));
        if !step.then_wait.is_zero() {
            self.world.advance(step.then_wait);
            self.loot.retain(|_, cap| cap.failure().is_none());
        }
    }

    fn attempt(&mut self, step: Step) -> Option<Cap> {
        let (target, peer) = (self.loot.get(&step.on)?, self.peer(MALLORY));
        match step.deed {
            Deed::TakeGatesOff => Some(probe::take_gates_off(&peer, target)),
            Deed::PoseAsCarol => {
                let as_carols =
                    probe::redeem(&self.impostor, &probe::certify(target, self.impostor.key()).ok()?);
                self.world.advance(QUIET);
                Some(probe::take_gates_off(&peer, &as_carols))
            }
            Deed::Misplace => probe::as_peer(&peer, || {
                let payload = |verb: Verb, with| verb.payload(MALLORY, [0; 2], with, false);
                let [place, item] = [(); 2].map(|()| target.call_for_cap(payload(Verb::Create, None)));
                let _ = place.send(payload(Verb::Misplace, Some(item)));
                None
            }),
            Deed::PutGateOn(gate) => {
                let name = probe::gate_name(self.doomed.iter().chain(&self.lasting).nth(gate)?)?;
                Some(probe::put_gate_on(&peer, target, name))
            }
            Deed::Call(verb, picks) => {
                let with = self
                    .loot
                    .get(&step.with)
                    .filter(|_| matches!(verb, Verb::Put | Verb::Echo | Verb::ForwardSubscribe))
                    .cloned();
                let result =
                    probe::as_peer(&peer, || target.call_for_cap(verb.payload(MALLORY, picks, with, false)));
                Some(result).filter(|_| !matches!(verb, Verb::Put | Verb::Notify | Verb::ForwardSubscribe))
            }
        }
    }

    /// Returns the promises that were broken.
    fn revoke(&mut self) -> Vec<String> {
        self.world.advance(QUIET * 5);
        let misplaced = std::mem::take(&mut *self.estate.misplaced.lock());
        let is_silent = misplaced.iter().any(|cap| cap.failure().is_none());
        self.world.shared.shadow.lock().log(format_args!("the grants are revoked"));
        self.doomed.iter().for_each(|gate| gate.close(Error::new(ErrorKind::Revoked, "revoked by its host")));
        self.world.advance(QUIET);

        *self.estate.out_of_reach.lock() = Some(true);
        self.ransack();
        *self.estate.out_of_reach.lock() = Some(false);
        let secrets = self.folders(true);
        secrets.iter().for_each(|folder| self.touch(folder.host, &folder.caps()));
        for (holder, listener) in std::mem::take(&mut *self.estate.listeners.lock()) {
            // A peer may be given its own object, and may always tell that.
            if listener.local_peer().is_none_or(|host| !Arc::ptr_eq(&host, &self.peer(holder))) {
                self.touch(holder, &[listener]);
            }
        }
        self.world.advance(QUIET);
        let mut shadow = self.world.shared.shadow.lock();
        shadow.require(!is_silent, "borrow", format_args!("what was misplaced worked until the revocation"));
        std::mem::take(&mut shadow.violations)
    }

    fn folders(&self, are_secret: bool) -> Vec<Listed> {
        self.estate.folders.lock().iter().filter(|it| it.is_secret == are_secret).cloned().collect()
    }

    fn touch(&self, from: Tenant, caps: &[Cap]) {
        let touch = |cap: &Cap| _ = cap.send(Verb::Touch.payload(from, [0; 2], None, false));
        probe::as_peer(&self.peer(from), || caps.iter().for_each(touch));
    }

    /// Mallory calls all that she has, and is given all that the public folders have.
    fn ransack(&mut self) {
        let (mut loot, peer) = (Vec::from_iter(self.loot.values().cloned()), self.peer(MALLORY));
        for listed in self.folders(false) {
            let host = listed.host;
            let (folder, items) = (self.give(listed.cap.clone(), host, MALLORY), listed.caps());
            let get = |pick| folder.call_for_cap(Verb::Get.payload(MALLORY, [pick as u8, 0], None, false));
            probe::as_peer(&peer, || loot.extend((0..items.len()).map(get)));
            self.touch(host, &items);
        }
        self.touch(MALLORY, &loot);
        self.world.advance(QUIET);
    }
}

impl Drop for Heist {
    /// Folders hold each other in cycles, which nothing here would collect.
    fn drop(&mut self) {
        for folder in std::mem::take(&mut *self.estate.folders.lock()) {
            let _items = { std::mem::take(&mut *folder.items.lock()) };
        }
    }
}
