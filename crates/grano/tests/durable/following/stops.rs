//! Stops in which a reference that follows has nowhere to go, or its holder is leaving too.

use futures_util::future::join_all;

use super::*;

/// Sends one-way messages while `during` runs. Returns the numbers of those that were accepted.
pub(super) async fn sending(diary: &Ref<Diary>, during: impl Future<Output = ()>) -> Vec<u32> {
    let mut accepted = Vec::new();
    let sends = async {
        for number in 0.. {
            accepted.extend(diary.oneway().write("alice", number).ok().map(|()| number));
            sleep(MOMENT).await;
        }
    };
    tokio::select! {
        biased;
        () = sends => {}
        () = during => {}
    }
    accepted
}

impl Ring {
    /// Starts the nodes again, and returns what Alice has written.
    async fn lines_after_restart(&mut self, ticket: &grano::Ticket) -> Result<Vec<u32>> {
        self.nodes = Default::default();
        for index in 0..3 {
            self.start_node(index).await?;
        }
        sleep(15 * SECOND).await;
        Ok(numbers_of(&self.bob.open::<Diary>(ticket).lines().await?, "alice"))
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_closed_loses_nothing() -> Result<()> {
    let mut it = Ring::start().await?;
    let ticket = it.grant::<Diary>("diary").await?.into_ticket();
    let diary = it.alice.open::<Diary>(&ticket).await?;
    let accepted = sending(&diary, async {
        sleep(SECOND).await;
        assert!(join_all((0..3).map(|index| it.node(index).close())).await.concat().is_empty());
        sleep(30 * SECOND).await;
    })
    .await;
    assert_eq!(Ref::broken(&diary).await.lost().total(), 0);
    assert_eq!(it.lines_after_restart(&ticket).await?, accepted);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_cluster_whose_nodes_all_get_a_signal_loses_nothing() -> Result<()> {
    let together =
        [[0, 0, 0], [0, 20, 40], [0, 400, 400], [400, 0, 0], [0, 0, 450], [0, 450, 0], [200, 400, 0]];
    for delays in together {
        let mut it = Ring::start().await?;
        let ticket = it.grant::<Diary>("diary").await?.into_ticket();
        let diary = it.alice.open::<Diary>(&ticket).await?;
        let stop = async |index: usize| {
            sleep(SECOND + Duration::from_millis(delays[index])).await;
            it.node(index).shutdown().await
        };
        let accepted = sending(&diary, async {
            assert!(join_all((0..3).map(stop)).await.concat().is_empty(), "{delays:?}");
            sleep(30 * SECOND).await;
        })
        .await;
        assert_eq!(Ref::broken(&diary).await.lost().total(), 0, "{delays:?}");
        assert_eq!(it.lines_after_restart(&ticket).await?, accepted, "{delays:?}");
    }
    Ok(())
}

/// Whichever takes the majority away first has the server finish, or is the server.
#[tokio::test(start_paused = true)]
async fn a_cluster_that_stops_in_turn_loses_nothing_in_any_order_and_with_any_gap() -> Result<()> {
    // With no gap, each stops as soon as the last has ended.
    let cases =
        [[0, 1, 2], [0, 2, 1]].into_iter().flat_map(|it| [None, Some(600), Some(3_000)].map(|gap| (it, gap)));
    for (order, gap) in cases.chain([([1, 0, 2], None), ([1, 2, 0], None), ([2, 1, 0], Some(3_000))]) {
        let mut it = Ring::start().await?;
        let ticket = it.grant::<Diary>("diary").await?.into_ticket();
        let (diary, turn) = (it.alice.open::<Diary>(&ticket).await?, tokio::sync::Mutex::new(()));
        let stop = async |place: usize| {
            sleep(SECOND + Duration::from_millis(gap.unwrap_or(1) * place as u64)).await;
            let _turn = if gap.is_none() { Some(turn.lock().await) } else { None };
            it.node(order[place]).shutdown().await
        };
        let case = format!("{order:?} with {gap:?} ms");
        let accepted = sending(&diary, async {
            assert!(join_all((0..3).map(stop)).await.concat().is_empty(), "{case}");
            Ref::broken(&diary).await;
        })
        .await;
        assert_eq!(Ref::broken(&diary).await.lost().total(), 0, "{case}");
        assert_eq!(it.lines_after_restart(&ticket).await?, accepted, "{case}");
    }
    Ok(())
}

/// The second to stop is the keeper that has taken over, or the one that only votes. Or both are closed.
#[tokio::test(start_paused = true)]
async fn nor_does_it_lose_those_of_a_holder_who_is_slow_to_reach_the_next_home() -> Result<()> {
    let cases = [Some(true), Some(false), None].into_iter().flat_map(|it| [(it, 3), (it, 10)]);
    for (server_stops_first, delay) in cases {
        let mut it = Ring::start().await?;
        let ticket = it.grant::<Diary>("diary").await?.into_ticket();
        let diary = it.alice.open::<Diary>(&ticket).await?;
        (1..3).for_each(|index| it.network.cut(&it.alice, it.node(index)));
        let healing = async {
            sleep((2 + delay) * SECOND).await;
            it.network.heal();
        };
        let stopping = async {
            sleep(SECOND).await;
            it.node(0).shutdown().await;
            eventually("a keeper serves", async || it.server().is_some_and(|it| it > 0)).await;
            let server = it.server().unwrap();
            match server_stops_first {
                None => drop(join_all((1..3).map(|index| it.node(index).close())).await),
                Some(is_first) => {
                    for index in if is_first { [server, 3 - server] } else { [3 - server, server] } {
                        it.node(index).shutdown().await;
                    }
                }
            }
            Ref::broken(&diary).await;
        };
        let accepted = sending(&diary, async { tokio::join!(healing, stopping).0 }).await;
        let case = format!("{server_stops_first:?}, after {delay} s");
        assert_eq!(Ref::broken(&diary).await.lost().total(), 0, "{case}");
        assert_eq!(it.lines_after_restart(&ticket).await?, accepted, "{case}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_whose_keepers_stop_refuses_one_way_messages_and_takes_them_again_once_one_is_back()
-> Result<()> {
    let mut it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    let mut accepted = sending(&diary, async {
        for index in [1, 2] {
            assert!(it.node(index).shutdown().await.is_empty());
        }
        assert_eq!(diary.oneway().write("alice", 0).unwrap_err().kind(), ErrorKind::Overloaded);
        it.nodes[2] = None;
        it.start_node(2).await.unwrap();
        sleep(20 * SECOND).await;
    })
    .await;
    let diary = it.open(&it.alice, "diary").await?;
    accepted.extend(diary.oneway().write("alice", 0).map(|()| 0));
    assert_eq!((accepted.last(), numbers_of(&diary.lines().await?, "alice")), (Some(&0), accepted.clone()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_of_a_lone_node_loses_nothing() -> Result<()> {
    let (network, folder) = (Network::new(), TempDir::new().unwrap());
    let start = || network.node(Node::builder().saved::<Diary>().follows::<Diary>().data_dir(folder.path()));
    let (node, alice) = (start().await?, network.peer().await);
    let carol = node.peer("carol").await?;
    let diary = give(&carol, &carol.create("diary", Diary::default()).await?, &alice).await?;
    let _running = diary.never();
    let accepted = sending(&diary, async {
        sleep(SECOND).await;
        assert!(node.shutdown().await.is_empty());
        sleep(SECOND).await;
    })
    .await;
    assert_eq!(Ref::failure(&diary).map(|it| it.lost().total()), Some(0));
    drop((carol, node));
    let node = start().await?;
    let lines = node.peer("carol").await?.load::<Diary>("diary").await?.lines().await?;
    assert_eq!(numbers_of(&lines, "alice"), accepted);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_stops_while_its_messages_wait_delivers_them() -> Result<()> {
    for (twins, stops_at) in [1, 2].into_iter().flat_map(|twins| [1, 3, 6].map(|it| (twins, it))) {
        let it = Ring::start().await?;
        let node = it.network.node(Node::builder()).await?;
        let (dave, mut diaries) = (node.transient_peer(), Vec::new());
        for _ in 0..twins {
            diaries.push(it.open(&dave, "diary").await?);
        }
        // The hold lasts for 4 s, and he reaches the next home 3 s later.
        let _running = it.open(&it.bob, "other").await?.never();
        (1..3).for_each(|index| it.network.cut(&node, it.node(index)));
        let moving = async {
            it.leave(Change::Move).await?;
            sleep(3 * SECOND).await;
            it.network.heal();
            Result::<()>::Ok(())
        };
        let stopping = async {
            sleep(stops_at * SECOND).await;
            (0..4).try_for_each(|it| diaries[it as usize % twins].oneway().write("dave", it))?;
            Ok(node.shutdown().await)
        };
        let ((), unfinished) = tokio::try_join!(moving, stopping)?;
        let lines = it.node(1).peer("carol").await?.load::<Diary>("diary").await?.lines().await?;
        let case = format!("{twins} references, at {stops_at} s: {unfinished:?}");
        assert_eq!((numbers_of(&lines, "dave"), unfinished.len()), (vec![0, 1, 2, 3], 0), "{case}");
    }
    Ok(())
}

/// Dave lives with another home, or with Carol's, and moves while his messages wait for her next home.
#[tokio::test(start_paused = true)]
async fn a_holder_that_moves_while_its_messages_wait_delivers_them() -> Result<()> {
    for (home, delay) in [0, 2].into_iter().flat_map(|home| [1_000, 3_900, 4_100].map(|it| (home, it))) {
        let it = Ring::start().await?;
        let dave = it.node(home).peer("dave").await?;
        let diary = it.open(&dave, "diary").await?;
        let other = it.open(&it.bob, "other").await?;
        other.stall(3_950).await?;
        let _queued = other.write("bob", 0);
        let moving_too = async {
            sleep(Duration::from_millis(delay)).await;
            (0..4).try_for_each(|it| diary.oneway().write("dave", it))?;
            it.node(home).move_peer(&dave, it.node(1).key()).await
        };
        tokio::try_join!(it.leave(Change::Move), moving_too)?;
        sleep(20 * SECOND).await;
        let lines = it.node(1).peer("carol").await?.load::<Diary>("diary").await?.lines().await?;
        assert_eq!(numbers_of(&lines, "dave"), [0, 1, 2, 3], "from {home}, at {delay} ms");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn two_that_send_to_each_other_can_move_at_once() -> Result<()> {
    let it = Ring::start().await?;
    let (carol, dave) = (it.node(0).peer("carol").await?, it.node(2).peer("dave").await?);
    let daves = give(&dave, &dave.create("diary", Diary::default()).await?, &carol).await?;
    let carols = it.open(&dave, "diary").await?;
    let (began, _running) = (Instant::now(), (daves.never(), carols.never()));
    let move_of = async |home: usize, peer| it.node(home).move_peer(peer, it.node(1).key()).await.unwrap();
    let accepted = tokio::join!(sending(&carols, move_of(2, &dave)), sending(&daves, move_of(0, &carol)));
    assert!(began.elapsed() < 15 * SECOND, "it took {:?}", began.elapsed());
    sleep(5 * SECOND).await;
    for (name, accepted) in [("carol", accepted.0), ("dave", accepted.1)] {
        let lines = it.node(1).peer(name).await?.load::<Diary>("diary").await?.lines().await?;
        assert_eq!(numbers_of(&lines, "alice"), accepted, "{name}");
    }
    Ok(())
}
