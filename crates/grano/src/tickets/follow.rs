//! Asking around for a host that is not where its ticket says.
//!
//! Anybody may be asked, since the question holds no secret and only the host's own signature is believed.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use grano_vat::{Contact, Reach, Vat};

use super::address::{Address, Notice, Written, contacts};
use super::requests::{is_removed_call, request};
use super::routes::is_silent;
use super::{Routes, Ticket};
use crate::{Peer, data};

/// To a node's root, with a ticket's home and host. Replies [`Whereabouts`].
pub(crate) const WHERE_IS: &str = "where_is";
/// The host's signed notice if the node has one, and other nodes that may.
pub(crate) type Whereabouts = (Option<Bytes>, Vec<Written>);

/// Bounds the dialling that strangers' answers can cause.
const MAX_ASKED: usize = 16;
const FOR_ANSWER: Duration = Duration::from_secs(3);

/// Asks once around, and passes on each address that the host has signed.
pub(super) async fn ask_around(peer: &Peer, ticket: &Ticket, known: Vec<Address>, found: impl Fn(Notice)) {
    let vat = peer.raw().vat();
    let routes = Routes::of(vat);
    let answers = |node: &&Contact| answers(vat, node);
    // The search is dialling the rest of its nodes already.
    let mut next: Vec<_> =
        known.iter().flat_map(|it| it.nodes.iter().filter(answers).chain(&*it.seeds)).cloned().collect();
    next.extend(routes.seeds());

    let (mut asked, mut asking) = (Vec::new(), FuturesUnordered::new());
    let silent = known.iter().flat_map(Address::everyone).filter(|node| !answers(node));
    let hints = silent.flat_map(|node| {
        let (reach, hints) = Reach::of_contact(node);
        hints.map(move |hint| (node.key, hint.to_owned(), reach))
    });
    for (former, hint, reach) in hints.take(MAX_ASKED).collect::<Vec<_>>() {
        let Some(identity) = routes.who_answers_at(&hint, reach, vat.now()) else { continue };
        let heir = move |key: Option<_>| {
            Some(vec![reach.confine(&Contact { key: key.filter(|it| *it != former)?, hints: vec![hint] })])
        };
        asking.push(identity.map(heir).left_future());
    }
    loop {
        for node in next {
            if asked.len() < MAX_ASKED && !asked.iter().any(|it| Reach::covers(it, &node)) {
                asked.push(node.clone());
                asking.push(ask(peer, ticket, node, &found).right_future());
            }
        }
        let Some(referrals) = asking.next().await else { return };
        next = referrals.unwrap_or_default();
    }
}

/// Whether a seed says that the host was removed, by a home that has since retired. Only those that the ticket or its
/// host has named are believed, and only those that have just answered are asked.
pub(super) async fn seeds_say_removed(peer: &Peer, ticket: &Ticket, known: &[Address]) -> bool {
    let vat = peer.raw().vat();
    let seeds: HashSet<_> = known.iter().flat_map(|it| &*it.seeds).filter(|it| answers(vat, it)).collect();
    let says_so = async |seed: &Contact| {
        tokio::select! {
            answer = peer.raw().root_of(seed, seed.key).call(is_removed_call(ticket)) => {
                answer.and_then(data::decode) == Ok(Some(true))
            }
            () = peer.sleep(FOR_ANSWER) => false,
        }
    };
    join_all(seeds.into_iter().map(&says_so)).await.contains(&true)
}

pub(crate) fn answers(vat: &Vat, node: &Contact) -> bool {
    let link = vat.links().open_link(&node.key);
    node.key == vat.key() || link.is_some_and(|link| !is_silent(vat, link))
}

/// Returns whom else to ask.
pub(super) async fn ask(
    peer: &Peer,
    ticket: &Ticket,
    node: Contact,
    found: &impl Fn(Notice),
) -> Option<Vec<Contact>> {
    let question = request(WHERE_IS, &[&ticket.nodes()[0].key.0, &ticket.host().0]);
    let answer = tokio::select! {
        answer = peer.raw().root_of(&node, node.key).call(question) => answer,
        () = peer.sleep(FOR_ANSWER) => return None,
    };
    let (signed, others): Whereabouts = answer.and_then(data::decode).ok()?;
    let reach = peer.raw().vat().links().reach_of_node(node.key);
    if let Some(notice) = signed.and_then(|it| Notice::check(&it)).filter(|it| it.host == ticket.host().0) {
        found(Notice { address: notice.address.confined(reach), ..notice });
    }
    Some(contacts(others).map(|it| reach.confine(&it)).collect())
}
