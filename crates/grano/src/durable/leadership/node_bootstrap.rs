//! The root object of a node's own peer. It carries the ledger's messages and removals between members, tells
//! openers whether a peer is gone for good and who serves it, and tells a node that is starting where it is known to be.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use grano_ledger::{Ledger, Member, MemberId, Phase, Transport};
use grano_vat::wire::GateId;
use grano_vat::{
    BoxFuture, Call, Cap, Contact, Error, ErrorKind, Method, Payload, Peer, PublicKey, Result, Servant, turn,
};

use crate::durable::files::{ROOM, lacks_room, tell_room};
use crate::durable::fleet::greetings::{self, GREET};
use crate::durable::fleet::requests::{self, FLEET};
use crate::durable::fleet::seeds::{self, ANNOUNCE};
use crate::durable::fleet::{Directory, relief, stand_ins};
use crate::durable::leadership::group::{Group, Groups};
use crate::durable::leadership::hand_over::{PUT_OFF, hear_put_off};
use crate::durable::leadership::quorum::{OUTLOOK, PAUSE, PLAN};
use crate::durable::leadership::vigil::{self, Vigils};
use crate::durable::leadership::{peers, removal, stays};
use crate::durable::moves::{LOST, hear_of_losses};
use crate::durable::records::Space;
use crate::durable::{contact, disk, grants, records, within};
use crate::tickets::address::Notice;
use crate::tickets::follow::WHERE_IS;
use crate::tickets::requests::{IS_CHANGING_HANDS, IS_REMOVED, SERVED_BY, request};
use crate::{Ticket, data};

const LEDGER: &str = "ledger";
const ADDRESSES: &str = "addresses";
const BULK: &str = "bulk";
const FORGET: &str = "forget";
const DELIVERS: &str = "delivers";
const FOLLOW: &str = "follow";
const RENEW: &str = "renew";
const LACKS_TENANT: &str = "lacks_tenant";
const REMOVE: &str = "remove";
const VOUCH: &str = "vouch";
const METHODS: [&str; 23] = [
    FLEET,
    GREET,
    ANNOUNCE,
    WHERE_IS,
    LEDGER,
    IS_CHANGING_HANDS,
    IS_REMOVED,
    ADDRESSES,
    SERVED_BY,
    BULK,
    FORGET,
    DELIVERS,
    FOLLOW,
    RENEW,
    REMOVE,
    VOUCH,
    ROOM,
    PUT_OFF,
    OUTLOOK,
    PLAN,
    PAUSE,
    LOST,
    LACKS_TENANT,
];

/// A longer message goes to a second object. Messages to one object keep their order,
/// so a heartbeat would wait behind it if the path had just become slow.
const LONGEST_AT_ROOT: usize = 16 << 10;

/// How long a member that is about to serve keeps an opener waiting, so that it need not poll.
const ABOUT_TO_SERVE: Duration = Duration::from_secs(1);

pub(in crate::durable) fn install(system: &Arc<Peer>, ledger: Ledger, groups: Arc<Groups>) {
    let host =
        |bulk| system.host(Box::new(NodeBootstrap { ledger: ledger.clone(), groups: groups.clone(), bulk }));
    system.set_root(host(Some(host(None))));
    system.set_root_for_nodes(host(Some(host(None))));
}

/// Asks a node where it dials a member of its ledgers. Replies a `Vec<String>`.
pub(crate) fn addresses_call(member: PublicKey) -> Payload {
    request(ADDRESSES, &[&member.0])
}

/// From the member that serves to a keeper: this peer was removed. Replies once nothing that it sent from there can start.
pub(in crate::durable) fn forget_call(home: PublicKey, peer: PublicKey) -> Payload {
    request(FORGET, &[&home.0, &peer.0])
}

/// From the member that serves to a keeper. Replies whether anything that this peer has sent from there may yet start.
pub(in crate::durable) fn delivers_call(home: PublicKey, peer: PublicKey) -> Payload {
    request(DELIVERS, &[&home.0, &peer.0])
}

/// From a home to a keeper: remove this peer. Replies with the outcome, or `None` if the keeper does not serve.
pub(in crate::durable) fn remove_call(name: &str, choice: removal::Removal) -> Payload {
    request(REMOVE, &[name.as_bytes(), &records::to_bytes(&choice)])
}

/// From a keeper to the other members: it still delivers for these peers. See [`stays`].
///
/// A member that does not serve passes it on to the one that does, with the keeper's key as its last argument.
pub(in crate::durable) fn renew_call(home: PublicKey, peers: &[PublicKey]) -> Payload {
    request(RENEW, &[&home.0, &peers.iter().flat_map(|peer| peer.0).collect::<Vec<_>>(), &[]])
}

/// The same from any earlier host of a tenant, to the members of the ledger that it has moved to.
pub(in crate::durable) fn follow_call(notice: &Notice) -> Payload {
    request(FOLLOW, &[&notice.address.nodes[0].key.0, &notice.host, &notice.moves.to_le_bytes(), &[]])
}

/// Asks a node whether it serves a ticket's ledger, which was restored and knows nothing of its host. Replies a `bool`.
pub(in crate::durable) fn lacks_tenant_call(ticket: &Ticket) -> Payload {
    request(LACKS_TENANT, &[&ticket.nodes()[0].key.0, &ticket.host().0])
}

/// From a holder of a gate to its maker. Replies the grant that it stands for, as a parent for another ledger.
pub(in crate::durable) fn vouch_call(gate: GateId) -> Payload {
    request(VOUCH, &[&gate.0.to_le_bytes()])
}

struct NodeBootstrap {
    ledger: Ledger,
    groups: Arc<Groups>,
    /// In the root: another of the same.
    bulk: Option<Cap>,
}

impl NodeBootstrap {
    async fn ledger(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let from =
            from.ok_or_else(|| Error::new(ErrorKind::Refused, "only another node may call the ledger"))?;
        let [message] = arguments(&call)?;
        if message.len() > grano_ledger::MAX_MESSAGE {
            return Err(Error::new(ErrorKind::Invalid, "the ledger takes no message that long"));
        }
        disk::check_message(&self.own().services, message)?;
        let reply = self.ledger.handle(MemberId(from.0), message.to_vec()).await;
        data::encode(&bytes::Bytes::from(reply))
    }

    async fn remove(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let group = from.and_then(|home| self.groups.get(&home)).filter(|group| !group.is_own());
        let group =
            group.ok_or_else(|| Error::new(ErrorKind::Refused, "only a peer's home may remove it"))?;
        let [name, choice] = arguments(&call)?;
        let name = String::from_utf8(name.to_vec()).map_err(|_| malformed())?;
        let found = match group.leased() {
            Some(term) => {
                Some(removal::remove(group.clone(), term, name, records::from_bytes(choice)?).await?)
            }
            None => None,
        };
        data::encode(&bytes::Bytes::from(records::to_bytes(&found)))
    }

    /// The arguments of a member's call about one of a kept ledger's peers.
    fn guest(&self, from: Option<PublicKey>, call: &Payload) -> Result<(Arc<Group>, PublicKey)> {
        let [home, peer] = arguments(call)?;
        let group = self.groups.get(&PublicKey(fixed(home)?)).filter(|group| !group.is_own());
        let group = group.filter(|group| from.is_some_and(|caller| stays::is_member(group, caller)));
        Ok((group.ok_or_else(not_a_member)?, PublicKey(fixed(peer)?)))
    }

    async fn forget(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let (group, peer) = self.guest(from, &call)?;
        group.forget_moved(peer).await;
        data::encode(&())
    }

    fn delivers(&self, from: Option<PublicKey>, call: &Payload) -> Result<Payload> {
        let (group, peer) = self.guest(from, call)?;
        // In the order in which it passes from one to the other.
        data::encode(&(group.peers().iter().any(|it| it.key() == peer) || stays::delivers_for(&group, peer)))
    }

    async fn renew(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let [home, peers, asker] = arguments(&call)?;
        let (from, group) = from.zip(self.groups.get(&PublicKey(fixed(home)?))).ok_or_else(not_a_member)?;
        let is_member = || stays::is_member(&group, from);
        if asker.is_empty() && group.leased().is_none() && is_member() {
            return data::encode(&stays::ask_server(&group, request(RENEW, &[home, peers, &from.0])).await);
        }
        let keeper = if !asker.is_empty() && is_member() { PublicKey(fixed(asker)?) } else { from };
        let peers = peers.chunks(32).map(|key| fixed(key).map(PublicKey)).collect::<Result<Vec<_>>>()?;
        data::encode(&stays::renew(&group, keeper, &peers)?)
    }

    async fn follow(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let [home, tenant, moves, asker] = arguments(&call)?;
        let group = self.groups.get(&PublicKey(fixed(home)?)).ok_or_else(not_a_member)?;
        let in_fleet = |from: &PublicKey| group.services.fleet_node(*from).is_ok();
        if let Some(from) = from.filter(|from| asker.is_empty() && group.leased().is_none() && in_fleet(from))
        {
            let call = request(FOLLOW, &[home, tenant, moves, &from.0]);
            return data::encode(&stays::ask_server(&group, call).await);
        }
        data::encode(&stays::follow(&group, PublicKey(fixed(tenant)?), u64::from_le_bytes(fixed(moves)?))?)
    }

    async fn vouch(call: Payload) -> Result<Payload> {
        let [gate] = arguments(&call)?;
        let core = turn::peer().expect("methods run as their peer").vat().clone();
        grants::answer_holder(&core, GateId(u64::from_le_bytes(fixed(gate)?))).await
    }

    fn room(&self, from: Option<PublicKey>, call: &Payload) -> Result<Payload> {
        let [home] = arguments(call)?;
        tell_room(&self.groups, from, PublicKey(fixed(home)?))
    }

    fn put_off(&self, from: Option<PublicKey>, call: &Payload) -> Result<Payload> {
        let [why] = arguments(call)?;
        data::encode(&hear_put_off(self.own(), from, why)?)
    }

    fn own(&self) -> &Arc<Group> {
        &self.groups.own
    }

    async fn greet(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let [entries] = arguments(&call)?;
        greetings::answer(&self.own().services, from, entries).await
    }

    async fn announce(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let [notices] = arguments(&call)?;
        seeds::keep(self.own(), from, notices).await
    }

    fn where_is(&self, call: &Payload) -> Result<Payload> {
        let [home, host] = arguments(call)?;
        seeds::where_is(&self.groups, PublicKey(fixed(home)?), PublicKey(fixed(host)?))
    }

    fn hints_of(&self, member: Member) -> Vec<String> {
        self.own().services.directory.locate(contact(member)).hints
    }

    fn plan(&self, from: Option<PublicKey>) -> Result<Payload> {
        let shared = from.and_then(|from| self.groups.values().find(|group| stays::is_member(group, from)));
        let shared = shared.ok_or_else(|| Error::refused("only a member of one of its ledgers may ask"))?;
        data::encode(&bytes::Bytes::from(crate::durable::records::to_bytes(&shared.services.plan())))
    }

    fn outlook(&self, from: Option<PublicKey>) -> Result<Payload> {
        let shared = from.and_then(|from| self.groups.values().find(|group| stays::is_member(group, from)));
        data::encode(&shared.and_then(|_| self.groups.outlook()))
    }

    async fn pause(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let [home] = arguments(&call)?;
        let group = self.groups.get(&PublicKey(fixed(home)?));
        let group = group.filter(|group| from.is_some_and(|caller| stays::is_member(group, caller)));
        let pausing = group.ok_or_else(not_a_member)?.pause();
        data::encode(&self.own().services.finish(pausing).await?)
    }

    async fn fleet(&self, from: Option<PublicKey>, call: Payload) -> Result<Payload> {
        let [request] = arguments(&call)?;
        requests::answer(&self.groups, from, request).await
    }

    async fn is_removed(&self, call: Payload) -> Result<Payload> {
        let [home, peer] = arguments(&call)?;
        let (home, peer) = (PublicKey(fixed(home)?), PublicKey(fixed(peer)?));
        if self.own().has_inherited_removal(&peer) {
            return data::encode(&true);
        }
        let Some(group) = self.groups.get(&home) else { return data::encode(&false) };
        if let Some(term) = group.leased() {
            within(&group.services.runtime, ABOUT_TO_SERVE, term.moves.until_settled(peer)).await;
        }
        let removed = group.leased().is_some_and(|term| {
            term.of(Space::of(&peer)).is_none()
                && peers::was_removed(&term, &peer).is_ok_and(|removed| removed)
                && group.is_leased(&term)
        });
        data::encode(&group.forwarding_notice(&peer).is_none().then_some(removed))
    }

    fn lacks_tenant(&self, call: &Payload) -> Result<Payload> {
        let [home, peer] = arguments(call)?;
        let (group, peer) = (self.groups.get(&PublicKey(fixed(home)?)), PublicKey(fixed(peer)?));
        let Some((term, group)) = group.and_then(|group| group.leased().zip(Some(group))) else {
            return data::encode(&false);
        };
        let is_known = term.is_ready(&peer)?
            || term.of(Space::of(&peer)).is_some()
            || term.has_removed(&peer)?
            || group.forwarding_notice(&peer).is_some();
        data::encode(&(term.generation > 0 && !is_known && group.is_leased(&term)))
    }

    async fn served_by(&self, call: Payload) -> Result<Payload> {
        let [home] = arguments(&call)?;
        let home = MemberId(fixed(home)?);
        let status = || self.ledger.status().into_iter().find(|group| group.home == home);
        if let Some(group) = self.groups.get(&PublicKey(home.0))
            && status().and_then(|status| status.leader).is_some_and(|it| it.0 == group.services.key.0)
        {
            within(&group.services.runtime, ABOUT_TO_SERVE, group.serving()).await;
        }
        let server =
            status().and_then(|group| group.members.into_iter().find(|it| Some(it.id) == group.serving));
        data::encode(&server.map(|server| (server.id.0, self.hints_of(server))))
    }

    /// Whether its last server has let the ledger go, or this node leads a majority and is about to serve.
    fn is_changing_hands(&self, call: &Payload) -> Result<Payload> {
        let [home] = arguments(call)?;
        let home = PublicKey(fixed(home)?);
        let status = self.ledger.status().into_iter().find(|group| group.home.0 == home.0);
        data::encode(&status.zip(self.groups.get(&home)).is_some_and(|(status, group)| {
            let leads = status.leader.is_some_and(|leader| leader.0 == group.services.key.0);
            let is_running =
                matches!(status.phase, Phase::Following | Phase::Leading | Phase::Behind | Phase::CutOff);
            is_running && (status.serving.is_none() || leads && group.leased().is_none())
        }))
    }

    fn addresses(&self, call: &Payload) -> Result<Payload> {
        let [key] = arguments(call)?;
        let id = MemberId(fixed(key)?);
        let mut members = self.ledger.status().into_iter().flat_map(|group| group.members);
        let member = members.find(|member| member.id == id).unwrap_or(Member { id, hints: Vec::new() });
        data::encode(&self.hints_of(member))
    }
}

impl Servant for NodeBootstrap {
    fn method(&self, name: &str) -> Option<Method> {
        let index = METHODS.iter().position(|method| *method == name)?;
        Some(Method { index: index as u32, exclusive: false, is_async: true })
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        // A tenant of a member is not that member: only the peer with the node's own key is.
        let from = turn::caller().filter(|caller| caller.peer == caller.node).map(|caller| caller.node);
        Box::pin(async move {
            call.responder.reply(match METHODS[call.method as usize] {
                LEDGER => self.ledger(from, call.payload).await,
                FORGET => self.forget(from, call.payload).await,
                DELIVERS => self.delivers(from, &call.payload),
                REMOVE => self.remove(from, call.payload).await,
                VOUCH => Self::vouch(call.payload).await,
                ROOM => self.room(from, &call.payload),
                FOLLOW => self.follow(from, call.payload).await,
                RENEW => self.renew(from, call.payload).await,
                PUT_OFF => self.put_off(from, &call.payload),
                LOST => hear_of_losses(&self.own().services.core, from, &call.payload),
                OUTLOOK => self.outlook(from),
                PLAN => self.plan(from),
                PAUSE => self.pause(from, call.payload).await,
                IS_CHANGING_HANDS => self.is_changing_hands(&call.payload),
                LACKS_TENANT => self.lacks_tenant(&call.payload),
                ADDRESSES => self.addresses(&call.payload),
                BULK => self.bulk.clone().map(Payload::of_cap).ok_or_else(malformed),
                SERVED_BY => self.served_by(call.payload).await,
                GREET => self.greet(from, call.payload).await,
                ANNOUNCE => self.announce(from, call.payload).await,
                WHERE_IS => self.where_is(&call.payload),
                FLEET => self.fleet(from, call.payload).await,
                _ => self.is_removed(call.payload).await,
            });
        })
    }

    fn type_name(&self) -> &'static str {
        "NodeBootstrap"
    }
}

/// The object of a node that takes a message of this length.
pub(in crate::durable) fn target(own: &Arc<Peer>, node: &Contact, length: usize) -> Cap {
    let root = own.root_of(node, node.key);
    if length > LONGEST_AT_ROOT { root.call_for_cap(request(BULK, &[])) } else { root }
}

/// Sends the ledger's messages over the node's links.
pub(in crate::durable) struct Links(
    pub Arc<Peer>,
    pub Arc<Directory>,
    pub OnceLock<Weak<Groups>>,
    pub Option<Vigils>,
);

impl Transport for Links {
    fn call(
        &self,
        to: &Member,
        message: Vec<u8>,
    ) -> grano_ledger::BoxFuture<'static, Result<Vec<u8>, String>> {
        let node = self.1.to_dial(contact(to.clone()));
        let reply = target(&self.0, &node, message.len()).call(request(LEDGER, &[&message]));
        Box::pin(async move {
            reply
                .await
                .and_then(data::decode::<bytes::Bytes>)
                .map(Vec::from)
                .map_err(|error| error.to_string())
        })
    }

    fn end_of(&self, home: &Member) -> grano_ledger::BoxFuture<'static, ()> {
        let Some(vigils) = self.3.clone() else { return Box::pin(std::future::pending()) };
        Box::pin(vigil::end_of(contact(home.clone()), self.0.vat().clone(), self.1.clone(), vigils))
    }

    fn find_keepers(&self) -> grano_ledger::BoxFuture<'static, Result<Vec<Member>, Vec<MemberId>>> {
        let groups = self.2.get().and_then(Weak::upgrade);
        Box::pin(async move {
            // The ledger opens a moment before the node can ask anybody.
            let Some(groups) = groups else { return Err(Vec::new()) };
            let found = stand_ins::find_keepers(&groups).await;
            found.map_err(|silent| silent.into_iter().map(|node| MemberId(node.0)).collect())
        })
    }

    fn lacks_room(&self, spare: &Member) -> grano_ledger::BoxFuture<'static, bool> {
        let (groups, spare) = (self.2.get().and_then(Weak::upgrade), contact(spare.clone()));
        Box::pin(async move {
            let Some(groups) = groups else { return false };
            lacks_room(&groups.own, &spare).await
        })
    }

    fn has_retired(&self, node: MemberId) -> bool {
        let groups = self.2.get().and_then(Weak::upgrade);
        groups.is_some_and(|groups| groups.own.services.has_left(PublicKey(node.0)))
    }

    fn ask_consent(&self, keeper: &Member) -> grano_ledger::BoxFuture<'static, Result<(), String>> {
        let (groups, keeper) = (self.2.get().and_then(Weak::upgrade), contact(keeper.clone()));
        Box::pin(async move {
            let groups = groups.ok_or("this node is starting or stopping")?;
            relief::ask_consent(groups, keeper).await.map_err(|error| error.message().into())
        })
    }
}

/// Reads back what [`request`] wrote.
pub(in crate::durable) fn arguments<'a, const N: usize>(call: &'a Payload) -> Result<[&'a [u8]; N]>
where
    [&'a [u8]; N]: serde::Deserialize<'a>,
{
    call.split_call().and_then(|(_, bytes)| rmp_serde::from_slice(bytes).ok()).ok_or_else(malformed)
}

pub(in crate::durable) fn fixed<const N: usize>(argument: &[u8]) -> Result<[u8; N]> {
    argument.try_into().map_err(|_| malformed())
}

fn not_a_member() -> Error {
    Error::new(ErrorKind::Refused, "only a member of the same ledger may ask that")
}

fn malformed() -> Error {
    Error::new(ErrorKind::Invalid, "the arguments are not the byte strings that this method takes")
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;
    use crate::Ref;
    use crate::durable::member;
    use crate::testing::Network;

    /// The length of each message, as it arrives.
    static ARRIVED: Mutex<Vec<usize>> = Mutex::new(Vec::new());

    struct Keeper;

    #[crate::object]
    impl Keeper {
        pub fn ledger(&self, message: &[u8]) -> bytes::Bytes {
            ARRIVED.lock().push(message.len());
            bytes::Bytes::new()
        }

        pub fn bulk(&self) -> Ref<Keeper> {
            Ref::new(Keeper)
        }
    }

    #[tokio::test]
    async fn no_stranger_can_make_a_keeper_forget_or_remove_a_peer() -> Result<()> {
        let (network, builder, data) = (Network::new(), crate::Node::builder, tempfile::tempdir().unwrap());
        let (home, stranger) = (network.node(builder()).await?, network.node(builder()).await?);
        let keeper = network.node(builder().data_dir(data.path()).keeps_for([home.contact()])).await?;
        let ask = async |caller: &Arc<Peer>| {
            let root = caller.root_of(&keeper.contact(), keeper.key());
            let calls = [
                forget_call(home.key(), PublicKey([7; 32])),
                remove_call("carol", removal::Removal::UnlessPostsWait),
            ]
            .map(|call| root.call(call));
            let answers = futures_util::future::join_all(calls).await.into_iter();
            answers.map(|answer| answer.map(drop).map_err(|error| error.kind())).collect::<Vec<_>>()
        };
        let own_peer = |node: &crate::Node| node.raw().peer(&node.key()).unwrap();
        assert_eq!(ask(&own_peer(&home)).await, [Ok(()); 2]);
        assert_eq!(ask(&own_peer(&stranger)).await, [Err(ErrorKind::Refused); 2]);
        assert_eq!(ask(home.transient_peer().raw()).await, [Err(ErrorKind::Refused); 2]);
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn a_heartbeat_passes_a_part_that_is_on_its_way() {
        let network = Network::new();
        let (home, keeper) = (network.peer().await, network.peer().await);
        let vat = keeper.raw().vat();
        vat.peer(&vat.key()).unwrap().set_root(keeper.host(Keeper).into_cap());
        let links = Links(
            home.raw().clone(),
            Arc::new(Directory::load(&Default::default(), home.key())),
            OnceLock::new(),
            None,
        );
        let send = |length| links.call(&member(vat.contact()), vec![0; length]);
        send(1).await.unwrap();
        tokio::try_join!(send(256 << 10), send(2)).unwrap();
        assert_eq!(*ARRIVED.lock(), [1, 2, 256 << 10]);
    }
}
