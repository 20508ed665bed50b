//! What the sessions of one OCapN peer share.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use grano::{Any, Peer, Ticket};
use grano_vat::untyped::IntoCap;
use grano_vat::{Cap, Resolver, Responder};
use parking_lot::Mutex;
use tokio::{runtime, sync::Semaphore, task::JoinHandle};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Config, Locator,
    budget::Budget,
    directory::Directory,
    gifts::{Gifts, refused},
    keys::{Id, double_sha256},
    netlayer::{testing_tcp::TestingTcp, websocket::WebSocket},
    objects::Objects,
    value::broken,
};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Endpoint {
    pub peer: Arc<grano_vat::Peer>,
    pub config: Config,
    pub objects: Arc<Objects>,
    pub gifts: Gifts,
    pub websocket: WebSocket,
    pub testing_tcp: Option<TestingTcp>,
    pub directory: Mutex<Directory>,
    pub inbound_slots: Arc<Semaphore>,
    pub outbound_slots: Arc<Semaphore>,
    pub bytes_used: Arc<AtomicUsize>,
    /// The steps of an orderly stop, and the stop itself, which waits for nothing.
    pub flushing: CancellationToken,
    pub closing: CancellationToken,
    pub stop: CancellationToken,
    /// The promises on which accepted messages may be waiting to leave.
    pub unsent: TaskTracker,
    pub sessions: TaskTracker,
    pub tasks: TaskTracker,
    pub runtime: runtime::Handle,
    /// By a hash of the Swiss number, so that the time of a look-up says nothing about the secret.
    pub published: Mutex<HashMap<Id, Cap>>,
}

impl Endpoint {
    /// Runs a task until it ends or the endpoint does.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        self.tasks.spawn_on(self.stop.clone().run_until_cancelled_owned(task), &self.runtime)
    }

    pub fn is_us(&self, peer: &Locator) -> bool {
        peer.designator == self.websocket.locator.designator
    }

    /// A promise that a foreign peer is to settle. A stop waits for the one-way messages on it, and on its copies.
    pub fn promise(&self) -> (Cap, Resolver) {
        let (promise, resolver) = Cap::promise();
        resolver.belong_to(&self.peer);
        (promise, resolver)
    }

    /// A responder that settles a promise, with data charged to the session that supplied it.
    pub fn resolving(&self, resolver: Resolver, budget: &Arc<Budget>) -> Responder {
        let (objects, budget) = (self.objects.clone(), budget.clone());
        Responder::callback(move |outcome| {
            let keep = |value| {
                let charge = budget.charge_for(&value);
                objects.promised(value, Some(charge))
            };
            resolver.resolve(outcome.map_or_else(|error| broken(&error), keep));
        })
    }

    /// The object behind a Swiss number: something published, or else a ticket.
    pub fn fetch(&self, swiss: &[u8]) -> Cap {
        if let Some(object) = self.published.lock().get(&double_sha256(swiss)) {
            return object.clone();
        }
        match str::from_utf8(swiss).ok().and_then(|text| text.parse::<Ticket>().ok()) {
            // Following a ticket's hints would let any stranger make us dial and relay.
            Some(ticket) if self.is_for_this_node(&ticket) => {
                Peer::from_raw(self.peer.clone()).open_here::<Any>(&ticket).into_ref().into_cap()
            }
            _ => Cap::broken(refused("no object here has that Swiss number")),
        }
    }

    /// Its host may be away, or not loaded yet. That says nothing about the ticket, so it must not be refused.
    fn is_for_this_node(&self, ticket: &Ticket) -> bool {
        let vat = self.peer.vat();
        vat.peer(&ticket.host()).is_some() || ticket.nodes().iter().any(|node| node.key == vat.key())
    }

    pub async fn sweep(self: Arc<Self>) {
        while !self.peer.is_removed() {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.gifts.sweep();
        }
        self.stop.cancel();
    }
}
