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

pub(super) fn register(builder: NodeBuilder) -> NodeBuilder {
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
async fn a_type_of_plain_data_follows_unasked() -> Result<()> {
    for change in CHANGES {
        let mut it = Ring::start().await?;
        let tally = it.alice.open::<Tally>(&it.ticket(Tally(1)).await?).await?;
        it.there_and_back(change).await?;
        assert_eq!(tally.add(vec![2]).await?, 3, "{change:?}");
    }
    Ok(())
}
