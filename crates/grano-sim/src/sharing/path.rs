//! The rules of membranes, as arithmetic on sets.
//!
//! Where timing may decide, a step has several outcomes. They differ only in whether a reference sheds a gate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use grano_vat::wire::ObjectId;

use crate::shadow::{GateId, Tenant};

/// Gates as one node knows them: it knows the ancestors of its own only.
pub type GateSet = BTreeSet<GateId>;

/// How a gate stands to the others.
#[derive(Clone)]
struct Kin {
    node: usize,
    /// Itself and its ancestors.
    lineage: GateSet,
    is_membrane: bool,
    /// A child that its maker adds when another node names it, so that no reference passes for its ticket's.
    stand_in: Option<GateId>,
}

/// Every gate's [`Kin`].
#[derive(Default)]
pub struct Family(BTreeMap<GateId, Kin>);

/// Stand-ins are numbered from here.
const STAND_INS: usize = 1 << 32;

/// Gates that a reference crosses, and the object on their inner side that hands it out or takes it in.
#[derive(Clone, Debug)]
pub struct Membrane {
    pub gates: GateSet,
    pub object: Option<ObjectId>,
}

/// How a reference last gained gates, if that was recorded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Crossing {
    by: Tenant,
    object: Option<ObjectId>,
    through: GateSet,
    gates_before: GateSet,
    guard_before: GateSet,
    inherited_before: GateSet,
    crossing_before: Option<Arc<Crossing>>,
}

/// What a handle leads to, and what it depends on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub object: usize,
    pub host: Tenant,
    /// What its host checks.
    pub gates: GateSet,
    /// What its holder checks before sending, innermost first.
    pub guards: Vec<GateSet>,
    /// The guards of earlier holders, which its holder checks too.
    pub inherited: GateSet,
    /// Gates that may break it until it has settled, even if it has shed them.
    pub shed: GateSet,
    crossing: Option<Arc<Crossing>>,
    /// What was piped on it may have gone this way, as before it was restored, and behind this guard.
    piped_through: Option<Arc<(Path, GateSet)>>,
    /// It may not be restored: its hand-off may not say that it can be, or it may have taken piped messages.
    pub may_stay: bool,
}

/// One passing of a reference.
#[derive(Clone, Copy)]
pub struct Trip {
    pub from: Tenant,
    pub to: Tenant,
    /// The reference was a promise, or the one that it was sent on.
    pub was_pending: bool,
    pub was_target_pending: bool,
}

/// Guards that are checked together.
fn join(guards: &[GateSet]) -> GateSet {
    guards.iter().flatten().copied().collect()
}

impl Path {
    pub fn to(object: usize, host: Tenant) -> Path {
        let (gates, guards, inherited, shed, crossing, piped_through, may_stay) = Default::default();
        Path { object, host, gates, guards, inherited, shed, crossing, piped_through, may_stay }
    }

    pub fn guard(&self) -> GateSet {
        join(&self.guards)
    }

    /// The ways that a message may take, if it was sent before this had settled.
    pub fn routes(self, was_pending: bool) -> Vec<Path> {
        let Some((unrestored, guard)) = self.piped_through.as_deref().filter(|_| was_pending) else {
            return vec![self];
        };
        let piped = |path: &Path| Path {
            guards: [&self.guards[..], std::slice::from_ref(guard)].concat(),
            ..path.clone()
        };
        vec![piped(unrestored), piped(&self), self]
    }

    /// It is the result of a call that crossed `guards`. What was piped on it has crossed the outermost alone.
    pub fn returned_through(mut self, guards: &[GateSet]) -> Path {
        if let ([_, .., outermost], None) = (guards, &self.piped_through) {
            self.piped_through = Some(Arc::new((self.clone(), outermost.clone())));
        }
        self
    }

    /// Whether it may be an argument. What is guarded goes to no other peer than its host.
    pub fn may_be_passed(&self, from: Tenant, to: Tenant) -> bool {
        self.guards.is_empty() || to == from || to == self.host
    }

    /// A guard is its holder's own. The host's node inherits none.
    pub fn travel(mut self, trip: Trip) -> Path {
        self.inherited.retain(|_| trip.to.0 != self.host.0);
        if trip.from == trip.to { self } else { Path { guards: Vec::new(), piped_through: None, ..self } }
    }

    /// It gains gates by no crossing, and so will never shed those that it has.
    pub fn gain(self, gates: &GateSet) -> Path {
        if gates.is_subset(&self.gates) {
            self
        } else {
            Path { gates: &self.gates | gates, crossing: None, ..self }
        }
    }

    fn crossing(&self, by: Tenant, membrane: &Membrane) -> Crossing {
        Crossing {
            by,
            object: membrane.object,
            through: membrane.gates.clone(),
            gates_before: self.gates.clone(),
            guard_before: self.guard(),
            inherited_before: self.inherited.clone(),
            crossing_before: self.crossing.clone(),
        }
    }

    /// Whether `peer` was the last to let it out.
    pub fn was_let_out_by(&self, peer: Tenant) -> bool {
        self.crossing.as_ref().is_some_and(|crossing| crossing.by == peer)
    }

    /// Only a peer that sends to itself guards what is guarded already. A promise may stand between the two.
    fn behind(self, guard: &GateSet) -> Vec<Path> {
        let merged = (0..self.guards.len())
            .map(|from| [&self.guards[..from], &[&join(&self.guards[from..]) | guard]].concat());
        let stacked = [self.guards.clone(), vec![guard.clone()]].concat();
        merged.chain([stacked]).map(|guards| Path { guards, ..self.clone() }).collect()
    }
}

impl Family {
    /// A ticket, or a child of one, has a stand-in.
    pub fn add(
        &mut self,
        gate: GateId,
        node: usize,
        parent: Option<GateId>,
        is_membrane: bool,
        is_ticket: bool,
    ) {
        let lineage: GateSet = self.lineages(&parent).chain([gate]).collect();
        let has_stand_in = is_ticket || parent.is_some_and(|parent| self.0[&parent].stand_in.is_some());
        let stand_in = has_stand_in.then_some(GateId(STAND_INS + gate.0));
        self.0.extend(stand_in.map(|it| {
            (it, Kin { node, lineage: &lineage | &GateSet::from([it]), is_membrane: true, stand_in: None })
        }));
        self.0.insert(gate, Kin { node, lineage, is_membrane, stand_in });
    }

    fn lineages<'a>(&self, gates: impl IntoIterator<Item = &'a GateId>) -> impl Iterator<Item = GateId> {
        gates.into_iter().flat_map(|gate| &self.0[gate].lineage).copied()
    }

    /// The gates whose end is that of one of these.
    pub fn with_ancestors<'a>(&self, gates: impl IntoIterator<Item = &'a GateId>) -> GateSet {
        self.lineages(gates).filter(|gate| gate.0 < STAND_INS).collect()
    }

    fn known_on(&self, node: usize, gates: &GateSet) -> GateSet {
        self.lineages(gates.iter().filter(|gate| self.0[gate].node == node)).chain(gates.clone()).collect()
    }

    fn innermost(&self, node: usize, gates: &GateSet) -> GateSet {
        let own = || gates.iter().filter(|gate| self.0[gate].node == node);
        let is_ancestor = |gate| own().any(|other| other != gate && self.0[other].lineage.contains(gate));
        gates.iter().filter(|gate| !is_ancestor(gate)).copied().collect()
    }

    /// What a message on `target` crosses at its host.
    pub fn membranes_of(&self, target: &Path) -> GateSet {
        let membranes = target.gates.iter().filter(|gate| self.0[gate].is_membrane).copied().collect();
        self.known_on(target.host.0, &membranes)
    }

    /// Its host makes `gate` for it.
    pub fn share(&self, path: Path, gate: GateId) -> Path {
        path.gain(&self.0[&gate].lineage)
    }

    /// `object` sends it to a reference behind `guards`. Promises between those make it cross them one after another.
    pub fn go_out_through(
        &self,
        path: Path,
        guards: &[GateSet],
        object: Option<ObjectId>,
        trip: Trip,
    ) -> Vec<Path> {
        if guards.is_empty() {
            return vec![path];
        }
        let splits = if trip.was_target_pending { 0..guards.len() } else { 0..1 };
        let crossed = splits.flat_map(|split| {
            let outer = Membrane { gates: join(&guards[split..]), object };
            self.go_out(path.clone(), &outer, trip).into_iter().map(move |path| (path, split))
        });
        let again = Trip { was_pending: true, ..trip };
        crossed.flat_map(|(path, split)| self.go_out_through(path, &guards[..split], object, again)).collect()
    }

    /// A result goes out. Another node's object keeps its guard if it goes to the same peer. Any other peer gets
    /// the guard's gates, even through no membrane.
    pub fn return_through(&self, path: Path, membrane: &Membrane, trip: Trip) -> Vec<Path> {
        let guard = path.guard();
        if membrane.gates.is_empty() && trip.from != trip.to {
            return self.go_out(path, &Membrane { gates: guard, object: None }, trip);
        }
        let keeps = trip.from == trip.to
            && trip.from.0 != path.host.0
            && !guard.is_empty()
            && !membrane.gates.is_empty();
        let keep = |out: Path| if keeps { Path { guards: vec![guard.clone()], ..out } } else { out };
        self.go_out(path, membrane, trip).into_iter().map(keep).collect()
    }

    pub fn go_out(&self, path: Path, membrane: &Membrane, trip: Trip) -> Vec<Path> {
        if membrane.gates.is_empty() {
            return vec![path];
        }
        let (node, guard) = (trip.from.0, path.guard());
        let named = self.innermost(node, &(&guard | &membrane.gates));
        let is_remote = node != path.host.0;
        let mut bare = Path { guards: Vec::new(), piped_through: None, ..path.clone() };
        if trip.was_pending || trip.was_target_pending {
            // A promise that goes out breaks if the membrane closes first.
            bare.shed.extend(&membrane.gates);
        }
        let comes_home =
            |gate: &GateId| is_remote && self.0[gate].node == path.host.0 && !path.gates.contains(gate);
        let added =
            named.iter().map(|gate| self.0[gate].stand_in.filter(|_| comes_home(gate)).unwrap_or(*gate));
        let added = self.known_on(path.host.0, &added.collect());
        let mut out = bare.clone().gain(&added);
        let is_inherited = |gate: &GateId| is_remote && self.0[gate].node != path.host.0;
        out.inherited.extend(self.innermost(node, &guard).into_iter().filter(is_inherited));
        if out.gates == path.gates {
            out.may_stay = is_remote;
        } else {
            out.crossing = Some(Arc::new(path.crossing(trip.from, membrane)));
        }
        let is_going_home = membrane.gates.is_subset(&guard) && trip.to == path.host && trip.from != trip.to;
        let home = Path { shed: &bare.shed | &guard, ..bare };
        match (is_going_home, trip.was_target_pending) {
            (false, _) => vec![out],
            (true, false) => vec![home],
            (true, true) => vec![home, out],
        }
    }

    /// `peer` takes it in. Unless it is coming back to the object that handed it out, or `is_kept` outright, it is
    /// guarded. These programs keep whatever they borrow.
    pub fn come_in(&self, path: Path, peer: Tenant, membrane: &Membrane, is_kept: bool) -> Vec<Path> {
        if membrane.gates.is_empty() {
            return vec![path];
        }
        let guarded = || if is_kept { vec![path.clone()] } else { path.clone().behind(&membrane.gates) };
        let is_back = |it: &&Arc<Crossing>| {
            it.by == peer
                && it.through == membrane.gates
                && it.object.is_some()
                && it.object == membrane.object
        };
        let has_no_new_guard = |it: &&Arc<Crossing>| {
            let lineage = |gates: &GateSet| self.known_on(peer.0, gates);
            path.guards.is_empty()
                || peer.0 != path.host.0 && lineage(&path.guard()) == lineage(&it.guard_before)
        };
        let Some(crossing) = path.crossing.as_ref().filter(is_back).filter(has_no_new_guard) else {
            return guarded();
        };
        let (gates, is_remote) = (crossing.guard_before.clone(), peer.0 != path.host.0);
        let restored = Path {
            gates: crossing.gates_before.clone(),
            guards: Vec::from_iter((!gates.is_empty()).then_some(gates)),
            inherited: crossing.inherited_before.clone(),
            crossing: crossing.crossing_before.clone(),
            piped_through: Some(Arc::new((path.clone(), membrane.gates.clone()))),
            may_stay: is_remote,
            ..path.clone()
        };
        let may_stay = is_remote && path.may_stay;
        [restored].into_iter().chain(may_stay.then(guarded).into_iter().flatten()).collect()
    }
}
