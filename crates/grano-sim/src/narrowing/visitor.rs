//! The same search, for a holder who comes to pass for somebody else.
//!
//! The holders have nodes of their own. A *visitor* calls each one's inbox once, through her login, and gives nothing
//! away. They keep her gates, and put them on whatever they have. No other node may ever take those for proven.

use std::sync::Arc;

use grano_vat::{Account, Cap, Gate, GateSpec, Gates, probe};

use super::ceiling::Ceiling;
use super::folder::{Claim, Loot};
use super::{Narrowing, QUIET};
use crate::Tenant;

/// The nodes below this are honest, and the holders have the others.
pub const HONEST: usize = 2;

const ACCOUNT: u128 = 0xacc;
const LOGIN: u128 = 0x109;

pub struct Visitor {
    tenant: Tenant,
    /// Her folder has Carol's, and then the inboxes.
    home: Cap,
    /// What each holder's node knows of her login.
    kept: Vec<(Tenant, Gates)>,
}

/// What is wrong with a call that starts at an honest node behind these gates.
pub fn fault(gates: &Gates, is_hers: bool) -> Option<&'static str> {
    let proven = gates.proven();
    // The first is for `user()`, `grant()`, revoking, quotas and paths. The second is the owner of a call key.
    let has_her_grant = proven.iter().any(|gate| gate.grant() == ACCOUNT);
    let has_her_keys = gates.shares() == [ACCOUNT].into() && proven.answer_for_all();
    match is_hers {
        true => (!has_her_grant || !has_her_keys).then_some("the visitor was not known"),
        false => (has_her_grant || has_her_keys).then_some("a holder passed for the visitor"),
    }
}

impl Narrowing {
    pub(super) fn receive_visitor(&mut self, tenant: Tenant, (top, carol): (Cap, Tenant)) {
        let mut children = vec![self.give(top, carol, tenant)];
        for holder in self.holders.clone() {
            children.push(self.give(self.inboxes[&(holder, holder)].clone(), holder, tenant));
        }
        let spec = |tag, parents| GateSpec { is_membrane: true, tag, parents, ..GateSpec::default() };
        let account = Gate::new(spec(ACCOUNT, Gates::default()));
        let parents = Gates::default().with(&account).expect("it is one gate");
        let login = Gate::login(spec(LOGIN, parents), Account { tag: ACCOUNT, label: "visitor".into() });
        let gate: &Arc<Gate> = if self.rng.bool() { &login } else { &account };
        let home = self.folder(tenant, children).through(gate).expect("it is her own");
        let mut visitor = Visitor { tenant, home, kept: Vec::new() };
        (1..=self.holders.len()).for_each(|child| self.call_as(&visitor, child, "visit"));
        self.world.advance(QUIET * 3);
        let visits = Vec::from_iter(self.estate.arrived.lock().drain(..));
        visitor.kept.extend(visits.iter().map(|it| (it.holder, it.cap.gates().clone())));
        self.visitor = Some(visitor);
    }

    fn call_as(&self, visitor: &Visitor, child: usize, method: &str) {
        let claim = Claim { is_visitors: true, picks: [child, 0], ..Claim::OWN };
        probe::as_peer(&self.peer(visitor.tenant), || {
            let child = visitor.home.call_for_cap(self.estate.payload("child", claim, None));
            drop(child.call(self.estate.payload(method, claim, None)));
        });
    }

    /// Now and then a holder disguises a reference, saves one, has a folder take an item back, or the visitor reads.
    pub(super) fn impersonate(&mut self) {
        let Some(visitor) = self.visitor.take() else { return };
        let (holder, cap, ceiling) = self.pick(None);
        let (peer, kept) = (self.peer(holder), visitor.kept.iter().find(|it| it.0 == holder));
        let disguised = kept.map(|(_, gates)| move || peer.let_out_through(gates, &cap));
        match (self.rng.u8(..12), disguised) {
            (0, _) => self.call_as(&visitor, 0, "read"),
            (1..4, Some(disguised)) => {
                self.loot.push(Loot { holder, cap: disguised(), ceiling: ceiling.at_most() })
            }
            (4, Some(disguised)) => self.round_trip(holder, disguised(), ceiling.at_most()),
            (5, Some(disguised)) => {
                let (ceiling, picks) = (ceiling.at_most(), [self.rng.usize(..3), 0]);
                let save = self.estate.payload("save", Claim { target: ceiling, picks, ..Claim::OWN }, None);
                let cap = probe::as_peer(&self.peer(holder), || disguised().call_for_cap(save));
                self.loot.push(Loot { holder, cap, ceiling });
            }
            _ => {}
        }
        self.visitor = Some(visitor);
    }

    /// Brings an item in by a disguised reference, so that it has her gates as its guard. Then takes it out and
    /// puts it back, so that the folder has that guard from its note, and sends a child through it.
    fn round_trip(&mut self, holder: Tenant, disguised: Cap, ceiling: Ceiling) {
        let (_, item, _) = self.pick(Some(holder));
        let (peer, estate, claim) =
            (self.peer(holder), self.estate.clone(), Claim { target: ceiling, ..Claim::OWN });
        let call = |on: &Cap, method, with| {
            probe::as_peer(&peer, || on.call_for_cap(estate.payload(method, claim, with)))
        };
        if item.is_pending() {
            return;
        }
        drop(call(&disguised, "put", Some(item)));
        let taken = call(&disguised, "item", None);
        self.world.advance(QUIET);
        if !taken.is_pending() {
            drop(call(&disguised, "put", Some(taken)));
            drop(call(&disguised, "present", None));
        }
    }
}
