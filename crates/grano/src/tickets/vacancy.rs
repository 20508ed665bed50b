//! A *vacancy* lasts from when the node that serves a ledger falls silent until it is heard again, or another serves.
//!
//! Thousands of opens may wait for its end. One task asks the members for them all, so that the keeper which is about to
//! take over is left in peace. Its answer only says when to ask: each open still gets its own verdict.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use grano_vat::{Cap, Contact, PublicKey, Reach, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::address::Address;
use super::requests::served_by_call;
use super::{Routes, Ticket};
use crate::{Peer, data};

const ASK_AGAIN: Duration = Duration::from_millis(100);

/// By a ticket's whole address, so that one ticket cannot hold up another. Each is closed at its end.
#[derive(Default)]
pub(super) struct Vacancies(Mutex<HashMap<Address, watch::Sender<()>>>);

impl Routes {
    pub(super) fn is_vacant(&self, ticket: &Ticket) -> bool {
        self.vacancies.0.lock().contains_key(ticket.address())
    }

    /// Returns once the ticket's nodes may have something new to say.
    pub(super) async fn outlast_vacancy(self: &Arc<Self>, peer: &Peer, ticket: &Ticket) {
        let (sender, mut over) = {
            let mut vacancies = self.vacancies.0.lock();
            let is_first = !vacancies.contains_key(ticket.address());
            let sender = vacancies.entry(ticket.address().clone()).or_default();
            (is_first.then(|| sender.clone()), sender.subscribe())
        };
        if let Some(sender) = sender {
            let address = ticket.address().clone();
            let listed =
                scopeguard::guard(self.clone(), move |it| drop(it.vacancies.0.lock().remove(&address)));
            let (asker, ticket) = (peer.clone(), ticket.clone());
            peer.spawn_own(async move {
                let _listed = listed;
                tokio::select! {
                    () = ask_until_filled(&asker, &ticket) => {}
                    () = sender.closed() => {}
                }
            });
        }
        let _ = over.changed().await;
    }
}

/// Returns as soon as a member says anything but that another of them serves, or none can be reached. Only the server
/// itself knows when it has taken its tenants in.
async fn ask_until_filled(peer: &Peer, ticket: &Ticket) {
    let nodes = ticket.nodes();
    let unreachable = Mutex::new(vec![false; nodes.len()]);
    let ask = async |index: usize, node: &Contact| loop {
        let named = server_named_by(peer, ticket, node).await;
        unreachable.lock()[index] = named.is_err();
        let goes_on = match named {
            Ok(server) => server.is_some_and(|server| server.key != node.key && nodes.contains(&server)),
            Err(error) => error.is_broken() && unreachable.lock().contains(&false),
        };
        if !goes_on {
            return;
        }
        peer.sleep(pause_for(peer, node)).await;
    };
    select_all(nodes.iter().enumerate().map(|(index, node)| Box::pin(ask(index, node)))).await;
}

/// A node with a crowd is asked about as often as it would be sent a heartbeat, since each of the crowd asks for himself.
fn pause_for(peer: &Peer, node: &Contact) -> Duration {
    let mut links = peer.raw().vat().links();
    let status = links.open_link(&node.key).and_then(|link| links.status(link));
    status
        .filter(|it| it.is_patient)
        .map_or(ASK_AGAIN, |it| it.heartbeat.mul_f64(rand::random_range(0.5..1.0)))
}

/// Who serves the ticket's host, as far as `node` knows.
pub(super) async fn server_named_by(peer: &Peer, ticket: &Ticket, node: &Contact) -> Result<Option<Contact>> {
    let named = peer.raw().root_of(node, node.key).call(served_by_call(ticket)).await;
    let Some((key, hints)) = named.and_then(data::decode)? else { return Ok(None) };
    let reach = peer.raw().vat().links().reach_of_node(node.key);
    let named = reach.confine(&Contact { key: PublicKey(key), hints });
    Ok(Some(ticket.nodes().iter().find(|it| Reach::covers(it, &named)).cloned().unwrap_or(named)))
}

/// Shows the ticket to a keeper, once the node that last opened it has fallen silent. Its link ends only seconds later.
///
/// `None` if no keeper can take that node's place, or none has. A reference that `moves` has lost nothing,
/// and one that was opened in its place could overtake its messages.
pub(crate) async fn taken_over(
    peer: &Peer,
    ticket: &Ticket,
    method: &'static str,
    moves: impl Fn() -> usize,
) -> Option<Cap> {
    let vat = peer.raw().vat();
    let (mut link, mut place) = (Routes::link_for(vat, ticket)?, moves());
    loop {
        Routes::silence(vat, link).await;
        let opened = peer.ask_host(ticket, method).settled().await.ok()?;
        if moves() != place {
            (link, place) = (Routes::link_for(vat, ticket)?, moves());
        } else if Routes::link_for(vat, ticket) != Some(link) {
            return Some(opened);
        }
        peer.sleep(ASK_AGAIN).await;
    }
}
