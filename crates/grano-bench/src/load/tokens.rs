//! Persistent references: minting, enlivening and revoking them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use grano::{Error, ErrorKind, GrantId, Peer, Ref, Result, Ticket};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::objects::{Request, Thing};
use super::tenant::Tenant;
use super::{Run, Work};
use crate::check::{Claim, ClaimKind, Count, Kind, ObjectId, Operation, Promise, Stamp};
use crate::clock::{MILLISECOND, Nanos};

#[derive(Serialize, Deserialize)]
pub struct Token {
    /// The peer on whose list it is.
    holder: u32,
    pub(super) host: u32,
    object: ObjectId,
    pub(super) ticket: Ticket,
    #[serde(skip)]
    revoke_sent: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Standing {
    Listed,
    /// A revoke was sent, and not acknowledged.
    Uncertain,
    Revoked,
    /// It worked after its revocation was acknowledged.
    Revived,
}

#[derive(Serialize, Deserialize)]
enum Line {
    Minted(Arc<Token>),
    Changed(GrantId, Standing),
}

/// A node's token lists, as lines in a file that outlives its process.
pub struct TokenLog {
    file: File,
    folder: PathBuf,
    /// How much of the file a witness on another machine has. `u64::MAX` where none needs a copy.
    pub copied: AtomicU64,
}

pub fn token_log_path(folder: &Path, node: usize) -> PathBuf {
    folder.join(format!("tokens-{node}"))
}

impl TokenLog {
    pub fn open(folder: &Path, node: usize) -> io::Result<Self> {
        let file = crate::files::open_to_append(&token_log_path(folder, node))?;
        Ok(Self { file, folder: folder.into(), copied: u64::MAX.into() })
    }

    fn append(&self, line: &Line) -> io::Result<()> {
        // The line break comes first, so that a line torn by a lost machine spoils no other.
        (&self.file).write_all(format!("\n{}", serde_json::to_string(line)?).as_bytes())
    }

    pub(super) fn read(&self, node: usize) -> io::Result<Vec<(Arc<Token>, Standing)>> {
        let (mut tokens, mut changes) = (Vec::new(), HashMap::new());
        for line in crate::files::read_lines(&token_log_path(&self.folder, node))? {
            match line {
                Line::Minted(token) => tokens.push(token),
                Line::Changed(grant, standing) => _ = changes.insert(grant, standing),
            }
        }
        let standing =
            |token: &Token| changes.get(&token.ticket.grant_id()).copied().unwrap_or(Standing::Listed);
        Ok(tokens.into_iter().map(|token| (token.clone(), standing(&token))).collect())
    }
}

/// Whether the host has said that the ticket is no good, as opposed to not having been reached.
pub fn is_refusal(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Refused | ErrorKind::Revoked)
}

/// Tells the checker that a token's object has a holder, until this is dropped.
struct Opening<'a>(&'a Run, &'a Token);

impl<'a> Opening<'a> {
    fn begin(run: &'a Run, token: &'a Token) -> Self {
        let opening = Self(run, token);
        opening.claim(ClaimKind::Opened);
        opening
    }

    /// A keeper may be the one that serves the token.
    fn claim(&self, kind: ClaimKind) {
        let Self(run, token) = *self;
        let (home, now) = (run.plan.workload.node_of(token.host), run.now());
        for node in run.plan.workload.keepers_of(home).into_iter().flatten().chain([home]) {
            run.claim(Claim::on_message(kind, node as u32, token.object.short_name(), now));
        }
    }
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        self.claim(ClaimKind::Closed);
    }
}

impl Run {
    fn log_standing(&self, token: &Token, standing: Standing) {
        let grant = token.ticket.grant_id();
        self.must("logging a token", self.tokens.append(&Line::Changed(grant, standing)));
        self.note(|| json!({"event": "token", "grant": grant.to_string(), "standing": standing}));
    }

    /// Puts the tokens of the node's earlier lives back on its peers' lists.
    pub(super) fn relist_tokens(&self) -> io::Result<()> {
        for (token, _) in
            self.tokens.read(self.index)?.into_iter().filter(|entry| entry.1 == Standing::Listed)
        {
            self.tenant(token.holder).tokens.lock().push(token);
        }
        Ok(())
    }

    /// Calls `mint` on a filled slot, if there is one. The future lists the token.
    pub(super) fn start_mint(
        &'static self,
        tenant: &'static Tenant,
        scheduled: Nanos,
    ) -> Option<(impl Future<Output = Result<()>> + use<>, u32, bool)> {
        let mut place = tenant.places.pick_slot(&mut tenant.random())?;
        let held = place.get()?;
        let (stamp, holder, host) = (self.stamp(tenant.index, held), tenant.index, held.label.host);
        let reply = held.reference.mint(Request::small(stamp));
        let listed = async move {
            let result = reply.await;
            self.note_fate(&stamp, result.as_ref().err());
            let token = Arc::new(Token {
                holder,
                host,
                object: stamp.target,
                ticket: result?,
                revoke_sent: false.into(),
            });
            self.must("logging a token", self.tokens.append(&Line::Minted(token.clone())));
            self.note(|| {
                json!({"event": "token", "grant": token.ticket.grant_id().to_string(), "standing": Standing::Listed,
                    "peer": holder, "host": host, "object": token.object.to_string()})
            });
            tenant.tokens.lock().push(token);
            Ok(())
        };
        Some((listed, host, self.is_stale(holder, &held.label, scheduled)))
    }

    pub(super) fn mint(&'static self, tenant: &'static Tenant, scheduled: Nanos) -> bool {
        let Some((listed, host, stale)) = self.start_mint(tenant, scheduled) else { return false };
        let operation = self.begin(Kind::Mint, scheduled, [tenant.index, host, host], stale);
        self.work(Work::Call, async move {
            let result = listed.await;
            self.end(&operation, Kind::Mint, result.as_ref().err(), self.now());
        });
        true
    }

    /// Makes a small call now, on a reference that came from `token`.
    fn call_by_token(
        &'static self,
        live: &Ref<Thing>,
        token: &Token,
        forbidden: bool,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (stamp, grant, sent) =
            (Stamp::new(self.index, token.object), token.ticket.grant_id(), self.now());
        let request = Request::small(if forbidden { stamp.forbidden(Promise::P5) } else { stamp });
        let reply = live.call_by_token(request, grant);
        async move {
            let result = self.check_reply(&request.header, reply.await);
            self.note(|| {
                json!({"event": "use", "grant": grant.to_string(), "sent": sent,
                    "error": result.as_ref().err().map(|error| format!("{:?}", error.kind()))})
            });
            result
        }
    }

    pub(super) async fn open_and_call(
        &'static self,
        peer: &Peer,
        token: &Token,
        forbidden: bool,
    ) -> Result<()> {
        let _stall = self.stall(token.host, token.object);
        // A revoked token holds nothing.
        let _opening = (!forbidden).then(|| Opening::begin(self, token));
        let live = peer.open::<Thing>(&token.ticket);
        let result = self.call_by_token(&live, token, forbidden).await;
        self.count_drop(self.now());
        result
    }

    fn begin_open(&self, token: &Token, scheduled: Nanos) -> Operation {
        self.begin(Kind::Open, scheduled, [token.holder, token.host, token.host], false)
    }

    fn end_open(&self, operation: &Operation, token: &Token, result: &Result<()>) {
        let now = self.now();
        match result {
            Err(_) if token.revoke_sent.load(Relaxed) => return self.excuse(operation, Kind::Open, now),
            Err(error) if is_refusal(error) => self.records.violation(Promise::P5, || {
                format!(
                    "peer {} refused grant {}, which was never revoked: {error}",
                    token.host,
                    token.ticket.grant_id()
                )
            }),
            Err(_) => {}
            Ok(()) => self.note_ticket_answered(token, operation.scheduled, now),
        }
        self.end(operation, Kind::Open, result.as_ref().err(), now);
    }

    fn note_ticket_answered(&self, token: &Token, sent: Nanos, now: Nanos) {
        // What is sent in a fault's first moments may still find the host untouched.
        let after_start = sent - 2 * self.plan.fault_slack - 100 * MILLISECOND;
        if let Some(fault) = self.plan.schedule.latest_fault(&[token.host], after_start)
            && !self.plan.workload.faults[fault].nodes.contains(&self.index)
        {
            _ = self.records.faults[fault].ticket_answered.compare_exchange(0, now, Relaxed, Relaxed);
        }
    }

    pub(super) fn enliven(&'static self, tenant: &'static Tenant, scheduled: Nanos) -> bool {
        let Some(token) = tenant.random().choice(&*tenant.tokens.lock()).cloned() else { return false };
        let operation = self.begin_open(&token, scheduled);
        self.work(Work::Call, async move {
            let result = self.open_and_call(tenant.peer(), &token, false).await;
            self.end_open(&operation, &token, &result);
        });
        true
    }

    pub(super) fn revoke(&'static self, tenant: &'static Tenant, scheduled: Nanos) -> bool {
        let mut tokens = tenant.tokens.lock();
        let Some(index) = tenant.random().choice(0..tokens.len()) else { return false };
        let token = tokens.swap_remove(index);
        drop(tokens);
        let operation = self.begin_open(&token, scheduled);
        self.work(Work::Call, async move {
            let _held = (self.stall(token.host, token.object), Opening::begin(self, &token));
            let opened = tenant.peer().open::<Thing>(&token.ticket).await;
            let desk = tenant.desk_of(token.host);
            match (opened, desk) {
                (Ok(live), Some(desk)) => {
                    return self.revoke_live(tenant, &token, live, desk, operation).await;
                }
                (opened, _) => self.end_open(&operation, &token, &opened.map(drop)),
            }
            tenant.tokens.lock().push(token.clone());
        });
        true
    }

    async fn revoke_live(
        &'static self,
        tenant: &Tenant,
        token: &Arc<Token>,
        live: Ref<Thing>,
        (desk, desk_era): (Ref<super::objects::Desk>, crate::workload::Era),
        opening: Operation,
    ) {
        token.revoke_sent.store(true, Relaxed);
        self.log_standing(token, Standing::Uncertain);
        self.await_copy_of_tokens().await;
        let (racing, raced) = (self.call_by_token(&live, token, false), token.clone());
        self.work(Work::Call, async move { self.end_open(&opening, &raced, &racing.await) });

        let now = self.now();
        let operation =
            self.begin(Kind::Revoke, now, opening.peers, self.is_stale_desk(token.host, desk_era, now));
        let result = desk.revoke(token.ticket.grant_id()).await;
        self.end(&operation, Kind::Revoke, result.as_ref().err(), self.now());
        if result.is_ok() {
            self.log_standing(token, Standing::Revoked);
            let on_live = self.call_by_token(&live, token, true);
            if self.open_and_call(tenant.peer(), token, true).await.is_ok() | on_live.await.is_ok() {
                self.log_standing(token, Standing::Revived);
            }
            self.records.count(Count::Revocations);
        }
        self.count_drop(self.now());
    }

    /// Were this machine lost before its witness knew of a revoke, the token would pass for lost.
    async fn await_copy_of_tokens(&self) {
        if self.tokens.copied.load(Relaxed) != u64::MAX
            && let Some(file) = self.must("measuring the token log", self.tokens.file.metadata())
        {
            while self.tokens.copied.load(Relaxed) < file.len() {
                self.sleep(20 * MILLISECOND).await;
            }
        }
    }
}
