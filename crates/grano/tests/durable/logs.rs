//! Saved logs, and their readers.

use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use grano::testing::Network;
use grano::{
    Data, ErrorKind, Fleet, Forward, Log, Node, NodeBuilder, Peer, Position, Ref, Result, Stream, Ticket,
    Trace,
};
use tokio::time::{Instant, sleep, timeout};

use crate::sites::{Cluster, Site};

type Lines = Stream<(Position, String)>;

const A_WHILE: Duration = Duration::from_secs(2);

#[derive(Default, Data)]
struct Chat {
    #[serde(default)]
    lines: Log<String>,
    archive: Log<String>,
}

#[grano::object]
impl Chat {
    pub fn say(&mut self, line: String) -> u64 {
        let number = self.lines.push(line.clone());
        assert_ne!(line, "panic");
        number
    }

    pub fn replace(&mut self, lines: Log<String>, first: u64) {
        self.lines = lines;
        self.lines.forget_before(first);
    }

    pub fn forget_before(&mut self, number: u64) {
        self.lines.forget_before(number);
    }

    pub fn rotate(&mut self, last_line: Option<String>) {
        last_line.into_iter().for_each(|line| _ = self.lines.push(line));
        self.archive = std::mem::take(&mut self.lines);
    }

    pub fn forget_and_panic(&mut self, number: u64) {
        self.lines.forget_before(number);
        panic!("as the test asked");
    }

    pub fn follow(&self, after: Position) -> Lines {
        self.lines.follow(after)
    }
}

#[derive(Trace)]
struct Gallery(Ref<Chat>);

#[grano::object]
impl Gallery {
    pub fn follow(&self, after: Position) -> Forward<Lines> {
        self.0.forward().follow(after)
    }

    pub async fn fetch(&self, after: Position) -> Result<Lines> {
        self.0.follow(after).await
    }
}

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Chat>().restore_with(async |host: Peer, key: String| host.load(&key).await.map(Gallery))
}

async fn start(network: &Network, site: &Site) -> Result<(Node, Peer, Ref<Chat>)> {
    let node = network.node(site.builder()).await?;
    let carol = node.peer("carol").await?;
    let chat = match carol.load("chat").await {
        Err(_) => carol.create("chat", Chat::default()).await?,
        Ok(chat) => chat,
    };
    Ok((node, carol, chat))
}

/// A tenant of another node, whose galleries show Carol's chat.
async fn far_host(network: &Network, carol: &Peer) -> Result<(Node, Peer)> {
    let ticket = carol.mint::<Chat>("chat").outright().await?.into_ticket();
    let gallery = move |host: Peer, _: String| {
        let chat = host.open(&ticket);
        async { chat.await.map(Gallery) }
    };
    let node = network.node(Node::builder().temporary().restore_with(gallery)).await?;
    node.peer("dave").await.map(|dave| (node, dave))
}

fn resuming(reader: &Peer, ticket: &Ticket) -> Lines {
    let (reader, ticket) = (reader.clone(), ticket.clone());
    Stream::resuming(0, move |after| reader.open::<Chat>(&ticket).follow(after))
}

async fn assert_hears(lines: &mut Lines, number: u64, line: &str) {
    let (position, heard) = Stream::next(lines).await.unwrap().unwrap();
    assert_eq!((position.number(), &*heard), (number, line));
}

async fn assert_waits(lines: &mut Lines) {
    timeout(A_WHILE, Stream::next(lines)).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_reader_resumes_after_crashes_stops_and_panics_with_no_gap_or_repeat() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let (node, carol, chat) = start(&network, &site).await?;
    let ticket = carol.mint::<Gallery>("chat").outright().await?.into_ticket();
    let lines = &mut resuming(&network.peer().await, &ticket);
    chat.say("one").await?;
    assert_hears(lines, 1, "one").await;
    chat.say("two").await?;
    node.close().await;

    let (node, _, chat) = start(&network, &site).await?;
    chat.say("three").await?;
    assert_hears(lines, 2, "two").await;
    assert_hears(lines, 3, "three").await;
    assert_waits(lines).await;
    chat.say("panic").await.unwrap_err();
    chat.say("four").await?;
    assert_hears(lines, 4, "four").await;
    assert_waits(lines).await;
    let began = Instant::now();
    assert!(node.shutdown().await.is_empty());
    assert!(began.elapsed() < Duration::from_secs(4), "the stop waited out its hold");

    let (_node, carol, chat) = start(&network, &site).await?;
    chat.say("five").await?;
    assert_hears(lines, 5, "five").await;
    carol.revoke(ticket.grant_id()).await?;
    assert_eq!(Stream::next(lines).await.unwrap_err().kind(), ErrorKind::Revoked);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_never_hears_a_line_that_a_takeover_loses() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let carol = cluster.node(0).peer("carol").await?;
    let chat = carol.create("chat", Chat::default()).await?;
    let ticket = carol.mint::<Chat>("chat").outright().await?.into_ticket();
    let lines = &mut resuming(&cluster.alice, &ticket);
    chat.say("one").await?;
    assert_hears(lines, 1, "one").await;
    [1, 2].into_iter().for_each(|keeper| cluster.network().cut(cluster.node(0), cluster.node(keeper)));
    chat.oneway().say("unsaved")?;
    assert_waits(lines).await;
    grano::retry(|| cluster.alice.open::<Chat>(&ticket).say("two")).await?;
    assert_hears(lines, 2, "two").await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_ends_with_any_kind_of_ticket_and_with_its_object() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((_node, carol, chat), alice) = (start(&network, &site).await?, network.peer().await);
    let grants = [
        carol.mint::<Chat>("chat").outright().await?,
        carol.mint::<Gallery>("chat").outright().await?,
        carol.mint::<Chat>("chat").first_contact().outright().await?,
        carol.mint::<Gallery>("chat").first_contact().outright().await?,
    ];
    for (grant, said) in grants.iter().zip(0..) {
        let lines = &mut alice.open::<Chat>(grant.ticket()).follow(said).await?;
        assert_waits(lines).await;
        carol.revoke(grant.id()).await?;
        chat.say("secret").await?;
        assert_eq!(Stream::next(lines).await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    let lines = &mut chat.follow(4).await?;
    assert_waits(lines).await;
    carol.delete::<Chat>("chat").await?;
    Stream::next(lines).await.unwrap_err();
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_quiet_stream_outlasts_the_reference_that_it_came_from() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((_node, carol, _), alice) = (start(&network, &site).await?, network.peer().await);
    let grant = carol.mint::<Gallery>("chat").outright().await?;
    let lines = &mut alice.open::<Gallery>(grant.ticket()).follow(0).await?;
    assert_waits(lines).await;
    sleep(Duration::from_secs(600)).await;
    carol.load::<Chat>("chat").await?.say("at last").await?;
    assert_hears(lines, 1, "at last").await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_or_unknown_position_is_an_error_and_numbers_go_on() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let (node, _, chat) = start(&network, &site).await?;
    try_join_all(["one", "two", "three"].map(|line| chat.say(line))).await?;
    let (behind, abreast) = (&mut chat.follow(1).await?, &mut chat.follow(2).await?);
    chat.forget_before(u64::MAX).await?;
    assert!(Stream::next(behind).await.unwrap_err().message().contains("forgotten item 2"));
    assert_hears(abreast, 3, "three").await;
    node.close().await;

    let (_node, _, chat) = start(&network, &site).await?;
    assert_eq!(chat.say("four").await?, 4);
    for after in [0, 5, u64::MAX] {
        assert_eq!(
            Stream::next(&mut chat.follow(after).await?).await.unwrap_err().kind(),
            ErrorKind::Invalid
        );
    }
    assert_hears(&mut chat.follow(3).await?, 4, "four").await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_slow_reader_of_many_delays_no_other() -> Result<()> {
    let count = std::env::var("GRANO_READERS").map_or(10_000, |count| count.parse().unwrap());
    let (network, site, mut readers) = (Network::new(), Site::new(), Vec::new());
    let ((_node, carol, chat), alice) = (start(&network, &site).await?, network.peer().await);
    let theirs = alice.open::<Chat>(carol.mint::<Chat>("chat").outright().await?.ticket()).await?;
    while readers.len() < count {
        readers.extend(try_join_all((0..1000).map(|_| theirs.follow(0))).await?);
    }
    let mut slow = readers.pop().unwrap();
    assert!(Stream::next(&mut slow).now_or_never().is_none());
    for number in 1..=5 {
        chat.say("news").await?;
        futures_util::future::join_all(readers.iter_mut().map(|lines| assert_hears(lines, number, "news")))
            .await;
    }
    let numbers: Vec<_> = slow.map_ok(|(position, _)| position.number()).take(5).try_collect().await?;
    assert_eq!(numbers, [1, 2, 3, 4, 5]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_through_another_nodes_facet_lasts_until_that_node_revokes_it() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((_node, carol, chat), dave) = (start(&network, &site).await?, network.peer().await);
    let his = dave.open(carol.mint::<Chat>("chat").outright().await?.ticket()).await?;
    let ((shared, revoker), alice) = (dave.host(Gallery(his)).revocable()?, network.peer().await);
    let lines = &mut grano::testing::give(&dave, &shared, &alice).await?.follow(0).await?;
    drop(shared);
    assert_waits(lines).await;
    sleep(Duration::from_secs(600)).await;
    chat.say("at last").await?;
    assert_hears(lines, 1, "at last").await;
    revoker.revoke().await;
    chat.say("secret").await?;
    assert_eq!(Stream::next(lines).await.unwrap_err().kind(), ErrorKind::Revoked);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_follows_its_tenant_to_another_node() -> Result<()> {
    let (network, sites) = (Network::new(), [Site::new(), Site::new()]);
    let ((node, carol, chat), other) =
        (start(&network, &sites[0]).await?, network.node(sites[1].builder()).await?);
    other.peers().await?;
    for member in [&node, &other] {
        member.set_fleet(Fleet { seeds: vec![node.contact()], nodes: vec![other.contact()] });
    }
    let lines = &mut resuming(&network.peer().await, carol.mint::<Chat>("chat").outright().await?.ticket());
    chat.say("one").await?;
    assert_hears(lines, 1, "one").await;
    let moving = async {
        node.move_peer(&carol, other.key()).await?;
        other.peer("carol").await?.load::<Chat>("chat").await?.say("two").await
    };
    tokio::try_join!(moving, assert_hears(lines, 2, "two").map(Ok)).map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_a_facet_has_fetched_ends_with_a_first_contact_ticket() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((_node, carol, chat), alice) = (start(&network, &site).await?, network.peer().await);
    let (_other, dave) = far_host(&network, &carol).await?;
    for (host, said) in [(carol, 0), (dave, 2)] {
        let grant = host.mint::<Gallery>("chat").first_contact().outright().await?;
        let lines = &mut alice.open::<Gallery>(grant.ticket()).fetch(said).await?;
        assert_hears(lines, chat.say("news").await?, "news").await;
        assert_waits(lines).await;
        host.revoke(grant.id()).await?;
        chat.say("secret").await?;
        assert_eq!(Stream::next(lines).await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_and_a_retry_outlast_a_long_outage_behind_a_facet() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((node, carol, _), alice) = (start(&network, &site).await?, network.peer().await);
    let (_other, dave) = far_host(&network, &carol).await?;
    let ticket = dave.mint::<Gallery>("chat").outright().await?.into_ticket();
    let lines = &mut resuming(&alice, &ticket);
    assert_waits(lines).await;
    node.close().await;
    let coming_back = async {
        sleep(Duration::from_secs(200)).await;
        let (node, _, chat) = start(&network, &site).await?;
        chat.say("back").await.map(|_| node)
    };
    let retrying = grano::retry(|| alice.open::<Gallery>(&ticket).follow(0));
    tokio::try_join!(coming_back, retrying, assert_hears(lines, 1, "back").map(Ok)).map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_reader_does_not_resume_in_a_log_that_has_replaced_hers() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((_node, carol, chat), alice) = (start(&network, &site).await?, network.peer().await);
    let ticket = carol.mint::<Chat>("chat").outright().await?.into_ticket();
    for first in [1, 2] {
        chat.replace(Log::from_iter(["old".into()]), 1).await?;
        let lines = &mut resuming(&alice, &ticket);
        assert_hears(lines, 1, "old").await;
        chat.replace(Log::from_iter(["missed".into(), "new".into()]), first).await?;
        assert_eq!(Stream::next(lines).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_only_a_reader_whose_last_item_was_lost_fails() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let ((node, _, chat), backup) = (start(&network, &site).await?, site.scratch.path().join("backup"));
    chat.say("kept").await?;
    node.backup(&backup).await?;
    chat.say("lost").await?;
    let heard: Vec<_> = chat.follow(0).await?.take(2).try_collect().await?;
    node.close().await;

    site.wipe();
    grano::restore_backup(&backup, site.data(), grano::Purpose::Live)?;
    let (_node, _, chat) = start(&network, &site).await?;
    try_join_all(["second", "third"].map(|line| chat.say(line))).await?;
    assert_hears(&mut chat.follow(heard[0].0).await?, 2, "second").await;
    assert_eq!(
        Stream::next(&mut chat.follow(heard[1].0).await?).await.unwrap_err().kind(),
        ErrorKind::Invalid
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_trim_that_a_panic_undoes_takes_nothing_from_a_reader() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let (_node, _, chat) = start(&network, &site).await?;
    try_join_all(["one", "two"].map(|line| chat.say(line))).await?;
    let lines = &mut chat.follow(Position::from(0)).await?;
    chat.forget_and_panic(2).await.unwrap_err();
    assert_hears(lines, 1, "one").await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_gets_the_rest_of_a_log_that_has_left_its_field_and_then_an_error() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let (_node, _, chat) = start(&network, &site).await?;
    for said in [None, Some("old")] {
        let lines = &mut chat.follow(Position::from(0)).await?;
        assert_waits(lines).await;
        chat.rotate(said.map(String::from)).await?;
        if let Some(line) = said {
            assert_hears(lines, 1, line).await;
        }
        let end = timeout(A_WHILE, Stream::next(lines)).await.expect("she still waits");
        assert_eq!(end.unwrap_err().kind(), ErrorKind::NotDelivered);
    }
    Ok(())
}

/// A log, and the last one that it has replaced.
type Room = (Log<u8>, Log<u8>);

#[derive(Default, Data)]
struct Rooms {
    table: grano::Table<u8, Room>,
    closed: grano::Table<u8, Room>,
    map: std::collections::BTreeMap<u8, Room>,
    list: Vec<Room>,
    boxed: Box<Room>,
    undo: grano::Unsaved<Log<u8>>,
}

#[grano::object]
impl Rooms {
    pub fn add(&mut self, key: u8) {
        self.table.insert(key, Room::default());
        self.map.insert(key, Room::default());
        self.list.insert(0, Room::default());
    }

    fn each(&mut self) -> [&mut Room; 4] {
        [self.table.get_mut(&99), self.map.get_mut(&99), self.list.last_mut(), Some(&mut *self.boxed)]
            .map(Option::unwrap)
    }

    pub fn follow(&self) -> Vec<Stream<(Position, u8)>> {
        let rooms = [&self.table[&99], &self.map[&99], self.list.last().unwrap(), &*self.boxed];
        rooms.map(|room| room.0.follow(0)).into()
    }

    pub fn say(&mut self, line: u8, rotates: bool) {
        for (lines, archive) in self.each() {
            lines.push(line);
            if rotates {
                *archive = std::mem::take(lines);
            }
        }
    }

    pub fn close_all(&mut self) {
        self.closed = std::mem::take(&mut self.table);
        *self.undo = std::mem::take(&mut self.boxed.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_in_a_collection_ends_its_readers_when_it_is_set_aside_and_not_when_it_shifts() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let start = || network.node(Node::builder().data_dir(site.data()).saved::<Rooms>());
    let node = start().await?;
    node.peer("carol").await?.create("it", Rooms::default()).await?.add(99).await?;
    node.close().await;
    let node = start().await?;
    let rooms = node.peer("carol").await?.load::<Rooms>("it").await?;
    let next = async |lines: &mut Stream<(Position, u8)>| {
        let item = timeout(A_WHILE, Stream::next(lines)).await.expect("she still waits");
        item.map(|item| item.unwrap().1).map_err(|error| error.kind())
    };

    let readers = rooms.follow().await?;
    try_join_all((0..20).map(|key| rooms.add(key))).await?;
    rooms.say(1, false).await?;
    rooms.say(2, true).await?;
    for mut lines in readers {
        let heard = [next(&mut lines).await, next(&mut lines).await, next(&mut lines).await];
        assert_eq!(heard, [Ok(1), Ok(2), Err(ErrorKind::NotDelivered)]);
    }
    let mut readers = rooms.follow().await?;
    rooms.close_all().await?;
    for place in [0, 3] {
        assert_eq!(next(&mut readers[place]).await, Err(ErrorKind::NotDelivered));
    }
    Ok(())
}

/// Its lines, and its archive. It is not saved.
#[derive(Default)]
struct Scratchpad(Log<u8>, Log<u8>);

#[grano::object]
impl Scratchpad {
    pub fn follow(&self) -> Stream<(Position, u8)> {
        self.0.follow(0)
    }

    pub fn rotate(&mut self) {
        self.0.push(1);
        self.1 = self.0.take();
        self.0.push(2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_taken_ends_its_readers_though_its_object_is_not_saved() -> Result<()> {
    let network = grano::testing::Network::new();
    let pad = network.peer().await.host(Scratchpad::default());
    let mut lines = pad.follow().await?;
    pad.rotate().await?;
    assert_eq!(lines.next().await?.unwrap().1, 1);
    let end = tokio::time::timeout(Duration::from_secs(600), lines.next()).await.expect("it waits for ever");
    assert!(end.unwrap_err().message().contains("follow it again"));
    assert_eq!(pad.follow().await?.next().await?.unwrap().1, 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_is_moved_out_of_its_field_but_not_one_that_shifts_in_a_list() -> Result<()> {
    #[derive(Default)]
    struct Rooms {
        hall: Log<u8>,
        others: Vec<Log<u8>>,
    }
    #[grano::object]
    impl Rooms {
        pub fn follow(&self) -> [Stream<(Position, u8)>; 2] {
            [self.hall.follow(0), self.others[0].follow(0)]
        }
        pub fn rotate(&mut self) {
            self.others.insert(0, std::mem::take(&mut self.hall));
            self.others.iter_mut().chain([&mut self.hall]).for_each(|log| _ = log.push(1));
        }
    }

    let network = grano::testing::Network::new();
    let mut others = Vec::with_capacity(2);
    others.push(Log::new());
    let rooms = network.peer().await.host(Rooms { hall: Log::new(), others });
    let [mut hall, mut other] = rooms.follow().await?;
    rooms.rotate().await?;
    assert_eq!(hall.next().await?.unwrap().1, 1);
    let end = tokio::time::timeout(Duration::from_secs(600), hall.next()).await.expect("it waits for ever");
    assert!(end.unwrap_err().message().contains("follow it again"));
    rooms.rotate().await?;
    assert_eq!([other.next().await?.unwrap().1, other.next().await?.unwrap().1], [1, 1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn readers_take_only_so_much_while_their_object_waits_for_a_save() -> Result<()> {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use futures_util::future::try_join_all;

    const READERS: usize = 100;
    static TAKEN: AtomicUsize = AtomicUsize::new(0);
    static BEGIN: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(0);

    #[derive(Default, grano::Data)]
    struct Press {
        edits: u32,
    }
    #[grano::object]
    impl Press {
        pub fn edit(&mut self) {
            self.edits += 1;
        }

        pub fn follow(&self) -> grano::Stream<String> {
            grano::Stream::new(futures_util::stream::once(async {
                drop(BEGIN.acquire().await);
                TAKEN.fetch_add(1, SeqCst);
                Ok("x".repeat(1 << 20))
            }))
        }
    }

    let (network, second) = (grano::testing::Network::new(), std::time::Duration::from_secs(1));
    let node = network.node(grano::Node::builder().temporary().saved::<Press>()).await?;
    let carol = node.peer("carol").await?;
    let own = carol.create("press", Press::default()).await?;
    let grant = carol.mint::<Press>("press").outright().await?;
    let press = network.peer().await.open::<Press>(grant.ticket()).await?;
    let streams = try_join_all((0..READERS).map(|_| press.follow())).await?;
    let reading = tokio::spawn(try_join_all(
        streams.into_iter().map(async |mut it: grano::Stream<String>| it.next().await),
    ));
    tokio::time::sleep(10 * second).await;

    network.set_sync_time(&node, 2 * second);
    let edit = own.edit();
    tokio::time::sleep(second / 10).await;
    BEGIN.add_permits(READERS);
    tokio::time::sleep(second).await;
    assert!((1..=17).contains(&TAKEN.load(SeqCst)), "{TAKEN:?} MiB wait for the save");
    edit.await?;
    assert!(reading.await.unwrap()?.iter().all(|item| item.as_ref().is_some_and(|it| it.len() == 1 << 20)));
    Ok(())
}
