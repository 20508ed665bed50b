//! Parents in other ledgers.
//!
//! A mint asks the node that made a gate to *vouch* for it, which writes nothing there. Each later open shows the
//! answer to the parent's tenant, and holds the gates that it lends, as for any reference that was shared with it.
//! An alarm is set in a turn, which cannot wait, so it takes the voucher that came with the gate.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use grano_vat::wire::{GateId, GateName, MAX_VOUCHER, VOUCH_DOMAIN};
use grano_vat::{
    Call, Cap, Contact, Error, ErrorKind, Gate, Gates, Method, Notary, Payload, Proof, PublicKey, Reach,
    Result, SecretKey, Servant, Signature, Vat,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::bars::Login;
use super::open::unknown;
use super::parents;
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::node_bootstrap::vouch_call;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::slots::shrink;
use crate::durable::{PATIENCE, records, task_error, within};
use crate::tickets::address::Address;
use crate::tickets::requests::{NO_PARENT, PARENT, request};
use crate::tickets::{GrantId, Secret, Ticket};
use crate::{Peer, data};

/// How long a listing or a sweep waits for a parent's tenant, and for how many at once.
const ASKING: Duration = Duration::from_secs(2);
const AT_ONCE: usize = 64;
const BEFORE_ASKING_AGAIN: Duration = Duration::from_millis(100);

/// A grant in another ledger, and where to ask for its gates.
///
/// It is another node's word, so only the whole of it names a parent: two may have one `id`, and one of them lie.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct RemoteParent {
    host: PublicKey,
    id: [u8; 16],
    /// An id is public, and whoever holds a gate can delay its revocation. This shows that it was held before.
    seal: [u8; 16],
    address: Address,
}

impl RemoteParent {
    pub fn id(&self) -> GrantId {
        GrantId(self.id)
    }

    pub fn key(&self) -> GrantKey {
        GrantKey { host: self.host, id: self.id() }
    }

    pub fn has_node(&self, node: PublicKey) -> bool {
        self.address.nodes.iter().any(|it| it.key == node)
    }

    /// As it must be kept if it has come from a node with this reach.
    pub fn confined(self, reach: Reach) -> Self {
        Self { address: self.address.confined(reach), ..self }
    }

    /// It opens nothing. It only lets the search for a ticket's host find this one's.
    pub fn ticket(&self) -> Ticket {
        let secret = Secret([self.id, self.seal].as_flattened().try_into().expect("two halves"));
        Ticket::at(self.address.clone(), self.host, secret)
    }
}

/// What a gate's maker says of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Voucher {
    pub parent: RemoteParent,
    /// The parent's tenant's signature of the maker's key.
    #[serde(with = "serde_bytes")]
    vouch: Signature,
    /// Present if the gate is a login, and the parent its account.
    pub login: Option<Login>,
}

impl Voucher {
    /// Whether that node may speak for the parent's tenant.
    pub fn is_from(&self, node: PublicKey) -> bool {
        self.parent.host.verify(VOUCH_DOMAIN, &node.0, &self.vouch)
    }
}

/// What a tenant's seals are made with. Its key cannot be had from it.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::durable) struct Signet([u8; 32]);

impl Signet {
    pub fn of(tenant: &SecretKey) -> Self {
        Self(blake3::derive_key("grano/6/parent", &tenant.seed()))
    }

    fn seal(&self, id: GrantId) -> [u8; 16] {
        *blake3::keyed_hash(&self.0, &id.0).as_bytes().first_chunk().expect("a hash is longer")
    }

    pub fn vouch(&self, GrantKey { host, id }: GrantKey, address: Address) -> RemoteParent {
        RemoteParent { host, id: id.0, seal: self.seal(id), address }
    }
}

/// How far inside the node is whose message is being served.
pub(in crate::durable) fn reach_of_caller(core: &Arc<Vat>) -> Reach {
    grano_vat::turn::caller().map_or(Reach::Loopback, |caller| core.links().reach_of_node(caller.node))
}

/// The grant that a gate of this node stands for.
pub(super) async fn vouch(core: &Vat, gate: &Arc<Gate>) -> Result<Voucher> {
    parents::check(gate)?;
    let host = gate.spec().host.and_then(|host| core.peer(&host)).map(Peer::from_raw).ok_or_else(moved)?;
    let tenant = Tenant::of(&host)?;
    let term = tenant.serving().await?;
    Gates::default().with(gate)?.login_failure(core.now()).map_or(Ok(()), Err)?;
    term.gates.grant_of(gate).ok_or_else(moved)?;
    tenant.voucher_of(&term, gate)
}

/// Answers a node that holds one of this node's gates. Only those who were given its name can know it.
pub(in crate::durable) async fn answer_holder(core: &Vat, id: GateId) -> Result<Payload> {
    let gate = core.gate_named(GateName { maker: core.key(), id }).ok_or_else(moved)?;
    data::encode(&bytes::Bytes::from(records::to_bytes(&vouch(core, gate.original()).await?)))
}

/// Vouches for the gates of one tenant's term, which holds it.
pub(in crate::durable) struct TenantsNotary(pub PublicKey, pub Weak<LeaderTerm>);

impl Notary for TenantsNotary {
    fn voucher(&self, gate: &Gate) -> Result<Vec<u8>> {
        let term = self.1.upgrade().ok_or_else(moved)?;
        let host = term.core.peer(&self.0).map(Peer::from_raw).ok_or_else(moved)?;
        let voucher = records::to_bytes(&Tenant::of(&host)?.voucher_of(&term, gate)?);
        // The gate can still be held.
        Ok(if voucher.len() > MAX_VOUCHER { Vec::new() } else { voucher })
    }
}

impl fmt::Debug for TenantsNotary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The gates of remote parents that are still held for other opens. It keeps none alive.
#[derive(Default)]
pub(super) struct HeldParents(Mutex<HashMap<RemoteParent, WeakOutline>>);

type WeakOutline = Vec<(Weak<Gate>, Proof)>;

impl HeldParents {
    fn get(&self, parent: &RemoteParent) -> Option<Gates> {
        let gates = self.0.lock().get(parent)?.clone();
        gates
            .iter()
            .rev()
            .try_fold(Gates::default(), |set, (gate, proof)| set.with_as(&gate.upgrade()?, *proof).ok())
    }

    pub fn sweep(&self) {
        let mut parents = self.0.lock();
        parents.retain(|_, gates| gates.iter().all(|(gate, _)| gate.strong_count() > 0));
        shrink(&mut parents);
    }
}

/// The child's side.
impl Tenant {
    /// Runs `work` as no method's, so that its calls wait for no save and come through no share.
    pub async fn apart<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let runtime = &self.services().runtime;
        let task = scopeguard::guard(runtime.spawn(work), |task| task.abort());
        let late = || Err(Error::not_delivered(format_args!("no answer came within {PATIENCE:?}")));
        within(runtime, PATIENCE, async { (&mut *{ task }).await.map_err(task_error)? })
            .await
            .unwrap_or_else(late)
    }

    /// The grant that a held gate stands for.
    pub(super) async fn ask_maker(&self, GateName { maker, id }: GateName) -> Result<Voucher> {
        // The gate is held over a link, so there is no need to dial.
        let root = self.peer()?.raw().root_of(&Contact { key: maker, hints: Vec::new() }, maker);
        let asking = async move {
            let voucher: bytes::Bytes = data::decode(root.call(vouch_call(id)).await?)?;
            match voucher.len() {
                ..=MAX_VOUCHER => records::from_bytes(&voucher),
                _ => Err(Error::failed("its answer is too long")),
            }
        };
        self.apart(asking).await.map_err(|error| match error.kind() {
            ErrorKind::Revoked | ErrorKind::Invalid => error,
            _ => Error::not_delivered(format_args!(
                "this access came through a share of node {maker}, which did not name its grant: {}",
                error.message()
            )),
        })
    }

    /// The gates of a remote parent. [`ErrorKind::Refused`] says that it has ended for good.
    pub(super) async fn hold(&self, term: &LeaderTerm, parent: &RemoteParent) -> Result<Gates> {
        let (memory, now) = (term.memory(self.space), self.services().core.now());
        let held = &memory.shares.held;
        if let Some(gates) = held.get(parent).filter(|gates| gates.failure(now).is_none()) {
            return Ok(gates);
        }
        let (peer, ticket) = (self.peer()?, parent.ticket());
        let asking = async move {
            let probe = peer.raw().host(Box::new(Probe));
            let lent = loop {
                let lend = Payload { caps: [probe.clone()].into_iter().collect(), ..request(LEND, &[]) };
                // Only the first answer can be a refusal of the parent.
                let lender = peer.ask_host(&ticket, PARENT).settled().await?;
                match lender.call_for_cap(lend).settled().await {
                    // Its tenant may be moving, and the next question finds it wherever it is then.
                    Err(error) if error.kind() == ErrorKind::Overloaded || error.is_broken() => {
                        tokio::time::sleep(BEFORE_ASKING_AGAIN).await
                    }
                    lent => break lent.map_err(|error| Error::not_delivered(error.message()))?,
                }
            };
            match lent.address() == probe.address() && !lent.gates().is_empty() {
                true => Ok(lent.gates().clone()),
                false => Err(Error::failed("it lent no gate")),
            }
        };
        let gates = self.apart(asking).await.map_err(|error| match error.kind() {
            ErrorKind::Refused if has_ended(&error) => unknown(),
            ErrorKind::Refused => error,
            _ if error.message().starts_with(NO_PARENT) => Error::not_delivered(error.message()),
            _ => Error::not_delivered(format_args!("{NO_PARENT}: {}", error.message())),
        })?;
        let outline = gates.outline().into_iter().map(|(gate, proof)| (Arc::downgrade(gate), proof));
        held.0.lock().insert(parent.clone(), outline.collect());
        Ok(gates)
    }

    /// Whether each of these has ended for good. One whose tenant does not say so soon has not.
    pub(super) async fn ask_parents(&self, parents: Vec<RemoteParent>) -> Result<Vec<(RemoteParent, bool)>> {
        let (peer, runtime) = (self.peer()?, self.services().runtime.clone());
        let asks = stream::iter(parents).map(move |parent| {
            let lender = peer.ask_host(&parent.ticket(), PARENT);
            async move {
                let answer = tokio::time::timeout(ASKING, lender.settled()).await;
                (parent, answer.is_ok_and(|answer| answer.is_err_and(|error| has_ended(&error))))
            }
        });
        runtime.spawn(asks.buffer_unordered(AT_ONCE).collect()).await.map_err(task_error)
    }
}

pub(in crate::durable) fn has_ended(error: &Error) -> bool {
    error.kind() == ErrorKind::Refused && !error.message().contains(crate::tickets::requests::CLOSED)
}

/// The parent's side.
impl Tenant {
    /// A ticket that opens nothing. It lets its holder ask this tenant about the grant or the row that has this id.
    pub fn sealed(&self, term: &LeaderTerm, id: [u8; 16]) -> Result<Ticket> {
        Ok(self.voucher(term, GrantId(id))?.ticket())
    }

    pub(super) fn voucher(&self, term: &LeaderTerm, id: GrantId) -> Result<RemoteParent> {
        Ok(Signet::of(&self.secret).vouch(self.grant_key(id), self.services().address(term)?))
    }

    fn voucher_of(&self, term: &LeaderTerm, gate: &Gate) -> Result<Voucher> {
        let id = GrantId::of_gate_tag(gate.lasting_tag()).ok_or_else(moved)?;
        let sign = || self.secret.sign(VOUCH_DOMAIN, &term.core.key().0);
        let vouch = *term.memory(self.space).shares.vouch.get_or_init(sign);
        Ok(Voucher { parent: self.voucher(term, id)?, vouch, login: self.login(term, gate)? })
    }

    /// The id in the secret of such a ticket.
    pub fn unseal(&self, secret: &Secret) -> Result<[u8; 16]> {
        let (id, shown) = secret.0.split_first_chunk().expect("it has two halves");
        // Comparing hashes takes a time that tells nothing of the seal.
        let is_sealed = blake3::hash(shown) == blake3::hash(&Signet::of(&self.secret).seal(GrantId(*id)));
        is_sealed.then_some(*id).ok_or_else(unknown)
    }

    /// An object that lends a grant's gates, for whoever shows what [`vouch`] gave.
    pub async fn lender(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (peer, id) = (self.peer()?, GrantId(self.unseal(secret)?));
        let gates = self.gates_for_child(term, self.grant_key(id)).await?;
        Ok(peer.raw().host(Box::new(Lender(gates))))
    }
}

const LEND: &str = "lend";

/// Returns its argument behind these gates.
struct Lender(Gates);

impl Servant for Lender {
    fn method(&self, name: &str) -> Option<Method> {
        (name == LEND).then_some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, Call { mut payload, responder, .. }: Call) {
        let lent = payload
            .caps
            .pop()
            .zip(Peer::current())
            .map(|(cap, peer)| peer.raw().let_out_through(&self.0, &cap));
        let result = lent.map(Payload::of_cap).ok_or_else(|| Error::failed("no reference"));
        responder.reply(result);
    }

    fn type_name(&self) -> &'static str {
        "Lender"
    }
}

/// An object that is only there to carry gates.
pub(super) struct Probe;

impl Servant for Probe {
    fn method(&self, _: &str) -> Option<Method> {
        None
    }

    fn type_name(&self) -> &'static str {
        "Probe"
    }
}
