use std::sync::{Arc, Weak};

use grano::{Error, Peer, Ref, Reply, Result, Table, Trace};
use serde::{Deserialize, Serialize};

use super::behind_current_gates;
use super::room::Room;

const MAX_SUBSCRIBERS: usize = 10_000;

/// `read` returns the whole text, which must fit in one message.
const MAX_BYTES: usize = grano_vat::wire::MAX_MESSAGE - (1 << 20);

/// Is told of the lines appended to a document.
#[grano::object]
pub trait Subscriber {
    /// Lines count from 1. A subscriber that falls too far behind misses some, and sees a gap in the numbers.
    fn appended(&mut self, number: u64, line: String);
}

/// Lines of text, saved in the ledger.
#[derive(Default, Serialize, Deserialize, Trace)]
pub struct Document {
    lines: Table<u64, String>,
    #[serde(skip)]
    #[trace(skip)]
    subscriptions: Vec<Weak<Subscription>>,
    #[serde(skip)]
    room: Option<Room>,
}

struct Subscription {
    subscriber: Ref<dyn Subscriber>,
    /// The reference that the subscriber came through: once that is revoked, it must hear no more.
    access: Ref<Document>,
}

impl Subscription {
    /// A task owns it, so that it keeps the document in memory for just as long as it lasts.
    fn start(subscriber: Ref<dyn Subscriber>) -> Weak<Self> {
        let access = grano::this::<Document>();
        let ended = futures_util::future::select(Box::pin(access.broken()), Box::pin(subscriber.broken()));
        let subscription = Arc::new(Self { subscriber, access });
        let weak = Arc::downgrade(&subscription);
        Peer::current().expect("methods run as a peer").spawn(async move {
            ended.await;
            drop(subscription);
        });
        weak
    }

    fn is_live(subscription: &Weak<Self>) -> bool {
        subscription.upgrade().is_some_and(|subscription| Ref::failure(&subscription.access).is_none())
    }
}

/// Lines of text, saved in the ledger.
#[grano::object]
impl Document {
    /// The whole text.
    pub fn read(&self) -> String {
        self.lines.values().flat_map(|line| [line, "\n"]).collect()
    }

    /// Adds a line, and returns its number once it is saved.
    pub fn append(&mut self, line: String) -> Result<u64> {
        let size = |line: &String| line.len() + "\n".len();
        let room = self.room.get_or_insert_with(|| Room::taken_by(self.lines.values().map(size)));
        if room.bytes + size(&line) > MAX_BYTES {
            return Err(Error::failed(format!("the document is full: its text can be {MAX_BYTES} bytes")));
        }
        room.put(None, size(&line))?;
        let number = self.lines.len() as u64 + 1;
        self.subscriptions.retain(Subscription::is_live);
        for subscription in self.subscriptions.iter().filter_map(Weak::upgrade) {
            // One subscriber's full queue must not stop the writer; the numbers show it what it missed.
            let _ = subscription.subscriber.oneway().appended(number, &line);
        }
        self.lines.insert(number, line);
        Ok(number)
    }

    /// Returns the text so far, then tells the subscriber of each new line for as long as this reference works.
    pub fn subscribe(&mut self, subscriber: Ref<dyn Subscriber>) -> Result<String> {
        self.subscriptions.retain(Subscription::is_live);
        if self.subscriptions.len() >= MAX_SUBSCRIBERS {
            return Err(Error::failed(format!("the document already has {MAX_SUBSCRIBERS} subscribers")));
        }
        self.subscriptions.push(Subscription::start(subscriber));
        Ok(self.read())
    }

    /// A reference that can read and subscribe, but not append.
    pub fn read_only(&self) -> Ref<Reader> {
        Ref::new(Reader { document: grano::this::<Self>() })
    }
}

/// The read-only facet of a [`Document`].
#[derive(Trace)]
pub struct Reader {
    document: Ref<Document>,
}

/// The read-only facet of a document.
#[grano::object]
impl Reader {
    pub(super) async fn restore(peer: Peer, name: String) -> Result<Self> {
        Ok(Self { document: peer.load::<Document>(&name).await? })
    }

    /// The whole text.
    pub fn read(&self) -> Result<Reply<String>> {
        Ok(behind_current_gates(&self.document)?.read())
    }

    /// Returns the text so far, then tells the subscriber of each new line for as long as this reference works.
    pub fn subscribe(&self, subscriber: Ref<dyn Subscriber>) -> Result<Reply<String>> {
        Ok(behind_current_gates(&self.document)?.subscribe(subscriber))
    }
}
