//! What one client does: it follows a document, and gives and takes pages.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::TryStreamExt;
use grano::{Error, Peer, Position, Reconnecting, Ref, Result, Ticket};
use grano_vat::untyped::Raw;
use parking_lot::Mutex;

use super::node::{Document, Inbox, Lobby, Page, Share};
use super::tally::Tally;
use crate::clock::monotonic;

/// Where a client belongs.
pub struct Seat {
    pub document: u32,
    pub ticket: Arc<Ticket>,
    /// Present if the clients share.
    pub lobby: Option<Arc<Ticket>>,
}

pub struct Tab {
    number: u32,
    peer: Peer,
    tally: &'static Tally,
    joined: Mutex<Option<(Ref<Lobby>, Ref<Page>)>>,
}

impl Tab {
    pub fn new(number: u32, peer: Peer, tally: &'static Tally) -> Arc<Self> {
        Arc::new(Self { number, peer, tally, joined: Mutex::default() })
    }

    pub fn start(self: &Arc<Self>, Seat { document, ticket, lobby }: Seat) {
        self.peer.raw().spawn(self.clone().follow(document, self.keep_open(&ticket))).detach();
        lobby.inspect(|it| self.peer.raw().spawn(self.clone().stay_joined(self.keep_open(it))).detach());
    }

    fn keep_open<T: 'static>(&self, ticket: &Ticket) -> Reconnecting<T> {
        let (kept, work) = self.peer.reopener(ticket);
        self.peer.raw().spawn(work).detach();
        kept
    }

    async fn follow(self: Arc<Self>, document: u32, kept: Reconnecting<Document>) {
        let mut last = Position::default();
        while let Ok(current) = kept.get().await.inspect_err(|error| self.tally.error("open", error)) {
            let following = async {
                let mut lines = current.follow(last).await?;
                self.tally.following[self.number as usize].store(monotonic(), Relaxed);
                while let Some((position, line)) = lines.try_next().await? {
                    self.tally.follow(self.number, document, position.number(), line);
                    last = position;
                }
                Err::<(), _>(Error::failed("the stream ended"))
            };
            following.await.err().inspect(|error| self.tally.error("follow", error));
            self.tally.following[self.number as usize].store(0, Relaxed);
            self.pause().await;
        }
    }

    async fn stay_joined(self: Arc<Self>, kept: Reconnecting<Lobby>) {
        let inbox = self.peer.host(Recipient { number: self.number, tally: self.tally });
        while let Ok(lobby) = kept.get().await.inspect_err(|error| self.tally.error("open", error)) {
            match lobby.join(self.number, &inbox).await {
                Ok(page) => {
                    *self.joined.lock() = Some((lobby.clone(), page));
                    self.tally.joined[self.number as usize].store(monotonic(), Relaxed);
                    self.tally.error("lobby", &lobby.broken().await);
                    self.tally.joined[self.number as usize].store(0, Relaxed);
                }
                Err(error) => self.tally.error("join", &error),
            }
            self.pause().await;
        }
    }

    /// A call can fail on a reference that has not broken.
    async fn pause(&self) {
        let vat = self.peer.raw().vat();
        vat.sleep_until(vat.now() + grano_vat::TICK).await;
    }

    pub fn share(self: &Arc<Self>, share: Share) {
        let (joined, tally) = (self.joined.lock().clone(), self.tally);
        let giving = async move {
            let (lobby, page) = joined.ok_or_else(|| Error::failed("the giver has not joined"))?;
            lobby.pass(share, &page).await
        };
        self.peer.raw().spawn(async move { tally.end_share(share, giving.await) }).detach();
    }
}

#[derive(grano::Trace)]
struct Recipient {
    number: u32,
    #[trace(skip)]
    tally: &'static Tally,
}

#[grano::object]
impl Inbox for Recipient {
    async fn accept(&self, share: Share, page: Ref<Page>) -> Result<()> {
        self.tally.deliver(self.number, share);
        page.owner().await.map(|owner| self.tally.use_share(share, owner))
    }
}
