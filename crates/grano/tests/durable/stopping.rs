//! A node that stops in good order delivers what it has accepted, and keeps no change whose messages it drops.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Config, Node, NodeBuilder, Peer, Promise, Ref, Reply, Result, This, Ticket, Trace};
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Progress, Tenure, Time};

use crate::objects::eventually;
use crate::objects::stay_busy;
use crate::sites::Site;

#[derive(Default, grano::Data, Trace)]
pub struct Account {
    paid: u32,
    payee: grano::UntilRestart<Option<Ref<Wallet>>>,
}

#[grano::object]
impl Account {
    pub fn set_payee(&mut self, payee: Ref<Wallet>) {
        self.payee.0 = Some(payee);
    }

    pub fn pay(&mut self, bytes: usize) -> Result<()> {
        self.payee.as_ref().expect("a payee").oneway().credit(Bytes::from(vec![7; bytes]))?;
        self.paid += 1;
        Ok(())
    }

    pub fn paid(&self) -> u32 {
        self.paid
    }

    pub fn tip(&self, wallet: Ref<Wallet>) {
        wallet.oneway().credit(Bytes::new()).expect("it is passed on");
    }

    pub async fn find(_: &This<Self>, wallet: Ref<Wallet>) -> Ref<Wallet> {
        tokio::time::sleep(Duration::from_secs(6)).await;
        wallet
    }

    pub fn payee(&self) -> Option<Ref<Wallet>> {
        self.payee.0.clone()
    }

    pub fn count(&mut self) {
        self.paid += 1;
    }

    pub fn itself(&self) -> Ref<Account> {
        grano::this()
    }

    pub fn itself_in_a_second(&self) -> Promise<Account> {
        let ((promise, resolver), this) = (Promise::pending(), grano::this());
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            resolver.resolve(Ok(this));
        });
        promise
    }

    pub async fn itself_slowly(_: &This<Self>) -> Ref<Account> {
        tokio::time::sleep(Duration::from_secs(10)).await;
        grano::this()
    }

    pub async fn tick(_: &This<Self>) -> Result<()> {
        let (_busy, next) = (stay_busy(), grano::this::<Self>().oneway().tick());
        tokio::time::sleep(Duration::from_millis(100)).await;
        next
    }

    pub async fn pay_often(_: &This<Self>, payee: Ref<Account>, times: u32) -> Result<()> {
        let payee = payee.resolved().await?;
        (0..times).try_for_each(|_| payee.oneway().count_slowly())
    }

    pub async fn count_slowly(this: &This<Self>) -> Result<()> {
        let _busy = stay_busy();
        tokio::time::sleep(Duration::from_millis(20)).await;
        this.update(Self::count).await
    }

    pub fn print(&self) -> Reply<()> {
        Reply::later(async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            Ok(())
        })
    }

    pub async fn ask(_: &This<Self>, other: Ref<Account>, wallet: Ref<Wallet>) -> Result<()> {
        tokio::time::sleep(Duration::from_secs(1)).await;
        other.call_back(grano::this::<Self>()).await?;
        wallet.credit(Bytes::new()).await
    }

    pub async fn call_back(_: &This<Self>, asker: Ref<Account>) -> Result<u32> {
        asker.paid().await
    }

    pub fn poll(&self) -> Reply<()> {
        Reply::later(std::future::pending())
    }
}

#[derive(Clone, Default, Trace)]
pub struct Wallet(#[trace(skip)] Arc<AtomicU32>);

#[grano::object]
impl Wallet {
    pub fn itself(&self) -> Ref<Wallet> {
        grano::this()
    }

    pub async fn credit(&mut self, memo: Bytes) {
        self.0.fetch_add(1, SeqCst);
        if !memo.is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Counts a job at its end, and passes it on at its start.
#[derive(Trace)]
struct Clerk(Wallet, Option<Ref<Clerk>>);

#[grano::object]
impl Clerk {
    pub async fn work(&mut self, seconds: u64) -> Result<()> {
        self.1.iter().try_for_each(|next| next.oneway().work(2))?;
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        self.0.0.fetch_add(1, SeqCst);
        Ok(())
    }
}

/// Has work in flight that no save covers.
#[derive(Trace)]
struct Teller(Wallet);

#[grano::object]
impl Teller {
    pub async fn transfer(&self, account: Ref<Account>) -> Result<()> {
        account.count().await?;
        self.0.0.fetch_add(1, SeqCst);
        tokio::time::sleep(Duration::from_millis(1500)).await;
        account.count().await
    }
}

fn builder(site: &Site) -> NodeBuilder {
    Node::builder().key(site.key()).data_dir(site.data()).saved::<Account>()
}

/// A home and its keepers, with one account.
pub struct Bank {
    pub network: Network,
    pub nodes: Vec<Node>,
    sites: [Site; 3],
    pub ticket: Ticket,
}

impl Bank {
    pub async fn new() -> Result<Self> {
        Self::with_grace(Config::default().grace).await
    }

    pub async fn with_grace(grace: Duration) -> Result<Self> {
        let (network, sites) = (Network::new(), [(); 3].map(|()| Site::new()));
        let nodes = Self::start(&network, &sites, grace).await?;
        let carol = nodes[0].peer("carol").await?;
        carol.create("savings", Account::default()).await?;
        let ticket = carol.mint::<Account>("savings").first_contact().outright().await?.into_ticket();
        let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
        eventually("the members are in step", async || nodes.iter().all(is_in_step)).await;
        Ok(Self { network, nodes, sites, ticket })
    }

    async fn start(network: &Network, sites: &[Site; 3], grace: Duration) -> Result<Vec<Node>> {
        let mut nodes = Vec::new();
        for (index, site) in sites.iter().enumerate() {
            let builder = match index {
                0 => builder(site).keepers(sites[1..].iter().map(Site::contact)),
                _ => builder(site).keeps_for([sites[0].contact()]),
            };
            nodes.push(network.node(builder.grace(grace)).await?);
        }
        Ok(nodes)
    }

    /// Starts nodes that have all stopped.
    pub async fn restart(self) -> Result<Self> {
        Ok(Self { nodes: Self::start(&self.network, &self.sites, Config::default().grace).await?, ..self })
    }

    pub async fn paid(&self) -> Result<u32> {
        self.network.peer().await.open::<Account>(&self.ticket).paid().await
    }
}

#[tokio::test]
async fn sends_on_a_ticket_that_is_still_being_opened_arrive() -> Result<()> {
    let bank = Bank::new().await?;
    for is_drained in [false, true] {
        if is_drained {
            bank.nodes[0].drain().await?;
        }
        for is_piped in [false, true] {
            let (before, client) = (bank.paid().await?, bank.network.node(Node::builder()).await?);
            // So that the search is still under way when the node begins to leave.
            bank.network.isolate(&client);
            let account = client.transient_peer().open::<Account>(&bank.ticket);
            if is_piped { account.itself() } else { account }.oneway().count()?;
            tokio::join!(client.shutdown(), async {
                tokio::time::sleep(Duration::from_millis(200)).await;
                bank.network.heal();
            });
            assert_eq!(bank.paid().await?, before + 1, "drained: {is_drained}, piped: {is_piped}");
        }
    }
    Ok(())
}

/// Stops a node with no keepers while `payer` keeps its account busy.
async fn stop_under_load(is_local: bool) -> Result<()> {
    let (network, site, wallet) = (Network::new(), Site::new(), Wallet::default());
    let node = network.node(builder(&site)).await?;
    let carol = node.peer("carol").await?;
    let payer: Peer = if is_local { node.transient_peer() } else { network.peer().await };
    let account = give(&carol, &carol.create("savings", Account::default()).await?, &payer).await?;
    account.set_payee(payer.host(wallet.clone())).await?;

    let paying = join_all((0..20).map(|_| async { while account.pay(0).await.is_ok() {} }));
    let stopping = async {
        eventually("payments arrive", async || wallet.0.load(SeqCst) > 100).await;
        node.shutdown().await;
    };
    tokio::join!(paying, stopping);

    let node = network.node(builder(&site)).await?;
    let paid = node.peer("carol").await?.load::<Account>("savings").await?.paid().await?;
    assert_eq!(wallet.0.load(SeqCst), paid);
    Ok(())
}

#[tokio::test]
async fn every_change_that_is_saved_has_its_message_delivered() -> Result<()> {
    stop_under_load(false).await?;
    stop_under_load(true).await
}

#[tokio::test]
async fn a_keeper_delivers_what_it_has_accepted_for_a_peer_that_it_had_taken_over() -> Result<()> {
    let (bank, wallet) = (Bank::new().await?, Wallet::default());
    bank.nodes[0].drain().await?;
    let alice = bank.network.peer().await;
    let account = alice.open::<Account>(&bank.ticket).await?;
    account.set_payee(alice.host(wallet.clone())).await?;
    // More than the wallet has room for, so that most of them are still at the keeper.
    for paid in join_all((0..200).map(|_| account.pay(16 << 10))).await {
        paid?;
    }
    let keeper = bank.nodes[1..].iter().find(|node| !node.hosted_peers().is_empty()).expect("one serves");
    keeper.shutdown().await;
    assert_eq!(wallet.0.load(SeqCst), 200);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_or_an_object_that_keeps_itself_busy_is_given_four_seconds() -> Result<()> {
    for is_busy in [false, true] {
        let network = Network::new();
        let carol = network.peer().await;
        let account = carol.host(Account::default());
        let _answer = if is_busy { account.tick() } else { account.poll() };
        let (began, mut stop) = (tokio::time::Instant::now(), carol.raw().vat().begin_stop());
        eventually("the work is over", async || stop.poll() == Progress::Done).await;
        assert_eq!(began.elapsed().as_secs(), 4);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_long_backlog_within_the_node_is_worked_off() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let node = network.node(Node::builder()).await?;
    let slow = node.transient_peer().host(wallet.clone());
    (0..2000).try_for_each(|_| slow.oneway().credit(Bytes::from_static(b"memo")))?;
    node.shutdown().await;
    assert_eq!(wallet.0.load(SeqCst), 2000);
    Ok(())
}

#[test]
fn a_folder_opens_again_once_its_node_and_runtime_have_been_dropped() {
    let site = Site::new();
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { builder(&site).threads(2).start().await?.peer("carol").await })
    };
    let (stale, began) = (run().unwrap(), Instant::now());
    // Dropping a node waits a second at most, which a slow disk may outlast.
    let again =
        std::iter::repeat_with(run).find(|it| it.is_ok() || began.elapsed() > Duration::from_secs(30));
    assert_eq!(again.unwrap().map(|peer| peer.key()), Ok(stale.key()));
}

#[tokio::test]
async fn a_send_on_the_result_of_a_call_that_waits_on_a_promise_arrives() -> Result<()> {
    let network = Network::new();
    let (client, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let own = carol.host(Account::default());
    let account = give(&carol, &own, &client.transient_peer()).await?;
    account.itself_in_a_second().await?.itself().itself().oneway().count()?;
    client.shutdown().await;
    assert_eq!(own.paid().await?, 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_last_of_a_backlog_ends_and_so_does_what_it_passes_on() -> Result<()> {
    let (network, done) = (Network::new(), Wallet::default());
    let node = network.node(Node::builder()).await?;
    let carol = node.transient_peer();
    let first = carol.host(Clerk(done.clone(), Some(carol.host(Clerk(done.clone(), None)))));
    [15, 1, 1].into_iter().try_for_each(|seconds| first.oneway().work(seconds))?;
    node.shutdown().await;
    assert_eq!(done.0.load(SeqCst), 6);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_send_on_the_result_of_a_slow_call_within_the_node_arrives() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let node = network.node(Node::builder()).await?;
    let carol = node.transient_peer();
    carol.host(Account::default()).itself_slowly().oneway().tip(carol.host(wallet.clone()))?;
    node.shutdown().await;
    assert_eq!(wallet.0.load(SeqCst), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_send_arrives_on_another_nodes_answer_that_names_an_object_of_this_node() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let alice = node.transient_peer();
    let directory = give(&carol, &carol.host(Account::default()), &alice).await?;
    directory.find(alice.host(wallet.clone())).oneway().credit(Bytes::new())?;
    node.shutdown().await;
    assert_eq!(wallet.0.load(SeqCst), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_ends_and_so_does_a_job_that_needs_a_call_back() -> Result<()> {
    for is_late in [true, false] {
        let (network, wallet) = (Network::new(), Wallet::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let carol = node.transient_peer();
        let account = give(&carol, &carol.host(Account::default()), &alice).await?;
        let job = if is_late {
            account.print()
        } else {
            account.ask(alice.host(Account::default()), alice.host(wallet))
        };
        account.paid().await?;
        node.shutdown().await;
        assert_eq!(job.await, Ok(()), "late: {is_late}");
    }
    Ok(())
}

#[tokio::test]
async fn a_keeper_that_hands_a_peer_back_delivers_what_it_had_sent() -> Result<()> {
    let (bank, wallet) = (Bank::new().await?, Wallet::default());
    bank.nodes[0].drain().await?;
    let alice = bank.network.peer().await;
    let account = alice.open::<Account>(&bank.ticket).await?;
    let payee = alice.host(wallet.clone());
    account.set_payee(&payee).await?;
    // Some wait at the wallet and the rest at the keeper, until the peer has left that.
    let closed = grano_vat::untyped::AsCap::as_cap(&payee).pause();
    for paid in join_all((0..200).map(|_| account.pay(16 << 10))).await {
        paid?;
    }
    bank.nodes[0].undrain();
    let has_left = async || bank.nodes[1..].iter().all(|node| node.hosted_peers().is_empty());
    eventually("the keeper has handed back", has_left).await;
    assert_eq!(bank.paid().await?, 200);
    // It may even come back meanwhile.
    eventually("a keeper serves again", async || bank.nodes[0].drain().await.is_ok()).await;
    assert_eq!(bank.paid().await?, 200);
    drop(closed);
    eventually("every payment arrives", async || wallet.0.load(SeqCst) == 200).await;
    eventually("the old session ends", async || alice.open::<Account>(&bank.ticket).paid().await == Ok(200))
        .await;
    Ok(())
}

#[tokio::test]
async fn a_move_either_way_first_works_off_the_messages_between_saved_objects() -> Result<()> {
    let bank = Bank::new().await?;
    let carol = bank.nodes[0].peer("carol").await?;
    carol.create("payer", Account::default()).await?;
    let payer = carol.mint::<Account>("payer").first_contact().outright().await?.into_ticket();
    for round in 1..=2 {
        let alice = bank.network.peer().await;
        alice.open::<Account>(&payer).pay_often(alice.open::<Account>(&bank.ticket).await?, 50u32).await?;
        if round == 1 {
            bank.nodes[0].drain().await?;
        } else {
            bank.nodes[0].undrain();
            eventually("the home serves", async || bank.nodes[0].ledger_status()[0].is_serving).await;
        }
        assert_eq!(bank.paid().await?, 50 * round);
    }
    Ok(())
}

#[tokio::test]
async fn a_move_lets_a_method_end_that_another_node_has_called() -> Result<()> {
    let (bank, begun) = (Bank::new().await?, Wallet::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let own = carol.host(Teller(begun.clone()));
    let ticket = carol.mint_for(&own, "teller").first_contact().outright().await?.into_ticket();
    let job = alice.open::<Teller>(&ticket).transfer(alice.open::<Account>(&bank.ticket).await?);
    eventually("the job is half done", async || begun.0.load(SeqCst) == 1).await;
    bank.nodes[0].drain().await?;
    assert_eq!((job.await, bank.paid().await?), (Ok(()), 2));
    Ok(())
}

#[tokio::test]
async fn a_stop_or_a_move_delivers_the_sends_that_wait_elsewhere_behind_a_gate_of_its_ledger() -> Result<()> {
    for is_move in [false, true] {
        let (bank, wallet) = (Bank::new().await?, Wallet::default());
        let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
        alice.open::<Account>(&bank.ticket).set_payee(alice.host(wallet.clone())).await?;
        let (share, dave) =
            (carol.mint::<Account>("savings").outright().await?, bank.nodes[0].transient_peer());
        let payee = dave.open::<Account>(share.ticket()).payee().await?.expect("it is set");
        payee.credit(Bytes::new()).await?;
        (0..100).try_for_each(|_| payee.oneway().credit(Bytes::from_static(b"memo")))?;
        if is_move {
            bank.nodes[0].drain().await?;
        } else {
            bank.nodes[0].shutdown().await;
        }
        assert_eq!(wallet.0.load(SeqCst), 101, "move: {is_move}");
    }
    Ok(())
}

#[tokio::test]
async fn a_move_serves_on_while_another_node_works_off_what_is_behind_its_gate() -> Result<()> {
    let (bank, wallet) = (Bank::new().await?, Wallet::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let (account, slow) = (alice.open::<Account>(&bank.ticket).await?, alice.host(wallet.clone()));
    account.set_payee(&slow).await?;
    let (share, dave) = (carol.mint::<Account>("savings").outright().await?, bank.nodes[0].transient_peer());
    let payee = dave.open::<Account>(share.ticket()).payee().await?.expect("it is set");
    payee.credit(Bytes::new()).await?;
    let closed = slow.as_cap().pause();
    (0..20).try_for_each(|_| payee.oneway().credit(Bytes::new()))?;
    let sent = Cell::new(21);
    // This one reaches its object while the move waits, and must not be lost.
    let (promise, resolver) = Promise::<Account>::pending();
    promise.oneway().count()?;
    let own = carol.load::<Account>("savings").await?;
    let resolving = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        resolver.resolve(Ok(own));
        Ok(())
    };
    let meanwhile = async {
        // The sender is refused once its gate is shut.
        while payee.oneway().credit(Bytes::new()).inspect(|()| sent.set(sent.get() + 1)).is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        account.count().await.inspect(|()| drop(closed))
    };
    tokio::try_join!(bank.nodes[0].drain(), meanwhile, resolving)?;
    assert_eq!((wallet.0.load(SeqCst), bank.paid().await?), (sent.get(), 2));
    Ok(())
}

#[tokio::test]
async fn a_move_does_not_wait_for_the_calls_that_keep_such_a_node_busy() -> Result<()> {
    let (bank, done) = (Bank::new().await?, Wallet::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    alice.open::<Account>(&bank.ticket).set_payee(alice.host(done.clone())).await?;
    let (share, dave) = (carol.mint::<Account>("savings").outright().await?, bank.nodes[0].transient_peer());
    let payee = dave.open::<Account>(share.ticket()).payee().await?.expect("it is set");
    let busy = give(&alice, &alice.host(Account::default()), &dave).await?;
    payee.credit(Bytes::new()).await?;
    payee.oneway().credit(Bytes::new())?;
    let calling = join_all((0..16).map(async |_| while busy.count_slowly().await.is_ok() {}));
    tokio::select! {
        _ = calling => panic!("the calls were refused"),
        drained = tokio::time::timeout(Duration::from_secs(60), bank.nodes[0].drain()) => drained.expect("it moves")?,
    }
    assert_eq!(done.0.load(SeqCst), 2);
    Ok(())
}

/// A peer whose objects end with a tenure, and a function that lets them finish their work as a move does.
pub fn guest_of(node: &Node) -> (Peer, impl AsyncFn()) {
    let (peer, tenure) = (node.transient_peer(), Tenure::new());
    tenure.extend(Time(u64::MAX / 2));
    peer.raw().keep_for(tenure.clone());
    let raw = peer.raw().clone();
    (peer, async move || {
        let begin = || raw.vat().begin_move(tenure.clone(), std::slice::from_ref(&raw));
        let mut drain = begin();
        while drain.poll() != Progress::Done {
            if drain.poll() == Progress::GaveUp && drain.behind().is_empty() {
                let earlier = std::mem::replace(&mut drain, begin());
                drain.follow(&earlier);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_a_send_that_is_held_for_another_ledgers_save() -> Result<()> {
    for seconds in [5, 11, 100] {
        let (network, wallet) = (Network::new(), Wallet::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let ((guest, finish_work), resident) = (guest_of(&node), node.transient_peer());
        let payee = give(&guest, &guest.host(wallet.clone()), &resident).await?;
        let account = give(&guest, &guest.host(Account::default()), &alice).await?;
        let (sent, output) = grano_vat::turn::hold_output(|| payee.oneway().credit(Bytes::new()));
        sent?;
        tokio::join!(finish_work(), async {
            let call = account.count();
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            assert_eq!(call.now_or_never(), Some(Ok(())), "it serves meanwhile");
            output.release(resident.raw());
        });
        assert_eq!(wallet.0.load(SeqCst), 1, "{seconds} s");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_works_off_a_backlog_of_minutes_and_what_that_passes_on() -> Result<()> {
    for stages in [1, 2] {
        let (network, done) = (Network::new(), Wallet::default());
        let node = network.node(Node::builder()).await?;
        let (guest, finish_work) = guest_of(&node);
        let second = (stages == 2).then(|| guest.host(Clerk(done.clone(), None)));
        let first = guest.host(Clerk(done.clone(), second));
        (0..70).try_for_each(|_| first.oneway().work(1))?;
        finish_work().await;
        assert_eq!(done.0.load(SeqCst), 70 * stages);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_gives_up_on_messages_that_go_round_in_a_circle() -> Result<()> {
    let network = Network::new();
    // A circle is ended in the last tenth of this.
    let node = network.node(Node::builder().grace(Duration::from_secs(56))).await?;
    let (guest, finish_work) = guest_of(&node);
    guest.host(Player).oneway().serve(guest.host(Player))?;
    let began = tokio::time::Instant::now();
    finish_work().await;
    assert!((50..55).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    Ok(())
}

struct Player;

#[grano::object]
impl Player {
    pub async fn serve(&mut self, other: Ref<Player>) -> Result<()> {
        other.oneway().serve(grano::this::<Self>())?;
        tokio::time::sleep(Duration::from_millis(100)).await;
        Ok(())
    }
}

/// Passes a ball on, and counts those that it could not.
#[derive(Trace)]
struct Catcher(Wallet);

#[grano::object]
impl Catcher {
    pub async fn throw(&mut self, other: Ref<Catcher>) {
        if other.oneway().throw(grano::this::<Self>()).is_err() {
            self.0.0.fetch_add(1, SeqCst);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_circle_is_ended_by_a_refusal_and_not_by_a_loss() -> Result<()> {
    for is_move in [false, true] {
        let (network, kept) = (Network::new(), Wallet::default());
        let node = network.node(Node::builder()).await?;
        let (guest, finish_work) = guest_of(&node);
        let [one, other] = [(); 2].map(|()| guest.host(Catcher(kept.clone())));
        (0..3).try_for_each(|_| one.oneway().throw(&other))?;
        if is_move {
            finish_work().await
        } else {
            assert_eq!(node.shutdown().await, []);
        }
        assert_eq!(kept.0.load(SeqCst), 3, "move: {is_move}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_program_that_goes_on_sending_on_promises_does_not_hold_up_a_stop() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let alice = node.transient_peer();
    let directory = give(&carol, &carol.host(Account::default()), &alice).await?;
    let (own, mut sent) = (alice.host(wallet.clone()), 0);
    let sending = async {
        while directory.find(&own).oneway().credit(Bytes::new()).is_ok() {
            sent += 1;
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let began = tokio::time::Instant::now();
    tokio::join!(biased; sending, node.shutdown());
    assert_eq!((wallet.0.load(SeqCst), began.elapsed().as_secs()), (sent, 6));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_object_that_stays_does_not_hold_up_a_move_by_passing_other_nodes_calls_on() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let ((guest, finish_work), resident) = (guest_of(&node), node.transient_peer());
    let payee = give(&guest, &guest.host(wallet.clone()), &resident).await?;
    let account =
        give(&resident, &resident.host(Account { paid: 0, payee: grano::UntilRestart(Some(payee)) }), &alice)
            .await?;
    join_all((0..100).map(|_| account.pay(1))).await;
    let paying = async {
        while account.pay(1).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let began = tokio::time::Instant::now();
    tokio::join!(paying, finish_work());
    assert_eq!(
        (wallet.0.load(SeqCst), began.elapsed() < Duration::from_secs(20)),
        (account.paid().await?, true)
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_saved_call_whose_reply_was_dropped_outlasts_a_long_method() -> Result<()> {
    for is_local in [false, true] {
        let (network, done) = (Network::new(), Wallet::default());
        let node = network.node(Node::builder()).await?;
        let alice = node.transient_peer();
        let carol = if is_local { node.transient_peer() } else { network.peer().await };
        let clerk = give(&carol, &carol.host(Clerk(done.clone(), None)), &alice).await?;
        let ((), output) =
            grano_vat::turn::hold_output(|| [20, 0].into_iter().for_each(|it| drop(clerk.work(it))));
        output.release(alice.raw());
        node.shutdown().await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert_eq!(done.0.load(SeqCst), 2, "local: {is_local}");
    }
    Ok(())
}

/// Pays itself on a directory's answer, as a saved object does that drops the reply.
#[derive(Clone, Default, Trace)]
struct Spender {
    debits: Wallet,
    credits: Wallet,
}

#[grano::object]
impl Spender {
    pub fn pay(&self, directory: Ref<Spender>) {
        let ((), output) =
            grano_vat::turn::hold_output(|| drop(directory.find(grano::this::<Self>()).credit()));
        output.release(&grano_vat::turn::peer().expect("it is a method"));
        self.debits.0.fetch_add(1, SeqCst);
    }

    pub fn credit(&self) {
        self.credits.0.fetch_add(1, SeqCst);
    }

    pub async fn find(&self, payee: Ref<Spender>) -> Ref<Spender> {
        tokio::time::sleep(Duration::from_millis(300)).await;
        payee
    }
}

#[tokio::test(start_paused = true)]
async fn answers_that_always_let_in_more_are_ended_by_refusing_the_other_node() -> Result<()> {
    let mut lost = Vec::new();
    for (is_move, is_one_way) in [(false, false), (false, true), (true, false), (true, true)] {
        let (network, counts) = (Network::new(), Spender::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let (guest, finish_work) = guest_of(&node);
        let spender = give(&guest, &guest.host(counts.clone()), &alice).await?;
        let directory = alice.host(Spender::default());
        let paying = async {
            loop {
                if is_one_way {
                    let _ = spender.oneway().pay(&directory);
                } else {
                    drop(spender.pay(&directory));
                }
                tokio::time::sleep(Duration::from_millis(70)).await;
            }
        };
        let ending = async {
            tokio::time::sleep(Duration::from_secs(8)).await;
            if is_move {
                finish_work().await
            } else {
                assert_eq!(node.shutdown().await, []);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        tokio::select! { biased; () = paying => {}, () = ending => {} }
        assert!(counts.debits.0.load(SeqCst) > 100);
        lost.push(counts.debits.0.load(SeqCst) - counts.credits.0.load(SeqCst));
    }
    assert_eq!(lost, [0; 4]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_a_send_on_a_slow_promise_whoever_sent_it() -> Result<()> {
    for (is_local, is_guests) in [(false, false), (false, true), (true, false), (true, true)] {
        let (network, wallet) = (Network::new(), Wallet::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let (guest, finish_work) = guest_of(&node);
        let host = if is_local { &guest } else { &alice };
        let directory = host.host(Account::default());
        let closed = directory.as_cap().pause();
        let directory = if is_local { directory } else { give(host, &directory, &guest).await? };
        let account = give(&guest, &guest.host(Account::default()), &alice).await?;
        let payee = guest.host(wallet.clone());
        let send = || directory.find(&payee).oneway().credit(Bytes::new());
        if is_guests {
            guest.raw().enter(send)?
        } else {
            send()?
        }
        let (_, served) = tokio::join!(finish_work(), async {
            let call = account.count();
            tokio::time::sleep(Duration::from_secs(100)).await;
            drop(closed);
            call.now_or_never()
        });
        assert_eq!(
            (wallet.0.load(SeqCst), served),
            (1, Some(Ok(()))),
            "local: {is_local}, as the guest: {is_guests}"
        );
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_program_that_goes_on_sending_on_promises_does_not_hold_up_a_move() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let (sender, finish_work) = guest_of(&node);
    let directory = give(&carol, &carol.host(Account::default()), &sender).await?;
    let (own, mut sent) = (sender.host(wallet.clone()), 0);
    let sending = async {
        loop {
            sent += u32::from(directory.find(&own).oneway().credit(Bytes::new()).is_ok());
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let began = tokio::time::Instant::now();
    tokio::select! { biased; () = sending => {}, () = finish_work() => {} }
    let (arrived, took) = (wallet.0.load(SeqCst), began.elapsed().as_secs());
    assert_eq!((arrived, sent > arrived, took), (4, false, 6));
    Ok(())
}

#[derive(Trace)]
struct Secretary(Ref<Clerk>);

#[grano::object]
impl Secretary {
    pub fn work(&self) -> Reply<()> {
        Reply::later(self.0.work(0))
    }

    pub fn pay(&self, directory: Ref<Account>, payee: Ref<Wallet>) -> Reply<()> {
        Reply::later(directory.find(payee).credit(Bytes::new()))
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_that_a_facet_has_passed_on_as_a_call_outlasts_a_long_method() -> Result<()> {
    for is_move in [false, true] {
        let (network, done) = (Network::new(), Wallet::default());
        let node = network.node(Node::builder()).await?;
        let (guest, finish_work) = guest_of(&node);
        let clerk = guest.host(Clerk(done.clone(), None));
        clerk.oneway().work(20)?;
        guest.host(Secretary(clerk)).oneway().work()?;
        if is_move {
            finish_work().await
        } else {
            assert_eq!(node.shutdown().await, []);
        }
        assert_eq!(done.0.load(SeqCst), 2, "move: {is_move}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_or_a_move_first_resolves_the_arguments_of_its_sends() -> Result<()> {
    for is_move in [false, true] {
        let (network, wallet) = (Network::new(), Wallet::default());
        let (node, bob, carol) =
            (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
        let (guest, finish_work) = guest_of(&node);
        let payer = give(&bob, &bob.host(Account::default()), &guest).await?;
        let directory = give(&carol, &carol.host(Account::default()), &guest).await?;
        let payee = give(&carol, &carol.host(wallet.clone()), &guest).await?;
        payer.oneway().tip(directory.find(&payee).into_ref())?;
        let began = tokio::time::Instant::now();
        if is_move {
            finish_work().await;
            guest.raw().vat().remove_moved_peer(guest.raw());
        } else {
            node.shutdown().await;
        }
        assert!(began.elapsed() < Duration::from_secs(8));
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert_eq!(wallet.0.load(SeqCst), 1, "move: {is_move}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_or_a_move_waits_for_a_promise_that_comes_to_wait_for_an_answer() -> Result<()> {
    for (is_move, is_piped) in [(false, false), (false, true), (true, false), (true, true)] {
        let (network, wallet) = (Network::new(), Wallet::default());
        let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
        let ((guest, finish_work), neighbour) = (guest_of(&node), node.transient_peer());
        let directory = give(&carol, &carol.host(Account::default()), &neighbour).await?;
        let payee = give(&carol, &carol.host(wallet.clone()), &neighbour).await?;
        let (promise, resolver) = Promise::<Wallet>::pending();
        let account =
            neighbour.host(Account { paid: 0, payee: grano::UntilRestart(Some(promise.into_ref())) });
        let copy = guest.raw().enter(|| account.payee()).await?.expect("it is set");
        // One step further, the send is on the result of a call that waits on the copy.
        guest.raw().enter(|| match is_piped {
            true => copy.itself().oneway().credit(Bytes::new()),
            false => copy.oneway().credit(Bytes::new()),
        })?;
        resolver.resolve(Ok(directory.find(&payee).into_ref()));
        tokio::time::sleep(Duration::from_secs(1)).await;
        if is_move {
            finish_work().await
        } else {
            assert_eq!(node.shutdown().await, []);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(wallet.0.load(SeqCst), 1, "move: {is_move}, piped: {is_piped}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_neighbours_send_on_a_slow_promise_holds_no_call_of_a_move() -> Result<()> {
    let network = Network::new();
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let ((guest, finish_work), neighbour) = (guest_of(&node), node.transient_peer());
    let (directory, wallet) = (carol.host(Account::default()), Wallet::default());
    let (closed, payee) =
        (directory.as_cap().pause(), give(&guest, &guest.host(wallet.clone()), &neighbour).await?);
    let found = give(&carol, &directory, &neighbour).await?.find(payee).into_ref();
    found.oneway().credit(Bytes::new())?;
    let bystander = give(&guest, &guest.host(Account::default()), &carol).await?;
    tokio::join!(finish_work(), async {
        for _ in 0..100 {
            let call = bystander.count();
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(call.now_or_never(), Some(Ok(())), "it serves");
        }
        drop(closed);
    });
    assert_eq!(wallet.0.load(SeqCst), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn steady_sends_on_slow_promises_put_a_move_off_only_once() -> Result<()> {
    let (network, wallet) = (Network::new(), Wallet::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let directory = give(&alice, &alice.host(Account::default()), &guest).await?;
    let (payee, mut sent) = (guest.host(wallet.clone()), 0);
    let sending = async {
        loop {
            let slowly = directory.itself_slowly().itself_slowly();
            sent += u32::from(slowly.find(&payee).oneway().credit(Bytes::new()).is_ok());
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let began = tokio::time::Instant::now();
    tokio::select! { biased; () = sending => {}, () = finish_work() => {} }
    assert_eq!((wallet.0.load(SeqCst), began.elapsed().as_secs()), (sent, 26));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_send_that_a_facet_has_passed_on_to_a_promise_outlasts_its_answer() -> Result<()> {
    for is_move in [false, true] {
        let (network, wallet) = (Network::new(), Wallet::default());
        let node = network.node(Node::builder()).await?;
        let (guest, finish_work) = guest_of(&node);
        let secretary = guest.host(Secretary(guest.host(Clerk(wallet.clone(), None))));
        secretary.oneway().pay(guest.host(Account::default()), guest.host(wallet.clone()))?;
        if is_move {
            finish_work().await
        } else {
            assert_eq!(node.shutdown().await, []);
        }
        assert_eq!(wallet.0.load(SeqCst), 1, "move: {is_move}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_old_argument_that_has_yet_to_settle_holds_up_no_stop() -> Result<()> {
    let network = Network::new();
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let (alice, directory) = (node.transient_peer(), carol.host(Account::default()));
    let board = give(&carol, &carol.host(Account::default()), &alice).await?;
    let (_closed, own) = (directory.as_cap().pause(), alice.host(Wallet::default()));
    board.oneway().set_payee(give(&carol, &directory, &alice).await?.find(&own).into_ref())?;
    tokio::time::sleep(Duration::from_secs(11)).await;
    let began = tokio::time::Instant::now();
    node.shutdown().await;
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
    Ok(())
}

#[tokio::test]
async fn a_move_does_not_end_the_gates_that_a_stop_is_waiting_behind() -> Result<()> {
    let (bank, wallet) = (Bank::with_grace(Duration::from_secs(2)).await?, Wallet::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let slow = alice.host(wallet.clone());
    alice.open::<Account>(&bank.ticket).set_payee(&slow).await?;
    let (share, dave) = (carol.mint::<Account>("savings").outright().await?, bank.nodes[0].transient_peer());
    let payee = dave.open::<Account>(share.ticket()).payee().await?.expect("it is set");
    payee.credit(Bytes::new()).await?;
    let closed = slow.as_cap().pause();
    payee.oneway().credit(Bytes::new())?;
    let draining = async {
        dave.raw().vat().until_work_stopped().await;
        let _ = tokio::time::timeout(Duration::from_secs(3), bank.nodes[0].drain()).await;
        drop(closed);
    };
    tokio::join!(bank.nodes[0].shutdown(), draining);
    assert_eq!(wallet.0.load(SeqCst), 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_serves_on_while_a_send_waits_behind_a_long_method() -> Result<()> {
    let (network, done) = (Network::new(), Wallet::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let account = give(&guest, &guest.host(Account::default()), &alice).await?;
    let clerk = guest.host(Clerk(done.clone(), None));
    [100, 100, 0].into_iter().try_for_each(|seconds| clerk.oneway().work(seconds))?;
    let (_, served) = tokio::join!(finish_work(), async {
        let call = account.count();
        tokio::time::sleep(Duration::from_secs(45)).await;
        call.now_or_never()
    });
    assert_eq!((done.0.load(SeqCst), served), (3, Some(Ok(()))));
    Ok(())
}

#[tokio::test]
async fn a_move_waits_for_each_of_two_sessions_that_fall_behind_its_gates() -> Result<()> {
    let (bank, wallet) = (Bank::new().await?, Wallet::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let (account, slow) = (alice.open::<Account>(&bank.ticket).await?, alice.host(wallet.clone()));
    account.set_payee(&slow).await?;
    let share = carol.mint::<Account>("savings").outright().await?;
    let open = async || -> Result<Ref<Wallet>> {
        let holder = bank.nodes[0].transient_peer();
        let payee = holder.open::<Account>(share.ticket()).payee().await?.expect("it is set");
        payee.credit(Bytes::new()).await.map(|()| payee)
    };
    let first = open().await?;
    let other = alice.host(wallet.clone());
    account.set_payee(&other).await?;
    let second = open().await?;
    let (closed, sent) = ([slow.as_cap().pause(), other.as_cap().pause()], Cell::new(2));
    let send =
        |payee: &Ref<Wallet>| payee.oneway().credit(Bytes::new()).inspect(|()| sent.set(sent.get() + 1));
    send(&first).and(send(&second))?;
    let meanwhile = async {
        while send(&first).or(send(&second)).is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        for closed in closed {
            tokio::time::sleep(Duration::from_secs(1)).await;
            drop(closed);
        }
        Ok(())
    };
    tokio::try_join!(bank.nodes[0].drain(), meanwhile)?;
    assert_eq!(wallet.0.load(SeqCst), sent.get());
    Ok(())
}

#[derive(Trace)]
struct Porter(Ref<Wallet>);

#[grano::object]
impl Porter {
    pub async fn carry(&mut self, is_one_way: bool) -> Result<()> {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if is_one_way { self.0.oneway().credit(Bytes::new()) } else { self.0.credit(Bytes::new()).await }
    }

    pub async fn carry_for_ever(&mut self, is_one_way: bool) -> Result<()> {
        loop {
            self.carry(is_one_way).await?;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_facet_that_waits_first_passes_its_backlog_on_but_a_loop_is_still_refused() -> Result<()> {
    for (is_move, is_one_way, drops_reply) in (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0)) {
        let (network, wallet) = (Network::new(), Wallet::default());
        // A loop is ended in the last tenth of this.
        let node = network.node(Node::builder().grace(Duration::from_secs(21))).await?;
        let (guest, finish_work) = guest_of(&node);
        guest.host(Porter(guest.host(Wallet::default()))).oneway().carry_for_ever(is_one_way)?;
        let (porter, began) = (guest.host(Porter(guest.host(wallet.clone()))), tokio::time::Instant::now());
        if drops_reply {
            let ((), saved) =
                grano_vat::turn::hold_output(|| (0..20).for_each(|_| drop(porter.carry(is_one_way))));
            saved.release(guest.raw());
        } else {
            (0..20).try_for_each(|_| porter.oneway().carry(is_one_way))?;
        }
        if is_move {
            finish_work().await
        } else {
            assert_eq!(node.shutdown().await, []);
        }
        let outcome = (wallet.0.load(SeqCst), began.elapsed().as_secs());
        assert_eq!(outcome, (20, 20), "move: {is_move}, one-way: {is_one_way}, dropped: {drops_reply}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_long_jobs_does_not_shut_a_moving_ledger_again_and_again() -> Result<()> {
    let (network, done) = (Network::new(), Wallet::default());
    let node = network.node(Node::builder().grace(Duration::from_secs(40))).await?;
    let alice = network.peer().await;
    let (guest, finish_work) = guest_of(&node);
    let bystander = give(&guest, &guest.host(Account::default()), &alice).await?;
    let clerk = guest.host(Clerk(done.clone(), None));
    (0..2).try_for_each(|_| clerk.oneway().work(45))?;
    let meanwhile = async {
        tokio::time::sleep(Duration::from_secs(42)).await;
        for _ in 0..3 {
            clerk.oneway().work(45)?;
            for _ in 0..45 {
                let call = bystander.count();
                tokio::time::sleep(Duration::from_secs(1)).await;
                assert_eq!(call.now_or_never(), Some(Ok(())), "it serves");
            }
        }
        Ok(())
    };
    tokio::join!(finish_work(), meanwhile).1
}

#[tokio::test]
async fn a_move_that_waits_for_a_neighbours_session_refuses_none_of_its_sends_that_are_behind_no_gate()
-> Result<()> {
    let (bank, wallet) = (Bank::new().await?, Wallet::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let slow = alice.host(Wallet::default());
    alice.open::<Account>(&bank.ticket).set_payee(&slow).await?;
    let (share, dave) = (carol.mint::<Account>("savings").outright().await?, bank.nodes[0].transient_peer());
    let payee = dave.open::<Account>(share.ticket()).payee().await?.expect("it is set");
    let direct = give(&alice, &alice.host(wallet.clone()), &dave).await?;
    payee.credit(Bytes::new()).await?;
    let closed = slow.as_cap().pause();
    payee.oneway().credit(Bytes::new())?;
    let meanwhile = async {
        for _ in 0..30 {
            direct.oneway().credit(Bytes::new())?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        drop(closed);
        Ref::flush(&direct).await
    };
    tokio::try_join!(bank.nodes[0].drain(), meanwhile)?;
    assert_eq!(wallet.0.load(SeqCst), 30);
    Ok(())
}

struct Dawdler(Wallet);

#[grano::object]
impl Dawdler {
    pub async fn work(&self) {
        tokio::time::sleep(Duration::from_millis(200)).await;
        self.0.0.fetch_add(1, SeqCst);
    }

    pub async fn find(&self, other: Ref<Dawdler>) -> Ref<Dawdler> {
        tokio::time::sleep(Duration::from_millis(50)).await;
        other
    }
}

/// The methods overlap, so there is no backlog, and no moment with none running.
#[tokio::test(start_paused = true)]
async fn a_move_ends_and_counts_what_it_loses_though_another_node_keeps_sending_on_promises() -> Result<()> {
    let (network, done) = (Network::new(), Wallet::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let worker = give(&guest, &guest.host(Dawdler(done.clone())), &alice).await?;
    let (directory, sent) = (alice.host(Dawdler(Wallet::default())), Cell::new(0));
    let sending = async {
        loop {
            let _ = directory.find(&worker).oneway().work().inspect(|()| sent.set(sent.get() + 1));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let moving = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        tokio::time::timeout(Duration::from_secs(20), finish_work()).await
    };
    tokio::select! {
        () = sending => {}
        moved = moving => moved.expect("the move ends"),
    }
    guest.raw().vat().remove_peer(guest.raw());
    tokio::time::sleep(Duration::from_secs(5)).await;
    let lost = Ref::broken(&worker).await.lost();
    assert_eq!((done.0.load(SeqCst) + lost.not_started as u32, lost.unconfirmed), (sent.get(), 0));
    Ok(())
}
