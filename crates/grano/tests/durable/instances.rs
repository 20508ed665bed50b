//! A key has one instance at a time, and no instance blocks its key for good.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use grano::testing::Network;
use grano::{Fleet, Node, NodeBuilder, Peer, Result, Ticket, Unsaved};

use crate::objects::{Note, Shelf, Tally, eventually};
use crate::sites::Cluster;

/// A file that one instance at a time may have open.
#[derive(Default)]
struct File {
    open: AtomicUsize,
    closing: AtomicUsize,
    overlaps: AtomicUsize,
}

impl File {
    fn open(self: &Arc<Self>) -> Journal {
        self.overlaps.fetch_add(self.open.fetch_add(1, SeqCst), SeqCst);
        Journal(self.clone())
    }

    async fn starts_closing(&self, times: usize) {
        eventually("an instance is dropped", async || self.closing.load(SeqCst) >= times).await;
    }
}

struct Journal(Arc<File>);

#[grano::object]
impl Journal {
    pub async fn wait(&self) {
        std::future::pending().await
    }

    pub fn ping(&self) {}
}

impl Drop for Journal {
    fn drop(&mut self) {
        self.0.closing.fetch_add(1, SeqCst);
        std::thread::sleep(Duration::from_millis(200));
        self.0.open.fetch_sub(1, SeqCst);
    }
}

fn builder() -> NodeBuilder {
    Node::builder().threads(2).temporary()
}

#[tokio::test]
async fn a_restore_waits_for_the_last_instances_drop() -> Result<()> {
    let file = Arc::new(File::default());
    let opened = file.clone();
    let node = builder().restore(move |_| Ok(opened.open())).start().await?;
    let carol = node.peer("carol").await?;
    // The first instance is the program's own, and the others are restored.
    let grant = carol.mint_for(&carol.host(file.open()), "daily").outright().await?;
    for times in 1..4 {
        file.starts_closing(times).await;
        carol.open::<Journal>(grant.ticket()).await?;
    }
    assert_eq!(file.overlaps.load(SeqCst), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_keeps_no_instance_beside_the_next_when_its_tenant_comes_back() -> Result<()> {
    let (network, files) = (Network::new(), [(); 2].map(|()| Arc::new(File::default())));
    let start = |file: Arc<File>| network.node(Node::builder().temporary().restore(move |_| Ok(file.open())));
    let (nodes, alice) =
        ([start(files[0].clone()).await?, start(files[1].clone()).await?], network.peer().await);
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let ticket = nodes[0].peer("carol").await?.mint::<Journal>("it").outright().await?.into_ticket();
    let journal = alice.open::<Journal>(&ticket).await?;
    let waiting = journal.wait();
    journal.ping().await?;

    nodes[0].move_peer(&nodes[0].peer("carol").await?, nodes[1].key()).await?;
    nodes[1].move_peer(&nodes[1].peer("carol").await?, nodes[0].key()).await?;
    alice.open::<Journal>(&ticket).ping().await?;
    assert_eq!(files[0].overlaps.load(SeqCst), 0);
    assert!(!waiting.await.unwrap_err().did_not_run());
    Ok(())
}

/// A type for each test, because `Default` can reach only a static.
macro_rules! diary {
    () => {
        static FILE: std::sync::LazyLock<Arc<File>> = std::sync::LazyLock::new(Arc::default);

        #[derive(Default, grano::Data)]
        struct Diary {
            text: String,
            journal: Unsaved<Option<Journal>>,
        }

        #[grano::object]
        impl Diary {
            pub fn write(&mut self, bytes: usize, panics: bool) {
                self.journal.get_or_insert_with(|| FILE.open());
                self.text = "x".repeat(bytes);
                assert!(!panics, "as the test asked");
            }
        }
    };
}

#[tokio::test]
async fn a_load_waits_for_the_drop_of_an_idle_instance() -> Result<()> {
    diary!();
    let node = builder().saved::<Diary>().start().await?;
    let carol = node.peer("carol").await?;
    carol.create("diary", Diary::default()).await?.write(1, false).await?;
    FILE.starts_closing(1).await;
    carol.load::<Diary>("diary").await?.write(2, false).await?;
    assert_eq!(FILE.overlaps.load(SeqCst), 0);
    Ok(())
}

#[tokio::test]
async fn an_instance_that_is_undone_is_dropped_before_the_next_is_loaded() -> Result<()> {
    diary!();
    let node = builder().saved::<Diary>().start().await?;
    let carol = node.peer("carol").await?;
    let held = carol.create("diary", Diary::default()).await?;
    assert!(held.write(1, true).await.is_err());
    assert!(held.write(9 << 20, false).await.is_err());
    carol.load::<Diary>("diary").await?.write(2, false).await?;
    assert_eq!(FILE.overlaps.load(SeqCst), 0);
    Ok(())
}

#[tokio::test]
async fn a_broken_reference_keeps_no_instance_from_before_a_takeover() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (carol, tally) = (cluster.carol().await, Tally::default());
    let (count, tally) = (Arc::downgrade(&tally.0), carol.host(tally));
    let broken = carol
        .create("shelf", Shelf { held: grano::UntilRestart(vec![tally.cast()]), ..Shelf::default() })
        .await?;
    cluster.node(0).drain().await?;
    cluster.await_takeover().await;
    cluster.node(0).undrain();
    cluster.await_home().await;
    assert_eq!(carol.load::<Shelf>("shelf").await?.count().await?, 0);
    eventually("the old state is dropped", async || count.strong_count() == 0).await;
    assert!(broken.count().await.unwrap_err().is_broken());
    Ok(())
}

// The host has kept a reference that its holder passed back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_reference_to_an_emptied_instance_takes_messages() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let grant = cluster.carol().await.mint::<Note>("plan").outright().await?;
    let note = cluster.alice.open::<Note>(grant.ticket()).await?;
    note.pin(&note).await?;
    cluster.node(0).drain().await?;
    cluster.await_takeover().await;
    cluster.node(0).undrain();
    cluster.await_home().await;
    cluster.alice.open::<Note>(grant.ticket()).key().await?;
    assert!(crate::objects::PINNED.lock().unwrap().take().unwrap().oneway().push(1).is_err());
    Ok(())
}

struct Page;

#[grano::object]
impl Page {}

fn impatient() -> NodeBuilder {
    builder().restore_timeout(Duration::from_secs(1))
}

#[tokio::test]
async fn restores_that_wait_for_each_other_fail_and_stop() -> Result<()> {
    let (tickets, restores) = (Arc::new(OnceLock::<[Ticket; 2]>::new()), Arc::new(AtomicUsize::new(0)));
    let (known, counted) = (tickets.clone(), restores.clone());
    let restore = move |peer: Peer, key: String| {
        counted.fetch_add(1, SeqCst);
        let other = peer.open::<Page>(&known.get().unwrap()[usize::from(key == "left")]);
        async move { other.await.map(|_| Page) }
    };
    let node = impatient().restore_with(restore).start().await?;
    let carol = node.peer("carol").await?;
    let (left, right) =
        (carol.mint::<Page>("left").outright().await?, carol.mint::<Page>("right").outright().await?);
    tickets.set([left.ticket().clone(), right.into_ticket()]).unwrap();

    let error = carol.open::<Page>(left.ticket()).await.unwrap_err();
    assert!(error.to_string().contains("did not finish within 1s"), "{error}");
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert_eq!(restores.load(SeqCst), 2);
    Ok(())
}

#[tokio::test]
async fn a_restore_that_hangs_once_frees_its_key() -> Result<()> {
    for blocks_its_thread in [false, true] {
        let (has_hung, (_release, released)) = (AtomicBool::new(false), std::sync::mpsc::channel::<()>());
        let released = std::sync::Mutex::new(released);
        let restore = move |_, _| {
            let hangs = !has_hung.swap(true, SeqCst);
            if hangs && blocks_its_thread {
                let _ = released.lock().unwrap().recv();
            }
            async move { if hangs { std::future::pending().await } else { Ok(Page) } }
        };
        let node = impatient().restore_with(restore).start().await?;
        // Before the node, which waits for its threads.
        let _release = _release;
        let carol = node.peer("carol").await?;
        let grant = carol.mint::<Page>("home").outright().await?;
        assert!(carol.open::<Page>(grant.ticket()).await.is_err());
        carol.open::<Page>(grant.ticket()).await?;
    }
    Ok(())
}

/// Each instance has a copy.
struct Tracked(Arc<()>);

#[grano::object]
impl Tracked {
    pub fn instances(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

#[tokio::test(start_paused = true)]
async fn an_instance_that_the_program_holds_is_dropped_when_its_tenant_comes_back() -> Result<()> {
    let (cluster, count) = (grano::testing::Network::new(), Arc::new(()));
    let mut nodes = Vec::new();
    for count in [count.clone(), Arc::default()] {
        nodes.push(
            cluster.node(Node::builder().temporary().restore(move |_| Ok(Tracked(count.clone())))).await?,
        );
    }
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let carol = nodes[0].peer("carol").await?;
    let held = carol.host(Tracked(count));
    let ticket = carol.mint_for(&held, "it").outright().await?.into_ticket();

    nodes[0].move_peer(&nodes[0].peer("carol").await?, nodes[1].key()).await?;
    nodes[1].move_peer(&nodes[1].peer("carol").await?, nodes[0].key()).await?;
    assert_eq!(cluster.peer().await.open::<Tracked>(&ticket).instances().await?, 1);
    assert!(held.instances().await.unwrap_err().is_broken());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_it_is_after_a_takeover_and_its_reference_says_so() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let carol = cluster.carol().await;
    let held = carol.host(Note::load("plan")?);
    let grant = carol.mint_for(&held, "plan").outright().await?;
    cluster.node(0).drain().await?;
    cluster.await_takeover().await;
    cluster.node(0).undrain();
    cluster.await_home().await;
    cluster.alice.open::<Note>(grant.ticket()).key().await?;

    let error = held.key().await.unwrap_err();
    assert!(error.is_broken() && error.message().contains("open its ticket again"), "{error}");
    let sent = async {
        held.oneway().push(1)?;
        grano::Ref::flush(&held).await
    };
    assert!(sent.await.is_err(), "a message was lost in silence");
    Ok(())
}

#[derive(grano::Trace)]
struct Lender(grano::Ref<Note>);

#[grano::object]
impl Lender {
    pub fn note(&self) -> grano::Ref<Note> {
        self.0.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_another_peer_holds_lives_on_after_a_takeover() -> Result<()> {
    for is_neighbour in [false, true] {
        let cluster = Cluster::in_memory(true).await;
        let (carol, neighbour) = (cluster.carol().await, cluster.node(0).peer("bob").await?);
        let bob = if is_neighbour { &neighbour } else { &cluster.alice };
        let note = carol.host(Note::load("plan")?);
        let grant = carol.mint_for(&note, "plan").outright().await?;
        let lender = carol.host(Lender(note));
        let door = carol.mint_for(&lender, "door").first_contact().outright().await?;
        let held = bob.open::<Lender>(door.ticket()).note().await?;
        held.push(1).await?;

        cluster.node(0).drain().await?;
        cluster.await_takeover().await;
        cluster.node(0).undrain();
        cluster.await_home().await;
        cluster.alice.open::<Note>(grant.ticket()).key().await?;
        assert_eq!(held.lines().await?, [1]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_was_only_opened_by_its_ticket_does_not() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let carol = cluster.carol().await;
    let held = carol.host(Note::load("plan")?);
    let grant = carol.mint_for(&held, "plan").outright().await?;
    let opened = cluster.alice.open::<Note>(grant.ticket()).await?;
    opened.push(1).await?;

    cluster.node(0).drain().await?;
    cluster.await_takeover().await;
    cluster.node(0).undrain();
    cluster.await_home().await;
    cluster.alice.open::<Note>(grant.ticket()).key().await?;
    assert!(held.key().await.unwrap_err().is_broken());
    Ok(())
}

struct Handout;

#[grano::object]
impl Handout {
    pub async fn hand_itself_to(&mut self, pocket: grano::Ref<Pocket>) -> Result<()> {
        let this = grano::this::<Self>();
        pocket.await_signal().await?;
        pocket.keep(this).await
    }

    pub fn ping(&self) {}
}

#[derive(grano::Trace)]
struct Pocket(#[trace(skip)] Arc<tokio::sync::Notify>, Option<grano::Ref<Handout>>);

#[grano::object]
impl Pocket {
    pub async fn await_signal(&self) {
        self.0.notified().await;
    }

    pub fn keep(&mut self, it: grano::Ref<Handout>) {
        self.1 = Some(it);
    }

    pub async fn ping_it(&self) -> Result<()> {
        self.1.as_ref().expect("it was kept").ping().await
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_its_last_method_hands_out_lives_on_too() -> Result<()> {
    let (cluster, signal) = (Cluster::in_memory(true).await, Arc::new(tokio::sync::Notify::new()));
    let (carol, pocket) = (cluster.carol().await, cluster.alice.host(Pocket(signal.clone(), None)));
    let held = carol.host(Handout);
    let grant = carol.mint_for(&held.clone().cast::<Note>(), "plan").outright().await?;
    cluster.node(0).drain().await?;
    cluster.await_takeover().await;
    cluster.node(0).undrain();
    cluster.await_home().await;

    let handing = held.hand_itself_to(grano::testing::give(&cluster.alice, &pocket, &carol).await?);
    let mut opening = std::pin::pin!(cluster.alice.open::<Note>(grant.ticket()).key());
    assert!(tokio::time::timeout(Duration::from_secs(2), &mut opening).await.is_err(), "it did not wait");
    signal.notify_one();
    opening.await?;
    handing.await?;
    pocket.ping_it().await
}
