//! One-way messages by every route at once, begun at random times around a change. Each starts in order, or is counted.

use futures_util::future::join_all;
use grano::Forward;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use super::*;
use crate::drains::Worker;

mod crowded;
mod shared;

#[derive(grano::Trace)]
struct Pen(Ref<Diary>);

#[grano::object]
impl Pen {
    pub fn write(&self, who: String, number: u32) -> Forward<()> {
        self.0.forward().write(who, number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
enum Route {
    Ticket,
    Pipelined,
    OwnShare,
    NeighboursShare,
    HandedOff,
    Revocable,
    Facet,
}

const ROUTES: [Route; 7] = {
    use Route::*;
    [Ticket, Pipelined, OwnShare, NeighboursShare, HandedOff, Revocable, Facet]
};

async fn mix(seed: u64, change: Change, losses: &mut Vec<String>) -> Result<()> {
    let (it, mut random) = (Ring::start_on(Network::seeded(seed)).await?, StdRng::seed_from_u64(seed));
    let (carol, erin) = (it.node(0).peer("carol").await?, it.network.peer().await);
    let (ticket, case) = (it.grant::<Diary>("diary").await?.into_ticket(), it.grant::<Case>("case").await?);
    let daves = it.node(0).peer("dave").await?.mint::<Case>("case").outright().await?;
    let (own, erins) = (carol.load::<Diary>("diary").await?, erin.open::<Diary>(&ticket).await?);
    let (lent, _revoker) = Ref::revocable(&own)?;
    let pen = erin.host(Pen(erins.clone())).cast::<Diary>();
    let fetch = async |route, holder: &Peer| match route {
        Route::Ticket => holder.open::<Diary>(&ticket).await,
        Route::Pipelined => Ok(holder.open::<Diary>(&ticket).into_ref()),
        Route::OwnShare => holder.open::<Case>(case.ticket()).diary("diary").await,
        Route::NeighboursShare => holder.open::<Case>(daves.ticket()).fetch(ticket.to_string()).await,
        Route::HandedOff => give(&erin, &erins, holder).await,
        Route::Revocable => give(&carol, &lent, holder).await,
        Route::Facet => give(&erin, &pen, holder).await,
    };

    // Each has a holder of its own, so that no two share a count. Half hold a reference that follows from the start.
    let mut streams = Vec::new();
    for route in ROUTES
        .into_iter()
        .cycle()
        .take(21)
        .filter(|it| seed >> (*it as u32 % 3) & 1 == 0 || *it <= Route::HandedOff)
    {
        let is_neighbour = !matches!(change, Change::Restart) && random.random_ratio(1, 4);
        let holder = if is_neighbour { it.node(0).transient_peer() } else { it.network.peer().await };
        let other = if random.random() { Some(it.open(&holder, "other").await?) } else { None };
        let millis =
            if random.random() { random.random_range(0..3000) } else { random.random_range(950..1300) };
        let outage = (!is_neighbour && random.random_ratio(1, 8)).then(|| random.random_range(0..1500));
        streams.push((route, is_neighbour, holder, other, Duration::from_millis(millis), outage));
    }
    if random.random() {
        it.slow_disks();
    }
    let worker = give(&carol, &carol.host(Worker::default()), &it.alice).await?;
    let (backlog, stall) = ([0, 0, 300, 1500][random.random_range(..4usize)], random.random_range(0..900u64));
    let stalls = random.random();
    let changing = async {
        sleep(SECOND).await;
        worker.oneway().work(backlog, grano::Bytes::new())?;
        let _queued =
            if stalls { erins.stall(stall).await.map(|()| Some(erins.write("erin", 0)))? } else { None };
        let outcome = it.leave(change).await;
        it.network.heal();
        outcome
    };
    let healing = async {
        sleep(3 * SECOND).await;
        it.network.heal();
    };
    let sending = streams.iter().enumerate().map(async |(index, (route, _, holder, _, begins, outage))| {
        sleep(*begins).await;
        let (diary, mut accepted) = (fetch(*route, holder).await.ok()?, Vec::new());
        for number in 0..100 {
            if outage.is_some_and(|it| it / 20 == number) && *begins + number * MOMENT < 2 * SECOND {
                it.network.cut(holder, it.node(0));
            }
            accepted.extend(diary.oneway().write(index.to_string(), number).ok().map(|()| number));
            sleep(MOMENT).await;
        }
        sleep(3 * SECOND).await;
        Some((accepted, Ref::flush(&diary).await.err().map(|why| (why.lost(), why))))
    });
    let all = async { tokio::join!(changing, healing, join_all(sending)) };
    let (changed, (), sent) = timeout(300 * SECOND, all).await.expect("nothing hangs");
    changed?;

    let lines = it.bob.open::<Diary>(&ticket).lines().await?;
    for (index, ((route, is_neighbour, _, other, begins, outage), sent)) in
        streams.iter().zip(sent).enumerate()
    {
        let Some((accepted, failure)) = sent else { continue };
        let started = numbers_of(&lines, &index.to_string());
        let story = format!(
            "seed {seed}, {change:?}, {route:?}, neighbour {is_neighbour}, other {}, at {begins:?}, outage {outage:?}: {} of {} started, {failure:?}",
            other.is_some(),
            started.len(),
            accepted.len()
        );
        let (missing, lost) =
            (accepted.len().saturating_sub(started.len()), failure.map(|it| it.0).unwrap_or_default());
        assert!(accepted.starts_with(&started), "{story}: {started:?}");
        assert!((lost.not_started..=lost.total()).contains(&(missing as u64)), "{story}");
        // One on a promise or at a facet may come too late, and a new reference may be dead when it arrives.
        let may_lose = *route == Route::Facet || started.is_empty() && accepted.len() <= 1;
        if missing > 0 && !may_lose {
            losses.push(story);
        }
    }
    for node in it.nodes.iter().flatten() {
        node.close().await;
    }
    Ok(())
}

fn seeds(usual: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("GRANO_WALKS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("it is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn each_message_starts_once_and_in_order_or_is_counted() -> Result<()> {
    let mut losses = Vec::new();
    for seed in seeds("56001..56002") {
        println!("seed {seed}");
        for change in CHANGES {
            mix(seed, change, &mut losses).await?;
        }
    }
    assert!(losses.is_empty(), "{losses:#?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn followers_lose_nothing_whatever_holds_the_move_up_or_meets_it() -> Result<()> {
    let mut faults = Vec::new();
    for seed in seeds("0..12") {
        let found = crowded::mix(seed).await?;
        println!("seed {seed}: {found:#?}");
        faults.extend(found);
    }
    assert!(faults.is_empty(), "{faults:#?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came()
-> Result<()> {
    let (mut started, mut faults) = (0, Vec::new());
    for seed in seeds("0..36") {
        let (count, found) = shared::mix(seed).await?;
        started += count;
        faults.extend(found);
    }
    assert!(faults.is_empty() && started > 0, "{faults:#?}");
    Ok(())
}
