//! Times posts and alarms between two nodes with real disks: `cargo run --release --example post_speed -- COUNT`.

use std::time::{Duration, Instant, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use grano::{Data, Fallible, Node, Ref, Result, SavedRef};
use tokio::sync::Semaphore;

/// Gains a permit for each post that has run.
static RUN: Semaphore = Semaphore::const_new(0);

#[derive(Data)]
struct Counter(u32, Option<SavedRef<Counter>>);

#[grano::object]
impl Counter {
    pub fn count(&mut self) {
        self.0 += 1;
        RUN.add_permits(1);
    }

    pub fn total(&self) -> u32 {
        self.0
    }

    pub fn post(&mut self) -> Result<()> {
        self.1.as_ref().expect("it is a sender").post().count().send()
    }

    pub fn count_at(&mut self, time: SystemTime) -> Result<()> {
        grano::post::<Self>().count().at(time).send()
    }

    pub fn count_down(&mut self, left: u32) -> Result<()> {
        self.count();
        if left > 1 { grano::post::<Self>().count_down(left - 1).send() } else { Ok(()) }
    }
}

async fn together<F: Future<Output = Result<()>>>(count: u32, call: impl FnMut(u32) -> F) -> Result<()> {
    stream::iter(0..count).map(call).buffer_unordered(256).try_collect().await
}

async fn have_run(count: u32) {
    RUN.acquire_many(count).await.expect("it is never closed").forget();
}

fn report(what: &str, count: u32, began: Instant) {
    println!("{what}: {count} in {:.2?}, {:.1?} each", began.elapsed(), began.elapsed() / count);
}

#[tokio::main]
async fn main() -> Fallible<()> {
    let count: u32 = std::env::args().nth(1).map_or(Ok(10_000), |count| count.parse())?;
    let (folder, tenth) = (tempfile::tempdir()?, count.div_ceil(10));
    let start = |name| {
        let builder = Node::builder().data_dir(folder.path().join(name));
        builder.saved::<Counter>().allow_saved_refs::<Counter>().listen("127.0.0.1:0")
    };
    let nodes = [start("one").await?, start("other").await?];
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let receiver = dave.create("it", Counter(0, None)).await?;
    let saved = Ref::save(&carol.open(dave.mint::<Counter>("it").outright().await?.ticket())).await?;
    let sender = carol.create("it", Counter(0, Some(saved))).await?;

    for is_post in [false, true] {
        let began = Instant::now();
        for _ in 0..tenth {
            if is_post { sender.post() } else { sender.count() }.await?;
            have_run(1).await;
            receiver.total().await?;
        }
        report(
            if is_post { "posts, each until its receiver has saved" } else { "plain saves" },
            tenth,
            began,
        );
    }

    let began = Instant::now();
    together(count, |_| sender.post()).await?;
    have_run(count).await;
    assert_eq!(receiver.total().await?, tenth + count);
    report("posts in a burst", count, began);

    for objects in [1, tenth] {
        let (carol, wait) = (&carol, Duration::from_secs(1) + count * Duration::from_micros(100));
        let key = |number| format!("{objects}.{}", number % objects);
        together(objects, async |number| carol.create(&key(number), Counter(0, None)).await.map(drop))
            .await?;
        let (began, due) = (Instant::now() + wait, SystemTime::now() + wait);
        together(count, async |number| carol.load::<Counter>(&key(number)).await?.count_at(due).await)
            .await?;
        have_run(count).await;
        report(&format!("alarms that are due together at {objects} objects"), count, began);
    }

    // At an object that has had many alarms.
    let (busy, began) = (carol.load::<Counter>("1.0").await?, Instant::now());
    busy.count_down(tenth).await?;
    have_run(tenth).await;
    assert_eq!(busy.total().await?, count + tenth);
    report("posts to itself, each sent by the last", tenth, began);
    Ok(())
}
