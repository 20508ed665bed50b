//! A crash, a cut line or a restore at each step of a move.

mod forks;
pub(in crate::durable) mod placing;
mod retiring;
mod seeds;
mod upgrading;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Step::{self, *};
use super::{Attempt, rows};
use crate::durable::leadership::group::Tenant;
use crate::durable::records;
use crate::testing::Network;
use crate::{Contact, ErrorKind, Fleet, Node, Peer, PublicKey, Result, SecretKey, Table, Ticket};

const STEPS: [Step; 10] =
    [Offered, Copied, Cut, TailSent, ReadySaved, ReadyHeard, Evicted, GoneQueued, GoneSaved, HomeSaved];

/// Dropping it lets a move go on.
type Halt = oneshot::Sender<()>;

static STAGED: Mutex<BTreeMap<PublicKey, (Step, oneshot::Sender<Halt>)>> = Mutex::new(BTreeMap::new());

impl Attempt {
    pub(super) async fn reach(self, step: Step) {
        let staged = STAGED.lock().extract_if(self.tenant..=self.tenant, |_, it| it.0 == step).next();
        if let Some((_, (_, reached))) = staged {
            let (halt, released) = oneshot::channel();
            drop((reached.send(halt), released.await));
        }
    }
}

#[derive(Default, crate::Data)]
struct Diary(Table<u64, u8>);

#[crate::object]
impl Diary {
    pub fn write(&mut self, line: u64) {
        self.0.insert(line, 0);
    }

    pub fn lines(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }
}

const SOURCE: usize = 0;
const DESTINATION: usize = 1;

/// Three nodes with no keepers. Carol starts on the first.
struct Scene {
    network: Network,
    sites: [(SecretKey, TempDir); 3],
    nodes: Mutex<[Option<Node>; 3]>,
    fleet: Mutex<Fleet>,
    alice: Peer,
    ticket: Option<Ticket>,
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(90), waiting).await.unwrap_or_else(|_| panic!("never: {what}"));
}

impl Scene {
    async fn new() -> Result<Self> {
        let sites = [(); 3].map(|()| (crate::node::random_key(), TempDir::new().unwrap()));
        let network = Network::new();
        let contact = |(key, _): &(SecretKey, _)| Contact { key: key.public(), hints: Vec::new() };
        let fleet = Mutex::new(Fleet { seeds: sites.iter().map(contact).collect(), nodes: Vec::new() });
        let mut it = Self {
            alice: network.peer().await,
            network,
            sites,
            fleet,
            nodes: Mutex::default(),
            ticket: None,
        };
        join_all((0..3).map(|index| it.start(index))).await;
        let carol = it.node(SOURCE).peer("carol").await?;
        carol.create("diary", Diary::default()).await?;
        it.ticket = Some(it.mint().await?);
        Ok(it)
    }

    async fn mint(&self) -> Result<Ticket> {
        Ok(self.node(SOURCE).peer("carol").await?.mint::<Diary>("diary").outright().await?.into_ticket())
    }

    async fn start(&self, index: usize) {
        let fleet = self.fleet.lock().clone();
        let (key, folder) = &self.sites[index];
        let builder = Node::builder().key(key.clone()).data_dir(folder.path().join("data"));
        let node = self.network.node(builder.fleet(fleet).saved::<Diary>()).await.unwrap();
        self.nodes.lock()[index] = Some(node);
        self.network.heal();
    }

    fn node(&self, index: usize) -> Node {
        self.nodes.lock()[index].clone().unwrap()
    }

    fn crash(&self, index: usize) {
        let node = self.nodes.lock()[index].take().unwrap();
        self.network.isolate(&node);
    }

    async fn back_up(&self, index: usize) -> Result<()> {
        self.node(index).backup(self.sites[index].1.path().join("backup")).await
    }

    async fn restore(&self, index: usize) -> Result<()> {
        let folder = self.sites[index].1.path();
        self.crash(index);
        std::fs::remove_dir_all(folder.join("data")).unwrap();
        crate::restore_backup(folder.join("backup"), folder.join("data"), crate::Purpose::Live)?;
        self.start(index).await;
        Ok(())
    }

    async fn send(&self, from: usize, to: usize) -> Result<()> {
        self.node(from).move_peer(&self.node(from).peer("carol").await?, self.node(to).key()).await
    }

    /// Returns once the move has got to that step.
    async fn move_until(&self, step: Step) -> Result<(Halt, tokio::task::JoinHandle<Result<()>>)> {
        let (source, (reached, halted)) = (self.node(SOURCE), oneshot::channel());
        let carol = Tenant::of(&source.peer("carol").await?)?;
        STAGED.lock().insert(carol.key, (step, reached));
        let moving = super::move_tenant(source.durable().groups.clone(), carol, self.node(DESTINATION).key());
        let moving = tokio::spawn(moving);
        Ok((halted.await.unwrap(), moving))
    }

    fn homes(&self) -> Vec<usize> {
        let hosts = |node: &Node| node.hosted_peers().iter().any(|peer| peer.name() == Some("carol"));
        // Backwards, so that a move between two looks is not taken for two homes.
        (0..3).rev().filter(|&index| self.nodes.lock()[index].as_ref().is_some_and(hosts)).collect()
    }

    async fn settled_home(&self) -> usize {
        let is_settled =
            |index| self.node(index).ledger_status().iter().all(|it| it.is_serving && it.arriving.is_empty());
        eventually("the move is settled", async || (0..3).all(is_settled) && !self.homes().is_empty()).await;
        let [home] = self.homes()[..] else { panic!("Carol has the homes {:?}", self.homes()) };
        home
    }

    async fn write(&self, line: u64) -> Result<()> {
        self.alice.open::<Diary>(self.ticket.as_ref().unwrap()).write(line).await
    }

    async fn lines(&self) -> Result<Vec<u64>> {
        self.network.peer().await.open::<Diary>(self.ticket.as_ref().unwrap()).lines().await
    }

    async fn has_records(&self, index: usize) -> bool {
        let term = self.node(index).durable().own.serving().await.unwrap();
        let carol = self.ticket.as_ref().unwrap().host();
        let mut prefixes = records::belongings(&carol).into_iter().chain(rows::trash_marks(&carol));
        prefixes.any(|prefix| term.has_any(prefix).unwrap())
    }
}

/// With no node to crash, the line between the two is cut until the move has ended.
async fn fault_at(step: Step, crashing: &[usize]) -> Result<()> {
    let it = Scene::new().await?;
    let (revoked, carol, confirmed) =
        (it.mint().await?, it.node(SOURCE).peer("carol").await?, Mutex::new(Vec::new()));
    let writing = async {
        for line in 0.. {
            if it.write(line).await.is_ok() {
                confirmed.lock().push(line);
            }
            assert!(it.homes().len() < 2, "two homes after {step:?}");
            sleep(Duration::from_millis(5)).await;
        }
    };
    let faulting = async {
        eventually("a write", async || !confirmed.lock().is_empty()).await;
        let is_served = matches!(step, Offered | Copied);
        assert!(is_served || carol.revoke(revoked.grant_id()).await?);
        let (halt, moving) = it.move_until(step).await?;
        assert!(!is_served || carol.revoke(revoked.grant_id()).await?);
        it.network.cut(&it.node(SOURCE), &it.node(DESTINATION));
        crashing.iter().for_each(|&index| it.crash(index));
        drop(halt);
        let outcome = moving.await.unwrap().map_err(|error| error.kind());
        join_all(crashing.iter().map(|&index| it.start(index))).await;
        it.network.heal();

        let home = it.settled_home().await;
        match step {
            Offered | Copied | Cut | TailSent | ReadySaved => assert_eq!(home, SOURCE, "{step:?}"),
            ReadyHeard | Evicted => assert_eq!(home == SOURCE, crashing.contains(&SOURCE), "{step:?}"),
            GoneQueued => {}
            GoneSaved | HomeSaved => assert_eq!(home, DESTINATION, "{step:?}"),
            ForceAllowed => unreachable!("no move has that step"),
        }
        assert!(outcome.is_err_and(|kind| home == SOURCE || kind == ErrorKind::OutcomeUnknown), "{step:?}");
        let count = confirmed.lock().len();
        eventually("writes go on", async || confirmed.lock().len() > count).await;
        Result::<_>::Ok(home)
    };
    let home = tokio::select! { home = faulting => home?, () = writing => unreachable!() };
    eventually("the other copy is swept", async || !it.has_records(1 - home).await).await;
    // And it can be moved from there.
    for to in [None, Some(it.node(1 - home).key())] {
        if let Some(to) = to {
            it.node(home).move_peer(&it.node(home).peer("carol").await?, to).await?;
        }
        let lines = it.lines().await?;
        assert!(confirmed.lock().iter().all(|line| lines.contains(line)), "a write was lost after {step:?}");
        assert_eq!(it.alice.open::<Diary>(&revoked).await.unwrap_err().kind(), ErrorKind::Refused);
    }
    Ok(())
}

async fn fault_at_each_step(crashing: &[usize]) {
    for (step, outcome) in STEPS.iter().zip(join_all(STEPS.map(|step| fault_at(step, crashing))).await) {
        outcome.unwrap_or_else(|error| panic!("after {step:?}: {error}"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crash_of_the_source_at_any_step_leaves_one_home() {
    fault_at_each_step(&[SOURCE]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crash_of_the_destination_at_any_step_leaves_one_home() {
    fault_at_each_step(&[DESTINATION]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crash_of_both_at_any_step_leaves_one_home() {
    fault_at_each_step(&[SOURCE, DESTINATION]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_cut_line_at_any_step_leaves_one_home() {
    fault_at_each_step(&[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_confirmed_between_the_cut_and_the_new_home() -> Result<()> {
    let it = Scene::new().await?;
    let (carol, ticket) = (it.node(SOURCE).peer("carol").await?, it.mint().await?);
    let (halt, moving) = it.move_until(TailSent).await?;
    assert!(carol.revoke(ticket.grant_id()).await.unwrap_err().is_broken());
    assert!(it.mint().await.unwrap_err().is_broken());
    assert!(carol.create("other", Diary::default()).await.unwrap_err().is_broken());
    drop(halt);
    moving.await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_ledger_gives_up_a_tenant_that_has_moved_on_and_waits_to_hear_that() -> Result<()> {
    let it = Scene::new().await?;
    it.back_up(SOURCE).await?;
    let (halt, moving) = it.move_until(ReadyHeard).await?;
    it.back_up(DESTINATION).await?;
    drop(halt);
    moving.await.unwrap()?;
    let second = it.node(DESTINATION);
    second.move_peer(&second.peer("carol").await?, it.node(2).key()).await?;
    drop(second);
    it.write(7).await?;

    // Its copy is ready, and its source would still say that the tenant has gone there.
    it.restore(DESTINATION).await?;
    assert_eq!(it.settled_home().await, 2);

    it.crash(2);
    it.restore(DESTINATION).await?;
    it.restore(SOURCE).await?;
    let silent = it.sites[2].0.public().to_string();
    for index in [SOURCE, DESTINATION] {
        eventually("it waits", async || it.node(index).ledger_status()[0].phase.contains(&silent)).await;
    }
    assert!(it.homes().is_empty());
    it.start(2).await;
    assert_eq!((it.settled_home().await, it.lines().await?), (2, vec![7]));
    assert_eq!(it.node(SOURCE).peer("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_copy_is_kept_for_a_force_if_its_last_home_has_lost_the_tenant() -> Result<()> {
    for holder in [SOURCE, DESTINATION] {
        let (it, other) = (Scene::new().await?, 1 - holder);
        it.write(7).await?;
        it.settled_home().await;
        try_join_all([SOURCE, 2].map(|index| it.back_up(index))).await?;
        let (halt, moving) = it.move_until(ReadyHeard).await?;
        it.back_up(DESTINATION).await?;
        drop(halt);
        moving.await.unwrap()?;
        if other == SOURCE {
            it.send(DESTINATION, SOURCE).await?;
        }
        it.send(other, 2).await?;
        it.restore(2).await?;
        it.restore(holder).await?;

        let node = it.node(holder);
        assert!(node.peers().await?.is_empty() && it.node(2).peers().await?.is_empty());
        assert!(node.force_arrival("carol").await?);
        assert_eq!(node.reopen_grants().await?, 1);
        assert_eq!((it.settled_home().await, it.lines().await?), (holder, vec![7]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_word_from_before_a_restore_makes_no_second_home() -> Result<()> {
    let it = Scene::new().await?;
    it.back_up(SOURCE).await?;
    let _halted = it.move_until(GoneSaved).await?;
    let own = it.node(DESTINATION).durable().own.clone();
    it.network.isolate(&it.node(SOURCE));
    // The destination asks each second, so it may have heard already.
    let attempt = own.serving().await?.ready_copies()?.pop().map(|copy| copy.attempt);
    it.restore(SOURCE).await?;
    it.node(SOURCE).peers().await?;
    if let Some(attempt) = attempt {
        super::take_word(&own, attempt, Some(rows::Gone { lent: None, stay: None })).await?;
    }
    if it.homes() == [SOURCE] {
        it.drop_kept_copy(DESTINATION).await?;
    }
    it.settled_home().await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_goes_on_without_a_silent_node() -> Result<()> {
    let it = Scene::new().await?;
    it.back_up(SOURCE).await?;
    it.crash(2);
    it.restore(SOURCE).await?;
    let source = it.node(SOURCE);
    eventually("it waits", async || source.ledger_status()[0].phase.starts_with("restored")).await;
    source.force_ledger(source.key()).await?;
    assert_eq!(source.reopen_grants().await?, 1);
    it.write(1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_whose_source_has_lost_the_tenant_is_kept_and_can_be_forced_with_its_grants_closed()
-> Result<()> {
    let it = Scene::new().await?;
    it.write(7).await?;
    let _halted = it.move_until(ReadyHeard).await?;
    it.crash(SOURCE);
    std::fs::remove_dir_all(it.sites[SOURCE].1.path().join("data")).unwrap();
    std::fs::remove_file(it.sites[SOURCE].1.path().join("data.witness")).unwrap();
    it.start(SOURCE).await;
    let (source, destination) = (it.node(SOURCE), it.node(DESTINATION));
    assert!(source.peers().await?.is_empty());
    let copy = destination.durable().own.serving().await?.ready_copies()?.pop().unwrap();
    assert!(super::outcome(&source.durable().groups, source.key(), copy.attempt, 1).is_err());

    assert_eq!(destination.peer("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
    assert!(destination.force_arrival("carol").await?);
    assert_eq!(it.lines().await.unwrap_err().kind(), ErrorKind::Refused);
    assert_eq!(destination.peer("carol").await?.reopen_all().await?, 1);
    assert_eq!(it.lines().await?, [7]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_does_not_pass_a_revocation_while_a_gate_of_an_earlier_stay_is_held() -> Result<()> {
    let it = Scene::new().await?;
    let tickets = try_join_all((0..20).map(|_| it.mint())).await?;
    let holder = it.node(SOURCE).transient_peer();
    let _held = try_join_all(tickets.iter().map(async |ticket| holder.open::<Diary>(ticket).await)).await?;
    it.send(SOURCE, DESTINATION).await?;
    it.send(DESTINATION, SOURCE).await?;
    let carol = Tenant::of(&it.node(SOURCE).peer("carol").await?)?;
    let term = carol.serving().await?;
    for ticket in &tickets {
        // The open comes while the deletion waits for the disk.
        let (revoked, opened) = tokio::join!(biased; carol.revoke_one(&term, ticket.grant_id()), carol.open(&term, ticket.secret()));
        assert!(revoked?);
        assert_eq!(opened.err().map(|error| error.kind()), Some(ErrorKind::Refused));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_tenant_reopens_a_grant_that_was_in_use_when_it_was_removed() -> Result<()> {
    let it = Scene::new().await?;
    // A restore is refused until every ledger of the fleet is served.
    for node in 0..3 {
        it.node(node).peers().await?;
    }
    let home = it.node(SOURCE);
    let held = home.transient_peer().open::<Diary>(it.ticket.as_ref().unwrap()).await?;
    held.write(7).await?;
    let backup = home.peer("carol").await?.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    assert!(home.remove_peer("carol").await?);
    assert_eq!(home.restore_peer().append(&backup).await?.finish().await?.reopen_all().await?, 1);
    assert_eq!(it.lines().await?, [7]);
    held.write(8).await.unwrap_err();
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_whose_term_ends_after_its_commit_does_not_say_that_it_did_nothing() -> Result<()> {
    let it = Scene::new().await?;
    it.settled_home().await;
    let (home, (reached, halted)) = (it.node(SOURCE), oneshot::channel());
    let backup = home.peer("carol").await?.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    assert!(home.remove_peer("carol").await?);
    STAGED.lock().insert(it.ticket.as_ref().unwrap().host(), (HomeSaved, reached));
    let restoring = tokio::spawn(home.restore_peer().append(&backup).await?.finish());
    let halt = halted.await.unwrap();
    home.durable().own.stop_serving();
    drop(halt);
    assert_eq!(restoring.await.unwrap().unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_counts_a_tenants_rollback_as_no_restore_of_its_ledger() -> Result<()> {
    let it = Scene::new().await?;
    it.settled_home().await;
    let home = it.node(SOURCE);
    let backup = home.peer("carol").await?.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    assert!(home.remove_peer("carol").await?);
    home.restore_peer().append(&backup).await?.finish().await?.reopen_all().await?;
    let term = home.durable().own.serving().await?;
    term.write(crate::durable::recovery::salvage::settle_ranges(&term, Vec::new()).await?)?.await?;
    drop((home, term));
    it.back_up(SOURCE).await?;
    it.restore(SOURCE).await?;
    assert_eq!(it.node(SOURCE).reopen_grants().await?, 1);
    it.write(7).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_ledger_keeps_a_tenant_that_has_left_it_and_come_back_since() -> Result<()> {
    let it = Scene::new().await?;
    it.write(7).await?;
    it.back_up(SOURCE).await?;
    it.send(SOURCE, DESTINATION).await?;
    it.back_up(DESTINATION).await?;
    it.send(DESTINATION, SOURCE).await?;
    it.restore(SOURCE).await?;
    assert_eq!(it.node(SOURCE).reopen_grants().await?, 1);
    assert_eq!(it.lines().await?, [7]);
    it.restore(DESTINATION).await?;
    it.drop_kept_copy(DESTINATION).await?;
    assert_eq!(it.settled_home().await, SOURCE);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_ledger_forgets_the_removal_of_a_tenant_that_lives_elsewhere() -> Result<()> {
    let it = Scene::new().await?;
    it.write(7).await?;
    it.settled_home().await;
    let backup = it.node(SOURCE).peer("carol").await?.begin_backup().await?;
    let backup = backup.collect::<Result<Vec<_>>>()?.concat();
    assert!(it.node(SOURCE).remove_peer("carol").await?);
    it.back_up(SOURCE).await?;
    it.node(SOURCE).restore_peer().append(&backup).await?.finish().await?.reopen_all().await?;
    it.send(SOURCE, DESTINATION).await?;
    it.restore(SOURCE).await?;
    assert_eq!((it.settled_home().await, it.lines().await?), (DESTINATION, vec![7]));
    it.send(DESTINATION, SOURCE).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_makes_no_second_home_and_drops_a_copy_whose_tenant_has_gone_elsewhere() -> Result<()> {
    let it = Scene::new().await?;
    let (halt, moving) = it.move_until(ReadySaved).await?;
    it.network.cut(&it.node(SOURCE), &it.node(DESTINATION));
    drop(halt);
    moving.await.unwrap().unwrap_err();
    it.send(SOURCE, 2).await?;
    it.crash(SOURCE);

    let destination = it.node(DESTINATION);
    assert_eq!(destination.ledger_status()[0].arriving, ["carol"]);
    assert_eq!(destination.force_arrival("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(it.homes(), [2]);
    assert!(destination.ledger_status()[0].arriving.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_waits_for_every_node_but_its_source() -> Result<()> {
    let it = Scene::new().await?;
    let (halt, moving) = it.move_until(ReadySaved).await?;
    it.network.cut(&it.node(SOURCE), &it.node(DESTINATION));
    drop(halt);
    moving.await.unwrap().unwrap_err();
    it.send(SOURCE, 2).await?;
    it.crash(SOURCE);
    it.crash(2);

    let refusal = it.node(DESTINATION).force_arrival("carol").await.unwrap_err();
    assert!(refusal.message().contains(&it.sites[2].0.public().to_string()), "{refusal}");
    assert!(it.homes().is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_copies_that_are_forced_at_once_make_one_home() -> Result<()> {
    let it = Scene::new().await?;
    it.settled_home().await;
    try_join_all([SOURCE, 2].map(|index| it.back_up(index))).await?;
    it.send(SOURCE, DESTINATION).await?;
    it.back_up(DESTINATION).await?;
    it.send(DESTINATION, 2).await?;
    for index in [2, SOURCE, DESTINATION] {
        it.restore(index).await?;
        it.node(index).peers().await?;
    }

    let (first, (reached, halted)) = (it.node(SOURCE), oneshot::channel());
    STAGED.lock().insert(it.ticket.as_ref().unwrap().host(), (ForceAllowed, reached));
    let forcing = tokio::spawn(async move { first.force_arrival("carol").await });
    let halt = halted.await.unwrap();
    assert_eq!(it.node(DESTINATION).force_arrival("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
    drop(halt);
    assert!(forcing.await.unwrap()?);
    it.node(DESTINATION).force_arrival("carol").await.unwrap_err();
    assert_eq!(it.settled_home().await, SOURCE);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_force_leaves_a_move_alone_whose_source_has_yet_to_decide() -> Result<()> {
    let it = Scene::new().await?;
    let (halt, moving) = it.move_until(ReadyHeard).await?;
    assert_eq!(it.node(DESTINATION).force_arrival("carol").await.unwrap_err().kind(), ErrorKind::Invalid);
    drop(halt);
    moving.await.unwrap()?;
    assert_eq!(it.settled_home().await, DESTINATION);
    it.write(7).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_whose_move_is_called_off_after_its_cut_reads_no_record_that_is_about_to_change()
-> Result<()> {
    let it = Scene::new().await?;
    let carol = Tenant::of(&it.node(SOURCE).peer("carol").await?)?;
    let (halt, moving) = it.move_until(TailSent).await?;
    it.node(DESTINATION).peer("carol").await?;
    // Her last write is behind a long queue, as on a slow disk.
    let (ledgers, key) = (carol.group.serving().await?, [carol.space.all(), b"last"].concat());
    let batch = |key: &[u8], bytes| {
        let mut batch = grano_ledger::Batch::new();
        batch.put(key, &vec![0; bytes]);
        batch
    };
    let batches = Vec::from_iter((0..16).map(|_| batch(b"~", 4 << 20)).chain([batch(&key, 0)]));
    let _commits = Vec::from_iter(batches.into_iter().map(|batch| ledgers.write_regardless(batch).unwrap()));
    drop(halt);
    assert!(moving.await.unwrap().unwrap_err().message().contains("has a peer named"));
    assert_eq!(carol.serving().await?.read(&key)?, Some(()));
    it.write(7).await
}

/// Its method lasts until the sender is dropped.
struct Chore(tokio::sync::watch::Receiver<()>);

#[crate::object]
impl Chore {
    pub async fn work(&mut self) {
        _ = self.0.changed().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_saved_while_a_cut_waits_is_copied_before_it() -> Result<()> {
    let (it, (unfinished, end)) = (Scene::new().await?, tokio::sync::watch::channel(()));
    let carol = it.node(SOURCE).peer("carol").await?;
    let chore = crate::testing::give(&carol, &carol.host(Chore(end)), &it.alice).await?;
    (0..2).for_each(|_| drop(chore.work()));
    it.write(7).await?;
    let (halt, moving) = it.move_until(Copied).await?;
    let late = it.mint().await?;
    drop(halt);
    let (copy, tenant) = (it.node(DESTINATION).durable().own.serving().await?, Tenant::of(&carol)?);
    eventually("it is copied", async || copy.has_any(tenant.space.grant(late.grant_id())).unwrap()).await;
    assert!(!tenant.leased()?.is_sealed());
    drop(unfinished);
    moving.await.unwrap()
}
