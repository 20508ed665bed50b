//! Saved objects with a log that keyed calls add to, and a file. Each is used for as long as its client's process lives.

use std::time::Duration;

use grano::{Bytes, CallKey, Data, Log, Peer, Position, Result, SavedFile, Stream, This, Ticket};
use tokio::time::sleep;

use super::client::{self, millis_below, roll};
use super::{Desk, NOMAD, Phase, Spec, TENANTS};
use crate::record::{ArchiveEvent, Event, Id, log, new_id, now};

#[derive(Default, Data)]
pub struct Archive {
    entries: Log<Id>,
    file: Option<SavedFile>,
    version: u64,
}

#[grano::object]
impl Archive {
    pub fn add(&mut self, #[once] _key: CallKey, entry: Id) -> u64 {
        self.entries.push(entry)
    }

    pub fn follow(&self, after: Position) -> Stream<(Position, Id)> {
        self.entries.follow(after)
    }

    pub async fn put(this: &This<Self>, version: u64, bytes: Stream<Bytes>) -> Result<()> {
        let file = SavedFile::write(bytes).await?;
        this.update(|archive| {
            // An upload that was given up can end after the next.
            if version > archive.version {
                (archive.version, archive.file) = (version, Some(file));
            }
        })
        .await
    }

    pub fn get(&self) -> (u64, Stream<Bytes>) {
        (self.version, self.file.as_ref().map_or_else(|| Stream::iter([]), SavedFile::read))
    }
}

pub async fn install(host: &Peer) -> Result<Ticket> {
    let key = new_id().to_string();
    host.create(&key, Archive::default()).await?;
    Ok(host.mint::<Archive>(&key).outright().await?.into_ticket())
}

pub async fn run(spec: &Spec) {
    spec.folder.reached(Phase::Load).await;
    tokio::select! {
        _ = async { tokio::join!(use_one(spec, roll(TENANTS as u64) as usize), use_one(spec, NOMAD)) } => {}
        () = spec.folder.reached(Phase::Rest) => {}
    }
}

async fn use_one(spec: &Spec, tenant: usize) {
    let ticket = loop {
        if let Some((_, desk)) = spec.folder.read_desk(roll(spec.relays.len() as u64) as usize, tenant)
            && let Ok(ticket) = client::me().open::<Desk>(&desk).install_archive().await
        {
            break ticket;
        }
        sleep(Duration::from_millis(200)).await;
    };
    let id = new_id();
    let note = |event| log(Event::Archive(id, event));
    if let Err(error) = tokio::try_join!(add(&ticket, note), follow(&ticket, note), swap_files(&ticket, note))
    {
        note(ArchiveEvent::GaveUp(error.into()));
    }
}

/// Every third call repeats an earlier one, which another node may have run.
async fn add(ticket: &Ticket, note: impl Fn(ArchiveEvent)) -> Result<()> {
    let mut entries = Vec::new();
    loop {
        let is_repeat = !entries.is_empty() && roll(3) == 0;
        let entry = if is_repeat { entries[roll(entries.len() as u64) as usize] } else { new_id() };
        entries.push(entry);
        let attempt = || client::me().open::<Archive>(ticket).add(CallKey::new(entry.to_string()), entry);
        note(ArchiveEvent::Added { entry, number: grano::retry(attempt).await?, is_repeat });
        rest(6).await;
    }
}

async fn follow(ticket: &Ticket, note: impl Fn(ArchiveEvent)) -> Result<()> {
    let ticket = ticket.clone();
    let mut items = Stream::resuming(0, move |after| client::me().open::<Archive>(&ticket).follow(after));
    while let Some((position, entry)) = items.next().await? {
        note(ArchiveEvent::Heard { entry, number: position.number() });
    }
    Err(grano::Error::failed("the log's stream ended"))
}

/// Any transfer may fail.
async fn swap_files(ticket: &Ticket, note: impl Fn(ArchiveEvent)) -> Result<()> {
    let open = || client::me().open::<Archive>(ticket);
    for version in 1.. {
        if open().put(version, Stream::iter(parts(version))).await.is_ok() {
            note(ArchiveEvent::Uploaded { version });
        }
        rest(120).await;
        let (asked, mut bytes) = (now(), Vec::new());
        if let Ok((version, stream)) = open().get().await
            && stream.write_to(&mut bytes).await.is_ok()
        {
            note(ArchiveEvent::Downloaded { asked, version, is_whole: bytes == parts(version).concat() });
        }
    }
    Ok(())
}

/// Waits while its node starts on up to this many new references.
async fn rest(references: u64) {
    sleep(millis_below(1 + 1000 * references / u64::from(client::spec().rate))).await;
}

/// Version 0 is empty, and every seventh takes more than one of a stream's batches.
fn parts(version: u64) -> Vec<Bytes> {
    let size = if version % 7 == 6 { 250_000 } else { 10_000 };
    (0..version % 7).map(|part| vec![(version + part) as u8; size].into()).collect()
}
