//! Work that holds a move up, and what that does to references that follow.

use futures_util::future::try_join_all;

use super::*;
use crate::drains::Worker;

#[tokio::test(start_paused = true)]
async fn calls_that_wait_for_their_senders_replies_to_leave_break_no_reference() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let (alices, bobs) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "diary").await?);
        alices.stall(100).await?;
        let scans = Vec::from_iter((0..40).map(|_| alices.scan(500_000usize)));
        sleep(MOMENT).await;
        it.network.cut(&it.alice, it.node(0));
        sleep(SECOND / 5).await;
        let healing = async {
            sleep(2 * SECOND).await;
            it.network.heal();
        };
        tokio::join!(it.leave(change), healing).0?;
        assert_eq!(bobs.lines().await, Ok(Vec::new()), "{change:?}");
        try_join_all(scans).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_ticket_that_is_opened_beside_the_cut_gives_a_reference_that_works() -> Result<()> {
    for (change, is_held_up) in CHANGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let it = Ring::start().await?;
        let (alice, ticket) = (it.alice.clone(), it.grant::<Diary>("diary").await?.into_ticket());
        it.slow_disks();
        let _queued = if is_held_up { Some(it.prolong_hold().await?) } else { None };
        let opens = steadily(move |number| {
            let opening = alice.open::<Diary>(&ticket);
            async move { opening.await?.write("alice", number).await }
        });
        it.leave(change).await?;
        sleep(SECOND).await;
        assert_eq!(opens.await.1, [], "{change:?}, {is_held_up}");
    }
    Ok(())
}

/// Only so many of a session's calls may be unanswered, and each save's end lets in the next.
#[tokio::test(start_paused = true)]
async fn a_burst_of_calls_on_slow_disks_breaks_no_reference() -> Result<()> {
    for sync in 1..30 {
        let it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), Duration::from_millis(sync)));
        let bursts = steadily({
            let diary = diary.clone();
            move |number| {
                let calls = try_join_all((0..40).map(|it| diary.write("alice", 40 * number + it)));
                async { calls.await.map(drop) }
            }
        });
        it.leave(Change::Move).await?;
        let (count, errors) = bursts.await;
        assert_eq!(errors, [], "syncs of {sync} ms");
        assert_eq!(numbers_of(&diary.lines().await?, "alice"), Vec::from_iter(0..40 * count));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backlog_at_an_object_that_does_not_follow_has_no_message_refused_at_one_that_does() -> Result<()> {
    for (change, is_neighbour) in
        [Change::Drain, Change::Move].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let it = Ring::start().await?;
        let holder = if is_neighbour { it.node(0).transient_peer() } else { it.alice.clone() };
        let (diary, carol) = (it.open(&holder, "diary").await?, it.node(0).peer("carol").await?);
        let worker = give(&carol, &carol.host(Worker::default()), &it.alice).await?;
        worker.oneway().work(3_000, grano::Bytes::new())?;
        sleep(MOMENT).await;
        let sends = steadily({
            let diary = diary.clone();
            move |number| std::future::ready(diary.oneway().write("alice", number))
        });
        let (moved, refused) = tokio::join!(it.leave(change), async {
            sleep(2 * SECOND).await;
            worker.oneway().work(0, grano::Bytes::new())
        });
        let ((count, errors), case) = (sends.await, format!("{change:?}, {is_neighbour}"));
        assert_eq!((moved, refused.map_err(|it| it.kind())), (Ok(()), Err(ErrorKind::Overloaded)), "{case}");
        assert_eq!(errors, [], "{case}");
        assert_eq!(numbers_of(&diary.lines().await?, "alice"), Vec::from_iter(0..count), "{case}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backlog_at_an_object_that_follows_has_its_senders_refused() -> Result<()> {
    let it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    diary.stall(3_000).await?;
    diary.oneway().write("alice", 0)?;
    sleep(MOMENT).await;
    let (moved, refused) = tokio::join!(it.leave(Change::Move), async {
        sleep(2 * SECOND).await;
        diary.oneway().write("alice", 1)
    });
    assert_eq!((moved, refused.map_err(|it| it.kind())), (Ok(()), Err(ErrorKind::Overloaded)));
    Ok(())
}

/// A task of Carol's always has a one-way message on a promise, so her hold never finds all work done.
#[tokio::test(start_paused = true)]
async fn a_stream_on_promises_pauses_no_call_for_long() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let (diary, carol) = (it.open(&it.alice, "diary").await?, it.node(0).peer("carol").await?);
        let bobs = give(&it.bob, &it.bob.host(Worker::default()), &carol).await?;
        carol.spawn(async move {
            loop {
                let (promise, resolver) = grano::Promise::<Worker>::pending();
                let _refused_at_last = promise.oneway().work(0, grano::Bytes::new());
                let bobs = bobs.clone();
                Peer::current().unwrap().spawn(async move {
                    sleep(3 * MOMENT).await;
                    resolver.resolve(Ok(bobs));
                });
                sleep(MOMENT).await;
            }
        });
        let longest = Arc::new(Mutex::new(Duration::ZERO));
        let calls = steadily({
            let longest = longest.clone();
            move |number| {
                let (began, call, longest) = (Instant::now(), diary.write("alice", number), longest.clone());
                async move {
                    call.await?;
                    let mut longest = longest.lock().unwrap();
                    *longest = began.elapsed().max(*longest);
                    Ok(())
                }
            }
        });
        sleep(SECOND).await;
        it.leave(change).await?;
        assert_eq!(calls.await.1, [], "{change:?}");
        let longest = *longest.lock().unwrap();
        assert!(longest < SECOND / 2, "{change:?}: {longest:?}");
    }
    Ok(())
}
