//! A folder that does whatever its callers ask.

use std::sync::{Arc, OnceLock};

use grano_vat::{Call, Cap, Error, Gate, GateSpec, Method, Payload, Peer, Result, Servant, WeakCap, turn};
use parking_lot::Mutex;

use crate::shadow::Tenant;
use crate::thing::Shared;

/// What a message asks of a folder. Its two numbers pick items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// Keeps its reference, even one that it has only borrowed.
    Put,
    /// Keeps its reference without saying so. It is sent only what another folder has handed out.
    Misplace,
    Get,
    /// Returns its reference.
    Echo,
    /// Returns a new subfolder.
    Create,
    /// Returns a new public folder, outright.
    Fresh,
    /// Puts one item in another, as it would tell a listener.
    Notify,
    /// Gets an item's item, and both keeps and returns it.
    Pull,
    /// Returns a revocable copy of an item.
    Revocable,
    /// Returns what a new ticket for an item opens.
    Mint,
    /// The same, from a task.
    MintInTask,
    /// Has an item mint, and returns the ticket, as a role would.
    ForwardMint,
    /// Has an item subscribe its reference, or a promise for that, as a role would.
    ForwardSubscribe,
    /// Passes a `Get` on to an item, as a facet does that returns a `Forward`.
    PassOnGet,
    /// The same with a `Mint`.
    PassOnMint,
    /// Keeps its reference as a listener. Only owners send it.
    Subscribe,
    /// Does nothing.
    Touch,
}

impl Verb {
    const ALL: [Verb; 17] = {
        use Verb::*;
        [
            Put,
            Misplace,
            Get,
            Echo,
            Create,
            Fresh,
            Notify,
            Pull,
            Revocable,
            Mint,
            MintInTask,
            ForwardMint,
            ForwardSubscribe,
            PassOnGet,
            PassOnMint,
            Subscribe,
            Touch,
        ]
    };

    /// `is_wary` marks a secret folder's call that would move what a caller brought.
    pub fn payload(self, from: Tenant, picks: [u8; 2], with: Option<Cap>, is_wary: bool) -> Payload {
        let mut payload = Payload::call("folder");
        payload.bytes.extend([self as u8, from.0 as u8, from.1 as u8, picks[0], picks[1], is_wary.into()]);
        payload.caps.extend(with);
        payload
    }
}

/// What [`Verb::payload`] wrote.
pub struct Request {
    pub verb: Verb,
    pub caller: Tenant,
    picks: [u8; 2],
    is_wary: bool,
}

impl Request {
    pub fn method(name: &str) -> Option<Method> {
        (name == "folder").then_some(Method { index: 0, exclusive: false, is_async: false })
    }

    pub fn read(payload: &Payload) -> Option<Request> {
        let (_, &[verb, node, index, first, second, is_wary]) = payload.split_call()? else { return None };
        let (verb, caller) = (Verb::ALL[usize::from(verb)], Tenant(node.into(), index.into()));
        Some(Request { verb, caller, picks: [first, second], is_wary: is_wary == 1 })
    }
}

#[derive(Clone)]
pub struct Item {
    pub cap: Cap,
    /// The folder's owner put it there, and no caller.
    is_own: bool,
}

#[derive(Clone)]
pub struct Listed {
    pub cap: Cap,
    pub host: Tenant,
    pub is_secret: bool,
    pub items: Arc<Mutex<Vec<Item>>>,
}

/// What all folders know.
#[derive(Default)]
pub struct Estate {
    pub world: Arc<Shared>,
    pub folders: Mutex<Vec<Listed>>,
    /// What was misplaced through a share.
    pub misplaced: Mutex<Vec<Cap>>,
    /// The listeners of secret folders, each with the peer that holds it.
    pub listeners: Mutex<Vec<(Tenant, Cap)>>,
    /// While this is set, no message may reach a folder that is secret, or one that is not.
    pub out_of_reach: Mutex<Option<bool>>,
}

impl Listed {
    pub fn caps(&self) -> Vec<Cap> {
        self.items.lock().iter().map(|item| item.cap.clone()).collect()
    }
}

impl Estate {
    pub fn folder(self: &Arc<Self>, host: Tenant, peer: &Arc<Peer>, is_secret: bool, items: Vec<Cap>) -> Cap {
        let (id, itself) = (self.world.shadow.lock().new_object(host, false), Arc::<OnceLock<_>>::default());
        let items = Arc::new(Mutex::new(items.into_iter().map(|cap| Item { cap, is_own: true }).collect()));
        let folder = Folder {
            id,
            host,
            is_secret,
            items: items.clone(),
            itself: itself.clone(),
            estate: self.clone(),
        };
        let cap = peer.host(Box::new(folder));
        itself.get_or_init(|| cap.downgrade().expect("a local object"));
        self.folders.lock().push(Listed { cap: cap.clone(), host, is_secret, items });
        cap
    }

    fn may_be_hosted_by(&self, cap: &Cap, host: Tenant) -> bool {
        cap.is_pending()
            || self.folders.lock().iter().any(|it| it.host == host && it.cap.identity() == cap.identity())
    }

    fn may_be_secret(&self, cap: &Cap) -> bool {
        cap.is_pending()
            || self.folders.lock().iter().any(|it| it.is_secret && it.cap.identity() == cap.identity())
    }
}

struct Folder {
    id: usize,
    host: Tenant,
    is_secret: bool,
    items: Arc<Mutex<Vec<Item>>>,
    itself: Arc<OnceLock<WeakCap>>,
    estate: Arc<Estate>,
}

impl Folder {
    /// Counts from the newest. The folder itself comes last.
    fn item(&self, pick: u8) -> Item {
        let items = self.items.lock();
        let item = items.iter().rev().nth(usize::from(pick) % (items.len() + 1)).cloned();
        item.or_else(|| Some(Item { cap: self.itself.get()?.upgrade()?, is_own: true }))
            .expect("alive in its own turn")
    }

    fn keep(&self, cap: Cap, is_own: bool) -> Cap {
        self.items.lock().push(Item { cap: cap.clone(), is_own });
        cap
    }
}

/// As a ledger does: the ticket names the bare object, and descends from the gates of the call and the item.
fn mint(item: &Cap) -> Result<Cap> {
    let parents = turn::membranes()?.union(item.gates())?;
    let is_own = item.local_peer().zip(turn::peer()).is_some_and(|(host, peer)| Arc::ptr_eq(&host, &peer));
    let bare = item.downgrade().and_then(|it| it.upgrade());
    let bare = bare.filter(|_| is_own && !parents.iter().any(|gate| gate.is_held()));
    let gate = Gate::new(GateSpec { parents, is_membrane: true, tag: 0xee, ..GateSpec::default() });
    Ok(bare.ok_or_else(|| Error::failed("no ticket can be minted for that"))?.through(&gate)?.outright())
}

impl Servant for Folder {
    fn method(&self, name: &str) -> Option<Method> {
        Request::method(name)
    }

    fn call(&self, Call { mut payload, responder, .. }: Call) {
        let Some(Request { verb, caller, picks: [first, second], is_wary }) = Request::read(&payload) else {
            return;
        };
        let (estate, peer) = (&self.estate, turn::peer().expect("in a turn"));
        let is_allowed = *estate.out_of_reach.lock() != Some(self.is_secret);
        let mut shadow = estate.world.shadow.lock();
        let kind = if self.is_secret { "secret" } else { "public" };
        shadow.log(format_args!(
            "{kind} folder {} on {:?}: {verb:?} {first} {second} from {caller:?}, behind {:?}",
            self.id,
            self.host,
            turn::gates()
        ));
        shadow.require(
            is_allowed,
            "P5",
            format_args!("{kind} folder {} was reached after the revocation", self.id),
        );
        drop(shadow);

        let (argument, Item { cap: item, is_own }) = (payload.caps.pop(), self.item(first));
        // A reference loses its guard on the way to its own host, who could reach it anyway.
        let would_lose_guard = self.is_secret && is_wary && caller != self.host;
        let result = match verb {
            Verb::Misplace => {
                estate.misplaced.lock().extend(argument.filter(|_| !turn::gates().membranes().is_empty()));
                return;
            }
            Verb::Put => {
                argument.iter().for_each(Cap::keep_while_shared);
                let may_be_home = |cap: &Cap| {
                    cap.is_pending() || cap.local_peer().is_some_and(|host| Arc::ptr_eq(&host, &peer))
                };
                let kept = argument.filter(|cap| !(would_lose_guard && may_be_home(cap)));
                self.items.lock().extend(kept.map(|cap| Item { cap, is_own: false }));
                return responder.reply(Ok(Payload::default()));
            }
            Verb::Get if would_lose_guard && !is_own && estate.may_be_hosted_by(&item, caller) => {
                Err(Error::failed("not ours"))
            }
            Verb::Get => Ok(item),
            Verb::Echo => Ok(argument.unwrap_or(item)),
            Verb::Create => Ok(self.keep(estate.folder(self.host, &peer, self.is_secret, Vec::new()), true)),
            Verb::Fresh => Ok(estate.folder(self.host, &peer, false, Vec::new()).outright()),
            Verb::Notify => {
                let Item { cap: news, is_own } = self.item(second);
                // It would take the call's gates along, and an owner who calls through her grant is a holder.
                let is_itself = turn::this().is_some_and(|this| this.address() == news.address());
                if !(self.is_secret && is_itself && estate.may_be_secret(&item)) {
                    let is_wary = self.is_secret && !is_own;
                    let _ = item.send(Verb::Put.payload(self.host, [0; 2], Some(news), is_wary));
                }
                return responder.reply(Ok(Payload::default()));
            }
            Verb::Pull => {
                let get = Verb::Get.payload(self.host, [second, 0], None, self.is_secret);
                Ok(self.keep(item.call_for_cap(get), false))
            }
            Verb::Revocable => {
                item.through(&Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() }))
            }
            Verb::Mint => mint(&item),
            Verb::MintInTask => {
                let task = async move { responder.reply(mint(&item).map(Payload::of_cap)) };
                return if turn::is_for_share() { peer.spawn_for_share(task) } else { peer.spawn(task) }
                    .detach();
            }
            // A ticket is data, and gains no gate on its way out.
            Verb::ForwardMint => {
                Ok(item.call_for_cap(Verb::Mint.payload(self.host, [second, 0], None, false)).outright())
            }
            Verb::ForwardSubscribe => {
                let Some(argument) = argument else { return };
                argument.keep_while_shared();
                let (promise, resolver) = Cap::promise();
                let listener = Some(if second % 2 == 0 { argument.clone() } else { promise });
                item.deliver(Verb::Subscribe.payload(self.host, [0; 2], listener, false), responder);
                return resolver.resolve(argument);
            }
            Verb::PassOnGet | Verb::PassOnMint => {
                let verb = if verb == Verb::PassOnGet { Verb::Get } else { Verb::Mint };
                return item.forward(verb.payload(self.host, [second, 0], None, self.is_secret), responder);
            }
            Verb::Subscribe => {
                estate.listeners.lock().extend(argument.filter(|_| self.is_secret).map(|it| (self.host, it)));
                return;
            }
            Verb::Touch => return,
        };
        responder.reply(result.map(Payload::of_cap));
    }
}
