//! Has a page's relays dial for it, since a browser is slow to open WebSockets and allows only 255.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use grano::internals::{Codec, Relays, decode};
use grano_transport::route::Found;
use grano_transport::{Label, Target, Transport, VIA};
use grano_vat::untyped::Encode;
use grano_vat::{Cap, Contact, Error, LinkId, Payload, Peer, PublicKey, Result, Time};
use parking_lot::Mutex;

use crate::places::{Places, is_made_up};

/// The relays' head start over a socket of the page's own.
const HEAD_START: Duration = Duration::from_millis(1500);
/// A relay tries an address only a few times for each request.
const ASK_AGAIN: Duration = Duration::from_secs(3);

type Answer = (LinkId, Result<Vec<Target>>);

pub struct Gateway {
    peer: Arc<Peer>,
    relays: Relays,
    /// They are dialled directly, or they would not know where the client is.
    relay_nodes: Vec<PublicKey>,
    /// For the links that are being dialled.
    requests: BTreeMap<LinkId, Request>,
    answers: Arc<Mutex<Vec<Answer>>>,
}

#[derive(Default)]
struct Request {
    began: Time,
    again: Time,
    unanswered: usize,
    targets: Vec<Target>,
    refusal: Option<Error>,
}

impl Gateway {
    pub fn new(peer: Arc<Peer>, relays: Relays, relay_nodes: Vec<PublicKey>) -> Self {
        Self { peer, relays, relay_nodes, requests: BTreeMap::new(), answers: Arc::default() }
    }

    /// Where to dial `contact` now.
    pub fn find(
        &mut self,
        now: Time,
        link: LinkId,
        contact: &Contact,
        transport: &Transport,
        places: &mut Places,
    ) -> Found {
        let reach = |hint: &str| self.peer.vat().links().reach_of(link, hint);
        if self.relay_nodes.is_empty() || self.relay_nodes.contains(&contact.key) {
            return places.find(now, link, contact, reach);
        }
        let request =
            self.requests.entry(link).or_insert_with(|| Request { began: now, ..Request::default() });
        let for_relays = only(contact, |hint| !hint.starts_with(VIA) && !hint.contains("://"));
        let is_due = request.again <= now && !for_relays.hints.is_empty();
        for (relay, node) in self.relays.attached().into_iter().filter(|_| is_due) {
            let address =
                self.peer.vat().links().open_link(&node).and_then(|link| transport.address_of(link));
            // A client with UDP needs no help.
            let Some(address) = address.map(|it| it.remote).filter(|it| is_made_up(*it)) else { continue };
            let (answers, labels) = (self.answers.clone(), ask(relay, for_relays.clone()));
            let target = move |label| Target { address, label: Some(Label(label)) };
            let asking = async move {
                let targets = labels.await.map(|labels| labels.into_iter().map(target).collect());
                answers.lock().push((link, targets));
            };
            self.peer.spawn(asking).detach();
            (request.again, request.unanswered) = (now + ASK_AGAIN, request.unanswered + 1);
        }
        let has_hope = request.unanswered > 0 || !request.targets.is_empty();
        let is_early = has_hope && now < request.began + HEAD_START;
        let own = places.find(now, link, &only(contact, |hint| !is_early || hint.starts_with(VIA)), reach);
        let addresses = match (own.addresses, &request.refusal) {
            (own, _) if !request.targets.is_empty() => {
                Ok([request.targets.clone(), own.unwrap_or_default()].concat())
            }
            (Err(problem), Some(refusal)) => Err(format!("{problem}, and {}", refusal.message())),
            (own, _) => own,
        };
        Found { addresses, is_partial: own.is_partial || request.unanswered > 0 }
    }

    /// Returns the links that have new targets, or need wait no longer.
    pub fn take_answers(&mut self) -> Vec<LinkId> {
        let answers = std::mem::take(&mut *self.answers.lock());
        let take = |(link, answer): Answer| {
            let request = self.requests.get_mut(&link)?;
            request.unanswered = request.unanswered.saturating_sub(1);
            let mut targets = answer.map_err(|refusal| request.refusal = Some(refusal)).unwrap_or_default();
            targets.retain(|target| !request.targets.contains(target));
            request.targets.extend(&targets);
            (!targets.is_empty() || request.targets.is_empty()).then_some(link)
        };
        answers.into_iter().filter_map(take).collect()
    }

    /// The link has a new connection, or has ended.
    pub fn forget(&mut self, link: LinkId) {
        self.requests.remove(&link);
    }
}

fn only(contact: &Contact, is_kept: impl Fn(&&String) -> bool) -> Contact {
    Contact { key: contact.key, hints: contact.hints.iter().filter(is_kept).cloned().collect() }
}

async fn ask(relay: Cap, Contact { key, hints }: Contact) -> Result<Vec<[u8; 16]>> {
    let mut call = Payload::call("dial");
    Codec::encode_into(&(key.0, hints), &mut call)?;
    decode(relay.call(call).await?)
}
