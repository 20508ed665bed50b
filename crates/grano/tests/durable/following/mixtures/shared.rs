//! Others' objects behind a leaving tenant's gate, which reach their senders by every route around the change.
//!
//! They break at the cut. With no fault, each one-way message on them is refused or starts.

use grano::{Reply, Trace};

use super::*;

/// The hold begins about then.
const CHANGE_BEGINS: u64 = 1000;

#[derive(Clone, Default, Trace)]
struct Book(#[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Book {
    pub fn write(&self, number: u32) {
        self.0.lock().unwrap().push(number);
    }
}

#[derive(Trace)]
struct Shelf(Ref<Book>);

#[grano::object]
impl Shelf {
    /// In a tuple, so that its caller does not wait for it to settle.
    pub fn take(&self, millis: u64) -> Reply<(Ref<Book>,)> {
        let book = self.0.clone();
        Reply::later(async move {
            sleep(Duration::from_millis(millis)).await;
            Ok((book,))
        })
    }

    pub fn promise(&self, millis: u64) -> (Ref<Book>,) {
        let ((promise, resolver), book) = (grano::Promise::<Book>::pending(), self.0.clone());
        Peer::current().unwrap().spawn(async move {
            sleep(Duration::from_millis(millis)).await;
            resolver.resolve(Ok(book));
        });
        (promise.into_ref(),)
    }

    pub fn show(&self, scribe: Ref<Scribe>, millis: u64) {
        let book = self.0.clone();
        Peer::current().unwrap().spawn(async move {
            sleep(Duration::from_millis(millis)).await;
            let _ = scribe.fill(&book).await;
        });
    }

    pub fn stock(&mut self, book: Ref<Book>) {
        self.0 = book;
    }
}

/// Writes at once in what he is given, and keeps the numbers that were accepted.
#[derive(Clone, Default, Trace)]
struct Scribe(#[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Scribe {
    pub fn fill(&self, book: Ref<Book>) {
        let accepted = self.0.clone();
        Peer::current().unwrap().spawn(async move {
            for number in 0..200 {
                let is_accepted = book.oneway().write(number).is_ok();
                accepted.lock().unwrap().extend(is_accepted.then_some(number));
                sleep(MOMENT).await;
            }
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Result,
    Resolution,
    Argument,
    /// He opens the ticket only then.
    Ticket,
    /// From one who has had it all along.
    HandedOn,
    /// From one who has only just got it.
    FetchedAndHandedOn,
    /// It was behind her gate when it went out through another's.
    Reshared,
    /// It went out through another's gate and then through hers.
    Chained,
    /// It came in to her through another share.
    Deposited,
    /// It came in to him through her gate, and so is guarded by that.
    Guarded,
}

const WAYS: [Way; 10] = {
    use Way::*;
    [
        Result,
        Resolution,
        Argument,
        Ticket,
        HandedOn,
        FetchedAndHandedOn,
        Reshared,
        Chained,
        Deposited,
        Guarded,
    ]
};

/// Each place is one of the ring's nodes, or else a node of its own.
#[derive(Debug)]
struct Stream {
    way: Way,
    host: Option<usize>,
    middle: Option<usize>,
    sender: Option<usize>,
    /// When he gets the reference.
    millis: u64,
    /// He is cut off from its host until then.
    late_until: Option<u64>,
}

async fn peer_at(it: &Ring, place: Option<usize>) -> Peer {
    match place {
        Some(node) => it.node(node).transient_peer(),
        None => it.network.peer().await,
    }
}

/// Sets a stream up. The result runs it, and gives what was accepted and what started.
async fn prepare<'a>(
    it: &'a Ring,
    index: usize,
    &Stream { way, host, middle, sender, millis, late_until }: &Stream,
) -> Result<impl Future<Output = (Vec<u32>, Vec<u32>)> + use<'a>> {
    let carol = it.node(0).peer("carol").await?;
    let (host, middle, sender) =
        (peer_at(it, host).await, peer_at(it, middle).await, peer_at(it, sender).await);
    let (book, scribe) = (Book::default(), Scribe::default());
    let (own, hosted) = (host.host(book.clone()), sender.host(scribe.clone()));
    let reshare = async |book: &Ref<Book>, to: &Peer| {
        let (shelf, revoker) = Ref::revocable(&middle.host(Shelf(book.clone())))?;
        Result::<_>::Ok((give(&middle, &shelf, to).await?, revoker))
    };
    let (mut hers, mut others) = (give(&host, &own, &carol).await?, None);
    if way == Way::Chained {
        let (shelf, _) = others.insert(reshare(&give(&host, &own, &middle).await?, &carol).await?);
        hers = shelf.take(0u64).await?.0.resolved().await?;
    }
    if way == Way::Guarded {
        hers = give(&sender, &hosted, &carol).await?.cast();
    }
    let shelf = carol.host(Shelf(hers));
    let grant = carol.mint_for(&shelf, &format!("shelf {index}")).outright().await?;
    if way == Way::Deposited {
        let other = carol.mint_for(&shelf, &format!("shelf {index}")).outright().await?;
        middle.open::<Shelf>(other.ticket()).stock(&give(&host, &own, &middle).await?).await?;
    }
    let is_indirect = matches!(way, Way::HandedOn | Way::FetchedAndHandedOn | Way::Reshared | Way::Guarded);
    let shelf = if is_indirect { &middle } else { &sender }.open::<Shelf>(grant.ticket()).await?;
    let (mut his, mut held) = (give(&sender, &hosted, &middle).await?, None);
    if way == Way::Guarded {
        his = shelf.take(0u64).await?.0.resolved().await?.cast();
        held = Some(give(&host, &own, &middle).await?);
    }
    if matches!(way, Way::HandedOn | Way::Reshared) {
        let book = held.insert(shelf.take(0u64).await?.0.resolved().await?);
        if way == Way::Reshared {
            others = Some(reshare(book, &sender).await?);
        }
    }
    Ok(async move {
        if late_until.is_some() {
            it.network.cut(&sender, &host);
        }
        // A call that waits is made just ahead of the change, which holds it if it comes any later.
        let ahead = millis.min(CHANGE_BEGINS - 100);
        sleep(Duration::from_millis(ahead)).await;
        let (rest, until_then) = (millis - ahead, sleep(Duration::from_millis(millis - ahead)));
        let delivering = async {
            match way {
                Way::Result | Way::Chained | Way::Deposited => hosted.fill(&shelf.take(rest).await?.0).await,
                Way::Resolution => hosted.fill(&shelf.promise(rest).await?.0.resolved().await?).await,
                Way::Argument => shelf.show(&hosted, rest).await,
                Way::Ticket => {
                    until_then.await;
                    hosted.fill(&sender.open::<Shelf>(grant.ticket()).take(0u64).await?.0).await
                }
                Way::HandedOn | Way::Guarded => {
                    until_then.await;
                    his.fill(held.as_ref().unwrap()).await
                }
                Way::FetchedAndHandedOn => his.fill(&shelf.take(rest).await?.0.resolved().await?).await,
                Way::Reshared => hosted.fill(&others.as_ref().unwrap().0.take(rest).await?.0).await,
            }
        };
        let _may_come_too_late = tokio::join!(delivering, sleep(15 * SECOND));
        drop((host, middle, own));
        (scribe.0.lock().unwrap().clone(), book.0.lock().unwrap().clone())
    })
}

/// Returns how many messages started, and what went wrong.
pub(super) async fn mix(seed: u64) -> Result<(usize, Vec<String>)> {
    let (it, mut random) = (Ring::start_on(Network::seeded(seed)).await?, StdRng::seed_from_u64(seed));
    let change = CHANGES[seed as usize % CHANGES.len()];
    let first_node = usize::from(matches!(change, Change::Restart));
    let place = |random: &mut StdRng| random.random::<bool>().then(|| random.random_range(first_node..3));
    let hold = [0, 0, 700, 2000][random.random_range(..4usize)];
    let healed = CHANGE_BEGINS + random.random_range(0..2000);
    // One that the move waits for could hide another's loss.
    let streams = Vec::from_iter((0..random.random_range(1..6)).map(|_| {
        let (host, middle, sender) = (place(&mut random), place(&mut random), place(&mut random));
        let near = CHANGE_BEGINS + if random.random() { hold } else { 0 };
        let millis = match random.random_range(0..3) {
            0 => random.random_range(CHANGE_BEGINS / 2..CHANGE_BEGINS + hold + 100),
            1 => random.random_range(near - 10..near + 150),
            _ => random.random_range(near - 5..near + 30),
        };
        let late_until = (sender.is_none() && random.random()).then_some(healed);
        Stream { way: WAYS[random.random_range(..WAYS.len())], host, middle, sender, millis, late_until }
    }));
    let mut running = Vec::new();
    for (index, stream) in streams.iter().enumerate() {
        running.push(prepare(&it, index, stream).await?);
    }
    let carol = it.node(0).peer("carol").await?;
    let worker = give(&carol, &carol.host(Worker::default()), &it.alice).await?;
    let changing = async {
        let _holds_it = worker.work(CHANGE_BEGINS + hold, grano::Bytes::new());
        sleep(Duration::from_millis(CHANGE_BEGINS)).await;
        it.leave(change).await
    };
    let healing = async {
        sleep(Duration::from_millis(healed)).await;
        it.network.heal();
    };
    let all = async { tokio::join!(changing, healing, join_all(running)) };
    let (changed, (), outcomes) = timeout(300 * SECOND, all).await.expect("nothing hangs");
    changed?;
    for node in it.nodes.iter().flatten() {
        node.close().await;
    }
    let wrong = streams.iter().zip(&outcomes).filter(|(_, (accepted, started))| accepted != started);
    let story = |(stream, (accepted, started)): (_, &(Vec<_>, Vec<_>))| {
        let (accepted, started) = (accepted.len(), started.len());
        format!("seed {seed}, {change:?}, hold {hold}, {stream:?}: {started} of {accepted} started")
    };
    Ok((outcomes.iter().map(|it| it.1.len()).sum(), wrong.map(story).collect()))
}
