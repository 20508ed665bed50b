//! The objects that these tests host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::{Forward, Node, NodeBuilder, Peer, Ref, Reply, Result, Table, This, Ticket};

/// A builder that knows every type here.
pub fn builder() -> NodeBuilder {
    Node::builder()
        .threads(2)
        .restore(Note::load)
        .allow_copies::<Note>()
        .saved::<Shelf>()
        .restore_with(Reader::load)
        .restore(|_| Ok(Cabinet))
}

/// What [`Note::pin`] was last given. One test uses it.
pub static PINNED: std::sync::Mutex<Option<Ref<Note>>> = std::sync::Mutex::new(None);

/// Rebuilt from its key.
pub struct Note {
    key: String,
    lines: Vec<u32>,
}

#[grano::object]
impl Note {
    pub(crate) fn load(key: &str) -> Result<Self> {
        match key {
            "missing" => Err(grano::Error::failed("no such note")),
            _ => Ok(Self { key: key.to_owned(), lines: Vec::new() }),
        }
    }

    pub fn key(&self) -> &str {
        &self.key
    }

    pub fn push(&mut self, line: u32) {
        self.lines.push(line);
    }

    pub fn lines(&self) -> Vec<u32> {
        self.lines.clone()
    }

    pub fn pin(&self, note: Ref<Note>) {
        *PINNED.lock().unwrap() = Some(note);
    }

    pub fn itself(&self) -> Ref<Note> {
        grano::this()
    }

    pub async fn mint_again(&self) -> Result<Ticket> {
        let (peer, this) = (Peer::current().unwrap(), grano::this::<Note>());
        Ok(peer.mint_for(&this, &self.key).under(&grano::access()?).await?.into_ticket())
    }
}

/// Gives out notes and tickets in each way that a method can.
pub struct Cabinet;

fn host() -> Peer {
    Peer::current().unwrap()
}

#[grano::object]
impl Cabinet {
    pub fn note(&self, key: &str) -> Result<Ref<Note>> {
        Note::load(key).map(Ref::new)
    }

    pub async fn share(&self, key: String) -> Result<Ticket> {
        Ok(host().mint::<Note>(&key).under(&grano::access()?).await?.into_ticket())
    }

    pub fn share_later(&self, key: String) -> Reply<Ticket> {
        Reply::later(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            Ok(host().mint::<Note>(&key).under(&grano::access()?).await?.into_ticket())
        })
    }

    pub async fn reshare(&self, label: String) -> Result<Ticket> {
        Ok(host().mint::<Self>("cabinet").label(label).under(&grano::access()?).await?.into_ticket())
    }

    pub async fn invite(&self) -> Result<Ticket> {
        Ok(host().mint::<Self>("cabinet").first_contact().under(&grano::access()?).await?.into_ticket())
    }

    pub async fn give(&self, key: String) -> Result<Ticket> {
        Ok(host().mint::<Note>(&key).outright().await?.into_ticket())
    }

    pub async fn give_itself(&self) -> Result<Ticket> {
        Ok(host().mint_for(&grano::this::<Self>(), "cabinet").outright().await?.into_ticket())
    }
}

/// Cannot be rebuilt. Counts its calls where the test can see them.
#[derive(Default)]
pub struct Tally(pub Arc<AtomicU64>);

#[grano::object]
impl Tally {
    pub fn add(&self) -> u64 {
        self.0.fetch_add(1, SeqCst) + 1
    }
}

/// Keeps its state in the ledger.
#[derive(Default, grano::Data, grano::Trace)]
pub struct Shelf {
    pub count: u32,
    pub files: Table<String, String>,
    pub held: grano::UntilRestart<Vec<Ref<Note>>>,
    pub ticket: Option<Ticket>,
}

#[grano::object]
impl Shelf {
    pub fn bump(&mut self) -> u32 {
        self.count += 1;
        self.count
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn count_later(&self) -> Reply<u32> {
        Reply::now(self.count)
    }

    pub fn bump_and_tell(&mut self, note: Ref<Note>) -> Result<()> {
        self.count += 1;
        self.tell(note, self.count)
    }

    pub fn tell(&self, note: Ref<Note>, line: u32) -> Result<()> {
        note.oneway().push(line)
    }

    pub async fn bump_after_asking(this: &This<Self>, note: Ref<Note>) -> Result<u32> {
        let more = note.key().await?.len() as u32;
        this.update(|shelf| {
            shelf.count += more;
            shelf.count
        })
        .await
    }

    pub fn bump_and_panic(&mut self) {
        self.count += 1;
        panic!("as the test asked");
    }

    pub fn put(&mut self, name: String, text: String) {
        self.files.insert(name, text);
    }

    pub fn put_huge(&mut self, name: String) {
        self.files.insert(name, "x".repeat(20 << 20));
    }

    pub fn extend(&mut self, name: &str, text: &str) {
        self.files.get_mut(name).unwrap().push_str(text);
    }

    pub fn remove(&mut self, name: &str) {
        self.files.remove(name);
    }

    pub fn clear(&mut self) {
        self.files.clear();
    }

    pub fn files(&self) -> &Table<String, String> {
        &self.files
    }

    pub fn hold(&mut self, note: Ref<Note>) {
        self.held.push(note);
    }

    pub fn held(&self) -> &[Ref<Note>] {
        &self.held
    }

    pub fn count_broken(&self) -> (usize, usize) {
        (self.held.iter().filter(|note| Ref::failure(note).is_some()).count(), self.held.len())
    }

    pub async fn share_note(_: &This<Self>) -> Result<Ticket> {
        Ok(host().mint::<Note>("plan").under(&grano::access()?).await?.into_ticket())
    }

    pub async fn share_reader(_: &This<Self>, key: String) -> Result<(Ref<Reader>, Ticket)> {
        let reader = Ref::new(Reader(grano::this()));
        let grant = host().mint_for(&reader, &key).under(&grano::access()?).await?;
        Ok((reader, grant.into_ticket()))
    }

    pub async fn follow_ticket(this: &This<Self>) -> Result<String> {
        let ticket = this.read(|shelf| shelf.ticket.clone()).await?.unwrap();
        Peer::current().unwrap().open::<Note>(&ticket).key().await
    }
}

/// A facet of a shelf.
#[derive(grano::Trace)]
pub struct Reader(Ref<Shelf>);

#[grano::object]
impl Reader {
    async fn load(peer: Peer, key: String) -> Result<Self> {
        peer.load(&key).await.map(Self)
    }

    pub fn count(&self) -> Forward<u32> {
        self.0.forward().count()
    }
}

pub async fn files_of(shelf: &Ref<Shelf>) -> Result<BTreeMap<String, String>> {
    Ok(BTreeMap::clone(&*shelf.files().await?))
}

/// Waits for something that the system should bring about by itself.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(90), waiting).await.is_ok(), "never happened: {what}");
}

/// Keeps the running method's object from starting another, so that a queue forms.
pub fn stay_busy() -> impl Send {
    grano_vat::turn::this().and_then(|this| this.pause())
}
