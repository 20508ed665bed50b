//! What a node has learnt of where tickets' hosts are, and whom it can ask.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use grano_vat::{Contact, LinkId, PublicKey, Reach, Time, Vat};
use parking_lot::{Mutex, RwLock};

use super::Ticket;
use super::address::Address;
use super::succession::Successions;
use super::turnstile::Turnstiles;
use super::vacancy::Vacancies;

/// The most entries in each map.
const MAX_ROUTES: usize = 4096;
/// For how long it goes by who last answered at an address.
const IDENTIFY_AGAIN: Duration = Duration::from_secs(5);

type Identity = BoxFuture<'static, Option<PublicKey>>;
/// A hint, and how far inside it may lead.
type Place = (String, Reach);
/// Finds the key of whichever node answers at a hint.
type Identify = Box<dyn Fn(&str, Reach) -> Identity + Send + Sync>;

#[derive(Default)]
pub(crate) struct Routes {
    /// For each home node whose peers were last found elsewhere, the keeper that had them.
    keepers: RwLock<HashMap<PublicKey, PublicKey>>,
    /// Where hosts were found. By a ticket's whole address, so that one ticket cannot divert another's secret.
    moved: RwLock<HashMap<(PublicKey, Address), Address>>,
    pub given_seeds: RwLock<Vec<Contact>>,
    pub fleet_seeds: RwLock<Vec<Contact>>,
    pub identify: OnceLock<Identify>,
    pub(super) background: super::rebind::Background,
    identities: Mutex<HashMap<Place, (Time, Shared<Identity>)>>,
    pub(super) turnstiles: Turnstiles,
    pub(super) vacancies: Vacancies,
    pub(super) successions: Successions,
    silences: Mutex<HashMap<LinkId, WeakShared<BoxFuture<'static, ()>>>>,
}

pub(crate) fn install_routes(system: &grano_vat::Peer) {
    system.extension().get_or_init(|| Box::new(Arc::<Routes>::default()));
    system.vat().follow_moves_with(super::rebind::follow);
}

pub(super) fn remember<K: Hash + Eq, V>(map: &mut HashMap<K, V>, key: K, value: Option<V>) {
    if map.len() >= MAX_ROUTES {
        map.clear();
    }
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

impl Routes {
    /// A node that has stopped knows nothing.
    pub fn of(vat: &Vat) -> Arc<Self> {
        let find = || vat.peer(&vat.key())?.extension().get()?.downcast_ref().cloned();
        find().unwrap_or_default()
    }

    pub(super) fn seeds(&self) -> Vec<Contact> {
        [&self.given_seeds.read()[..], &self.fleet_seeds.read()].concat()
    }

    /// The node at which this home's peers were last found.
    pub(super) fn server(&self, home: PublicKey) -> PublicKey {
        self.keepers.read().get(&home).copied().unwrap_or(home)
    }

    pub(super) fn found_at(&self, home: PublicKey, server: PublicKey) {
        remember(&mut self.keepers.write(), home, (server != home).then_some(server));
    }

    /// The ticket, with the address at which it was last opened.
    pub(crate) fn latest(&self, ticket: &Ticket) -> Ticket {
        let key = (ticket.host(), ticket.address().clone());
        let address = self.moved.read().get(&key).cloned();
        Ticket::at(address.unwrap_or(key.1), ticket.host(), ticket.secret().clone())
    }

    pub(super) fn followed(&self, ticket: &Ticket, to: Address) {
        let news = (to != *ticket.address()).then_some(to);
        remember(&mut self.moved.write(), (ticket.host(), ticket.address().clone()), news);
    }

    pub(super) fn who_answers_at(&self, hint: &str, reach: Reach, now: Time) -> Option<Shared<Identity>> {
        let (mut identities, place) = (self.identities.lock(), (hint.to_owned(), reach));
        if identities.get(&place).is_none_or(|(asked, _)| now - *asked > IDENTIFY_AGAIN) {
            remember(&mut identities, place.clone(), Some((now, self.identify.get()?(hint, reach).shared())));
        }
        Some(identities[&place].1.clone())
    }

    /// The link to the node that last opened this ticket, if a keeper could take that node's place.
    pub fn link_for(vat: &Vat, ticket: &Ticket) -> Option<LinkId> {
        let routes = Self::of(vat);
        let ticket = routes.latest(ticket);
        let [home, _, ..] = ticket.nodes() else { return None };
        vat.links().open_link(&routes.server(home.key))
    }

    /// Waits until a link is silent or has ended. All who wait for one link share a timer.
    pub fn silence(vat: &Arc<Vat>, link: LinkId) -> impl Future<Output = ()> + use<> {
        let (routes, vat) = (Self::of(vat), vat.clone());
        let mut silences = routes.silences.lock();
        silences.get(&link).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let waiting = async move {
                while let Some(span) = until_silent(&vat, link) {
                    vat.sleep_until(vat.now() + span).await;
                }
            };
            let waiting = waiting.boxed().shared();
            remember(&mut silences, link, waiting.downgrade());
            waiting
        })
    }
}

/// Whether the other node has yet to answer, has missed a heartbeat, or has gone.
pub(crate) fn is_silent(vat: &Vat, link: LinkId) -> bool {
    until_silent(vat, link).is_none()
}

fn until_silent(vat: &Vat, link: LinkId) -> Option<Duration> {
    let status = vat.links().status(link).filter(|it| !it.is_closed && it.is_bound)?;
    Some(status.until_missed()).filter(|span| !span.is_zero())
}
