//! Programs that subscribe again after each break, and say nothing about following. None may go deaf.

use grano::{Connection, Interface, Log, NodeBuilder, Position, Promise, Stream, Unsaved, UntilRestart};

use super::*;

#[derive(Clone, Default, grano::Trace)]
struct Ear(#[trace(skip)] Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Ear {
    pub fn hear(&self, number: u32) {
        self.0.lock().unwrap().push(number);
    }
}

fn tell(ears: &[Ref<Ear>], number: u32) {
    ears.iter().for_each(|ear| _ = ear.oneway().hear(number));
}

#[derive(Default, Data)]
struct Room {
    ears: UntilRestart<Vec<Ref<Ear>>>,
}

#[derive(Data)]
struct Request {
    ears: Vec<Option<Ref<Ear>>>,
}

#[grano::object]
impl Room {
    pub fn subscribe(&mut self, request: Request) {
        self.ears.extend(request.ears.into_iter().flatten());
    }

    pub fn say(&self, number: u32) {
        tell(&self.ears, number);
    }
}

#[derive(Default, Data)]
struct Board {
    ears: Unsaved<Vec<Ref<Ear>>>,
}

#[grano::object]
impl Board {
    pub fn subscribe(&mut self, ear: Promise<Ear>) {
        self.ears.push(ear.into_ref());
    }

    pub fn say(&self, number: u32) {
        tell(&self.ears, number);
    }
}

/// Its listeners come as tickets.
#[derive(Default, Data)]
struct Bell {
    ears: UntilRestart<Vec<Ref<Ear>>>,
}

#[grano::object]
impl Bell {
    pub fn subscribe(&mut self, ear: grano::Ticket) {
        self.ears.push(Peer::current().unwrap().open::<Ear>(&ear).into_ref());
    }

    pub fn say(&self, number: u32) {
        tell(&self.ears, number);
    }
}

/// It keeps nothing, and leads to a room.
#[derive(Default, Data)]
struct Lobby;

#[grano::object]
impl Lobby {
    pub async fn room(_: &This<Self>) -> Result<Ref<Room>> {
        Peer::current().unwrap().load("it").await
    }
}

#[derive(Default, Data)]
struct Chat {
    numbers: Log<u32>,
}

#[grano::object]
impl Chat {
    pub fn say(&mut self, number: u32) {
        self.numbers.push(number);
    }

    pub fn follow(&self, after: Position) -> Stream<(Position, u32)> {
        self.numbers.follow(after)
    }
}

#[derive(Default, Data)]
struct Tally(u32);

#[grano::object]
impl Tally {
    pub fn add(&mut self, amounts: Vec<u32>) -> Result<u32> {
        self.0 += amounts.iter().sum::<u32>();
        Ok(self.0)
    }
}

/// Its type shows no listener, since those come as text and live in tasks.
#[derive(Default, Data)]
struct Radio {
    numbers: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Data)]
enum Opener {
    Method,
    Task,
    ForeignTask,
}

#[grano::object]
impl Radio {
    pub fn subscribe(&self, ear: String, opener: Opener) {
        let (peer, radio) = (Peer::current().unwrap(), grano::this::<Self>());
        let open = move |peer: &Peer| peer.open::<Ear>(&ear.parse().unwrap());
        let relay = |ear: Promise<Ear>| async move {
            while let Ok(numbers) = radio.numbers().await {
                numbers.last().inspect(|&&number| tell(&[ear.clone().into_ref()], number));
                sleep(SECOND / 4).await;
            }
        };
        match opener {
            Opener::Method => drop(peer.spawn(relay(open(&peer)))),
            Opener::Task => drop(peer.spawn(async move { relay(open(&Peer::current().unwrap())).await })),
            Opener::ForeignTask => drop(tokio::spawn(async move { relay(open(&peer)).await })),
        }
    }

    pub fn say(&mut self, number: u32) {
        self.numbers.push(number);
    }

    pub fn numbers(&self) -> Vec<u32> {
        self.numbers.clone()
    }
}

pub(super) fn register(builder: NodeBuilder) -> NodeBuilder {
    let builder = builder.saved::<Radio>();
    builder.saved::<Room>().saved::<Board>().saved::<Bell>().saved::<Lobby>().saved::<Chat>().saved::<Tally>()
}

impl Ring {
    async fn ticket<T>(&self, object: T) -> Result<grano::Ticket>
    where
        T: grano::Object<Interface = T> + Interface + grano::OwnedData,
    {
        self.node(0).peer("carol").await?.create("it", object).await?;
        Ok(self.grant::<T>("it").await?.into_ticket())
    }

    /// Runs the manual's loop for Alice, and has Bob say 1 before the change and 2 after it. Returns what she heard.
    async fn heard<T: Interface + Send + Sync + 'static, F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        change: Change,
        ticket: &grano::Ticket,
        subscribe: impl Fn(Ref<T>, Ear) -> F + Send + 'static,
        say: impl AsyncFn(u32) -> Result<()>,
    ) -> Result<Vec<u32>> {
        let (ear, mut kept) = (Ear::default(), self.alice.keep_open::<T>(ticket));
        let heard = ear.0.clone();
        let _listening = self.alice.spawn(async move {
            while let Ok(connection) = kept.next().await {
                if let Connection::Opened(opened) = connection {
                    _ = subscribe(opened, ear.clone()).await;
                }
            }
        });
        sleep(SECOND).await;
        say(1).await?;
        sleep(SECOND).await;
        self.leave(change).await?;
        sleep(30 * SECOND).await;
        say(2).await?;
        sleep(SECOND).await;
        let mut heard = heard.lock().unwrap().clone();
        heard.dedup();
        Ok(heard)
    }
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_is_passed_in_subscribes_again() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let ticket = it.ticket(Room::default()).await?;
        let subscribe = |room: Ref<Room>, ear| room.subscribe(Request { ears: vec![Some(Ref::new(ear))] });
        let say = async |number| it.bob.open::<Room>(&ticket).say(number).await;
        assert_eq!(it.heard(change, &ticket, subscribe, say).await?, [1, 2], "{change:?}");

        let it = Ring::start().await?;
        let ticket = it.ticket(Board::default()).await?;
        let subscribe = |board: Ref<Board>, ear| {
            let (promise, resolver) = Promise::<Ear>::pending();
            resolver.resolve(Ok(Ref::new(ear)));
            board.subscribe(promise)
        };
        let say = async |number| it.bob.open::<Board>(&ticket).say(number).await;
        assert_eq!(it.heard(change, &ticket, subscribe, say).await?, [1, 2], "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_type_that_keeps_references_until_a_restart_breaks_at_one() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let bell = it.alice.open::<Bell>(&it.ticket(Bell::default()).await?).await?;
        it.leave(change).await?;
        assert!(tokio::time::timeout(30 * SECOND, bell.broken()).await.is_ok(), "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listener_at_an_object_that_was_returned_subscribes_again() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let (ticket, rooms) = (it.ticket(Lobby).await?, it.ticket(Room::default()).await?);
        let subscribe =
            |lobby: Ref<Lobby>, ear| lobby.room().subscribe(Request { ears: vec![Some(Ref::new(ear))] });
        let say = async |number| it.bob.open::<Room>(&rooms).say(number).await;
        assert_eq!(it.heard(change, &ticket, subscribe, say).await?, [1, 2], "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_stream_that_was_returned_reads_again() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let ticket = it.ticket(Chat::default()).await?;
        let read = |chat: Ref<Chat>, ear: Ear| async move {
            let mut numbers = chat.follow(Position::default()).await?;
            while let Some((_, number)) = numbers.next().await? {
                ear.hear(number);
            }
            Ok(())
        };
        let say = async |number| it.bob.open::<Chat>(&ticket).say(number).await;
        assert_eq!(it.heard(change, &ticket, read, say).await?, [1, 2], "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listener_whose_ticket_came_as_text_subscribes_again() -> Result<()> {
    for change in CHANGES {
        for opener in [Opener::Method, Opener::Task, Opener::ForeignTask] {
            let it = Ring::start().await?;
            let (ticket, dave) = (it.ticket(Radio::default()).await?, it.node(2).peer("dave").await?);
            let subscribe = move |radio: Ref<Radio>, ear: Ear| {
                let (dave, ear) = (dave.clone(), dave.host(ear));
                async move {
                    let key = rand::random::<u64>().to_string();
                    let text = dave.mint_for(&ear, &key).outright().await?.ticket().to_string();
                    radio.subscribe(text, opener).await?;
                    // Its ticket does not keep it alive.
                    sleep(SECOND / 2).await;
                    Ok(())
                }
            };
            let say = async |number| it.bob.open::<Radio>(&ticket).say(number).await;
            assert_eq!(it.heard(change, &ticket, subscribe, say).await?, [1, 2], "{change:?} {opener:?}");
        }
    }
    Ok(())
}

/// Her reference came as one that follows, so she takes one-way messages unless she is told not to.
#[tokio::test(start_paused = true)]
async fn an_object_that_has_stopped_following_loses_no_message() -> Result<()> {
    for (change, is_neighbour) in CHANGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let it = Ring::start().await?;
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), SECOND / 20));
        let (ticket, dave) = (it.ticket(Radio::default()).await?, it.node(2).peer("dave").await?);
        let ear = dave.host(Ear::default());
        let text = dave.mint_for(&ear, "ear").outright().await?.ticket().to_string();
        let holder = if is_neighbour { it.node(0).transient_peer() } else { it.alice.clone() };
        let radio = holder.open::<Radio>(&ticket).await?;
        radio.subscribe(text, Opener::Method).await?;

        let sending = async {
            let mut accepted = Vec::new();
            for number in 0..500 {
                accepted.extend(radio.oneway().say(number).is_ok().then_some(number));
                sleep(MOMENT).await;
            }
            accepted
        };
        let (accepted, left) = tokio::join!(sending, async {
            sleep(SECOND).await;
            it.leave(change).await
        });
        left?;
        assert!(radio.numbers().await.is_err(), "{change:?}: it has followed");
        assert_eq!(it.bob.open::<Radio>(&ticket).numbers().await?, accepted, "{change:?} {is_neighbour}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_type_of_plain_data_follows_unasked() -> Result<()> {
    for change in CHANGES {
        let mut it = Ring::start().await?;
        let tally = it.alice.open::<Tally>(&it.ticket(Tally(1)).await?).await?;
        it.there_and_back(change).await?;
        assert_eq!(tally.add(vec![2]).await?, 3, "{change:?}");
    }
    Ok(())
}
