//! Following, where it meets the other features.

use grano::{Forward, Promise};

use super::stops::sending;
use super::*;
use crate::restores::back_up;

#[derive(grano::Trace)]
struct Desk {
    diary: Ref<Diary>,
}

#[grano::object]
impl Desk {
    pub fn write(&self, who: String, number: u32) -> Forward<()> {
        self.diary.forward().write(who, number)
    }
}

/// Passes a share on, having written to it.
#[derive(grano::Trace)]
struct Relay {
    next: Ref<Reviewer>,
}

#[grano::object]
impl Relay {
    pub fn pass(&self, diary: Ref<Diary>, number: u32) -> Result<grano::Reply<()>> {
        diary.oneway().write("relay", number)?;
        Ok(grano::Reply::later(self.next.review(&diary, number)))
    }
}

impl Ring {
    pub(super) fn slow_disks(&self) {
        (0..3).for_each(|index| self.network.set_sync_time(self.node(index), MOMENT));
    }

    /// Keeps the next hold open for most of a second.
    pub(super) async fn prolong_hold(&self) -> Result<grano::Reply<()>> {
        let other = self.open(&self.bob, "other").await?;
        other.stall(800).await?;
        Ok(other.write("bob", 0))
    }

    /// Has Carol leave, and keeps Alice from her next home until the network heals.
    pub(super) async fn leave_alice_behind(&self) -> Result<Peer> {
        (1..3).for_each(|index| self.network.cut(&self.alice, self.node(index)));
        self.leave(Change::Move).await?;
        self.node(1).peer("carol").await
    }
}

fn imports(peer: &Peer) -> usize {
    grano_vat::untyped::Raw::raw(peer).vat().stats().imports
}

#[tokio::test(start_paused = true)]
async fn each_in_a_chain_of_shares_writes_after_his_giver() -> Result<()> {
    // Each lives on one of the ring's nodes, or for 3 on a node of his own.
    let places = [[3, 3, 3], [3, 0, 3], [1, 3, 0], [0, 0, 1], [0, 3, 3], [3, 0, 0], [0, 0, 0], [3, 1, 3]];
    for (change, places) in [Change::Drain, Change::Move].into_iter().flat_map(|it| places.map(|at| (it, at)))
    {
        let (mut it, mut peers) = (Ring::start().await?, Vec::new());
        for place in places {
            peers.push(if place < 3 { it.node(place).transient_peer() } else { it.network.peer().await });
        }
        let [alice, dave, bob] = &peers[..] else { unreachable!() };
        let next = give(bob, &bob.host(Reviewer), dave).await?;
        let relay = give(dave, &dave.host(Relay { next }), alice).await?;
        let diary = it.open(alice, "diary").await?;
        let writing = diary.clone();
        let shares = steadily(move |number| {
            let passed = writing.oneway().write("alice", number).map(|()| relay.pass(&writing, number));
            async { passed?.await }
        });
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        it.there_and_back(change).await?;
        let (count, errors) = shares.await;
        let case = format!("{change:?} at {places:?}");
        let lines = it.open(&it.bob, "diary").await?.lines().await?;
        assert!(errors.is_empty(), "{case}: {:?}", errors[0]);
        for number in 0..count {
            let order = Vec::from_iter(lines.iter().filter(|it| it.1 == number).map(|it| &*it.0));
            assert_eq!(order, ["alice", "relay", "bob"], "{number} in a {case}");
        }
    }
    Ok(())
}

/// Only a tenant that stays behind refuses any. What comes of such a share then ends at the refusal.
#[tokio::test(start_paused = true)]
async fn a_chain_of_shares_outlasts_a_long_hold_and_slow_saves() -> Result<()> {
    let cases = [Change::Drain, Change::Move].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (change, is_behind) in cases {
        let mut it = Ring::start().await?;
        let dave = it.network.peer().await;
        let next = give(&it.bob, &it.bob.host(Reviewer), &dave).await?;
        let relay = give(&dave, &dave.host(Relay { next }), &it.alice).await?;
        let (diary, other) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "other").await?);
        let expected = Arc::new(Mutex::new(std::collections::BTreeMap::new()));
        let shares = steadily({
            let (diary, expected) = (diary.clone(), expected.clone());
            move |number| {
                let passed = diary.oneway().write("alice", number).map(|()| relay.pass(&diary, number));
                let (writers, expected) = (usize::from(passed.is_ok()), expected.clone());
                async move {
                    let outcome = async { passed?.await }.await;
                    expected.lock().unwrap().insert(number, if outcome.is_ok() { 3 } else { writers });
                    outcome
                }
            }
        });
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), 2 * MOMENT));
        other.stall(2500).await?;
        let _queued = other.write("bob", 0);
        if is_behind {
            other.oneway().write("bob", 1)?;
        }
        it.there_and_back(change).await?;
        let ((_, errors), lines) = (shares.await, diary.lines().await?);
        let case = format!("{change:?}, with {} errors from {:?} on", errors.len(), errors.first());
        println!("{case}");
        assert!(errors.is_empty() || is_behind, "{case}");
        for (&number, &writers) in expected.lock().unwrap().iter() {
            let order = Vec::from_iter(lines.iter().filter(|it| it.1 == number).map(|it| &*it.0));
            assert_eq!(order, ["alice", "relay", "bob"][..writers], "{number} in a {case}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn forwards_through_another_nodes_facet_start_once_in_order() -> Result<()> {
    for (change, place) in
        [Change::Drain, Change::Move].into_iter().flat_map(|it| [0, 1, 3].map(|at| (it, at)))
    {
        let mut it = Ring::start().await?;
        let dave = if place < 3 { it.node(place).transient_peer() } else { it.network.peer().await };
        let diary = it.open(&dave, "diary").await?;
        let desk = give(&dave, &dave.host(Desk { diary: diary.clone() }), &it.alice).await?;
        let (one, two, accepted) = (desk.clone(), desk.clone(), Arc::new(Mutex::new(Vec::new())));
        let calls = steadily(move |number| one.write("call", number));
        let sends = steadily({
            let accepted = accepted.clone();
            move |number| {
                let sent = two.oneway().write("send", number);
                std::future::ready(sent.map(|()| accepted.lock().unwrap().push(number)))
            }
        });
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        it.there_and_back(change).await?;
        let ((count, errors), _) = tokio::join!(calls, sends);
        let case = format!("{change:?} at {place}");
        assert_eq!((errors.first(), Ref::flush(&desk).await), (None, Ok(())), "{case}");
        let lines = diary.lines().await?;
        assert_eq!(numbers_of(&lines, "call"), Vec::from_iter(0..count), "{case}");
        assert_eq!(numbers_of(&lines, "send"), *accepted.lock().unwrap(), "{case}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn another_nodes_promise_that_settles_during_the_move_keeps_its_order() -> Result<()> {
    for (change, delay) in CHANGES.into_iter().flat_map(|it| [400, 850].map(|at| (it, at))) {
        let mut it = Ring::start().await?;
        let (bobs, (promise, resolver)) = (it.open(&it.bob, "diary").await?, Promise::<Diary>::pending());
        let case =
            give(&it.bob, &it.bob.host(Case { returned: Some(promise.into_ref()) }), &it.alice).await?;
        let diary = case.returned().await?.unwrap();
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        let settling = async {
            sleep(Duration::from_millis(delay)).await;
            resolver.resolve(Ok(bobs));
        };
        let moving = async { tokio::join!(it.there_and_back(change), settling).0.unwrap() };
        let accepted = sending(&diary, moving).await;
        let lines = diary.lines().await.map(|it| numbers_of(&it, "alice"));
        assert_eq!(lines, Ok(accepted), "{change:?} at {delay} ms");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revocation_at_any_step_stops_later_messages_and_counts_them() -> Result<()> {
    for (place, step) in [0, 1, 3].into_iter().flat_map(|it| [0, 4, 8, 9, 10].map(move |step| (it, step))) {
        let it = Ring::start().await?;
        let holder = if place < 3 { it.node(place).transient_peer() } else { it.alice.clone() };
        let (grant, owners) = (it.grant::<Diary>("diary").await?, it.open(&it.bob, "diary").await?);
        let diary = holder.open::<Diary>(grant.ticket()).await?;
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        let revoking = async {
            sleep(step * 5 * MOMENT).await;
            let revoke = async |index: usize| {
                let carol =
                    it.node(index).peers().await.ok()?.into_iter().find(|it| it.name() == Some("carol"))?;
                carol.revoke(grant.id()).await.ok()
            };
            while revoke(0).await.is_none() && revoke(1).await.is_none() {
                sleep(MOMENT).await;
            }
            owners.write("revoked", 0).await
        };
        let moving = async {
            tokio::try_join!(it.leave(Change::Move), revoking).unwrap();
            sleep(5 * SECOND).await;
        };
        let (accepted, case) = (sending(&diary, moving).await, format!("at {place}, step {step}"));
        let (error, lines) = (Ref::broken(&diary).await, owners.lines().await?);
        let started = numbers_of(&lines, "alice");
        assert_eq!(
            (&*lines.last().unwrap().0, &started[..]),
            ("revoked", &accepted[..started.len()]),
            "{case}"
        );
        let (missing, lost) = ((accepted.len() - started.len()) as u64, error.lost());
        assert!((lost.not_started..=lost.total()).contains(&missing), "{case}: {missing}, {lost:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_crash_after_the_cut_loses_only_the_last_sends_and_counts_them() -> Result<()> {
    for (victim, step) in (0..2).flat_map(|victim| [3, 7, 8, 11].map(move |step| (victim, step))) {
        let mut it = Ring::start().await?;
        let ticket = it.grant::<Diary>("diary").await?.into_ticket();
        let diary = it.alice.open::<Diary>(&ticket).await?;
        it.slow_disks();
        let accepted = sending(&diary, async {
            let _ = tokio::time::timeout(2 * MOMENT * step, it.leave(Change::Move)).await;
            it.crash(victim);
            sleep(2 * SECOND).await;
        })
        .await;
        let lost = Ref::flush(&diary).await.err().map(|it| it.lost()).unwrap_or_default();
        let lines = numbers_of(&it.bob.open::<Diary>(&ticket).lines().await?, "alice");
        let (missing, case) =
            ((accepted.len() - lines.len()) as u64, format!("node {victim} at step {step}"));
        assert_eq!(lines, accepted[..lines.len()], "{case}");
        assert!((lost.not_started..=lost.total()).contains(&missing), "{case}: {missing}, {lost:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_holder_follows_moves_that_come_with_no_pause() -> Result<()> {
    for is_cut_off in [false, true] {
        let it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        it.slow_disks();
        (1..3).filter(|_| is_cut_off).for_each(|index| it.network.cut(&it.alice, it.node(index)));
        let accepted = sending(&diary, async {
            for from in [0, 1, 2, 0, 1] {
                let carol = it.node(from).peer("carol").await.unwrap();
                it.node(from).move_peer(&carol, it.node((from + 1) % 3).key()).await.unwrap();
            }
            it.network.heal();
        })
        .await;
        assert_eq!(numbers_of(&diary.lines().await?, "alice"), Vec::from_iter(0..accepted.len() as u32));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_that_gives_up_loses_nothing_and_the_next_is_followed() -> Result<()> {
    let it = Ring::start().await?;
    let (diary, other) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "other").await?);
    other.stall(50_000).await?;
    other.oneway().write("bob", 0)?;
    let accepted = sending(&diary, async {
        assert!(it.leave(Change::Move).await.is_err());
        sleep(6 * SECOND).await;
        it.leave(Change::Move).await.unwrap();
        sleep(SECOND).await;
    })
    .await;
    assert_eq!(numbers_of(&diary.lines().await?, "alice"), accepted);
    assert_eq!(other.lines().await?, [("bob".into(), 0)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_refused_or_delivered_once_and_gives_its_credit_back() -> Result<()> {
    for change in [Change::Restart, Change::Move] {
        let mut it = Ring::start().await?;
        let (diary, ballast) = (it.open(&it.alice, "diary").await?, "x".repeat(20_000));
        let (_queued, mut accepted) = (it.prolong_hold().await?, Vec::new());
        let flooding = async {
            for number in 0..2_000 {
                accepted.extend(diary.oneway().weigh(&ballast, number).ok().map(|()| number));
                if number % 30 == 0 {
                    sleep(MOMENT).await;
                }
            }
        };
        tokio::join!(it.there_and_back(change), flooding).0?;
        Ref::flush(&diary).await?;
        assert_eq!(numbers_of(&diary.lines().await?, "weighed"), accepted, "{change:?}");
        sleep(5 * SECOND).await;
        assert_eq!(it.alice.stats().waiting_bytes, 0, "{change:?}");
        diary.weigh(&ballast, 0).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_has_timed_out_while_it_waited_does_not_start() -> Result<()> {
    for twins in [1, 2] {
        let it = Ring::start().await?;
        let (diary, twin) = (it.open(&it.alice, "diary").await?, it.open(&it.alice, "diary").await?);
        let _twin = (twins == 2).then_some(twin);
        it.leave_alice_behind().await?;
        sleep(MOMENT).await;
        let began = Instant::now();
        let error = grano::CallOptions::new()
            .timeout(SECOND)
            .cancellable(|| diary.write("alice", 0))
            .0
            .await
            .unwrap_err();
        assert!(began.elapsed() < 2 * SECOND, "{twins}: {error}");
        it.network.heal();
        assert_eq!(diary.lines().await?, [], "{twins}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn it_does_not_follow_to_an_object_that_has_been_deleted_or_restored() -> Result<()> {
    for is_restore in [false, true] {
        let it = Ring::start().await?;
        let carol = it.node(0).peer("carol").await?;
        let diary = give(&carol, &carol.load::<Diary>("diary").await?, &it.alice).await?;
        let mut carol = it.leave_alice_behind().await?;
        diary.oneway().write("alice", 0)?;
        if is_restore {
            let backup = back_up(&carol).await?;
            assert!(it.node(1).remove_peer("carol").await?);
            carol = it.node(1).restore_peer().append(&backup).await?.finish().await?;
        } else {
            assert!(carol.delete::<Diary>("diary").await?);
        }
        it.network.heal();
        assert_eq!(Ref::flush(&diary).await.map_err(|it| it.lost().not_started), Err(1), "{is_restore}");
        if is_restore {
            assert_eq!(carol.load::<Diary>("diary").await?.lines().await?, []);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn posts_take_effect_once_in_order() -> Result<()> {
    for (change, home) in [Change::Drain, Change::Move].into_iter().flat_map(|it| [1, 2].map(|at| (it, at))) {
        let mut it = Ring::start().await?;
        let dave = it.node(home).peer("dave").await?;
        let (diary, clerk) =
            (it.open(&it.alice, "diary").await?, dave.create("clerk", Clerk::default()).await?);
        let clerk = give(&dave, &clerk, &it.alice).await?;
        clerk.hire(&diary).await?;
        let posts = steadily(move |number| clerk.dictate(number));
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        it.there_and_back(change).await?;
        let (count, errors) = posts.await;
        sleep(5 * SECOND).await;
        assert_eq!(
            (errors, numbers_of(&diary.lines().await?, "post")),
            (Vec::new(), Vec::from_iter(0..count))
        );
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_is_dropped_at_any_step_is_freed() -> Result<()> {
    for (change, twins, place) in [Change::Drain, Change::Move]
        .into_iter()
        .flat_map(|it| [(it, 1, 3), (it, 2, 3), (it, 1, 0), (it, 2, 0)])
    {
        for delay in [400, 900, 2_000] {
            let it = Ring::start().await?;
            let holder = if place < 3 { it.node(place).transient_peer() } else { it.alice.clone() };
            let grant = it.grant::<Diary>("diary").await?;
            let (objects, mut diaries) = (holder.stats().objects, Vec::new());
            for _ in 0..twins {
                diaries.push(it.open(&holder, "diary").await?);
            }
            it.slow_disks();
            let _queued = it.prolong_hold().await?;
            let dropping = async {
                sleep(Duration::from_millis(delay)).await;
                diaries.into_iter().try_for_each(|it| it.oneway().greet(holder.host(Reviewer)))
            };
            tokio::try_join!(it.leave(change), dropping)?;
            sleep(60 * SECOND).await;
            let case = format!("{twins} at {place} in a {change:?}, at {delay} ms");
            assert_eq!((holder.stats().objects, holder.stats().waiting_bytes), (objects, 0), "{case}");
            assert_eq!(imports(&it.alice), 0, "{case}");
            if let Change::Move = change {
                assert_eq!(it.node(1).peer("carol").await?.stats().exports, 0, "{case}");
            }
            let lines = it.bob.open::<Diary>(grant.ticket()).lines().await?;
            assert_eq!(lines.len(), twins, "{case}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_flush_waits_for_the_messages_that_follow() -> Result<()> {
    for (change, is_prolonged) in CHANGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        let flushes = steadily(move |number| {
            let flushed = diary.oneway().write("alice", number).map(|()| Ref::flush(&diary));
            async { flushed?.await }
        });
        it.slow_disks();
        let _queued = if is_prolonged { Some(it.prolong_hold().await?) } else { None };
        it.there_and_back(change).await?;
        assert_eq!(flushes.await.1, [], "{change:?}, {is_prolonged}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_flush_on_the_promise_of_an_interrupted_call_fails() {
    let (promise, resolver) = Promise::<Diary>::pending();
    let flushed = Ref::flush(&promise.into_ref());
    resolver.resolve(Err(grano::Error::new(ErrorKind::Interrupted, "its host moved")));
    assert_eq!(flushed.await.unwrap_err().kind(), ErrorKind::Interrupted);
}
