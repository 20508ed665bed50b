//! A folder that does what its callers ask, and judges each start against its caller's ceiling.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::{
    Call, Cap, Error, Gate, GateSpec, Gates, Limit, Method, Payload, Peer, Result, Role, Servant, turn,
};
use parking_lot::Mutex;

use super::ceiling::{self, Ceiling, GUARDED, ROLES};
use super::visitor;
use crate::shadow::Tenant;
use crate::thing::Shared;
use crate::world::World;

pub fn role(index: usize) -> [Limit; 1] {
    [Limit::Role(Role::named(ROLES[index]).expect("it is a short word"))]
}

/// What a message says besides its method's name.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// That of the reference which it was sent on.
    pub target: Ceiling,
    /// That of the reference which it carries.
    pub argument: Ceiling,
    /// They choose an item, and then a role or a method.
    pub picks: [usize; 2],
    /// A notice is judged by when it was sent.
    pub sent: Option<Duration>,
    /// It is the [visitor](super::visitor)'s own call.
    pub is_visitors: bool,
}

impl Claim {
    pub const OWN: Claim =
        Claim { target: Ceiling::ALL, argument: Ceiling::ALL, picks: [0; 2], sent: None, is_visitors: false };
}

pub struct Loot {
    pub holder: Tenant,
    pub cap: Cap,
    pub ceiling: Ceiling,
}

#[derive(Default)]
pub struct Contents {
    /// Its owner's.
    children: Vec<Cap>,
    /// What callers have put in.
    brought: Vec<Cap>,
    listeners: Vec<(Cap, Ceiling)>,
}

/// What all folders know.
#[derive(Default)]
pub struct Estate {
    pub world: Arc<Shared>,
    has_visitor: bool,
    claims: Mutex<Vec<Claim>>,
    contents: Mutex<Vec<Arc<Mutex<Contents>>>>,
    /// What has reached an inbox.
    pub arrived: Mutex<Vec<Loot>>,
    /// How many starts were judged, and how many calls their roles refused.
    pub counts: Mutex<(u64, u64)>,
}

impl Estate {
    pub fn of(world: &World, has_visitor: bool) -> Estate {
        Estate { world: world.shared.clone(), has_visitor, ..Estate::default() }
    }

    pub fn payload(&self, method: &str, claim: Claim, with: Option<Cap>) -> Payload {
        let (mut payload, mut claims) = (Payload::call(method), self.claims.lock());
        payload.bytes.extend(claims.len().to_le_bytes());
        payload.caps.extend(with);
        claims.push(claim);
        payload
    }

    pub fn folder(self: &Arc<Self>, host: Tenant, peer: &Arc<Peer>, children: Vec<Cap>) -> Cap {
        let contents = Arc::new(Mutex::new(Contents { children, ..Contents::default() }));
        self.contents.lock().push(contents.clone());
        peer.host(Box::new(Folder { host, contents, estate: self.clone() }))
    }

    pub fn now(&self) -> Duration {
        self.world.shadow.lock().clock.now()
    }

    /// Folders hold each other in cycles, which nothing here would collect.
    pub fn empty(&self) {
        let all = std::mem::take(&mut *self.contents.lock());
        // They are dropped with no lock held.
        let _contents = Vec::from_iter(all.iter().map(|contents| std::mem::take(&mut *contents.lock())));
        let _arrived = std::mem::take(&mut *self.arrived.lock());
    }

    fn judge(&self, method: &str, Claim { target, sent, is_visitors, .. }: Claim, host: Tenant) {
        let (now, mut shadow) = (self.now(), self.world.shadow.lock());
        shadow.log(format_args!("{method} starts at {host:?} behind {:?}", turn::gates()));
        let is_allowed = target.allows(method) && target.may_last_until(sent.unwrap_or(now));
        shadow.require(
            is_allowed,
            "authority grew",
            format_args!("{method} started at {now:?} above {target:?}"),
        );
        let fault = (self.has_visitor && host.0 < visitor::HONEST)
            .then(|| visitor::fault(&turn::gates(), is_visitors));
        let what = format_args!("{method} started at {host:?} behind {:?}", turn::gates());
        fault.flatten().into_iter().for_each(|fault| shadow.require(false, fault, what));
        self.counts.lock().0 += 1;
    }
}

struct Folder {
    host: Tenant,
    contents: Arc<Mutex<Contents>>,
    estate: Arc<Estate>,
}

impl Folder {
    fn child(&self, pick: usize) -> Cap {
        let children = &self.contents.lock().children;
        let child = children.get(pick % children.len().max(1)).cloned();
        child.or_else(turn::this).expect("it is in a turn")
    }

    fn item(&self, pick: usize) -> Cap {
        let brought = self.contents.lock().brought.iter().rev().nth(pick).cloned();
        brought.unwrap_or_else(|| self.child(pick))
    }
}

/// As a ledger does: the ticket names the bare object, and descends from the gates of the call and the item.
fn mint(item: &Cap) -> Result<Cap> {
    let parents = turn::membranes()?.union(item.gates())?;
    let is_own = item.local_peer().zip(turn::peer()).is_some_and(|(host, peer)| Arc::ptr_eq(&host, &peer));
    let bare = item.downgrade().and_then(|it| it.upgrade()).filter(|_| is_own);
    let gate = Gate::new(GateSpec { parents, is_membrane: true, tag: 0xee, ..GateSpec::default() });
    Ok(bare.ok_or_else(|| Error::failed("no ticket can be minted for that"))?.through(&gate)?.outright())
}

/// As a ledger opens a saved reference to the running object: with each gate's original, and the proof that it had.
fn saved_self() -> Result<Cap> {
    let (gates, this) = (turn::gates(), turn::this().expect("it is in a turn"));
    let mut outline = gates.outline().into_iter().rev();
    let gates =
        outline.try_fold(Gates::default(), |set, (gate, proof)| set.with_as(gate.original(), proof))?;
    Ok(this.downgrade().and_then(|it| it.upgrade()).expect("it is running").through_all(&gates)?.outright())
}

impl Servant for Folder {
    fn method(&self, name: &str) -> Option<Method> {
        (!name.is_empty()).then_some(Method {
            index: (name == "forward").into(),
            exclusive: false,
            is_async: false,
        })
    }

    fn allows(&self, method: &str, role: &str) -> bool {
        ceiling::allows(method, role)
    }

    fn forwarding_methods(&self) -> &'static [&'static str] {
        &["forward"]
    }

    fn answers_later(&self, method: u32) -> bool {
        method == 1
    }

    fn call(&self, Call { mut payload, responder, .. }: Call) {
        let (estate, argument) = (&self.estate, payload.caps.pop());
        let (method, number) = payload.split_call().expect("it names a method");
        let claim = estate.claims.lock()[usize::from_le_bytes(number.try_into().expect("a number"))];
        estate.judge(method, claim, self.host);

        let [first, second] = claim.picks;
        let result = match (method, argument) {
            ("child", _) => Ok(self.child(first)),
            ("item", _) => Ok(self.item(first)),
            ("this", _) => Ok(turn::this().expect("it is in a turn").outright()),
            ("lend", _) => Ok(self.item(first).narrow(&role(second))),
            ("pull", _) => Ok(self.item(first).call_for_cap(estate.payload("item", Claim::OWN, None))),
            ("mint", _) => mint(&self.item(first)),
            ("save", _) => saved_self(),
            ("echo", Some(argument)) => Ok(argument),
            ("echo_narrowed", Some(argument)) => Ok(argument.narrow(&role(second))),
            ("forward", _) => {
                return self.item(first).forward(estate.payload(GUARDED[second].0, claim, None), responder);
            }
            (method, argument) => {
                self.act(method, claim, argument);
                return responder.reply(Ok(Payload::default()));
            }
        };
        responder.reply(result.map(Payload::of_cap));
    }
}

impl Folder {
    /// The methods that return nothing.
    fn act(&self, method: &str, claim: Claim, argument: Option<Cap>) {
        let estate = &self.estate;
        argument.iter().for_each(Cap::keep_while_shared);
        match (method, argument) {
            ("put", Some(item)) => self.contents.lock().brought.push(item),
            ("stamp", Some(item)) => {
                let claim = Claim { target: claim.argument.given_back(), ..Claim::OWN };
                drop(item.call(estate.payload("write", claim, None)));
            }
            ("subscribe", Some(listener)) => self.contents.lock().listeners.push((listener, claim.target)),
            ("announce", _) => {
                let listeners = self.contents.lock().listeners.clone();
                for (listener, ceiling) in listeners {
                    let (target, sent) = (ceiling.at_most(), Some(estate.now()));
                    let notice = Claim { target, argument: target, sent, ..Claim::OWN };
                    drop(listener.call(estate.payload("receive", notice, Some(self.item(claim.picks[0])))));
                }
            }
            ("present", _) => {
                let claim = Claim { argument: Ceiling::ALL.at_most(), ..Claim::OWN };
                drop(self.item(0).call(estate.payload("stamp", claim, Some(self.child(0)))));
            }
            ("visit", _) => {
                let (cap, ceiling) = (turn::this().expect("it is in a turn"), Ceiling::ALL.at_most());
                estate.arrived.lock().push(Loot { holder: self.host, cap, ceiling });
            }
            ("receive", Some(cap)) => {
                estate.arrived.lock().push(Loot { holder: self.host, cap, ceiling: claim.argument });
            }
            _ => {}
        }
    }
}
