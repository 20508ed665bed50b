//! A *succession* lasts from a planned cut of a ledger until another of its members serves it.
//!
//! Every holder has her passes before that. A search would be turned away by each member, and then rest for longer than
//! the hand-over takes. So one task for each node asks the members, and the searches begin at the one that serves.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared, select_all};
use grano_vat::{Contact, PublicKey};
use parking_lot::Mutex;

use super::address::Address;
use super::routes::remember;
use super::vacancy::server_named_by;
use super::{Routes, Ticket};
use crate::Peer;

const ASK_AGAIN: Duration = Duration::from_millis(25);
/// The hand-over may have failed, and the same node serve again. A search finds that out.
const LONGEST: Duration = Duration::from_millis(1500);

type Wait = BoxFuture<'static, ()>;

/// By the whole address and the node that is leaving, so that one host cannot hold up another's holders.
#[derive(Default)]
pub(super) struct Successions(Mutex<HashMap<(Address, PublicKey), WeakShared<Wait>>>);

impl Routes {
    /// Completes when another of the ticket's nodes than `leaving` says that it serves, or has had its time.
    pub(super) fn succession(
        self: &Arc<Self>,
        peer: &Peer,
        ticket: &Ticket,
        leaving: PublicKey,
    ) -> Shared<Wait> {
        let (mut all, key) = (self.successions.0.lock(), (ticket.address().clone(), leaving));
        all.get(&key).and_then(WeakShared::upgrade).filter(|it| it.peek().is_none()).unwrap_or_else(|| {
            let waiting = self.clone().find_successor(peer.clone(), ticket.clone(), leaving).boxed().shared();
            remember(&mut all, key, waiting.downgrade());
            waiting
        })
    }

    async fn find_successor(self: Arc<Self>, peer: Peer, ticket: Ticket, leaving: PublicKey) {
        let serves = async |node: &Contact| {
            while !server_named_by(&peer, &ticket, node)
                .await
                .is_ok_and(|it| it.is_some_and(|it| it.key == node.key))
            {
                peer.sleep(ASK_AGAIN).await;
            }
            node.key
        };
        let others = Vec::from_iter(
            ticket.nodes().iter().filter(|it| it.key != leaving).map(|it| Box::pin(serves(it))),
        );
        if !others.is_empty() {
            tokio::select! {
                biased;
                (server, ..) = select_all(others) => self.found_at(ticket.nodes()[0].key, server),
                () = peer.sleep(LONGEST) => {}
            }
        }
    }
}
