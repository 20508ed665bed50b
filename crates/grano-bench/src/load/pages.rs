//! The saved part of the load. Its references follow every restart and move, so nothing excuses an error or a break.
//!
//! A page has one holder, who numbers her writes. Any reply must show exactly those that she had sent before its call.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use fastrand::Rng;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use grano::{Error, ErrorKind, Peer, Ref, Reply, Result, Savable};
use parking_lot::Mutex;

use super::crew::Crew;
use super::objects::Desk;
use super::{Plant, Run, Work, exponential, run};
use crate::check::{Count, Latency, Promise};
use crate::clock::{MILLISECOND, Nanos, SECOND, from_seconds, to_seconds};

/// Of the messages, this part writes by a call, and as many write one-way. The rest read.
const WRITES: f64 = 0.1;
/// An operation that takes this much longer than its round trips has been held up, as by a move.
const PAUSE: Nanos = 200 * MILLISECOND;
/// How long a node that is about to stop waits for the replies to its own calls.
const FOR_REPLIES: Nanos = 5 * SECOND;
const PAGES_AT_ONCE: usize = 64;
const SHELVES_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Default, grano::Data)]
pub struct Page {
    last: u32,
    /// How many writes have not had the next number.
    out_of_order: u32,
}

#[grano::object]
impl Page {
    pub fn read(&self) -> Page {
        *self
    }

    pub fn write(&mut self, number: u32) -> Page {
        if !run().strikes(Plant::LostPageWrite) {
            self.out_of_order += u32::from(number != self.last + 1);
            self.last = number;
        }
        *self
    }
}

/// Bob, in a share of a page.
#[derive(Default, grano::Data)]
pub struct Reviewer {}

#[grano::object]
impl Reviewer {
    pub fn review(&self, page: Ref<Page>) -> Reply<Page> {
        Reply::later(page.read())
    }
}

/// Creates a saved object, unless an earlier life of its holder has.
pub async fn saved<T: Savable + Default>(host: &Peer, key: &str) -> Result<Ref<T::Interface>> {
    match host.create(key, T::default()).await {
        Err(error) if error.kind() == ErrorKind::Invalid => host.load(key).await,
        created => created,
    }
}

/// What one holder has at one host.
struct Shelf {
    host: u32,
    reviewer: Ref<Reviewer>,
    pages: Vec<HeldPage>,
}

struct HeldPage {
    page: Ref<Page>,
    writes: Mutex<Writes>,
}

#[derive(Clone, Copy)]
struct Writes {
    sent: u32,
    /// No reply has shown the last.
    is_unconfirmed: bool,
    /// An operation has failed, and been counted. Nobody knows what the page should hold.
    is_spoilt: bool,
}

/// A node's holders. They are no named peers, so that they keep working while its ledger is away.
#[derive(Default)]
pub struct Pages {
    holders: OnceLock<Crew>,
    /// A shelf is filled once. Its holder is the crew's member of that number.
    shelves: OnceLock<Vec<OnceLock<Shelf>>>,
    unanswered: AtomicUsize,
    /// The node is about to stop.
    is_closed: AtomicBool,
}

impl Pages {
    fn shelves(&self) -> &[OnceLock<Shelf>] {
        self.shelves.get().map_or(&[], Vec::as_slice)
    }

    fn held(&self) -> impl Iterator<Item = (&Shelf, &HeldPage)> {
        self.shelves()
            .iter()
            .flat_map(OnceLock::get)
            .flat_map(|it| it.pages.iter().map(move |page| (it, page)))
    }
}

/// A place below `count`. The first hundredth get a fifth of the picks.
fn skewed(random: &mut Rng, count: usize) -> usize {
    (random.f64().powi(3) * count as f64) as usize
}

impl Run {
    /// Gets this node's pages from its peers' contacts.
    pub(super) async fn fetch_pages(&'static self) -> Result<()> {
        let workload = &self.plan.workload;
        let count = workload.saved.objects.div_ceil(workload.nodes as u64) as usize;
        let hosts =
            Vec::from_iter(self.residents().flat_map(|it| &it.contacts).map(|it| it.peer).take(count));
        if hosts.is_empty() {
            return Ok(());
        }
        let holders = &self.pages.holders.get_or_init(|| Crew::new(&self.node)).members;
        let shelves = self.pages.shelves.get_or_init(|| hosts.iter().map(|_| OnceLock::new()).collect());
        let fill = |(number, host): (usize, u32)| {
            let (holder, count) =
                (&holders[number % holders.len()], (count - number).div_ceil(shelves.len()));
            holder.spawn(async move {
                let shelf = self.patiently(|| self.fetch_shelf(holder, host, number, count)).await?;
                shelves[number].get_or_init(|| shelf);
                Result::<()>::Ok(())
            })
        };
        let mut filled =
            stream::iter(hosts.into_iter().enumerate()).map(fill).buffer_unordered(SHELVES_AT_ONCE);
        while let Some(outcome) = filled.next().await {
            outcome??;
        }
        Ok(())
    }

    async fn fetch_shelf(&self, holder: &Peer, host: u32, number: usize, count: usize) -> Result<Shelf> {
        let desk = holder.open::<Desk>(&self.harness.desk_ticket(host).await?).await?;
        let (reviewer, mut pages) = (desk.reviewer(format!("{}-{number}", self.index)).await?, Vec::new());
        let fetch = async |place: usize| {
            let page = desk.page(format!("{}-{number}-{place}", self.index)).await?;
            let writes = Writes { sent: page.read().await?.last, is_unconfirmed: false, is_spoilt: false };
            Result::<_>::Ok(HeldPage { page, writes: writes.into() })
        };
        for first in (0..count).step_by(PAGES_AT_ONCE) {
            pages.extend(try_join_all((first..count.min(first + PAGES_AT_ONCE)).map(fetch)).await?);
        }
        Ok(Shelf { host, reviewer, pages })
    }

    pub(super) fn start_pages(&'static self) {
        let workload = &self.plan.workload;
        let rate = workload.saved.msg_rate + workload.saved.share_rate;
        if workload.saved.objects == 0 || rate == 0.0 {
            return;
        }
        let mut random = workload.random("pages", (self.life * workload.nodes + self.index) as u64);
        self.work(Work::Probe, async move {
            let mut due = self.now().max(0);
            loop {
                due += from_seconds(exponential(&mut random) * workload.nodes as f64 / rate);
                if self.is_draining(due) {
                    return self.close_pages().await;
                }
                self.sleep_until(due).await;
                if self.pages.is_closed.load(Relaxed) {
                    return;
                }
                let is_share = random.f64() * rate < workload.saved.share_rate;
                self.use_a_page(is_share, due, &mut random);
            }
        });
    }

    /// After a restart a shelf may have yet to be fetched. Then its arrivals are skipped.
    fn use_a_page(&'static self, is_share: bool, due: Nanos, random: &mut Rng) -> Option<()> {
        let (shelves, holders) = (self.pages.shelves(), &self.pages.holders.get()?.members);
        let number = skewed(random, shelves.len());
        let shelf = shelves.get(number)?.get()?;
        let held = &shelf.pages[skewed(random, shelf.pages.len())];
        let (mut writes, draw) = (held.writes.lock(), random.f64());
        if writes.is_spoilt {
            return None;
        } else if is_share {
            // Another shelf of the same holder's.
            let first = number % holders.len();
            let bob = shelves
                [first + holders.len() * random.usize(..(shelves.len() - first).div_ceil(holders.len()))]
            .get()?;
            let (sent, reply) = (writes.sent, bob.reviewer.review(&held.page));
            drop(writes);
            self.judge_page(held, [bob.host, shelf.host], Latency::SavedShare, sent, due, reply);
        } else if draw < WRITES {
            match held.page.oneway().write(writes.sent + 1) {
                Ok(()) => (writes.sent, writes.is_unconfirmed) = (writes.sent + 1, true),
                Err(error) => self.page_error("one-way write", shelf.host, due, &error),
            }
            self.records.count(Count::SavedSends);
        } else {
            let is_write = draw < 2.0 * WRITES;
            (writes.sent, writes.is_unconfirmed) = (writes.sent + u32::from(is_write), false);
            let (sent, reply) =
                (writes.sent, if is_write { held.page.write(writes.sent) } else { held.page.read() });
            drop(writes);
            self.judge_page(held, [shelf.host; 2], Latency::SavedCall, sent, due, reply);
        }
        Some(())
    }

    /// `hosts` are those of the object that has been called, and of the page.
    fn judge_page(
        &'static self,
        held: &'static HeldPage,
        hosts: [u32; 2],
        latency: Latency,
        sent: u32,
        due: Nanos,
        reply: Reply<Page>,
    ) {
        let (pending, is_share) = (self.pending(Work::Call), latency == Latency::SavedShare);
        self.pages.unanswered.fetch_add(1, Relaxed);
        reply.on_reply(move |reply| {
            let (workload, waited) = (&self.plan.workload, self.now() - due);
            let [first, last] = hosts.map(|host| workload.node_of(host));
            let floor = workload.added_rtt_ms(self.index, first) + workload.added_rtt_ms(first, last);
            let is_paused = waited > PAUSE + from_seconds(floor / 1e3);
            for latency in [latency].into_iter().chain(is_paused.then_some(Latency::SavedPause)) {
                self.records.board.latencies[latency as usize].record(reply.is_ok().then_some(waited));
            }
            let mut writes = held.writes.lock();
            match reply {
                // Later writes may pass a share.
                Ok(Page { last, out_of_order }) => {
                    let most = if is_share { writes.sent } else { sent };
                    if (out_of_order > 0 || !(sent..=most).contains(&last)) && !writes.is_spoilt {
                        writes.is_spoilt = true;
                        self.records.violation(Promise::P2, || {
                            format!("a page of peer {} showed write {last} after write {sent} was sent, and {out_of_order} out of order", hosts[1])
                        });
                    }
                }
                Err(error) => {
                    writes.is_spoilt |= !is_share;
                    self.page_error(if is_share { "share" } else { "call" }, hosts[1], due, &error);
                }
            }
            self.pages.unanswered.fetch_sub(1, Relaxed);
            drop(pending);
        });
    }

    fn page_error(&self, what: &str, host: u32, due: Nanos, error: &Error) {
        self.records.count(Count::SavedErrors);
        self.records.board.error_notes.add(|| {
            let (from, to) = (to_seconds(due), to_seconds(self.now()));
            format!(
                "a {what} from node {} on a page of peer {host}, from {from:.3} s to {to:.3} s: {error}",
                self.index
            )
        });
    }

    /// Ends the load on pages. It reads back the last one-way writes, and counts the references that have broken.
    pub(super) async fn close_pages(&'static self) {
        if self.pages.is_closed.swap(true, Relaxed) {
            return;
        }
        for (shelf, held) in self.pages.held() {
            let writes = *held.writes.lock();
            if Ref::failure(&held.page).is_some() {
                self.records.count(Count::SavedBreaks);
            } else if writes.is_unconfirmed && !writes.is_spoilt {
                self.judge_page(
                    held,
                    [shelf.host; 2],
                    Latency::SavedCall,
                    writes.sent,
                    self.now(),
                    held.page.read(),
                );
            }
        }
        self.wait_for(self.now() + FOR_REPLIES, || self.pages.unanswered.load(Relaxed) == 0).await;
    }
}
