//! References that follow a planned restart, drain, hand-back or move, on a paused clock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Contact, Data, ErrorKind, Fleet, Grant, Node, Peer, Ref, Result, SavedRef, SecretKey, This};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::objects::eventually;

mod beside;
mod cutting;
mod held_up;
mod latecomers;
mod limits;
mod listeners;
mod lost_recipients;
mod mixtures;
mod order;
mod passes;
#[cfg(feature = "sabotage")]
mod sabotage;
mod shares;
mod spared;
mod stops;

const SECOND: Duration = Duration::from_secs(1);
const MOMENT: Duration = Duration::from_millis(20);

/// Who wrote each line, and her number for it.
#[derive(Default, Data)]
struct Diary {
    lines: Vec<(String, u32)>,
}

#[grano::object(roles(reader))]
impl Diary {
    pub fn write(&mut self, who: String, number: u32) {
        self.lines.push((who, number));
    }

    #[role(reader)]
    pub fn lines(&self) -> Vec<(String, u32)> {
        self.lines.clone()
    }

    pub fn weigh(&mut self, _ballast: String, number: u32) {
        self.write("weighed".into(), number);
    }

    pub fn scan(&self, bytes: usize) -> grano::Bytes {
        vec![0; bytes].into()
    }

    pub fn greet(&mut self, _reviewer: Ref<Reviewer>) {
        self.write("greeted".into(), 0);
    }

    /// No other method starts meanwhile.
    pub fn stall(&self, millis: u64) {
        let (peer, pause) = (Peer::current().unwrap(), crate::objects::stay_busy());
        peer.spawn(async move {
            sleep(Duration::from_millis(millis)).await;
            drop(pause);
        });
    }

    pub fn never(&self) -> grano::Reply<()> {
        grano::Reply::later(std::future::pending())
    }

    pub fn has(&self, who: String, number: u32) -> bool {
        self.lines.contains(&(who, number))
    }

    /// Takes two steps or more each moment, and waits for none of their saves.
    pub async fn toil(this: &This<Self>, steps: u32) -> Result<()> {
        for number in 0..steps {
            let step = this.update(move |diary| diary.write("toil".into(), number));
            let _ = tokio::time::timeout(MOMENT / 4, step).await;
            sleep(MOMENT / 4).await;
        }
        Ok(())
    }
}

/// Hands diaries out, and takes them back.
#[derive(Default, grano::Trace)]
struct Case {
    returned: Option<Ref<Diary>>,
}

#[grano::object]
impl Case {
    pub async fn diary(&self, key: String) -> Result<Ref<Diary>> {
        Peer::current().unwrap().load(&key).await
    }

    pub async fn fetch(&self, ticket: String) -> Result<Ref<Diary>> {
        Peer::current().unwrap().open(&ticket.parse()?).await
    }

    pub fn put_back(&mut self, diary: Ref<Diary>) {
        self.returned = Some(diary);
    }

    pub fn returned(&self) -> Option<Ref<Diary>> {
        self.returned.clone()
    }
}

/// Writes by post.
#[derive(Default, Data)]
struct Clerk {
    diary: Option<SavedRef<Diary>>,
}

#[grano::object]
impl Clerk {
    pub async fn hire(this: &This<Self>, diary: Ref<Diary>) -> Result<()> {
        let diary = Ref::save(&diary).await?;
        this.update(|clerk| clerk.diary = Some(diary)).await
    }

    pub fn dictate(&mut self, number: u32) -> Result<()> {
        self.diary.as_ref().unwrap().post().write("post", number).send()
    }
}

/// Bob, in a share.
struct Reviewer;

#[grano::object]
impl Reviewer {
    pub async fn review(&self, diary: Ref<Diary>, number: u32) -> Result<()> {
        diary.write("bob", number).await
    }
}

/// Three nodes that keep each other's ledgers, with Carol at the first.
struct Ring {
    network: Network,
    keys: [SecretKey; 3],
    folder: TempDir,
    nodes: [Option<Node>; 3],
    alice: Peer,
    bob: Peer,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Restart,
    Drain,
    Move,
}

const CHANGES: [Change; 3] = [Change::Restart, Change::Drain, Change::Move];

impl Ring {
    async fn start() -> Result<Self> {
        Self::start_on(Network::new()).await
    }

    async fn start_on(network: Network) -> Result<Self> {
        let folder = TempDir::new().unwrap();
        let (alice, bob, keys) =
            (network.peer().await, network.peer().await, [(); 3].map(|()| network.key()));
        let mut it = Self { network, keys, folder, nodes: Default::default(), alice, bob };
        for index in 0..3 {
            it.start_node(index).await?;
        }
        for key in ["diary", "other"] {
            it.node(0).peer("carol").await?.create(key, Diary::default()).await?;
        }
        sleep(5 * SECOND).await;
        Ok(it)
    }

    async fn start_node(&mut self, index: usize) -> Result<()> {
        let contact =
            |at: usize| Contact { key: self.keys[at % 3].public(), hints: vec!["test.invalid:1".into()] };
        let others = [contact(index + 1), contact(index + 2)];
        let builder = spared::register(cutting::register(listeners::register(Node::builder())))
            .saved::<Diary>()
            .follows::<Diary>()
            .allow_saved_refs::<Diary>()
            .saved::<Clerk>()
            .restore(|_| Ok(Case::default()))
            .follows::<Case>()
            .key(self.keys[index].clone())
            .data_dir(self.folder.path().join(index.to_string()))
            .keepers(others.clone())
            .keeps_for(others)
            .fleet(Fleet { seeds: (0..3).map(contact).collect(), nodes: Vec::new() });
        self.nodes[index] = Some(self.network.node(builder).await?);
        Ok(())
    }

    fn node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("it is running")
    }

    async fn grant<T: grano::Interface + ?Sized>(&self, key: &str) -> Result<Grant> {
        self.node(0).peer("carol").await?.mint::<T>(key).outright().await
    }

    async fn open(&self, holder: &Peer, key: &str) -> Result<Ref<Diary>> {
        holder.open(self.grant::<Diary>(key).await?.ticket()).await
    }

    /// The node that serves the first one's ledger.
    fn server(&self) -> Option<usize> {
        let home = self.keys[0].public();
        let serves = |node: &Node| node.ledger_status().iter().any(|it| it.home == home && it.is_serving);
        self.nodes.iter().rposition(|node| node.as_ref().is_some_and(serves))
    }

    /// Has Carol leave her home.
    async fn leave(&self, change: Change) -> Result<()> {
        match change {
            Change::Restart => assert!(self.node(0).shutdown().await.is_empty()),
            Change::Drain => self.node(0).drain().await?,
            Change::Move => {
                self.node(0).move_peer(&self.node(0).peer("carol").await?, self.node(1).key()).await?
            }
        }
        Ok(())
    }

    async fn come_back(&mut self, change: Change) -> Result<()> {
        match change {
            Change::Restart => self.start_node(0).await?,
            Change::Drain => self.node(0).undrain(),
            Change::Move => {
                self.node(1).move_peer(&self.node(1).peer("carol").await?, self.node(0).key()).await?
            }
        }
        eventually("the home serves", async || self.server() == Some(0)).await;
        Ok(())
    }

    async fn there_and_back(&mut self, change: Change) -> Result<()> {
        self.leave(change).await?;
        sleep(2 * SECOND).await;
        self.come_back(change).await?;
        sleep(2 * SECOND).await;
        Ok(())
    }

    fn crash(&mut self, index: usize) {
        self.network.isolate(self.node(index));
        self.nodes[index] = None;
    }
}

fn numbers_of(lines: &[(String, u32)], who: &str) -> Vec<u32> {
    lines.iter().filter(|it| it.0 == who).map(|it| it.1).collect()
}

/// Runs `step` with 0, 1, 2 and so on, each moment. The result stops that, and gives how many ran and how they failed.
fn steadily<F: Future<Output = Result<()>> + Send + 'static>(
    step: impl Fn(u32) -> F + Send + 'static,
) -> impl Future<Output = (u32, Vec<grano::Error>)> {
    let replies = Arc::new(Mutex::new(Vec::new()));
    let sending = tokio::spawn({
        let replies = replies.clone();
        async move {
            for number in 0.. {
                replies.lock().unwrap().push(tokio::spawn(step(number)));
                sleep(MOMENT).await;
            }
        }
    });
    async move {
        sending.abort();
        let replies = std::mem::take(&mut *replies.lock().unwrap());
        let outcomes = futures_util::future::join_all(replies).await;
        (outcomes.len() as u32, outcomes.into_iter().filter_map(|it| it.unwrap().err()).collect())
    }
}

#[tokio::test(start_paused = true)]
async fn steady_calls_sends_and_shares_meet_no_error_and_start_once_in_order() -> Result<()> {
    for change in CHANGES {
        let mut it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        let reviewer = give(&it.bob, &it.bob.host(Reviewer), &it.alice).await?;
        let (broken, identity) = (tokio::spawn(Ref::broken(&diary)), Ref::identity(&diary).await?);
        let [one, two, three] = [(); 3].map(|()| diary.clone());
        let calls = steadily(move |number| one.write("call", number));
        let sends = steadily(move |number| std::future::ready(two.oneway().write("send", number)));
        let shares = steadily(move |number| reviewer.review(&three, number));
        sleep(SECOND).await;
        for _ in 0..2 {
            it.there_and_back(change).await?;
        }
        let (calls, sends, shares) = tokio::join!(calls, sends, shares);
        Ref::flush(&diary).await?;
        let lines = diary.lines().await?;
        for (who, (count, errors)) in [("call", calls), ("send", sends), ("bob", shares)] {
            assert_eq!(errors, [], "{who} in a {change:?}");
            let mut numbers = numbers_of(&lines, who);
            // Each share is a reference of its own.
            numbers.sort_by_key(|&it| if who == "bob" { it } else { 0 });
            assert_eq!(numbers, Vec::from_iter(0..count), "{who} in a {change:?}");
        }
        assert!(!broken.is_finished(), "{change:?}");
        assert_eq!(Ref::identity(&diary).await?, identity);
        assert_eq!(Ref::identity(&it.open(&it.bob, "diary").await?).await?, identity);
    }
    Ok(())
}

/// Her reference changes between local and remote at each step.
#[tokio::test(start_paused = true)]
async fn a_holder_on_the_old_home_or_the_new_one_meets_no_error() -> Result<()> {
    for (change, node) in
        [Change::Drain, Change::Move].into_iter().flat_map(|it| (0..3).map(move |node| (it, node)))
    {
        let mut it = Ring::start().await?;
        let dave = it.node(node).transient_peer();
        let (diary, twin) = (it.open(&dave, "diary").await?, it.open(&dave, "diary").await?);
        let (broken, identity) = (tokio::spawn(diary.broken()), Ref::identity(&diary).await?);
        let (one, twins) = (diary.clone(), [diary.clone(), twin]);
        let calls = steadily(move |number| one.write("call", number));
        let sends = steadily(move |number| {
            std::future::ready(twins[number as usize % 2].oneway().write("send", number))
        });
        for _ in 0..2 {
            // It keeps the hold open for a while.
            let other = it.open(&it.alice, "other").await?;
            other.stall(1_500).await?;
            let written = other.write("alice", 0);
            it.there_and_back(change).await?;
            written.await?;
        }
        let (calls, sends) = tokio::join!(calls, sends);
        let lines = diary.lines().await?;
        for (who, (count, errors)) in [("call", calls), ("send", sends)] {
            assert_eq!(errors, [], "{who} at {node} in a {change:?}");
            assert_eq!(numbers_of(&lines, who), Vec::from_iter(0..count), "{who} at {node} in a {change:?}");
        }
        assert!(!broken.is_finished());
        assert_eq!(Ref::identity(&diary).await?, identity);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_is_called_off_delivers_what_has_waited_here_or_elsewhere() -> Result<()> {
    let it = Ring::start().await?;
    let holders = [it.node(0).transient_peer(), it.alice.clone()];
    let diaries = [it.open(&holders[0], "diary").await?, it.open(&holders[1], "diary").await?];
    let _running = diaries[1].never();
    let calling_off = async {
        sleep(2 * SECOND).await;
        let sent =
            diaries.iter().zip(["dave", "alice"]).try_for_each(|(diary, who)| diary.oneway().write(who, 0));
        sleep(SECOND / 2).await;
        it.node(0).undrain();
        sent
    };
    let (drained, sent) = tokio::join!(it.node(0).drain(), calling_off);
    assert!(drained.is_err() && sent.is_ok(), "{drained:?} {sent:?}");
    Ref::flush(&diaries[0]).await?;
    assert_eq!((diaries[1].lines().await?.len(), it.server()), (2, Some(0)));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_ticket_that_is_kept_open_reports_no_break_though_its_old_host_falls_silent() -> Result<()> {
    let it = Ring::start().await?;
    let mut kept = it.alice.keep_open::<Diary>(it.grant::<Diary>("diary").await?.ticket());
    kept.next().await?;
    it.leave(Change::Restart).await?;
    assert!(tokio::time::timeout(30 * SECOND, kept.next()).await.is_err());
    assert_eq!(kept.get().await?.lines().await?, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_idle_reference_that_was_handed_off_follows_and_is_still_revocable() -> Result<()> {
    for change in CHANGES {
        let mut it = Ring::start().await?;
        let grant = it.grant::<Diary>("diary").await?;
        let bobs = give(&it.alice, &it.alice.open::<Diary>(grant.ticket()).await?, &it.bob).await?;
        let broken = tokio::spawn(Ref::broken(&bobs));
        it.there_and_back(change).await?;
        bobs.write("bob", 0).await?;
        it.node(0).peer("carol").await?.revoke(grant.id()).await?;
        assert_eq!(bobs.lines().await.unwrap_err().kind(), ErrorKind::Revoked);
        assert_eq!(broken.await.unwrap().kind(), ErrorKind::Revoked);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_came_through_a_share_ends_with_it_and_is_restored_when_it_is_put_back() -> Result<()> {
    for change in CHANGES {
        let mut it = Ring::start().await?;
        let (editors, owners) = (it.grant::<Case>("case").await?, it.grant::<Case>("case").await?);
        let case = it.alice.open::<Case>(editors.ticket()).await?;
        let diary = case.diary("diary").await?;
        it.there_and_back(change).await?;
        case.put_back(&diary).await?;
        let case_again = it.bob.open::<Case>(owners.ticket()).await?;
        it.node(0).peer("carol").await?.revoke(editors.id()).await?;
        assert_eq!(diary.lines().await.unwrap_err().kind(), ErrorKind::Revoked);
        assert_eq!(case_again.returned().await?.unwrap().lines().await?, []);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_role_and_an_expiry_follow_with_their_reference() -> Result<()> {
    for change in CHANGES {
        let mut it = Ring::start().await?;
        let grant = it.grant::<Diary>("diary").await?;
        let diary = it.alice.open::<Diary>(grant.ticket()).await?;
        let readers = give(&it.alice, &Ref::narrow(&diary, Diary::READER), &it.bob).await?;
        let brief = give(&it.alice, &Ref::expires_in(&diary, 60 * SECOND), &it.bob).await?;
        let minting =
            it.node(0).peer("carol").await?.mint::<Diary>("diary").outright().expires_in(60 * SECOND);
        let (ticketed, end) =
            (it.bob.open::<Diary>(minting.await?.ticket()).await?, Instant::now() + 60 * SECOND);
        let own = Ref::expires_in(&diary, 60 * SECOND);
        tokio::try_join!(readers.lines(), brief.lines(), own.lines())?;
        it.there_and_back(change).await?;
        assert!(readers.write("bob", 0).await.unwrap_err().did_not_run());
        assert_eq!(readers.lines().await?, []);
        tokio::time::sleep_until(end - 2 * SECOND).await;
        tokio::try_join!(brief.lines(), ticketed.lines(), own.lines())?;
        tokio::time::sleep_until(end + SECOND).await;
        for expired in [&brief, &ticketed, &own] {
            assert_eq!(expired.write("bob", 0).await.unwrap_err().kind(), ErrorKind::Revoked, "{change:?}");
        }
        it.node(0).peer("carol").await?.revoke(grant.id()).await?;
        assert_eq!(readers.lines().await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    Ok(())
}

#[derive(Default, Data)]
struct Plain {}

#[grano::object]
impl Plain {
    pub fn ping(&self, _text: &str) {}
}

#[derive(Default, Data)]
struct Forgetful {
    _count: grano::Unsaved<u32>,
}

#[grano::object]
impl Forgetful {
    pub fn ping(&self) {}
}

#[derive(Default, Data)]
struct Receptive {}

#[grano::object]
impl Receptive {
    pub fn subscribe(&self, _listeners: Vec<Option<Ref<Plain>>>) {}
}

/// A holder may get its stream again only when her reference has been opened again.
#[derive(Default, Data)]
struct Giving {}

#[grano::object]
impl Giving {
    pub fn room(&self) -> Result<Ref<Reviewer>> {
        Ok(Ref::new(Reviewer))
    }
}

#[derive(Default, Data)]
struct Vague {
    _listeners: grano::UntilRestart<Vec<grano::Value>>,
}

#[grano::object]
impl Vague {
    pub fn ping(&self) {}
}

/// It could keep its listener in a task.
#[derive(Default, Data)]
struct Inviting {}

#[grano::object]
impl Inviting {
    pub fn subscribe(&self, _listener: Option<grano::Ticket>) {}
}

#[tokio::test(start_paused = true)]
async fn a_saved_type_follows_by_default_only_if_it_can_have_no_listener() -> Result<()> {
    async fn follows<T: grano::Savable + Default>(
        choose: fn(grano::NodeBuilder) -> grano::NodeBuilder,
    ) -> Result<bool> {
        let it = crate::rehoming::Estate::with(2, |_, builder| choose(builder.saved::<T>())).await?;
        let carol = it.nodes[0].peer("carol").await?;
        let held = give(&carol, &carol.create("it", T::default()).await?, &it.alice).await?;
        it.send(&carol, 1).await?;
        Ok(tokio::time::timeout(30 * SECOND, Ref::broken(&held)).await.is_err())
    }
    assert!(follows::<Plain>(|it| it).await?);
    assert!(!follows::<Plain>(|it| it.breaks_at_moves::<Plain>()).await?);
    assert!(!follows::<Giving>(|it| it).await?);
    assert!(!follows::<Forgetful>(|it| it).await?);
    assert!(!follows::<Receptive>(|it| it).await?);
    assert!(!follows::<Vague>(|it| it).await?);
    assert!(!follows::<Inviting>(|it| it).await?);
    assert!(follows::<Receptive>(|it| it.follows::<Receptive>()).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_keeps_one_import_however_often_its_host_moves() -> Result<()> {
    let mut it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    for _ in 0..5 {
        it.there_and_back(Change::Drain).await?;
    }
    sleep(10 * SECOND).await;
    assert_eq!(
        (diary.lines().await?, grano_vat::untyped::Raw::raw(&it.alice).vat().stats().imports),
        (Vec::new(), 1)
    );
    drop(diary);
    sleep(10 * SECOND).await;
    assert_eq!(grano_vat::untyped::Raw::raw(&it.alice).vat().stats().imports, 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_running_at_the_cut_is_interrupted_and_its_reference_works() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        let running = diary.never();
        sleep(MOMENT).await;
        it.leave(change).await?;
        let outcome = tokio::time::timeout(10 * SECOND, running).await.expect("it has been sent again");
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Interrupted, "{change:?}");
        assert_eq!(diary.lines().await?, []);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_a_holder_who_was_paused_and_she_catches_up() -> Result<()> {
    let it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    let broken = tokio::spawn(diary.broken());
    it.network.isolate(&it.alice);
    diary.oneway().write("alice", 0)?;
    let healing = async {
        sleep(3 * SECOND).await;
        diary.oneway().write("alice", 1).map(|()| it.network.heal())
    };
    tokio::try_join!(it.leave(Change::Move), healing)?;
    assert_eq!(numbers_of(&diary.lines().await?, "alice"), [0, 1]);
    assert!(!broken.is_finished());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_dead_holder_delays_a_move_by_a_lease_and_keeps_nobody_else_waiting() -> Result<()> {
    let it = Ring::start().await?;
    let (_hers, his) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "diary").await?);
    it.network.isolate(&it.alice);
    let calls = steadily(move |number| {
        let written = his.oneway().write("bob", number).map(|()| his.lines());
        async { tokio::time::timeout(SECOND, written?).await.expect("it is served").map(drop) }
    });
    tokio::time::timeout(11 * SECOND, it.leave(Change::Move)).await.expect("it ends")?;
    assert_eq!(calls.await.1, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_who_is_silent_for_a_lease_has_a_break_and_nothing_starts_later() -> Result<()> {
    let it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    it.network.isolate(&it.alice);
    diary.oneway().write("alice", 0)?;
    it.leave(Change::Move).await?;
    sleep(15 * SECOND).await;
    it.network.heal();
    assert_eq!(Ref::broken(&diary).await.lost().total(), 1);
    let carol = it.node(1).peer("carol").await?;
    assert_eq!(carol.load::<Diary>("diary").await?.lines().await?, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_crash_breaks_it_and_so_does_a_stop_with_no_successor() -> Result<()> {
    for is_crash in [true, false] {
        let mut it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        match is_crash {
            true => it.crash(0),
            false => assert!(it.node(0).close().await.is_empty()),
        }
        assert!(Ref::broken(&diary).await.is_broken());
        eventually("a keeper serves", async || it.server().is_some_and(|it| it > 0)).await;
        assert!(diary.lines().await.unwrap_err().is_broken());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_behind_a_gate_that_no_pass_can_name_breaks() -> Result<()> {
    let it = Ring::start().await?;
    let carol = it.node(0).peer("carol").await?;
    let (lent, _revoker) = Ref::revocable(&carol.load::<Diary>("diary").await?)?;
    let diary = give(&carol, &lent, &it.alice).await?;
    it.leave(Change::Drain).await?;
    assert!(Ref::broken(&diary).await.is_broken());
    Ok(())
}
