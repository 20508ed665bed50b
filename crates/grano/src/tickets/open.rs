//! Opening a ticket, wherever its host is being served.
//!
//! An open can be repeated anywhere without harm, but a call pipelined behind it cannot. So calls
//! go behind an open only on a link that is known to work, and follow the search to another node
//! only if the first has answered that it ran none of them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::select_all;
use grano_vat::{Cap, Contact, Error, ErrorKind, LinkId, LinkStatus, Payload, PublicKey, Result};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Ticket;
use super::requests::{is_removed_call, open_call, served_by_call};
use crate::{Peer, Promise, codec};

/// How long after an open began its search ends. A keeper takes over in about half of this.
const SEARCH_FOR: Duration = Duration::from_secs(15);

/// What a search gets though the first attempt took all of that time, as a slow restore may.
const SHORTEST_SEARCH: Duration = Duration::from_secs(3);

/// How long the likeliest node has to answer before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(500);

/// How long a keeper that the ticket does not name has to answer, before the node that named it is asked again.
const REFERRAL: Duration = Duration::from_secs(5);

const RETRY_AFTER: Duration = Duration::from_millis(250);

const MAX_ROUTES: usize = 4096;

/// For each home node whose peers were last found elsewhere, the keeper that had them.
#[derive(Default)]
struct Routes(RwLock<HashMap<PublicKey, PublicKey>>);

pub(crate) fn install_routes(system: &grano_vat::Peer) {
    system.extension().get_or_init(|| Box::new(Routes::default()));
}

impl Peer {
    /// Opens a ticket, which gives a new live reference. Calls on the promise need not wait for it.
    ///
    /// If the host's home node does not serve it, this asks the keepers too, for up to 15 s. A
    /// ticket that is revoked, expired or unknown fails with [`ErrorKind::Refused`].
    pub fn open<T: ?Sized>(&self, ticket: &Ticket) -> Promise<T> {
        let opening = Opening {
            peer: self.clone(),
            ticket: ticket.clone(),
            began: Instant::now(),
            search: OnceLock::new(),
        };
        Promise::to_the_end(Arc::new(opening).start())
    }

    /// Opens a ticket only if this node serves its host. It dials nobody, whatever the ticket says.
    pub fn open_here<T: ?Sized>(&self, ticket: &Ticket) -> Promise<T> {
        let bootstrap = self.raw().root_of(&self.raw().vat().contact(), ticket.host());
        Promise::from_cap(bootstrap.call_for_cap(open_call(ticket.secret())))
    }
}

struct Opening {
    peer: Peer,
    ticket: Ticket,
    began: Instant,
    search: OnceLock<Cap>,
}

impl Opening {
    fn start(self: Arc<Self>) -> Cap {
        let node = self.likeliest();
        let (bootstrap, link) = self.bootstrap(node);
        let has_keepers = self.ticket.nodes().len() > 1;
        if has_keepers
            && link.is_some_and(|link| self.link_is(link, |it| !it.is_bound || it.until_overdue.is_zero()))
        {
            return self.search();
        }
        let first = bootstrap.call_for_cap_or(open_call(self.ticket.secret()), {
            let opening = self.clone();
            move |error| if error.is_broken() { opening.search() } else { Cap::broken(error) }
        });
        let Some(link) = link else {
            return first;
        };
        // Until a call is made, this attempt can still be given up without waiting for a fence.
        let (promise, resolver) = Cap::promise();
        let errand = resolver.search_from(self.peer.raw().vat());
        self.peer.clone().spawn(async move {
            let target = tokio::select! {
                biased;
                _ = first.resolved() => first.clone(),
                () = resolver.wanted() => first.clone(),
                () = until(|| self.link_is(link, |it| it.is_closed || has_keepers && it.until_overdue.is_zero())) => self.search(),
            };
            resolver.resolve(target);
            drop(errand);
        });
        promise
    }

    /// The host's root object on a node, and the link to it unless it is this node.
    fn bootstrap(&self, node: &Contact) -> (Cap, Option<LinkId>) {
        let peer = self.peer.raw();
        (peer.root_of(node, self.ticket.host()), peer.vat().links().open_link(&node.key))
    }

    /// An ended link stays for longer than [`RETRY_AFTER`], so polling sees it end.
    fn link_is(&self, link: LinkId, test: impl FnOnce(LinkStatus) -> bool) -> bool {
        let status = self.peer.raw().vat().links().status(link);
        status.is_some_and(test)
    }

    fn with_routes<R>(&self, work: impl FnOnce(&Routes) -> R) -> Option<R> {
        let vat = self.peer.raw().vat();
        vat.peer(&vat.key())?.extension().get()?.downcast_ref().map(work)
    }

    /// Always one of the ticket's own nodes, so that one ticket cannot divert another's secret.
    fn likeliest(&self) -> &Contact {
        let nodes = self.ticket.nodes();
        let last = self.with_routes(|routes| routes.0.read().get(&nodes[0].key).copied()).flatten();
        nodes.iter().find(|node| Some(node.key) == last).unwrap_or(&nodes[0])
    }

    fn found_at(&self, node: &Contact) {
        let home = self.ticket.nodes()[0].key;
        self.with_routes(|routes| {
            let mut routes = routes.0.write();
            if routes.len() >= MAX_ROUTES {
                routes.clear();
            }
            if node.key == home { routes.remove(&home) } else { routes.insert(home, node.key) }
        });
    }

    /// A promise for the outcome of asking every node, over and over, with nothing pipelined.
    fn search(&self) -> Cap {
        let start = || {
            let (promise, resolver) = Cap::promise();
            let opening = Self {
                peer: self.peer.clone(),
                ticket: self.ticket.clone(),
                search: OnceLock::new(),
                ..*self
            };
            let errand = resolver.search_from(self.peer.raw().vat());
            self.peer.spawn(async move {
                resolver.resolve(opening.ask_all().await.unwrap_or_else(Cap::broken));
                drop(errand);
            });
            promise
        };
        self.search.get_or_init(start).clone()
    }

    async fn ask_all(&self) -> Result<Cap> {
        let nodes = self.ticket.nodes();
        let likeliest = self.likeliest().key;
        let unreachable: Vec<_> = nodes.iter().map(|_| AtomicBool::new(false)).collect();
        let missed = watch::Sender::new(false);
        let ask = async |node: &Contact, is_unreachable: &AtomicBool| {
            if node.key != likeliest {
                let _ = timeout(HEAD_START, missed.subscribe().wait_for(|missed| *missed)).await;
            }
            loop {
                let answer = match self.ask(node).await {
                    Ok(None) => {
                        missed.send_replace(true);
                        Ok(self.ask_whom_it_names(node).await)
                    }
                    answer => answer,
                };
                let failure = match answer {
                    Ok(Some(verdict)) => return verdict,
                    Ok(None) => None,
                    Err(failure) => Some(failure),
                };
                missed.send_replace(true);
                is_unreachable.store(failure.is_some(), Ordering::Relaxed);
                if let Some(failure) = failure
                    && unreachable.iter().all(|node| node.load(Ordering::Relaxed))
                {
                    return Err(not_opened(format!("the ticket's host cannot be reached: {failure}")));
                }
                sleep(RETRY_AFTER).await;
            }
        };
        let askers = nodes.iter().zip(&unreachable).map(|(node, flag)| Box::pin(ask(node, flag)));
        let end = (self.began + SEARCH_FOR).max(Instant::now() + SHORTEST_SEARCH);
        match timeout_at(end, select_all(askers)).await {
            Ok((verdict, ..)) => verdict,
            Err(_) => Err(not_opened(format!("no node has served the ticket's host for {SEARCH_FOR:?}"))),
        }
    }

    /// The verdict of the keeper that serves the host, if `node` knows one that came after the ticket was minted.
    /// The ticket's own nodes are trusted with its secret, and so with naming who else is.
    async fn ask_whom_it_names(&self, node: &Contact) -> Option<Result<Cap>> {
        let named = self.peer.raw().root_of(node, node.key).call(served_by_call(&self.ticket)).await;
        let (key, hints) = named.and_then(codec::decode::<Option<_>>).ok()??;
        let server = Contact { key: PublicKey(key), hints };
        if self.ticket.nodes().iter().any(|known| known.key == server.key) {
            return None;
        }
        timeout(REFERRAL, self.ask(&server)).await.ok()?.ok()?
    }

    /// The node's verdict, or `None` if it is not serving the host. An error means no answer.
    async fn ask(&self, node: &Contact) -> Result<Option<Result<Cap>>> {
        let (bootstrap, link) = self.bootstrap(node);
        let asking = async {
            let opened = bootstrap.call(open_call(self.ticket.secret())).await;
            if !opened.as_ref().is_err_and(Error::is_broken) {
                self.found_at(node);
                return Ok(Some(opened.and_then(Payload::into_cap)));
            }
            let node_bootstrap = self.peer.raw().root_of(node, node.key);
            let removed: bool = codec::decode(node_bootstrap.call(is_removed_call(&self.ticket)).await?)?;
            let refusal =
                || Err(Error::new(ErrorKind::Refused, "the peer that minted this ticket was removed"));
            Ok(removed.then(refusal))
        };
        // A node that has restarted can answer on a new link while the old one waits out its fence.
        tokio::select! {
            biased;
            outcome = asking => outcome,
            () = until(|| link.is_some_and(|link| self.link_is(link, |it| it.is_bound && it.is_closed))) => Ok(None),
        }
    }
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(RETRY_AFTER).await;
    }
}

fn not_opened(why: String) -> Error {
    Error::new(ErrorKind::NotDelivered, why)
}

#[cfg(test)]
mod tests {
    use crate::testing::Network;
    use crate::tickets::ticket::Secret;
    use crate::{Ref, Ticket};

    /// Stands in for a host with a ledger, so that this also runs in a build without one.
    struct Host;

    #[crate::object]
    impl Host {
        pub fn open(&self, secret: &[u8]) -> Option<Ref<Host>> {
            (secret == [7; 32]).then(crate::this)
        }

        pub fn call_back(&self, client: Ref<Host>) -> crate::Reply<u8> {
            client.answer()
        }

        pub fn answer(&self) -> u8 {
            42
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_opens_a_ticket_and_is_called_back() {
        let network = Network::new();
        let (client, host) = (network.peer().await, network.peer().await);
        host.raw().set_root(host.host(Host).into_cap());
        let ticket = Ticket::new(host.key(), Secret([7; 32]), host.raw().vat().contact(), [].into_iter());

        let opened = client.open::<Host>(&ticket.to_string().parse().unwrap());
        assert_eq!(opened.call_back(client.host(Host)).await, Ok(42));
    }
}
