//! Calls that outlast a hold. The cut interrupts them, ends their methods, and costs no other holder anything.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use grano_vat::untyped::{AsCap, Raw};
use tokio::time::timeout;

use super::stops::sending;
use super::*;

/// A database outside the nodes, with a row for each test and change.
static ROWS: Mutex<BTreeMap<String, Row>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Row {
    balance: u32,
    instances: usize,
    most_instances: usize,
}

fn with_row<R>(key: &str, work: impl FnOnce(&mut Row) -> R) -> R {
    work(ROWS.lock().unwrap().entry(key.into()).or_default())
}

pub(super) fn instances_at_once(key: &str) -> usize {
    with_row(key, |row| row.most_instances)
}

/// Caches its row, and writes it once more when it is dropped.
pub(super) struct Account {
    key: String,
    balance: u32,
}

impl Account {
    fn restore(key: &str) -> Result<Self> {
        with_row(key, |row| {
            row.instances += 1;
            row.most_instances = row.most_instances.max(row.instances);
            Ok(Self { key: key.into(), balance: row.balance })
        })
    }

    fn store(&self) {
        with_row(&self.key, |row| row.balance = self.balance);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.store();
        with_row(&self.key, |row| row.instances -= 1);
    }
}

#[grano::object]
impl Account {
    /// The amount is in neither place meanwhile.
    pub async fn lend(&mut self, amount: u32) {
        self.balance -= amount;
        sleep(7 * SECOND).await;
        self.balance += amount;
    }

    pub async fn deposit(&mut self, amount: u32, millis: u64) -> u32 {
        sleep(Duration::from_millis(millis)).await;
        self.balance += amount;
        self.store();
        self.balance
    }
}

/// Its references do not follow.
#[derive(Default, Data)]
pub(super) struct Porter {
    notes: Vec<u32>,
}

#[grano::object]
impl Porter {
    pub fn note(&mut self, number: u32) {
        self.notes.push(number);
    }

    pub fn notes(&self) -> Vec<u32> {
        self.notes.clone()
    }

    pub async fn wait(_this: &This<Self>) {
        std::future::pending().await
    }

    pub fn child(&self) -> Ref<Child> {
        Ref::new(Child)
    }
}

pub(super) struct Child;

#[grano::object]
impl Child {
    pub async fn wait(&self) {
        std::future::pending().await
    }
}

pub(super) fn register(builder: grano::NodeBuilder) -> grano::NodeBuilder {
    let restore = async |_, key: String| {
        let account = Account::restore(&key);
        sleep(if key.starts_with("slow") { 7 * SECOND } else { Duration::ZERO }).await;
        account
    };
    builder.restore_with(restore).saved::<Porter>().breaks_at_moves::<Porter>()
}

#[tokio::test(start_paused = true)]
pub(super) async fn an_old_instance_overwrites_nothing_that_the_next_has_confirmed() -> Result<()> {
    for change in CHANGES {
        let (it, key) = (Ring::start().await?, format!("{:?} {change:?}", std::thread::current().id()));
        let ticket = it.grant::<Account>(&key).await?.into_ticket();
        let old = it.alice.open::<Account>(&ticket).await?;
        let slow = old.deposit(1, 7_000);
        sleep(MOMENT).await;
        it.leave(change).await?;
        assert_eq!(it.bob.open::<Account>(&ticket).deposit(100, 0).await?, 100);
        assert!(!slow.await.unwrap_err().did_not_run());
        drop(old);
        sleep(60 * SECOND).await;
        assert_eq!((with_row(&key, |row| row.balance), instances_at_once(&key)), (100, 1), "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_call_to_a_method_that_waits_is_answered_when_the_term_ends() -> Result<()> {
    for (is_planned, is_neighbour) in [(true, false), (true, true), (false, false), (false, true)] {
        let it = Ring::start().await?;
        it.node(0).peer("carol").await?.create("porter", Porter::default()).await?;
        let holder = if is_neighbour { it.node(0).transient_peer() } else { it.alice.clone() };
        let porter = holder.open::<Porter>(it.grant::<Porter>("porter").await?.ticket()).await?;
        let waiting = join_all([porter.wait(), porter.child().await?.wait()]);
        sleep(MOMENT).await;
        match is_planned {
            true => it.leave(Change::Drain).await?,
            false => (1..3).for_each(|index| it.network.cut(it.node(0), it.node(index))),
        }
        let outcome = timeout(30 * SECOND, waiting).await;
        let is_answered = outcome
            .as_ref()
            .is_ok_and(|it| it.iter().all(|it| it.as_ref().is_err_and(|why| !why.did_not_run())));
        assert!(is_answered, "{is_planned}, {is_neighbour}: {outcome:?}");
    }
    Ok(())
}

#[derive(Clone, Copy, Debug)]
enum Hindrance {
    Backlog,
    LongCall,
    LateSave,
    /// Its caller stops reading a second into the hold, with replies and calls waiting.
    SilentReader,
    /// A long call, beside which another tenant moves.
    SecondMove,
}

impl Ring {
    /// Has `caller` keep the next hold open to its end. Alice writes one way from its first second on.
    async fn outlast_hold(
        &self,
        change: Change,
        hindrance: Hindrance,
        [caller, alice]: [&Peer; 2],
    ) -> Result<()> {
        let (callers, diary) = (self.open(caller, "diary").await?, self.open(alice, "diary").await?);
        let dave = self.node(0).peer("dave").await?;
        self.slow_disks();
        let calls: Vec<_> = match hindrance {
            Hindrance::Backlog => {
                callers.stall(30_000).await?;
                Vec::from_iter((0..3).map(|number| tokio::spawn(callers.write("caller", number))))
            }
            Hindrance::LongCall | Hindrance::SecondMove => vec![tokio::spawn(callers.never())],
            Hindrance::LateSave => vec![tokio::spawn(callers.toil(u32::MAX))],
            Hindrance::SilentReader => {
                callers.stall(1_500).await?;
                let scans = (0..60).map(|_| callers.scan(500_000usize));
                Vec::from_iter(scans.map(|scan| tokio::spawn(async { scan.await.map(drop) })))
            }
        };
        sleep(MOMENT).await;
        let meddling = async {
            match hindrance {
                Hindrance::SilentReader => self.network.cut(caller, self.node(0)),
                Hindrance::SecondMove => {
                    sleep(SECOND).await;
                    self.node(0).move_peer(&dave, self.node(2).key()).await.unwrap();
                }
                _ => {}
            }
            sleep(5 * SECOND).await;
            self.network.heal();
        };
        let writing = async {
            sleep(SECOND).await;
            sending(&diary, meddling).await
        };
        let (began, case) = (Instant::now(), format!("{hindrance:?} in a {change:?}"));
        let leaving = async { self.leave(change).await.map(|()| began.elapsed()) };
        let (took, accepted) = tokio::join!(leaving, writing);
        assert!(took? < 8 * SECOND && accepted.len() > 200, "{case}: {} were accepted", accepted.len());
        assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(accepted), "{case}");
        let errors = Vec::from_iter(join_all(calls).await.into_iter().filter_map(|it| it.unwrap().err()));
        assert!(!errors.is_empty(), "{case}");
        assert!(errors.iter().all(|it| it.kind() == ErrorKind::Interrupted), "{case}: {errors:?}");
        assert_eq!(callers.lines().await.map(|it| numbers_of(&it, "caller")), Ok(Vec::new()), "{case}");
        Ok(())
    }
}

/// With each of the two on another node, and on the host's own.
async fn costs_no_message(hindrance: Hindrance) -> Result<()> {
    for (change, places) in CHANGES.into_iter().flat_map(|it| (0..4).map(move |places| (it, places))) {
        let are_neighbours = [places & 1 == 1, places & 2 == 2];
        let is_possible = match (change, hindrance) {
            (Change::Restart | Change::Drain, Hindrance::SecondMove) => false,
            (Change::Restart, _) => places == 0,
            (_, Hindrance::SilentReader) => !are_neighbours[0],
            _ => true,
        };
        if is_possible {
            println!("{change:?}, {are_neighbours:?}");
            let it = Ring::start().await?;
            let [caller, alice] = [(0, &it.bob), (1, &it.alice)]
                .map(|(at, far)| if are_neighbours[at] { it.node(0).transient_peer() } else { far.clone() });
            it.outlast_hold(change, hindrance, [&caller, &alice]).await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_calls_costs_no_message() -> Result<()> {
    costs_no_message(Hindrance::Backlog).await
}

#[tokio::test(start_paused = true)]
async fn a_long_call_costs_no_message() -> Result<()> {
    costs_no_message(Hindrance::LongCall).await
}

#[tokio::test(start_paused = true)]
async fn a_method_that_goes_on_saving_costs_no_message() -> Result<()> {
    costs_no_message(Hindrance::LateSave).await
}

#[tokio::test(start_paused = true)]
async fn a_reader_who_falls_silent_costs_no_message() -> Result<()> {
    costs_no_message(Hindrance::SilentReader).await
}

#[tokio::test(start_paused = true)]
async fn a_second_move_costs_no_message() -> Result<()> {
    costs_no_message(Hindrance::SecondMove).await
}

/// Bob's own hold makes Alice hand the diary over at once, and keeps her call to him queued until Carol has left.
#[tokio::test(start_paused = true)]
pub(super) async fn a_neighbour_who_is_handed_the_object_during_the_hold_does_not_overtake() -> Result<()> {
    for change in [Change::Drain, Change::Move] {
        let it = Ring::start().await?;
        let (diary, other) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "other").await?);
        let bob = it.node(0).transient_peer();
        let reviewer = give(&bob, &bob.host(Reviewer), &it.alice).await?;
        let mut bobs_move = bob.raw().vat().begin_move(grano_vat::Tenure::new(), &[bob.raw().clone()]);
        bobs_move.skip_to_hold();
        let _running = other.never();
        (1..3).for_each(|index| it.network.cut(&it.alice, it.node(index)));
        let sharing = async {
            sleep(2 * SECOND).await;
            diary.oneway().write("alice", 0).map(|()| Some(reviewer.review(&diary, 0)))
        };
        let ((), reviewed) = tokio::try_join!(it.leave(change), sharing)?;
        drop(bobs_move);
        reviewed.unwrap().await?;
        it.network.heal();
        assert_eq!(diary.lines().await?, [("alice".into(), 0), ("bob".into(), 0)], "{change:?}");
    }
    Ok(())
}

/// The first hold leaves Alice's write, and is called off. Bob is then handed the diary behind that write.
#[tokio::test(start_paused = true)]
pub(super) async fn a_message_that_an_earlier_hold_has_left_is_not_overtaken() -> Result<()> {
    let it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    diary.stall(12_000).await?;
    let _queued = diary.write("first", 0);
    let calling_off = async {
        sleep(2 * SECOND).await;
        let sent = diary.oneway().write("alice", 0);
        sleep(SECOND).await;
        it.node(0).undrain();
        sent
    };
    tokio::join!(it.node(0).drain(), calling_off).1?;
    sleep(SECOND).await;
    let bobs = give(&it.alice, &diary, &it.bob).await?;
    (1..3).for_each(|index| it.network.cut(&it.alice, it.node(index)));
    it.leave(Change::Drain).await?;
    assert_eq!(numbers_of(&bobs.lines().await?, "alice"), [0]);
    Ok(())
}

/// A plain reference would outlast a takeover, beside the instance that the ticket then opens.
#[tokio::test(start_paused = true)]
async fn an_object_in_hand_cannot_have_both_a_ticket_and_plain_holders() -> Result<()> {
    let it = Ring::start().await?;
    let carol = it.node(0).peer("carol").await?;
    for (key, holder) in [("far", it.alice.clone()), ("near", it.node(0).transient_peer())] {
        let (given, minted) = (carol.host(Case::default()), carol.host(Case::default()));
        let held = give(&carol, &given, &holder).await?;
        let refusal = carol.mint_for(&given, key).outright().await.unwrap_err();
        assert!(refusal.message().contains("two instances") && held.returned().await.is_ok(), "{refusal}");

        let grant = carol.mint_for(&minted, key).outright().await?;
        let late = async { give(&carol, &minted, &holder).await?.returned().await };
        assert!(late.await.unwrap_err().message().contains("two instances"));
        let opened = holder.open::<Case>(grant.ticket()).await?;
        assert_eq!(Ref::identity(&opened).await?, Ref::identity(&minted).await?);
        give(&holder, &opened, &it.bob).await?.returned().await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_running_at_the_cut_leaves_no_instance_behind() -> Result<()> {
    for change in CHANGES {
        let (it, key) = (Ring::start().await?, format!("slow {change:?}"));
        let ticket = it.grant::<Account>(&key).await?.into_ticket();
        let _opening = tokio::spawn(it.alice.open::<Account>(&ticket).deposit(0, 0));
        sleep(MOMENT).await;
        it.leave(change).await?;
        it.bob.open::<Account>(&ticket).deposit(100, 0).await?;
        assert_eq!(instances_at_once(&key), 1, "{change:?}");
    }
    Ok(())
}

/// Through its ticket, or through the program's own reference.
#[tokio::test(start_paused = true)]
async fn an_object_in_hand_ends_with_its_term_and_shows_no_half_of_a_change() -> Result<()> {
    for (is_planned, is_own) in [(true, false), (true, true), (false, false), (false, true)] {
        let (it, key) = (Ring::start().await?, format!("in hand {is_planned} {is_own}"));
        let carol = it.node(0).peer("carol").await?;
        let account = carol.host(Account::restore(&key)?);
        account.deposit(100, 0).await?;
        let ticket = carol.mint_for(&account, &key).outright().await?.into_ticket();
        let lender = if is_own { account.clone() } else { it.alice.open(&ticket).await? };
        let lending = Vec::from_iter((0..if is_planned { 1 } else { 5 }).map(|_| lender.lend(30)));
        sleep(MOMENT).await;
        match is_planned {
            true => it.leave(Change::Drain).await?,
            false => (1..3).for_each(|index| it.network.cut(it.node(0), it.node(index))),
        }
        assert!(join_all(lending).await.pop().unwrap().is_err(), "{key}");
        assert!(account.deposit(0, 0).await.is_err_and(|it| it.is_broken()), "{key}");
        assert_eq!(with_row(&key, |row| row.instances), 0, "{key}");
    }
    Ok(())
}

/// As if a method were blocking its thread.
#[tokio::test(start_paused = true)]
async fn an_instance_that_is_slow_to_end_costs_no_follower_a_message() -> Result<()> {
    for (change, seconds) in
        [(Change::Restart, 15), (Change::Restart, 600), (Change::Drain, 28), (Change::Move, 40)]
    {
        let it = Ring::start().await?;
        let (diary, carol) = (it.open(&it.alice, "diary").await?, it.node(0).peer("carol").await?);
        let own = carol.load::<Diary>("diary").await?;
        let work =
            own.as_cap().gates().iter().find_map(|gate| gate.spec().tenure.clone()).unwrap().instance_work();
        tokio::spawn(async move {
            sleep(seconds * SECOND).await;
            drop(work);
        });
        let began = Instant::now();
        let accepted = sending(&diary, async { it.leave(change).await.unwrap() }).await;
        assert!(began.elapsed() >= if seconds > 60 { 25 } else { seconds } * SECOND, "{change:?}");
        assert_eq!(
            diary.lines().await.map(|it| numbers_of(&it, "alice")),
            Ok(accepted),
            "{change:?}, {seconds}"
        );
    }
    Ok(())
}
