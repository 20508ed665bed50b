//! Carol's role stands in front of Dave's desk. Neither a listener nor a ticket slips through it.

use grano::testing::{Network, give};
use grano::{Node, Peer, Ref, Reply, Result, Ticket, Trace};

use crate::scene::eventually;

#[derive(Default, Trace)]
struct Desk {
    next: Option<Ref<Desk>>,
    kept: Option<Ref<Desk>>,
    minted: Option<bool>,
}

async fn mint(peer: Peer, is_outright: bool) -> Result<Ticket> {
    let mint = peer.mint::<Desk>("desk");
    Ok(if is_outright { mint.outright() } else { mint.under(&grano::access()?) }.await?.into_ticket())
}

fn host() -> Peer {
    Peer::current().unwrap()
}

#[grano::object]
impl Desk {
    fn next(&self) -> &Ref<Desk> {
        self.next.as_ref().unwrap()
    }

    pub fn itself(&self) -> Ref<Desk> {
        grano::this()
    }

    pub fn keep(&mut self, listener: Ref<Desk>) {
        self.kept = Some(listener);
    }

    pub fn kept(&self) -> Ref<Desk> {
        self.kept.clone().unwrap()
    }

    pub fn tell(&self) -> Reply<Option<bool>> {
        Reply::later(self.kept().minted())
    }

    pub async fn pass(&self, listener: Ref<Desk>, how: How) -> Result<()> {
        let listener = if how == How::Outright { Ref::outright(&listener) } else { listener };
        Ref::identity(&listener).await?;
        match how {
            How::Call | How::Outright => self.next().keep(listener).await,
            How::OneWay => self.next().oneway().keep(listener),
            How::Piped => self.next().itself().keep(listener).await,
        }
    }

    pub fn pass_at_once(&self, listener: Ref<Desk>) -> Reply<()> {
        Reply::later(self.next().keep(listener))
    }

    pub fn pass_promise(&self, from: Ref<Desk>, is_piped: bool) -> Reply<()> {
        let here = Ref::new(Desk { kept: Some(from), ..Desk::default() });
        if is_piped {
            Reply::later(self.next().itself().keep(here.kept()))
        } else {
            Reply::later(self.next().keep(here.kept()))
        }
    }

    pub fn put_in(&self, place: Ref<Desk>, listener: Ref<Desk>) -> Reply<()> {
        Reply::later(place.keep(listener))
    }

    /// The desk that is this many steps on mints.
    pub async fn share(&self, steps: u8, is_outright: bool) -> Result<Ticket> {
        match steps {
            0 => mint(host(), is_outright).await,
            _ => self.next().share(steps - 1, is_outright).await,
        }
    }

    pub async fn share_in(&self, task: Task, is_outright: bool) -> Result<Ticket> {
        let (peer, next) = (host(), self.next().clone());
        match task {
            Task::OfPeer => host().spawn(async move { mint(host(), is_outright).await }).await?,
            Task::OfTokio => tokio::spawn(mint(peer, is_outright)).await.unwrap(),
            Task::ThatCalls => peer.spawn(async move { next.share(0, is_outright).await }).await?,
            Task::OfTokioThatCallsOn => {
                tokio::spawn(async move { next.share(0, is_outright).await }).await.unwrap()
            }
            Task::OfTokioThatPipes => {
                tokio::spawn(async move { next.itself().share(0, is_outright).await }).await.unwrap()
            }
            Task::OfTokioThatOpens => {
                let ticket = mint(host(), true).await?;
                let call = async move { peer.open::<Desk>(&ticket).await?.share(0, is_outright).await };
                tokio::spawn(call).await.unwrap()
            }
            Task::OfTokioThatSpawns => {
                let call = async move { next.share(0, is_outright).await };
                tokio::spawn(async move { peer.spawn(call).await? }).await.unwrap()
            }
            Task::OfThread => std::thread::spawn(move || next.share(0, is_outright)).join().unwrap().await,
            Task::OfTokioThatCalls | Task::OfTokioThatCallsAPromise => {
                let (helper, (promise, resolver)) =
                    (Ref::new(Desk::default()), grano::Promise::<Desk>::pending());
                let call = async move {
                    let is_piped = matches!(task, Task::OfTokioThatCallsAPromise);
                    let reply =
                        if is_piped { promise.share(0, is_outright) } else { helper.share(0, is_outright) };
                    peer.spawn(async move { resolver.resolve(Ok(helper)) }).await?;
                    reply.await
                };
                tokio::spawn(call).await.unwrap()
            }
        }
    }

    pub fn ask_to_mint(&self) -> Result<()> {
        self.next().oneway().try_minting()
    }

    pub async fn try_minting(&mut self) {
        self.minted = Some(mint(host(), false).await.is_ok());
    }

    pub fn minted(&self) -> Option<bool> {
        self.minted
    }
}

#[derive(Clone, Copy, PartialEq, grano::Data)]
enum How {
    Call,
    OneWay,
    Piped,
    Outright,
}

#[derive(Clone, Copy, grano::Data)]
enum Task {
    OfPeer,
    OfTokio,
    ThatCalls,
    OfTokioThatCalls,
    OfTokioThatCallsAPromise,
    OfTokioThatCallsOn,
    OfTokioThatPipes,
    OfTokioThatOpens,
    OfTokioThatSpawns,
    OfThread,
}

/// Alice holds the role. Dave's desk leads to another of his own.
struct Office {
    alice: Peer,
    carol: Peer,
    dave: Peer,
    role: Ref<Desk>,
    desk: Ref<Desk>,
    /// Carol's own reference to the role.
    own: Ref<Desk>,
}

/// Runs `test` with Dave on Carol's node, and then on his own.
async fn in_each_office(test: impl AsyncFn(&Office) -> Result<()>) -> Result<()> {
    for is_near in [true, false] {
        let network = Network::new();
        let start = || network.node(Node::builder().temporary().restore(|_| Ok(Desk::default())));
        let (near, far, alice) = (start().await?, start().await?, network.peer().await);
        let (carol, dave) =
            (near.peer("carol").await?, if is_near { &near } else { &far }.peer("dave").await?);
        let desk = dave.host(Desk { next: Some(dave.host(Desk::default())), ..Desk::default() });
        let own = carol.host(Desk { next: Some(give(&dave, &desk, &carol).await?), ..Desk::default() });
        let role = alice.open(carol.mint_for(&own, "role").outright().await?.ticket()).await?;
        test(&Office { alice, carol, dave, role, desk, own }).await?;
    }
    Ok(())
}

impl Office {
    async fn listener_of(&self, host: &Peer) -> Result<Ref<Desk>> {
        give(host, &host.host(Desk::default()), &self.alice).await
    }
}

#[track_caller]
fn assert_not_passed<T>(result: Result<T>) {
    let error = result.err().expect("it was passed on");
    assert!(error.message().contains("outright") && error.message().contains("first-contact"), "{error}");
}

#[track_caller]
fn assert_not_minted(result: Result<Ticket>) {
    let error = result.expect_err("it was minted");
    assert!(error.message().contains("mint with `outright`"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_came_in_is_passed_to_another_peer_only_if_kept_outright() -> Result<()> {
    in_each_office(async |it| {
        for listener in [it.alice.host(Desk::default()), it.listener_of(&it.carol).await?] {
            for how in [How::Call, How::OneWay, How::Piped] {
                assert_not_passed(it.role.pass(&listener, how).await);
            }
            assert_not_passed(it.role.pass_at_once(&listener).await);
            it.role.pass(&listener, How::Outright).await?;
            it.desk.tell().await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_came_in_may_go_back_to_its_host() -> Result<()> {
    in_each_office(async |it| {
        let daves = it.listener_of(&it.dave).await?;
        for how in [How::Call, How::OneWay, How::Piped] {
            it.role.pass(&daves, how).await?;
        }
        it.role.pass_at_once(&daves).await?;
        it.desk.tell().await?;
        it.role.pass_promise(&daves, true).await?;
        it.desk.tell().await?;

        let alices = it.alice.host(Desk::default());
        it.role.put_in(&alices, it.alice.host(Desk::default())).await?;
        alices.tell().await?;
        assert_not_passed(it.role.put_in(&alices, &daves).await.and(alices.tell().await));
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promise_that_settles_on_what_came_in_breaks_at_another_peer() -> Result<()> {
    in_each_office(async |it| {
        for is_piped in [false, true] {
            // The call itself fails if the promise has settled by the time that it is sent.
            let passed = it.role.pass_promise(it.alice.host(Desk::default()), is_piped).await;
            assert_not_passed(passed.and(it.desk.tell().await));
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_desk_that_came_in_is_not_given_a_listener_that_did() -> Result<()> {
    in_each_office(async |it| {
        let (place, listener) = (it.listener_of(&it.dave).await?, it.alice.host(Desk::default()));
        assert_not_passed(it.role.put_in(&place, &listener).await.and(place.tell().await));
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_method_that_a_shared_call_reaches_mints_only_outright() -> Result<()> {
    in_each_office(async |it| {
        for steps in [1, 2] {
            assert_not_minted(it.role.share(steps, false).await);
            it.role.share(steps, true).await?;
            it.own.share(steps, false).await?;
        }
        it.role.ask_to_mint().await?;
        eventually("Dave tried", async || Ok(it.desk.minted().await?.is_some())).await;
        assert_eq!(it.desk.minted().await?, Some(false));
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_of_a_shared_call_has_no_access_of_its_own() -> Result<()> {
    in_each_office(async |it| {
        for task in [
            Task::OfPeer,
            Task::OfTokio,
            Task::ThatCalls,
            Task::OfTokioThatCalls,
            Task::OfTokioThatCallsAPromise,
            Task::OfTokioThatCallsOn,
            Task::OfTokioThatPipes,
            Task::OfTokioThatOpens,
            Task::OfTokioThatSpawns,
            Task::OfThread,
        ] {
            assert_not_minted(it.role.share_in(task, false).await);
            it.role.share_in(task, true).await?;
        }
        it.own.share_in(Task::ThatCalls, false).await?;
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clients_and_a_sharers_own_work_still_have_access() -> Result<()> {
    in_each_office(async |it| {
        let (role, desk) = (it.role.clone(), give(&it.dave, &it.desk, &it.carol).await?);
        role.keep(it.alice.host(Desk::default())).await?;
        role.tell().await?;
        let (alice, call) = (it.alice.clone(), async move { role.share(0, false).await });
        tokio::spawn(async move { alice.spawn_own(call).await? }).await.unwrap()?;

        desk.share(0, false).await?;
        let (carol, call) = (it.carol.clone(), async move { desk.share(0, false).await });
        tokio::spawn(async move { carol.spawn_own(call).await? }).await.unwrap().map(drop)
    })
    .await
}
