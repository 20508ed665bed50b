//! Keeps a node attached to its relays.

use std::future::pending;
use std::time::Duration;

use grano_transport::{NodeName, VIA};
use grano_vat::{Cap, Contact, Error, ErrorKind, Payload, PublicKey};
use tokio::sync::watch;

use crate::tickets::Routes;
use crate::{Any, Connection, Peer, Ref, Result, Ticket, data};

/// Other nodes keep no more of a node's hints, and none that is longer.
const MAX_HINTS: usize = 8;
const MAX_HINT_BYTES: usize = 120;
const RETRY: Duration = Duration::from_secs(2);
/// Its link can lose its datagrams without a break.
const CONFIRM_EVERY: Duration = Duration::from_secs(10);

/// A node's relays.
#[derive(Clone)]
pub struct Relays(watch::Receiver<Vec<State>>);

/// It is `None` until the relay has attached the node, or failed to.
type State = Option<Result<Attached>>;

#[derive(Clone)]
struct Attached {
    #[cfg_attr(not(feature = "internals"), expect(dead_code))]
    relay: (Cap, PublicKey),
    /// Whether this node's hints lead to where the relay is now. If not, it can only dial out through it.
    is_advertised: bool,
}

/// A URL says which relay it is for, since it may lead to any of a fleet.
fn hints_through(relay: &Contact) -> impl Iterator<Item = String> {
    relay.hints.iter().filter(|hint| !hint.starts_with(VIA)).map(|hint| {
        let hint = format!("{VIA}{hint}");
        Some(NodeName::of(relay.key).add_to(&hint)).filter(|it| it.len() <= MAX_HINT_BYTES).unwrap_or(hint)
    })
}

impl Relays {
    /// Adds the hints that lead through these relays. A relay's keepers may take its place, so they get any room
    /// that is left.
    pub fn advertise(tickets: &[Ticket], hints: &mut Vec<String>) -> Result<()> {
        for rank in 0..3 {
            let nodes = tickets.iter().filter_map(|ticket| ticket.nodes().get(rank));
            for hint in nodes.flat_map(hints_through) {
                if hints.contains(&hint) {
                    continue;
                } else if hints.len() < MAX_HINTS {
                    hints.push(hint);
                } else if rank == 0 {
                    let why =
                        format_args!("a node and its relays may have only {MAX_HINTS} addresses together");
                    return Err(Error::new(ErrorKind::Invalid, why));
                }
            }
        }
        Ok(())
    }

    /// The nodes at which these relays may be.
    pub fn nodes(tickets: &[Ticket]) -> Vec<PublicKey> {
        tickets.iter().flat_map(Ticket::nodes).map(|node| node.key).collect()
    }

    /// Attaches `peer`'s node to each relay, and again after every break.
    pub fn attach(peer: &Peer, tickets: Vec<Ticket>) -> Self {
        let (states, seen) = watch::channel(vec![None; tickets.len()]);
        for (index, ticket) in tickets.into_iter().enumerate() {
            let states = states.clone();
            let publish = move |state: State| {
                states.send_modify(|states| {
                    if let (None | Some(Ok(_)), Some(Err(error))) = (&states[index], &state) {
                        tracing::warn!(relay = index + 1, why = error.message(), "not attached to a relay");
                    }
                    states[index] = state;
                })
            };
            drop(peer.spawn_own(stay(peer.clone(), ticket, publish)));
        }
        Self(seen)
    }

    /// Waits until one relay has attached the node, and fails if all have failed to.
    pub async fn any(mut self) -> Result<()> {
        let states = self.0.wait_for(|states| verdict(states).is_some()).await;
        states
            .ok()
            .and_then(|states| verdict(&states))
            .unwrap_or_else(|| Err(Error::not_delivered("the node has stopped")))
    }

    /// Why nobody can reach the node through them, if it has any.
    pub fn trouble(&self) -> Option<Error> {
        let states = Some(self.0.borrow()).filter(|states| !states.is_empty())?;
        let moved = "its relay has moved to an address that it does not advertise: give it a new ticket for the relay";
        match verdict(&states) {
            Some(Ok(())) if states.iter().flatten().flatten().any(|it| it.is_advertised) => None,
            Some(Ok(())) => Some(Error::not_delivered(moved)),
            Some(Err(error)) => Some(error),
            None => Some(Error::not_delivered("attaching to a relay")),
        }
    }

    /// Those that it is attached to now, each with its node's key.
    #[cfg(feature = "internals")]
    pub fn attached(&self) -> Vec<(Cap, PublicKey)> {
        self.0.borrow().iter().flatten().flatten().map(|it| it.relay.clone()).collect()
    }
}

/// Whether any relay has attached the node, once that is known.
fn verdict(states: &[State]) -> Option<Result<()>> {
    Some(match states.first() {
        _ if states.iter().flatten().any(Result::is_ok) => Ok(()),
        _ if states.iter().any(State::is_none) => return None,
        Some(Some(Err(error))) => {
            Err(Error::new(error.kind(), format_args!("cannot attach to a relay: {}", error.message())))
        }
        _ => Err(Error::new(ErrorKind::Invalid, "this node has no relay's ticket")),
    })
}

async fn stay(peer: Peer, ticket: Ticket, publish: impl Fn(State)) {
    let (mut kept, reopening) = peer.reopener::<Any>(&ticket);
    drop(peer.spawn_own(reopening));
    let mut relay = None;
    loop {
        let attaching = async {
            match &relay {
                Some(relay) => loop {
                    let state = attach(&peer, &ticket, relay).await;
                    let rest = if state.is_ok() { CONFIRM_EVERY } else { RETRY };
                    publish(Some(state));
                    peer.sleep(rest).await;
                },
                // The kept ticket does not say why it is slow to open.
                None => {
                    peer.sleep(RETRY / 2).await;
                    _ = peer.open::<Any>(&ticket).await.map_err(|error| publish(Some(Err(error))));
                }
            }
            pending().await
        };
        let event = tokio::select! {
            biased;
            event = kept.next() => event,
            never = attaching => never,
        };
        match event {
            Ok(Connection::Opened(opened)) => relay = Some(opened),
            Ok(Connection::Broke(why)) => {
                relay = None;
                publish(Some(Err(why)));
            }
            Err(refusal) => return publish(Some(Err(refusal))),
        }
    }
}

async fn attach(peer: &Peer, ticket: &Ticket, relay: &Ref<Any>) -> Result<Attached> {
    let mut call = Payload::call("attach_guest");
    data::encode_into::<[()]>(&[], &mut call)?;
    let node = PublicKey(relay.as_cap().call(call).await.and_then(data::decode)?);
    let latest = Routes::of(peer.raw().vat()).latest(ticket);
    let now = latest.nodes().iter().chain(ticket.nodes()).find(|it| it.key == node);
    let leads_there = |named: &Contact| {
        now.is_some_and(|it| it == named || it.hints.iter().any(|hint| named.hints.contains(hint)))
    };
    Ok(Attached {
        relay: (relay.as_cap().clone(), node),
        is_advertised: ticket.nodes().iter().any(leads_there),
    })
}
