//! Other methods run while an async `&self` method is halfway through a change. None may save that half.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::{select, try_join_all};
use grano::{CallOptions, ErrorKind, Node, Peer, Ref, Reply, Result, Table};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::objects::eventually;
use crate::sites::Site;

/// Where the money is kept.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Place {
    Atomic,
    Locked,
    BorrowedRow,
    LockedTable,
}

const PLACES: [Place; 4] = [Place::Atomic, Place::Locked, Place::BorrowedRow, Place::LockedTable];

/// The money in all places, which no whole change alters.
const WHOLE: u32 = 400;

#[derive(Serialize, Deserialize)]
struct Vault {
    atomic: AtomicU32,
    locked: std::sync::Mutex<u32>,
    rows: Table<u8, AtomicU32>,
    table: std::sync::Mutex<Table<u8, u32>>,
    visits: AtomicU32,
    /// Shows the test how many visits have run, which no reply may.
    #[serde(skip)]
    attempts: Arc<AtomicU32>,
}

impl Vault {
    fn new() -> Self {
        Self {
            atomic: 100.into(),
            locked: 100.into(),
            rows: Table::from_iter([(0, 100.into())]),
            table: Table::from_iter([(0, 100)]).into(),
            visits: 0.into(),
            attempts: Arc::default(),
        }
    }

    fn add(&self, place: Place, amount: i32) {
        let amount = amount.cast_unsigned();
        let add = |money: &mut u32| *money = money.wrapping_add(amount);
        match place {
            Place::Atomic => _ = self.atomic.fetch_add(amount, SeqCst),
            Place::Locked => add(&mut self.locked.lock().unwrap()),
            Place::BorrowedRow => _ = self.rows[&0].fetch_add(amount, SeqCst),
            Place::LockedTable => add(self.table.lock().unwrap().get_mut(&0).unwrap()),
        }
    }
}

#[grano::object]
impl Vault {
    /// Takes money out, waits at the door, and puts it back.
    pub async fn lend(&self, place: Place, door: Ref<Door>) -> Result<()> {
        self.add(place, -30);
        assert!(door.pass().await?, "as the test asked");
        self.add(place, 30);
        self.visit();
        Ok(())
    }

    pub async fn lend_briefly(&self, place: Place) {
        self.add(place, -1);
        sleep(Duration::from_millis(5)).await;
        self.add(place, 1);
        self.visit();
    }

    /// Calls its own object while it is halfway.
    pub async fn lend_and_call_back(&self) -> Result<(u32, u32)> {
        self.add(Place::Atomic, -30);
        let this = grano::this::<Self>();
        tokio::try_join!(this.visit(), this.visit_and_answer_later(), this.visit_slowly())?;
        let seen = this.contents().await;
        self.add(Place::Atomic, 30);
        seen
    }

    /// Returns whether its own call to the log was made.
    pub async fn lend_and_tell(&self, door: Ref<Door>, log: Ref<Log>, waits: bool) -> Result<bool> {
        self.add(Place::Atomic, -30);
        door.pass().await?;
        let told = if waits { log.note("lent").await } else { log.oneway().note("lent") };
        door.pass().await?;
        self.add(Place::Atomic, 30);
        Ok(told.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::Cancelled)).is_ok())
    }

    pub fn hand_out(&self, log: Ref<Log>) -> Ref<Log> {
        log
    }

    pub fn visit(&self) {
        self.visits.fetch_add(1, SeqCst);
        self.attempts.fetch_add(1, SeqCst);
    }

    pub fn visit_and_answer_later(&self) -> Reply<()> {
        self.visit();
        Reply::later(async { Ok(()) })
    }

    pub async fn visit_slowly(&self) {
        self.visit();
        tokio::task::yield_now().await;
    }

    pub fn visit_and_tell(&self, log: Ref<Log>) -> Result<()> {
        self.visit();
        log.oneway().note("visited")
    }

    pub fn tell(&self, log: Ref<Log>) -> Result<()> {
        log.oneway().note("told")
    }

    pub fn panic(&self, visits: bool) {
        self.visits.fetch_add(visits.into(), SeqCst);
        panic!("as the test asked");
    }

    pub fn panic_under_the_lock(&self) {
        let _locked = self.locked.lock();
        panic!("as the test asked");
    }

    /// The money, and the visits.
    pub fn contents(&self) -> (u32, u32) {
        let in_tables = self.rows[&0].load(SeqCst) + self.table.lock().unwrap()[&0];
        (self.atomic.load(SeqCst) + *self.locked.lock().unwrap() + in_tables, self.visits.load(SeqCst))
    }

    pub async fn contents_after(&self, door: Ref<Door>) -> Result<(u32, u32)> {
        self.contents();
        door.pass().await?;
        Ok(self.contents())
    }
}

/// Keeps a method waiting until the test says whether it is to go on or to panic.
#[derive(grano::Trace)]
struct Door(#[trace(skip)] Arc<Semaphore>, #[trace(skip)] mpsc::Receiver<bool>);

#[grano::object]
impl Door {
    pub async fn pass(&mut self) -> bool {
        self.0.add_permits(1);
        match self.1.recv().await {
            Some(goes_on) => goes_on,
            None => std::future::pending().await,
        }
    }
}

/// A call that has reached its door.
struct Waiting<R>(Reply<R>, mpsc::Sender<bool>, Arc<Semaphore>);

impl<R: serde::de::DeserializeOwned> Waiting<R> {
    async fn at_door(host: &Peer, call: impl FnOnce(Ref<Door>) -> Reply<R>) -> Self {
        let (knocks, (opener, opened)) = (Arc::new(Semaphore::new(0)), mpsc::channel(1));
        let reply = call(host.host(Door(knocks.clone(), opened)));
        knocks.acquire().await.unwrap().forget();
        Self(reply, opener, knocks)
    }

    async fn finish(self, goes_on: bool) -> Result<R> {
        self.1.send(goes_on).await.unwrap();
        self.0.await
    }
}

#[derive(Clone, Default, grano::Trace)]
struct Log(#[trace(skip)] Arc<Mutex<Vec<String>>>);

#[grano::object]
impl Log {
    pub fn note(&self, line: String) {
        self.0.lock().push(line);
    }
}

struct Bank {
    site: Site,
    node: Node,
    carol: Peer,
    vault: Ref<Vault>,
    attempts: Arc<AtomicU32>,
}

impl Bank {
    async fn start(site: &Site) -> Result<(Node, Peer)> {
        let node = Node::builder().threads(2).data_dir(site.data()).saved::<Vault>().start().await?;
        let carol = node.peer("carol").await?;
        Ok((node, carol))
    }

    async fn new() -> Result<Self> {
        let site = Site::new();
        let (node, carol) = Self::start(&site).await?;
        let vault = Vault::new();
        let attempts = vault.attempts.clone();
        let vault = carol.create("vault", vault).await?;
        Ok(Self { site, node, carol, vault, attempts })
    }

    async fn lend(&self, place: Place) -> Waiting<()> {
        Waiting::at_door(&self.carol, |door| self.vault.lend(place, door)).await
    }

    /// One visit of each kind. They have all run once this returns.
    async fn visits(&self) -> [Reply<()>; 3] {
        let vault = &self.vault;
        let before = self.attempts.load(SeqCst);
        let replies = [vault.visit(), vault.visit_and_answer_later(), vault.visit_slowly()];
        self.until_visited(before + 3).await;
        replies
    }

    async fn until_visited(&self, times: u32) {
        eventually("the visits run", async || self.attempts.load(SeqCst) == times).await;
    }

    /// What is on the disk, whatever is still running.
    async fn saved(self) -> Result<(u32, u32)> {
        // Writes commit in order, so every save that was made is ahead of this one.
        self.carol.create("other", Vault::new()).await?;
        self.node.close().await;
        let (_node, carol) = Self::start(&self.site).await?;
        carol.load::<Vault>("vault").await?.contents().await
    }
}

#[tokio::test]
async fn readers_show_no_half_change_and_save_nothing() -> Result<()> {
    for place in PLACES {
        let bank = Bank::new().await?;
        let earlier = Waiting::at_door(&bank.carol, |door| bank.vault.contents_after(door)).await;
        let _never_ends = bank.lend(place).await;
        let readers = select(bank.vault.contents(), Box::pin(earlier.finish(true)));
        assert!(timeout(Duration::from_millis(100), readers).await.is_err(), "{place:?}");
        assert!(bank.vault.panic(false).await.is_err());
        assert_eq!(bank.saved().await?, (WHOLE, 0), "{place:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_writer_is_neither_saved_nor_answered_before_the_other_change_is_whole() -> Result<()> {
    for place in PLACES {
        let bank = Bank::new().await?;
        let _never_ends = bank.lend(place).await;
        for visit in bank.visits().await {
            assert!(timeout(Duration::from_millis(100), visit).await.is_err(), "{place:?}");
        }
        assert_eq!(bank.saved().await?, (WHOLE, 0), "{place:?}");
    }
    Ok(())
}

#[tokio::test]
async fn overlapping_changes_are_saved_together() -> Result<()> {
    for place in PLACES {
        let bank = Bank::new().await?;
        let (first, second) = (bank.lend(place).await, bank.lend(place).await);
        let visits = bank.visits().await;
        tokio::try_join!(first.finish(true), second.finish(true), try_join_all(visits))?;
        let _never_ends = bank.lend(place).await;
        let _reader = bank.vault.contents();
        assert_eq!(bank.saved().await?, (WHOLE, 5), "{place:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_waiting_reader_holds_back_no_save() -> Result<()> {
    let bank = Bank::new().await?;
    let _never_ends = Waiting::at_door(&bank.carol, |door| bank.vault.contents_after(door)).await;
    for place in PLACES {
        bank.lend(place).await.finish(true).await?;
    }
    try_join_all(bank.visits().await).await?;
    assert_eq!(bank.saved().await?, (WHOLE, 7));
    Ok(())
}

#[tokio::test]
async fn a_panic_undoes_the_half_and_fails_the_writers_that_may_have_built_on_it() -> Result<()> {
    for place in PLACES {
        let (bank, log) = (Bank::new().await?, Log::default());
        bank.vault.visit().await?;
        let (panics, other) = (bank.lend(place).await, bank.lend(place).await);
        let told = bank.vault.visit_and_tell(bank.carol.host(log.clone()));
        let reader = bank.vault.contents();
        bank.until_visited(2).await;
        let visits = bank.visits().await;
        assert!(panics.finish(false).await.unwrap_err().message().contains("panicked"));
        assert!(other.finish(true).await.unwrap_err().message().contains("undone"));
        for visit in visits.into_iter().chain([told]) {
            assert!(visit.await.unwrap_err().message().contains("undone"), "{place:?}");
        }
        assert!(reader.await.unwrap_err().message().contains("withheld"), "{place:?}");
        assert_eq!(bank.vault.contents().await?, (WHOLE, 1), "{place:?}");
        assert!(log.0.lock().is_empty());
        assert_eq!(bank.saved().await?, (WHOLE, 1), "{place:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_writer_that_panics_beside_a_half_change_undoes_both_and_breaks_no_reference() -> Result<()> {
    let bank = Bank::new().await?;
    let lending = bank.lend(Place::Locked).await;
    assert!(bank.vault.panic(true).await.is_err());
    assert!(lending.finish(true).await.unwrap_err().message().contains("undone"));
    assert_eq!(bank.vault.contents().await?, (WHOLE, 0));
    Ok(())
}

#[tokio::test]
async fn a_reader_that_would_hold_up_a_rollback_is_stopped_and_no_reference_breaks() -> Result<()> {
    let bank = Bank::new().await?;
    let mut never_ends = Waiting::at_door(&bank.carol, |door| bank.vault.contents_after(door)).await;
    assert!(bank.vault.panic_under_the_lock().await.is_err());
    assert_eq!(bank.vault.contents().await?, (WHOLE, 0));
    assert_eq!((&mut never_ends.0).await.unwrap_err().kind(), ErrorKind::Failed);
    Ok(())
}

#[tokio::test]
async fn a_method_that_its_caller_cancels_is_still_halfway() -> Result<()> {
    let (bank, mut canceller) = (Bank::new().await?, None);
    let _never_ends = Waiting::at_door(&bank.carol, |door| {
        let (reply, handle) = CallOptions::new().cancellable(|| bank.vault.lend(Place::Atomic, door));
        canceller = Some(handle);
        reply
    })
    .await;
    canceller.unwrap().cancel();
    let visits = bank.visits().await;
    assert_eq!(bank.saved().await?, (WHOLE, 0));
    for visit in visits {
        let answer =
            timeout(Duration::from_secs(30), visit).await.expect("a stopped node leaves nobody waiting");
        assert_eq!(answer.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    }
    Ok(())
}

#[tokio::test]
async fn a_half_change_outlasts_idling_unsaved() -> Result<()> {
    let bank = Bank::new().await?;
    let vault = bank.carol.create("idle", Vault::new()).await?;
    let lending = Waiting::at_door(&bank.carol, |door| vault.lend(Place::BorrowedRow, door)).await;
    vault.oneway().visit()?;
    drop(vault);
    bank.carol.create("used last", Vault::new()).await?;
    let is_loaded = |key| bank.carol.loaded_objects().iter().any(|(name, _)| name.key == key);
    eventually("an idle object leaves memory", async || !is_loaded("used last")).await;
    assert!(lending.finish(false).await.is_err());
    eventually("the undone visit unloads it", async || !is_loaded("idle")).await;
    assert_eq!(bank.carol.load::<Vault>("idle").await?.contents().await?, (WHOLE, 0));
    Ok(())
}

#[tokio::test]
async fn a_method_that_is_halfway_can_call_its_own_object() -> Result<()> {
    let bank = Bank::new().await?;
    assert_eq!(bank.vault.lend_and_call_back().await?, (WHOLE - 30, 3));
    assert_eq!(bank.saved().await?, (WHOLE, 3));
    Ok(())
}

#[tokio::test]
async fn calls_that_wait_too_long_fail_with_no_data_and_messages_stay_until_the_save() -> Result<()> {
    let (bank, heard) = (Bank::new().await?, Log::default());
    let log = bank.carol.host(heard.clone());
    let lending = Waiting::at_door(&bank.carol, |door| bank.vault.lend_and_tell(door, &log, true)).await;
    let (reader, writer) = (bank.vault.contents(), bank.vault.visit_and_tell(&log));
    bank.until_visited(1).await;
    // Its call may not pass the writer's message, which waits for it to end.
    lending.1.send(true).await.unwrap();
    for error in [reader.await.unwrap_err(), writer.await.unwrap_err()] {
        assert!(error.kind() == ErrorKind::TimedOut && !error.is_broken(), "{error}");
    }
    log.note("nothing yet").await?;
    assert!(!lending.finish(true).await?);
    log.note("saved").await?;
    assert_eq!(*heard.0.lock(), ["nothing yet", "visited", "saved"]);
    assert_eq!(bank.saved().await?, (WHOLE, 1));
    Ok(())
}

#[tokio::test]
async fn a_reply_hands_no_reference_past_a_held_message() -> Result<()> {
    let (bank, heard) = (Bank::new().await?, Log::default());
    let (log, lending) = (bank.carol.host(heard.clone()), bank.lend(Place::Atomic).await);
    let _visited = bank.vault.visit_and_tell(&log);
    let mut noted = bank.vault.hand_out(&log).note("second");
    assert!(timeout(Duration::from_millis(100), &mut noted).await.is_err());
    tokio::try_join!(lending.finish(true), noted)?;
    assert_eq!(*heard.0.lock(), ["visited", "second"]);
    Ok(())
}

#[tokio::test]
async fn a_reader_answers_once_what_it_saw_is_saved() -> Result<()> {
    let bank = Bank::new().await?;
    let lending = bank.lend(Place::Atomic).await;
    let (visits, reader) = (bank.visits().await, bank.vault.contents());
    let (_, (_, seen), _) = tokio::try_join!(lending.finish(true), reader, try_join_all(visits))?;
    assert!((3..=bank.saved().await?.1).contains(&seen));
    Ok(())
}

#[tokio::test]
async fn messages_wait_for_the_save_and_keep_their_order() -> Result<()> {
    let (bank, heard) = (Bank::new().await?, Log::default());
    let log = bank.carol.host(heard.clone());
    let lending = Waiting::at_door(&bank.carol, |door| bank.vault.lend_and_tell(door, &log, false)).await;
    let (visited, told) = (bank.vault.visit_and_tell(&log), bank.vault.tell(&log));
    let _last = bank.vault.visit();
    bank.until_visited(2).await;
    lending.1.send(true).await.unwrap();
    lending.2.acquire().await.unwrap().forget();
    log.note("nothing yet").await?;
    tokio::try_join!(lending.finish(true), visited, told)?;
    log.note("saved").await?;
    assert_eq!(*heard.0.lock(), ["nothing yet", "visited", "told", "lent", "saved"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_of_overlapping_changes_is_saved_while_it_lasts() -> Result<()> {
    let bank = Bank::new().await?;
    let vault = bank.vault.clone();
    let stream = tokio::spawn(async move {
        for place in PLACES.into_iter().cycle() {
            // At least one is halfway at all times.
            vault.oneway().lend_briefly(place).unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    });
    for place in PLACES.repeat(5) {
        bank.vault.lend_briefly(place).await?;
    }
    stream.abort();
    let (money, visits) = bank.saved().await?;
    assert!(money == WHOLE && visits >= 20, "{money} and {visits} visits");
    Ok(())
}

#[tokio::test]
async fn a_panic_that_undoes_anothers_one_way_message_breaks_its_reference() -> Result<()> {
    for ends_first in [true, false] {
        let bank = Bank::new().await?;
        let panics = bank.lend(Place::Atomic).await;
        let other = Waiting::<()>::at_door(&bank.carol, |door| {
            bank.vault.oneway().lend(Place::Locked, door).unwrap();
            Reply::now(())
        })
        .await;
        if ends_first {
            other.1.send(true).await.unwrap();
            bank.until_visited(1).await;
        }
        assert!(panics.finish(false).await.is_err());
        assert!(bank.vault.visit().await.unwrap_err().is_broken(), "it would follow a gap");
        assert_eq!(bank.saved().await?, (WHOLE, 0));
    }
    Ok(())
}
