//! Passes, with which references follow a tenant to whichever node serves it next.
//!
//! A pass is sealed, names its holder, and works once. A term that ends as planned records the cuts whose passes are
//! honoured, and those that have been spent. The next term deletes that record before it honours any, and keeps it in
//! memory. So no pass outlasts the crash of a term that may have spent it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::join_all;
use grano_ledger::Batch;
use grano_vat::rules::Rule;
use grano_vat::wire::ObjectId;
use grano_vat::wire::crypto::Cipher;
use grano_vat::{Cap, Crossed, Drain, Error, Gates, Holders, Parked, Payload, PublicKey, Result, Way, turn};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};

use crate::Peer;
use crate::durable::grants::{OneMethod, SavedAccess, ended_as_revoked};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::objects::serving;
use crate::durable::records::{self, ObjectName};
use crate::tickets::rebind::{Forwarding, HONOURED_FOR, PATIENCE};
use crate::tickets::requests::BIND;
use crate::wait::until;

/// The holders of a cut that is older have found a home for their passes, or given up. It allows for clocks that differ.
const LONGEST_SEARCH: Duration = Duration::from_secs(120);

/// A tenant's, in one term.
#[derive(Default)]
pub(in crate::durable) struct Passes(Mutex<Book>);

#[derive(Default)]
enum Book {
    #[default]
    InLedger,
    Taken(Vec<Cut>),
    /// The term is ending, and has left them to the next.
    Closed,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// A restore may bring back a record whose passes have been spent since.
    generation: u64,
    cuts: Vec<Cut>,
}

#[derive(Serialize, Deserialize)]
struct Cut {
    id: [u8; 16],
    expires: SystemTime,
    /// A bit for each of its passes. Any left over are set.
    spent: Vec<u8>,
    /// The other tenants whose grants they name. A tenant's move finds its neighbours by their keys in its records.
    neighbours: BTreeSet<PublicKey>,
}

#[derive(Serialize, Deserialize)]
struct Pass {
    cut: [u8; 16],
    serial: u32,
    /// Its [`Contents`], which hold other ledgers' secrets.
    #[serde(with = "serde_bytes")]
    sealed: Vec<u8>,
}

/// A [`Way`], and where it leads.
#[derive(Serialize, Deserialize)]
struct Contents {
    object: ObjectName,
    gates: SavedAccess,
    crossed: Vec<(SavedAccess, PublicKey, Option<ObjectId>, SavedAccess)>,
    first_giver: Option<ObjectId>,
}

fn cipher(host: &grano_vat::Peer, cut: &[u8; 16]) -> Cipher {
    let key = blake3::keyed_hash(&host.derive_secret("grano/8/pass"), cut);
    Cipher::new(key.as_bytes().first_chunk().expect("a hash is longer"))
}

fn nonce(serial: u32) -> [u8; 12] {
    *u128::from(serial).to_le_bytes().first_chunk().expect("it is longer")
}

fn refused() -> Error {
    Error::refused("its pass has been used, has expired, is another's, or has not outlasted a crash")
}

/// Once `drain` is done: gives the holders of these tenants' objects their passes. Those who get none have a break.
pub(in crate::durable) async fn send_off(term: &LeaderTerm, tenants: &[Peer], drain: &mut Drain) {
    let (Some(all), mut parked) = (drain.let_follow(), HashMap::<_, Vec<_>>::new()) else { return };
    let is_alone = drain.is_of_one_tenant();
    all.into_iter().for_each(|it| parked.entry(it.host()).or_default().push(it));
    let tenants =
        tenants.iter().filter_map(Tenant::find).map(|it| (it, parked.remove(&it.key).unwrap_or_default()));
    join_all(Vec::from_iter(tenants).into_iter().map(async |(tenant, parked)| {
        if let Err(error) = tenant.send_off(term, parked, is_alone).await {
            tracing::warn!(peer = tenant.name, %error, "references to the peer's objects will not follow it");
        }
    }))
    .await;
}

/// The old home.
impl Tenant {
    async fn send_off(&self, term: &LeaderTerm, parked: Vec<Parked>, is_alone: bool) -> Result<()> {
        let term = self.term_in(term)?;
        let mut holders = self.services().patiently(self.record_cut(&term, parked)).await?;
        if !holders.is_empty() {
            let forwarding: Forwarding =
                (self.services().address(&term)?, (!is_alone).then_some(self.services().key));
            let address = records::to_bytes(&forwarding);
            until(|| {
                holders.tell(&address);
                holders.is_empty() || term.is_ended()
            })
            .await;
        }
        Ok(())
    }

    async fn record_cut(&self, term: &LeaderTerm, parked: Vec<Parked>) -> Result<Holders> {
        let (peer, memory) = (self.peer()?, term.memory(self.space));
        let book = std::mem::replace(&mut *memory.passes.0.lock().await, Book::Closed);
        let (id, expires) = (rand::random(), term.core.date() + HONOURED_FOR);
        let mut cut = Cut { id, expires, spent: Vec::new(), neighbours: BTreeSet::new() };
        let holders = self.make_passes(term, peer.raw(), parked, &mut cut);
        let mut cuts = match book {
            Book::InLedger if holders.is_empty() => return Ok(holders),
            Book::InLedger => self.recorded_cuts(term)?,
            Book::Taken(cuts) => cuts,
            Book::Closed => return Err(moved()),
        };
        cuts.retain(|it| it.expires > term.core.date());
        cuts.extend((!holders.is_empty()).then_some(cut));
        if !cuts.is_empty() {
            let mut batch = Batch::new();
            batch
                .put(&self.space.passes(), &records::to_bytes(&Record { generation: term.generation, cuts }));
            term.write_regardless(batch)?.await?;
        }
        Ok(holders)
    }

    fn make_passes(
        &self,
        term: &LeaderTerm,
        host: &Arc<grano_vat::Peer>,
        parked: Vec<Parked>,
        cut: &mut Cut,
    ) -> Holders {
        let (cipher, mut count, mut named) = (cipher(host, &cut.id), 0, HashMap::new());
        term.tenure.end_following();
        let holders = host.make_passes(parked, |holder, reference| {
            let name = |gates: &Gates| {
                let access =
                    named.entry(gates.clone()).or_insert_with(|| self.access_with_logins(term, gates));
                let access = access.clone()?;
                cut.neighbours.extend(access.parents.local.iter().map(|it| it.host));
                Ok(access)
            };
            let Way { gates, crossed, first_giver } = reference.way(name)?;
            let crossed = crossed.into_iter().map(|it| (it.before, it.peer, it.by, it.through)).collect();
            let contents = Contents { object: serving::name_of(reference)?, gates, crossed, first_giver };
            let (mut sealed, serial) = (records::to_bytes(&contents), count);
            count += 1;
            let tag = cipher.seal(nonce(serial), &holder.0, &mut sealed);
            sealed.extend(tag);
            Some(records::to_bytes(&Pass { cut: cut.id, serial, sealed }))
        });
        cut.spent = vec![0; count as usize / 8];
        cut.spent.extend((count % 8 > 0).then(|| u8::MAX << (count % 8)));
        holders
    }

    fn recorded_cuts(&self, term: &LeaderTerm) -> Result<Vec<Cut>> {
        let record = term.read::<Record>(&self.space.passes())?;
        Ok(record.filter(|it| it.generation == term.generation).unwrap_or_default().cuts)
    }
}

/// The next home.
impl Tenant {
    /// Whether a holder may be on her way here with a pass. She accepts one-way messages until she has shown it.
    pub fn awaits_followers(&self) -> bool {
        let is_new =
            |term: &Arc<LeaderTerm>| term.tenancy.as_ref().is_some_and(|it| it.began.elapsed() < PATIENCE);
        let Some(term) = self.leased().ok().filter(|it| is_new(it) && !it.tenure.has_stopped_work()) else {
            return false;
        };
        let oldest = term.core.date() + HONOURED_FOR - LONGEST_SEARCH;
        let is_open = |cut: &Cut| cut.expires > oldest && cut.spent.iter().any(|&bits| bits != u8::MAX);
        let memory = term.memory_in_use(self.space);
        match memory.as_ref().map(|it| it.passes.0.try_lock()).transpose().as_ref().map(Option::as_deref) {
            // Somebody is showing hers.
            Err(_) => true,
            Ok(None | Some(Book::InLedger)) => {
                self.recorded_cuts(&term).is_ok_and(|it| it.iter().any(is_open))
            }
            Ok(Some(Book::Taken(cuts))) => cuts.iter().any(is_open),
            Ok(Some(Book::Closed)) => false,
        }
    }

    /// An object that takes passes. Anybody may have one.
    pub fn binder(self: &Arc<Self>, term: &Arc<LeaderTerm>) -> Result<Cap> {
        let (tenant, term) = (self.clone(), term.clone());
        let gate = term.gate(0);
        // The record is taken while the binder is on its way.
        self.services().runtime.spawn({
            let (tenant, term) = (tenant.clone(), term.clone());
            async move { drop(tenant.take_book(&term, &term.memory(tenant.space).passes).await) }
        });
        let bind = move |call| {
            let holder = turn::calling_peer().or_else(|| turn::is_from_own_peer().then_some(tenant.key));
            tenant.clone().bind(term.clone(), holder, call).boxed()
        };
        self.peer()?.raw().host(Box::new(OneMethod(BIND, bind))).through(&gate)
    }

    async fn take_book<'a>(&self, term: &LeaderTerm, passes: &'a Passes) -> Result<MutexGuard<'a, Book>> {
        let mut book = passes.0.lock().await;
        if let Book::InLedger = *book {
            let cuts = self.recorded_cuts(term)?;
            if !cuts.is_empty() {
                let mut batch = Batch::new();
                batch.delete(&self.space.passes());
                // If this is dropped half way, nobody knows whether the record is there.
                *book = Book::Taken(Vec::new());
                term.write_regardless(batch)?.await?;
            }
            *book = Book::Taken(cuts);
        }
        Ok(book)
    }

    /// Gives a reference for each pass, or one that says why not. After an error, none has been spent.
    async fn bind(
        self: Arc<Self>,
        term: Arc<LeaderTerm>,
        holder: Option<PublicKey>,
        call: Payload,
    ) -> Result<Payload> {
        let arguments = call
            .split_call()
            .map(|(_, arguments)| rmp_serde::from_slice::<Vec<&serde_bytes::Bytes>>(arguments));
        let (passes, holder) = arguments.and_then(Result::ok).zip(holder).ok_or_else(refused)?;
        let mut opened = Vec::new();
        for pass in passes {
            // It stands for a reference that has ended.
            if pass.is_empty() {
                opened.push(None);
                continue;
            }
            let mut pass: Pass = postcard::from_bytes(pass).map_err(|_| refused())?;
            let contents =
                cipher(self.peer()?.raw(), &pass.cut).open(nonce(pass.serial), &holder.0, &mut pass.sealed);
            opened.push(Some((pass.cut, pass.serial, records::from_bytes(contents.ok_or_else(refused)?)?)));
        }
        let (mut found, memory) = (Vec::new(), term.memory(self.space));
        for pass in opened {
            found.push(match pass {
                Some((cut, serial, contents)) => Ok((cut, serial, self.reference_for(&term, contents).await)),
                None => Err(refused()),
            });
        }
        let mut book = self.take_book(&term, &memory.passes).await?;
        // Without the lease, even a refusal may be out of date. After a cut, the passes are for the next home.
        let _errand = term.tenure.errand();
        let is_serving = self.group.is_leased(&term) && !term.tenure.has_stopped_work();
        let (Book::Taken(cuts), true) = (&mut *book, is_serving) else {
            return Err(moved());
        };
        let mut spend = |id, serial: u32| {
            let cut = cuts.iter_mut().find(|it| it.id == id && it.expires > term.core.date())?;
            let (byte, bit) = (cut.spent.get_mut(serial as usize / 8)?, 1 << (serial % 8));
            (std::mem::replace(byte, *byte | bit) & bit == 0 || !Rule::PassWorksOnce.holds()).then_some(())
        };
        let mut reference = |(cut, serial, found)| spend(cut, serial).ok_or_else(refused).and(found);
        let caps =
            found.into_iter().map(|it| it.and_then(&mut reference).unwrap_or_else(Cap::broken)).collect();
        Ok(Payload { caps, ..crate::data::encode(&())? })
    }

    async fn reference_for(self: &Arc<Self>, term: &Arc<LeaderTerm>, contents: Contents) -> Result<Cap> {
        let gates_of = async |access| self.gates_as_saved(term, &access).await.map_err(ended_as_revoked);
        let (gates, mut crossed) = (gates_of(contents.gates).await?, Vec::new());
        for (before, peer, by, through) in contents.crossed {
            crossed.push(Crossed {
                before: gates_of(before).await?,
                peer,
                by,
                through: gates_of(through).await?,
            });
        }
        let object = self.object(term, &contents.object).await?;
        object.by_way(Way { gates, crossed, first_giver: contents.first_giver })
    }
}
