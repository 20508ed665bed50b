//! Whoever is given a holder's listener checks her gate before sending, since her own node might not.
//!
//! Her node is honest here, and would drop a one-way message in silence. So one that fails at once has not left.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Peer, Ref, Result, Revoker, Trace};
use tokio::time::{Instant, sleep, timeout};

#[derive(Default, Trace)]
struct Board {
    item: Option<Ref<Board>>,
    heard: u32,
}

#[grano::object]
impl Board {
    pub fn put(&mut self, item: Ref<Board>) {
        self.item = Some(item);
    }

    pub fn take(&mut self) -> Ref<Board> {
        self.item.take().unwrap()
    }

    pub fn hear(&mut self) -> u32 {
        self.heard += 1;
        self.heard
    }

    pub async fn nap(&mut self) {
        sleep(Duration::from_secs(15)).await;
    }
}

/// Alice puts `listener` on Carol's board through a share. Returns what Bob takes off it, and the share's revoker.
async fn returned(listener: &Ref<Board>, [alice, carol, bob]: [&Peer; 3]) -> Result<(Ref<Board>, Revoker)> {
    let board = carol.host(Board::default());
    let (hers, revoker) = board.revocable()?;
    give(carol, &hers, alice).await?.put(listener).await?;
    Ok((give(carol, &board, bob).await?.take().into_ref(), revoker))
}

fn refusal(listener: &Ref<Board>) -> Option<ErrorKind> {
    listener.oneway().hear().err().map(|error| error.kind())
}

async fn peers<const N: usize>(network: &Network) -> [Peer; N] {
    futures_util::future::join_all((0..N).map(|_| network.peer())).await.try_into().unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_later_holder_sends_to_a_revoked_holders_listener() -> Result<()> {
    let network = Network::new();
    let [alice, eve] = peers(&network).await;
    let (carols, bobs) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
    let (carol, own) = (carols.transient_peer(), alice.host(Board::default()));
    for bob in [bobs.transient_peer(), carols.transient_peer()] {
        let (his, revoker) = returned(&own, [&alice, &carol, &bob]).await?;
        // It is still a promise when it is first handed on.
        let mut all = vec![give(&bob, &his, &eve).await?];
        for other in [&eve, &bobs.transient_peer(), &carols.transient_peer(), &carol] {
            all.push(give(&bob, &his.resolved().await?, other).await?);
        }
        all.push(give(&eve, &all[0], &bob).await?);
        all.push(his);
        let direct = give(&alice, &own, &bob).await?;
        for listener in &all {
            listener.hear().await?;
            assert_eq!(Ref::identity(listener).await?, Ref::identity(&own).await?);
        }

        revoker.revoke().await;
        assert_eq!(Vec::from_iter(all.iter().map(refusal)), [Some(ErrorKind::Revoked); 7]);
        direct.hear().await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_who_got_it_through_a_share_of_his_own() -> Result<()> {
    let network = Network::new();
    let [alice, carol, bob] = peers(&network).await;
    let board = carol.host(Board::default());
    let ((hers, revoker), (his, _)) = (board.revocable()?, board.revocable()?);
    give(&carol, &hers, &alice).await?.put(alice.host(Board::default())).await?;
    let listener = give(&carol, &his, &bob).await?.take().resolved().await?;

    revoker.revoke().await;
    assert_eq!(refusal(&listener), Some(ErrorKind::Revoked));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listener_keeps_that_check_when_its_own_node_moves_it_within_another_share() -> Result<()> {
    let network = Network::new();
    let [alice, carol, bob] = peers(&network).await;
    let (his, first) = returned(&alice.host(Board::default()), [&alice, &carol, &bob]).await?;
    let board = bob.host(Board { item: Some(his.resolved().await?), heard: 0 });
    drop(his);
    let (shared, second) = board.revocable()?;
    let shared = give(&bob, &shared, &alice).await?;
    let taken = shared.take().await?;
    // By now Bob's node has forgotten Carol's gate.
    sleep(Duration::from_secs(60)).await;
    shared.put(taken).await?;
    let restored = board.take().await?;

    second.revoke().await;
    restored.hear().await?;
    first.revoke().await;
    assert_eq!(refusal(&restored), Some(ErrorKind::Revoked));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_cannot_hear_the_revocation_has_stopped_when_it_returns() -> Result<()> {
    let network = Network::new();
    let [alice, carol, bob] = peers(&network).await;
    let own = alice.host(Board::default());
    let (his, revoker) = returned(&own, [&alice, &carol, &bob]).await?;
    his.hear().await?;

    network.cut(&bob, &carol);
    let began = Instant::now();
    revoker.revoke().await;
    assert!((7..=11).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    assert_eq!(his.hear().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_loses_the_sharer_hears_of_the_break_after_its_last_message() -> Result<()> {
    let network = Network::new();
    let [alice, carol, bob] = peers(&network).await;
    let own = alice.host(Board::default());
    let (his, _revoker) = returned(&own, [&alice, &carol, &bob]).await?;
    his.hear().await?;

    network.cut(&bob, &carol);
    let began = Instant::now();
    his.oneway().nap()?;
    his.oneway().hear()?;
    assert!(timeout(Duration::from_secs(60), his.broken()).await.unwrap().is_broken());
    assert!(began.elapsed() >= Duration::from_secs(10), "it broke while a message could still start");
    // The nap outlasts his term, by when Carol may have revoked.
    assert_eq!(own.hear().await?, 2);
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(own.hear().await?, 3);
    Ok(())
}
