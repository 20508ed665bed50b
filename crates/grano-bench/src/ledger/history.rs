//! A load of mints, saves and revocations, and the check that every acknowledged one holds.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use grano::{ErrorKind, Peer, Ref, Ticket};

use super::member::{Desk, Diary, Token};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// How long the final check waits for an answer about one ticket.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Minted,
    /// Its revocation got no acknowledgement.
    Uncertain,
    Revoked,
}

/// A ticket whose mint was acknowledged.
pub struct Minted {
    pub ticket: Ticket,
    pub key: u64,
    pub standing: Standing,
}

impl Minted {
    /// Opens it once. Returns false if no verdict came, and an error if a wrong one did.
    async fn probe(&self, peer: &Peer) -> Result<bool> {
        let id = self.ticket.grant_id();
        match (peer.open::<Token>(&self.ticket).key().await, self.standing) {
            (Ok(_), Standing::Revoked) => bail!("grant {id} answered after its revocation was acknowledged"),
            (Ok(key), _) => ensure!(key == self.key.to_string(), "grant {id} opened the wrong object"),
            (Err(error), _) if error.is_broken() || error.kind() == ErrorKind::Overloaded => {
                return Ok(false);
            }
            (Err(error), Standing::Minted) => bail!("grant {id} was lost: {error}"),
            (Err(_), _) => {}
        }
        Ok(true)
    }
}

/// Checks that each ticket answers with its own key, or is refused, as it should be.
pub async fn check_tickets(peer: &Peer, tickets: &[Minted]) -> Result<()> {
    let check = async |minted: &Minted| {
        let start = Instant::now();
        while !minted.probe(peer).await? {
            ensure!(start.elapsed() < PATIENCE, "grant {} gets no answer", minted.ticket.grant_id());
            tokio::time::sleep(RETRY_AFTER).await;
        }
        Ok(())
    };
    stream::iter(tickets).map(check).buffer_unordered(512).try_collect().await
}

/// What one client did and was told. It does one thing at a time, so its record has no races.
struct Client {
    peer: Peer,
    desk_ticket: Ticket,
    diary_ticket: Ticket,
    tickets: Vec<Minted>,
    /// Entries are numbered from 0 as they are sent.
    sent: u64,
    saved: Vec<u64>,
    failed: u64,
}

impl Client {
    async fn work(mut self, stop: Arc<AtomicBool>) -> Result<Self> {
        while !stop.load(Ordering::Relaxed) {
            let desk = self.peer.open::<Desk>(&self.desk_ticket).into_ref();
            let diary = self.peer.open::<Diary>(&self.diary_ticket).into_ref();
            while !stop.load(Ordering::Relaxed) && self.step(&desk, &diary).await? {}
            tokio::time::sleep(RETRY_AFTER).await;
        }
        Ok(self)
    }

    /// Returns whether the operation was acknowledged.
    async fn step(&mut self, desk: &Ref<Desk>, diary: &Ref<Diary>) -> Result<bool> {
        // Recent tickets are picked as often as all others, since a fault is likeliest to lose those.
        let count = self.tickets.len();
        let from = if fastrand::bool() { count.saturating_sub(4) } else { 0 };
        let picked = (count > 0).then(|| &mut self.tickets[fastrand::usize(from..count)]);
        let acknowledged = match (fastrand::u8(0..10), picked) {
            (0..2, Some(minted)) => minted.probe(&self.peer).await?,
            (2..4, Some(minted)) if minted.standing != Standing::Revoked => {
                let id = minted.ticket.grant_id();
                let (revoking, racing) = (desk.revoke(id), self.peer.open::<Token>(&minted.ticket));
                let revoked = revoking.await;
                let outlived = revoked.is_ok() && racing.key().await.is_ok();
                ensure!(!outlived, "a reference from grant {id} answered after its revocation");
                let was_lost = matches!(revoked, Ok(false)) && minted.standing == Standing::Minted;
                ensure!(!was_lost, "grant {id} was lost before its revocation");
                minted.standing = if revoked.is_ok() { Standing::Revoked } else { Standing::Uncertain };
                revoked.is_ok()
            }
            (4..7, _) => {
                self.sent += 1;
                diary.write(self.sent - 1).await.map(|()| self.saved.push(self.sent - 1)).is_ok()
            }
            _ => {
                let key = fastrand::u64(..);
                let minted = desk.mint(key.to_string()).await;
                minted
                    .map(|ticket| self.tickets.push(Minted { ticket, key, standing: Standing::Minted }))
                    .is_ok()
            }
        };
        self.failed += u64::from(!acknowledged);
        Ok(acknowledged)
    }

    async fn check(&self) -> Result<()> {
        check_tickets(&self.peer, &self.tickets).await?;
        let diary = self.peer.open::<Diary>(&self.diary_ticket).await?;
        let mut entries = Vec::new();
        loop {
            let (written, page) = diary.page(entries.len() as u64).await?;
            if page.is_empty() {
                ensure!(written == entries.len() as u64, "a save was applied only in part");
                break;
            }
            entries.extend(page);
        }
        ensure!(entries.is_sorted_by(|a, b| a < b), "a save was applied twice, or out of order");
        ensure!(
            entries.last().is_none_or(|&last| last < self.sent),
            "a diary holds an entry that was never sent"
        );
        let held: HashSet<_> = entries.into_iter().collect();
        let lost = self.saved.iter().filter(|entry| !held.contains(entry)).count();
        ensure!(lost == 0, "{lost} acknowledged saves were lost");
        Ok(())
    }
}

pub struct History(Vec<Client>);

impl History {
    /// Keeps `clients` busy until `meanwhile` is over.
    pub async fn make(
        peer: &Peer,
        desk: &Ticket,
        clients: u64,
        meanwhile: impl Future<Output = ()>,
    ) -> Result<Self> {
        let stop = Arc::new(AtomicBool::new(false));
        let opened = peer.open::<Desk>(desk).await.context("the desk cannot be opened")?;
        let diaries =
            try_join_all((0..clients).map(|_| opened.create_diary(fastrand::u128(..).to_string()))).await?;
        let start = |diary_ticket| {
            let (tickets, saved) = (Vec::new(), Vec::new());
            let desk_ticket = desk.clone();
            let client =
                Client { peer: peer.clone(), desk_ticket, diary_ticket, tickets, sent: 0, saved, failed: 0 };
            peer.spawn(client.work(stop.clone()))
        };
        let working: Vec<_> = diaries.into_iter().map(start).collect();
        meanwhile.await;
        stop.store(true, Ordering::Relaxed);
        try_join_all(working).await?.into_iter().collect::<Result<_>>().map(Self)
    }

    /// Checks every record, and says what was checked.
    pub async fn check(&self) -> Result<String> {
        for client in &self.0 {
            client.check().await?;
        }
        let tickets = || self.0.iter().flat_map(|client| &client.tickets);
        let count = |standing| tickets().filter(|minted| minted.standing == standing).count();
        let saves: usize = self.0.iter().map(|client| client.saved.len()).sum();
        let failed: u64 = self.0.iter().map(|client| client.failed).sum();
        Ok(format!(
            "all held: {} mints, {} revocations, {saves} saves ({failed} operations failed, {} revocations uncertain)",
            tickets().count(),
            count(Standing::Revoked),
            count(Standing::Uncertain),
        ))
    }
}
