//! Items that are pushed to a waiting reader, where they meet loss, ends of access, faults and workers.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{
    Bytes, Contact, Data, Error, ErrorKind, Fleet, Forward, Log, Node, Peer, Position, Ref, Result,
    SecretKey, Stream, Ticket, Trace,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Sizes that are pushed, that are too long for that, and that go in chunks.
fn some_size(random: &mut StdRng) -> usize {
    [5000, 200_000, 3000].get(random.random_range(0..30)).map_or(8, |it| *it)
}

struct Number(u64);

#[grano::object]
impl Number {
    pub fn get(&self) -> u64 {
        self.0
    }
}

type Item = (u64, Bytes, Option<Ref<Number>>);
type Tap = mpsc::Sender<Result<Option<Item>>>;

#[derive(Trace)]
struct Pipe(Option<Stream<Item>>);

#[grano::object]
impl Pipe {
    pub fn take(&mut self) -> Option<Stream<Item>> {
        self.0.take()
    }
}

async fn pipe(host: &Peer, reader: &Peer) -> Result<(Tap, Stream<Item>)> {
    let (tap, items) = mpsc::channel(8);
    let (share, revoker) = host.host(Pipe(Some(items.into()))).revocable()?;
    std::mem::forget(revoker);
    Ok((tap, give(host, &share, reader).await?.take().await?.unwrap()))
}

fn item(number: u64, size: usize, reference: Option<Ref<Number>>) -> Result<Option<Item>> {
    Ok(Some((number, vec![7; size].into(), reference)))
}

/// Gives how many came, each in its turn, and what ended them.
async fn read_all(mut items: Stream<Item>) -> (u64, Result<()>) {
    for expected in 0.. {
        match items.next().await {
            Ok(Some((number, _, reference))) => {
                assert_eq!(number, expected);
                if let Some(reference) = reference {
                    assert_eq!(reference.get().await.unwrap(), number);
                }
            }
            ending => return (expected, ending.map(drop)),
        }
    }
    unreachable!()
}

#[tokio::test(start_paused = true)]
async fn nothing_passes_an_item_whose_packet_was_lost() -> Result<()> {
    let network = Network::new();
    let (carol, alice) = (network.peer().await, network.peer().await);
    let failed = Err(ErrorKind::Failed);
    for (name, last, expected) in [
        ("a small one", item(2, 8, None), (3, Ok(()))),
        ("a long one", item(2, 5000, None), (3, Ok(()))),
        ("a large one", item(2, 1 << 20, None), (3, Ok(()))),
        ("a reference", item(2, 8, Some(carol.host(Number(2)))), (3, Ok(()))),
        ("the end", Ok(None), (2, Ok(()))),
        ("a failure", Err(Error::failed("a bad sector")), (2, failed)),
        ("one that cannot be sent", item(2, 65 << 20, None), (2, failed)),
    ] {
        let (tap, items) = pipe(&carol, &alice).await?;
        let reading = tokio::spawn(read_all(items));
        sleep(SECOND).await;
        tap.send(item(0, 8, None)).await.unwrap();
        sleep(SECOND).await;
        network.mute(&carol, &alice);
        tap.send(item(1, 8, None)).await.unwrap();
        sleep(2 * MS).await;
        network.heal();
        tap.send(last).await.unwrap();
        let _ = tap.send(Ok(None)).await;
        let (count, ending) = reading.await.unwrap();
        assert_eq!((count, ending.map_err(|it| it.kind())), expected, "{name}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_item_is_missing_before_one_that_is_too_large() -> Result<()> {
    let network = Network::new();
    let (tap, items) = pipe(&network.peer().await, &network.peer().await).await?;
    for (number, size) in [(0, 8), (1, 8), (2, 65 << 20)] {
        tap.send(item(number, size, None)).await.unwrap();
    }
    drop(tap);
    let (count, ending) = read_all(items).await;
    assert_eq!((count, ending.unwrap_err().kind()), (2, ErrorKind::Failed));
    Ok(())
}

async fn pour(host: &Peer, tap: Tap, count: u64, seed: u64, mut between: impl AsyncFnMut(&mut StdRng)) {
    let random = &mut StdRng::seed_from_u64(seed);
    for number in 0..count {
        let reference = random.random_ratio(1, 20).then(|| host.host(Number(number)));
        tap.send(item(number, some_size(random), reference)).await.unwrap();
        between(random).await;
    }
    tap.send(Ok(None)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn items_of_all_kinds_keep_their_order_on_a_path_that_comes_and_goes() -> Result<()> {
    for seed in 54200..54210 {
        let network = Network::seeded(seed);
        let (carol, alice) = (network.peer().await, network.peer().await);
        let (tap, items) = pipe(&carol, &alice).await?;
        let between = async |random: &mut StdRng| {
            match random.random_range(0..8) {
                0 => network.mute(&carol, &alice),
                1 => network.mute(&alice, &carol),
                _ => {}
            }
            sleep(random.random_range(0..20) * MS).await;
            network.heal();
        };
        let ((), outcome) = tokio::join!(pour(&carol, tap, 500, seed, between), read_all(items));
        assert_eq!(outcome, (500, Ok(())), "seed {seed}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_they_do_while_links_move_among_workers() -> Result<()> {
    let start =
        || Node::builder().threads(4).net(|net| net.has_restless_workers = true).listen("127.0.0.1:0");
    let nodes = [start().await?, start().await?, start().await?];
    let carol = &nodes[0].transient_peer();
    let reads = (54210..54218).map(async |seed| {
        let alice = nodes[1 + seed as usize % 2].transient_peer();
        let (tap, items) = pipe(carol, &alice).await?;
        let between = async |random: &mut StdRng| match random.random_ratio(1, 3) {
            true => sleep(MS).await,
            false => tokio::task::yield_now().await,
        };
        let ((), outcome) = tokio::join!(pour(carol, tap, 2000, seed, between), read_all(items));
        assert_eq!(outcome, (2000, Ok(())), "seed {seed}");
        Ok(())
    });
    try_join_all(reads).await.map(drop)
}

type Line = (u64, Bytes);
type Lines = Stream<(Position, Line)>;

#[derive(Default, Data)]
struct Feed {
    lines: Log<Line>,
}

#[grano::object(roles(viewer))]
impl Feed {
    /// It is harmless to repeat. Each attempt has another `mark`, so one that was undone can be told from the next.
    pub fn put(&mut self, number: u64, mark: u64, size: usize) {
        if self.lines.last_number() < number {
            self.lines.push((mark, vec![7; size].into()));
        }
    }

    #[role(viewer)]
    pub fn follow(&self, after: Position) -> Lines {
        self.lines.follow(after)
    }
}

#[derive(Trace)]
struct Window(Ref<Feed>);

#[grano::object]
impl Window {
    pub fn follow(&self, after: Position) -> Forward<Lines> {
        self.0.forward().follow(after)
    }

    pub async fn fetch(&self, after: Position) -> Result<Lines> {
        self.0.follow(after).await
    }
}

/// Three nodes that keep each other's ledgers, with Carol's feed at the first.
struct Ring {
    keys: [SecretKey; 3],
    folder: TempDir,
    nodes: Vec<Node>,
}

impl Ring {
    async fn start(network: &Network) -> Result<(Self, Peer)> {
        let keys = [(); 3].map(|()| network.key());
        let mut ring = Self { keys, folder: TempDir::new().unwrap(), nodes: Vec::new() };
        for index in 0..3 {
            ring.start_node(network, index).await?;
        }
        let carol = ring.nodes[0].peer("carol").await?;
        carol.create("feed", Feed::default()).await?;
        sleep(5 * SECOND).await;
        Ok((ring, carol))
    }

    async fn start_node(&mut self, network: &Network, index: usize) -> Result<()> {
        let contact =
            |at: usize| Contact { key: self.keys[at % 3].public(), hints: vec!["test.invalid:1".into()] };
        let others = [contact(index + 1), contact(index + 2)];
        let builder = Node::builder()
            .saved::<Feed>()
            .key(self.keys[index].clone())
            .data_dir(self.folder.path().join(index.to_string()))
            .keepers(others.clone())
            .keeps_for(others)
            .fleet(Fleet { seeds: (0..3).map(contact).collect(), nodes: Vec::new() });
        self.nodes.insert(index, network.node(builder).await?);
        Ok(())
    }
}

/// The marks of the first `count` lines. The reader gives up each wait after `patience`, and rests after each line.
async fn marks(reader: Peer, ticket: Ticket, count: u64, patience: Duration, rest: Duration) -> Vec<u64> {
    let mut lines = Stream::resuming(0, move |after| reader.open::<Feed>(&ticket).follow(after));
    let mut marks = Vec::new();
    while (marks.len() as u64) < count {
        if let Ok(line) = timeout(patience, lines.next()).await {
            let (position, (mark, _)) = line.unwrap().unwrap();
            marks.push(mark);
            assert_eq!(position.number(), marks.len() as u64);
            sleep(rest).await;
        }
    }
    marks
}

#[tokio::test(start_paused = true)]
async fn readers_hear_what_was_saved_through_kills_stops_and_moves() -> Result<()> {
    const COUNT: u64 = 300;
    for seed in 54220..54228 {
        let (network, random) = (Network::seeded(seed), &mut StdRng::seed_from_u64(seed));
        let (mut ring, carol) = Ring::start(&network).await?;
        let viewers = carol.mint::<Feed>("feed").role(Feed::VIEWER).outright().await?.into_ticket();
        let ticket = carol.mint::<Feed>("feed").outright().await?.into_ticket();
        let (alice, writer) = (network.peer().await, network.peer().await);
        let readers = [(600 * SECOND, Duration::ZERO), (7 * MS, Duration::ZERO), (600 * SECOND, 150 * MS)]
            .map(|(patience, rest)| {
                tokio::spawn(marks(alice.clone(), viewers.clone(), COUNT, patience, rest))
            });
        let sizes = Vec::from_iter((0..COUNT).map(|_| some_size(random)));
        let writing = async {
            let mut marks = 0..;
            for (number, size) in (1..).zip(sizes) {
                grano::retry(|| writer.open::<Feed>(&ticket).put(number, marks.next().unwrap(), size))
                    .await?;
                sleep(20 * MS).await;
            }
            Ok(())
        };
        let faults = async {
            ring.nodes.iter().for_each(|node| network.set_sync_time(node, 10 * MS));
            for _ in 0..20 {
                network.mute(&ring.nodes[0], &alice);
                sleep(random.random_range(0..80) * MS).await;
                network.heal();
                sleep(random.random_range(0..80) * MS).await;
            }
            match seed % 4 {
                0 => return ring.nodes[0].move_peer(&carol, ring.nodes[1].key()).await.map(drop),
                1 => assert!(ring.nodes[0].shutdown().await.is_empty()),
                2 => network.kill(&ring.nodes[0]),
                _ => {
                    ring.nodes[1..].iter().for_each(|keeper| network.cut(&ring.nodes[0], keeper));
                    sleep(12 * SECOND).await;
                }
            }
            drop((carol, ring.nodes.remove(0)));
            network.heal();
            sleep(4 * SECOND).await;
            ring.start_node(&network, 0).await
        };
        tokio::try_join!(writing, faults)?;
        let saved = marks(writer, ticket, COUNT, 600 * SECOND, Duration::ZERO).await;
        for reader in readers {
            assert_eq!(timeout(600 * SECOND, reader).await.unwrap().unwrap(), saved, "seed {seed}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn pushing_ends_with_access_by_any_route() -> Result<()> {
    let network = Network::new();
    let (_ring, carol) = Ring::start(&network).await?;
    let (alice, bob, dave) = (network.peer().await, network.peer().await, network.peer().await);
    let (own, mut last) = (carol.load::<Feed>("feed").await?, 0);
    for ending in ["revoked", "ticket expires", "reference expires", "window revoked"] {
        for route in ["direct", "passed on", "forwarded", "fetched"] {
            let mint = carol.mint::<Feed>("feed").role(Feed::VIEWER);
            let mint = if ending == "ticket expires" { mint.expires_in(60 * SECOND) } else { mint };
            let grant = mint.outright().await?;
            let open = async |holder: &Peer| {
                let feed = holder.open::<Feed>(grant.ticket()).await?;
                Result::<_>::Ok(if ending == "reference expires" {
                    feed.expires_in(60 * SECOND)
                } else {
                    feed
                })
            };
            let (window, revoker) = dave.host(Window(open(&dave).await?)).revocable()?;
            let mut lines = match route {
                "direct" | "passed on" if ending == "window revoked" => continue,
                "direct" => open(&alice).await?.follow(last).await?,
                "passed on" => give(&bob, &open(&bob).await?, &alice).await?.follow(last).await?,
                "forwarded" => give(&dave, &window, &alice).await?.follow(last).await?,
                _ => give(&dave, &window, &alice).await?.fetch(last).await?,
            };
            for _ in 0..3 {
                timeout(SECOND, lines.next()).await.unwrap_err();
                last += 1;
                own.put(last, 0, 8).await?;
                assert_eq!(lines.next().await?.unwrap().0.number(), last);
            }
            match ending {
                "revoked" => drop(carol.revoke(grant.id()).await?),
                "window revoked" => revoker.revoke().await,
                _ => sleep(58 * SECOND).await,
            }
            last += 1;
            own.put(last, 0, 8).await?;
            let after = lines.next().await.map(drop).map_err(|it| it.kind());
            assert_eq!(after, Err(ErrorKind::Revoked), "{ending}, {route}");
        }
    }
    Ok(())
}
