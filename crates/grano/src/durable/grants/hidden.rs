//! The host's side of a saved reference: a hidden grant, under all the gates that the reference had.
//!
//! It has no gate of its own. So it opens as the reference that it was, and its release cuts off no copy.

use std::sync::Arc;

use futures_util::FutureExt;
use grano_ledger::Batch;
use grano_vat::wire::MAX_VOUCHER;
use grano_vat::{
    BoxFuture, Call, Cap, Contact, Error, ErrorKind, Method, NO_ROOT, Payload, Result, Servant, turn,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Stored;
use super::open::unknown;
use super::remote::{Probe, has_ended, reach_of_caller};
use crate::durable::grants::record::{GrantRecord, Hidden};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::node_bootstrap::arguments;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::serving;
use crate::durable::{posts, task_error};
use crate::tickets::requests::{CLOSED, SAVER, request};
use crate::tickets::{Secret, Ticket};
use crate::{Peer, data};

const OFFER: &str = "offer";
const ACCEPT: &str = "accept";

/// A hidden grant that its host writes only once its holder has recorded the ticket.
pub(in crate::durable) struct Offer {
    pub ticket: Ticket,
    unwritten: Cap,
}

/// Asks the host of a settled reference. `row` lets it ask the holder about that.
pub(in crate::durable) async fn offer_of_host(holder: &Peer, reference: Cap, row: &Ticket) -> Result<Offer> {
    let (host, object) = reference.host().zip(reference.identity()).ok_or_else(not_savable)?;
    // There is a link to it, so there is no need to dial.
    let root = holder.raw().root_of(&Contact { key: object.node, hints: Vec::new() }, host);
    let saver = root.call_for_cap(request(SAVER, &[]));
    let offer =
        saver.call(Payload { caps: vec![reference], ..request(OFFER, &[row.to_string().as_bytes()]) }).await;
    let mut offer = offer.map_err(|error| if error.message() == NO_ROOT { not_savable() } else { error })?;
    let unwritten = offer.caps.pop().ok_or_else(not_savable)?;
    if offer.bytes.len() > MAX_VOUCHER {
        return Err(Error::failed("the ticket that this reference's host has offered is too long"));
    }
    let reach = holder.raw().vat().links().reach_of_node(object.node);
    Ok(Offer { ticket: data::decode::<String>(offer)?.parse::<Ticket>()?.confined(reach), unwritten })
}

impl Offer {
    pub async fn accept(self) -> Result<()> {
        self.unwritten.call(request(ACCEPT, &[])).await.map(drop)
    }
}

fn not_savable() -> Error {
    Error::new(
        ErrorKind::Invalid,
        "this reference cannot be saved, since its host is no tenant with a ledger",
    )
}

/// A ticket that has ended is refused, but the reference that a saved one stands for was revoked.
pub(in crate::durable) fn ended_as_revoked(error: Error) -> Error {
    match has_ended(&error) {
        true => Error::new(ErrorKind::Revoked, "the saved access has ended, with a share or with its object"),
        false => error,
    }
}

impl Tenant {
    /// An object that makes offers for the references that it is shown. A root takes none.
    pub fn saver(self: &Arc<Self>) -> Result<Cap> {
        let tenant = self.clone();
        let offer = move |call| offer(tenant.clone(), call).boxed();
        Ok(self.peer()?.raw().host(Box::new(OneMethod(OFFER, offer))))
    }

    /// The hidden grant that has this secret, whether or not it has ended, since its holder may have posts to withdraw.
    pub fn check_hidden(&self, term: &LeaderTerm, secret: &Secret) -> Result<Stored> {
        Some(self.grant_with(term, secret)?).filter(|(_, record)| record.hidden.is_some()).ok_or_else(unknown)
    }

    /// The reference that a hidden grant's secret stands for.
    pub async fn reopen_saved(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (key, record) = self.check_hidden(term, secret)?;
        if record.is_expired(self.services().core.date()) || posts::has_ended(term, key)? {
            return Err(unknown());
        } else if record.is_closed() {
            return Err(Error::refused(CLOSED));
        }
        let gates = self.gates_as_saved(term, &record.access(key.host)).await?;
        self.object_of(term, &record).await?.through_all(&gates)
    }

    /// Forgets a hidden grant, if it is there. The result is only for the search that found this host.
    pub async fn release_saved(&self, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let _no_offer = term.memory(self.space).shares.offers.lock(secret.digest().0).await;
        match self.check_hidden(term, secret) {
            Ok((key, record)) => {
                let mut batch = Batch::new();
                posts::release(term, (key, &record), &mut batch)?;
                self.services().patiently(term.write(batch)?).await?;
            }
            Err(error) if error.kind() != ErrorKind::Refused => return Err(error),
            _ => {}
        }
        Ok(self.peer()?.raw().host(Box::new(Probe)))
    }
}

async fn offer(tenant: Arc<Tenant>, mut call: Payload) -> Result<Payload> {
    let invalid = |why: String| Error::new(ErrorKind::Invalid, why);
    let holder = String::from_utf8_lossy(arguments::<1>(&call)?[0]).into_owned();
    let named = holder.parse::<Ticket>()?;
    if holder.len() > MAX_VOUCHER || turn::caller().is_some_and(|caller| caller.peer != named.host()) {
        return Err(invalid("a reference is saved only for the tenant that asks".into()));
    }
    let holder = named.confined(reach_of_caller(&tenant.services().core)).to_string();
    let live =
        call.caps.pop().ok_or_else(|| invalid("no reference came with the call".into()))?.settled().await?;
    tenant.services().check_may_save()?;
    super::mint::check_hosted(&tenant, &live)?;
    let unnamed = || {
        invalid(
            "this reference cannot be saved, since its host could not bring the object back by a key".into(),
        )
    };
    let object = serving::name_of(&live).ok_or_else(unnamed)?;
    if !tenant.services().kinds.allows_saved_refs(&object) {
        return Err(invalid(format!(
            "references to a {0} cannot be saved, unless its host adds `.allow_saved_refs::<{0}>()`",
            object.type_name
        )));
    }
    let term = tenant.serving().await?;
    // A facet that works by somebody's access may bear a key too, but that would restore another.
    if tenant.object(&term, &object).await?.identity() != live.identity() {
        // After a takeover or a reload the key restores a new instance, and the old one's references have broken.
        return Err(live.failure().unwrap_or_else(unnamed));
    }
    let mut access = tenant.save_access(&term, live.gates()).await?;
    let (place, mut batch) = (tenant.place(&term, &access, &object).await?, Batch::new());
    let share = match live.gates().logins().is_empty() {
        true => None,
        false => Some(tenant.list_share(&term, live.gates(), &mut access, &object).await?),
    };

    let secret = Secret::random();
    let (id, proof) = secret.digest();
    let record = GrantRecord {
        root: Some(place.root),
        hidden: Some(Hidden { through: access.through, holder }),
        ..GrantRecord::new(proof, object, term.stamp(), tenant.key, access)
    };
    record.put(tenant.grant_key(id), &mut batch);
    record.index(tenant.grant_key(id), &mut batch);
    let address = tenant.services().address(&term)?;
    let mut reply = data::encode(&Ticket::at(address, tenant.key, secret).to_string())?;

    // A release waits for this, or it could pass an acceptance that is on its way.
    let offered = term.memory(tenant.space).shares.offers.lock(id).await;
    let listing = share.map(|share| {
        let (host, term, (accept, accepted)) = (tenant.clone(), term.clone(), oneshot::channel());
        let accepted = accepted.map(|it| it.map_err(|_| Error::failed("the offer was dropped")));
        let writing = async move { host.write_share(&term, share, accepted).await };
        (accept, tenant.services().runtime.spawn(writing))
    });
    let (peer, unwritten) = (tenant.peer()?, Mutex::new(Some((batch, place, offered, listing))));
    let accept = move |_| {
        let (tenant, term, unwritten) = (tenant.clone(), term.clone(), unwritten.lock().take());
        async move {
            let (batch, place, offered, listing) =
                unwritten.ok_or_else(|| Error::failed("it was accepted before"))?;
            let host = tenant.clone();
            let writing = async move {
                if let Some((accept, listed)) = listing {
                    _ = accept.send(());
                    listed.await.map_err(task_error)??;
                }
                term.write_in_turn(host.space, batch).await.map(|()| drop((place, offered)))
            };
            tenant.services().finish(writing).await.and_then(|()| data::encode(&()))
        }
        .boxed()
    };
    reply.caps.push(peer.raw().host(Box::new(OneMethod(ACCEPT, accept))));
    Ok(reply)
}

/// An object with one method, of this name.
pub(in crate::durable) struct OneMethod<F>(pub &'static str, pub F);

impl<F> Servant for OneMethod<F>
where
    F: Fn(Payload) -> futures_util::future::BoxFuture<'static, Result<Payload>> + Send + Sync + 'static,
{
    fn method(&self, name: &str) -> Option<Method> {
        (name == self.0).then_some(Method { index: 0, exclusive: false, is_async: true })
    }

    fn call_async(&self, Call { payload, responder, .. }: Call) -> BoxFuture<'_> {
        Box::pin(async move { responder.reply(self.1(payload).await) })
    }

    fn type_name(&self) -> &'static str {
        "Saver"
    }
}
