//! `host` prints a ticket and serves, with default settings. `CASE TICKET` is the client of one script.
use grano::{Bytes, Node, Peer, Ref, Result, Ticket};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tokio::time::sleep;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

struct Doc {
    lines: u64,
    work: Duration,
}

#[grano::object]
impl Doc {
    pub fn append(&mut self, _text: Bytes) {
        let end = Instant::now() + self.work;
        while Instant::now() < end {}
        self.lines += 1;
    }

    pub fn lines(&self) -> u64 {
        self.lines
    }

    pub async fn compact(&mut self, seconds: u64) {
        sleep(Duration::from_secs(seconds)).await
    }
}

#[derive(grano::Trace)]
struct Folder(Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn list(&self) -> Vec<Ref<Doc>> {
        self.0.clone()
    }
}

async fn host() -> Result<bool> {
    let mut builder = Node::builder().temporary();
    if setting("THREADS", 0) > 0 {
        builder = builder.threads(setting("THREADS", 0) as usize);
    }
    let node = builder.listen("127.0.0.1:0").await?;
    let (tenant, work) = (node.peer("host").await?, Duration::from_micros(setting("WORK_US", 0)));
    let folder =
        tenant.host(Folder((0..setting("DOCS", 1)).map(|_| tenant.host(Doc { lines: 0, work })).collect()));
    println!("{}", tenant.mint_for(&folder, "folder").first_contact().outright().await?.ticket());
    sleep(Duration::from_secs(300)).await;
    Ok(true)
}

/// Each document gets a fixed number of calls in flight. A task stops at its first error.
async fn fixed(me: &Peer, docs: Vec<Ref<Doc>>) -> Result<bool> {
    let (began, window, end) =
        (Instant::now(), setting("WINDOW", 500), Duration::from_secs(setting("SECS", 10)));
    let keep_busy = |doc: Ref<Doc>| async move {
        let mut replies: VecDeque<_> = (0..window).map(|_| doc.append(Bytes::new())).collect();
        let (filled, mut answered) = (began.elapsed(), 0);
        while began.elapsed() < end {
            if let Err(error) = replies.pop_front().unwrap().await {
                return Some(format!(
                    "its window was full after {filled:.0?}. After {:.1?} and {answered} answers it got {:?}: {error}",
                    began.elapsed(),
                    error.kind()
                ));
            }
            answered += 1;
            replies.push_back(doc.append(Bytes::new()));
        }
        None
    };
    let mut failures = Vec::new();
    for task in docs.into_iter().map(|doc| me.spawn(keep_busy(doc))).collect::<Vec<_>>() {
        failures.extend(task.await?);
    }
    failures.first().inspect(|it| println!("{} tasks failed. One: {it}", failures.len()));
    Ok(failures.is_empty())
}

/// Many tasks send politely.
async fn polite(me: &Peer, docs: Vec<Ref<Doc>>) -> Result<bool> {
    let (began, end, size) =
        (Instant::now(), Duration::from_secs(setting("SECS", 10)), setting("SIZE", 10) as usize);
    let write = |doc: Ref<Doc>| async move {
        let (mut sent, mut longest) = (0u64, Duration::ZERO);
        while began.elapsed() < end {
            let asked = Instant::now();
            doc.ready().await;
            longest = longest.max(asked.elapsed());
            doc.oneway().append(Bytes::from(vec![0; size]))?;
            sent += 1;
        }
        Ref::flush(&doc).await.map(|()| (sent, longest))
    };
    let tasks: Vec<_> = docs
        .iter()
        .cycle()
        .take(setting("TASKS", 8) as usize)
        .map(|doc| me.spawn(write(doc.clone())))
        .collect();
    let (mut sent, mut longest, mut errors) = (0, Duration::ZERO, Vec::new());
    for task in tasks {
        match task.await? {
            Ok(it) => (sent, longest) = (sent + it.0, longest.max(it.1)),
            Err(error) => errors.push(error),
        }
    }
    println!(
        "sent {sent} in {:.1?}, longest wait {longest:.1?}, {} errors {:?}",
        began.elapsed(),
        errors.len(),
        errors.first()
    );
    Ok(errors.is_empty())
}

/// Writes to one document for a while, and then starts a long job at each of its others.
async fn jobs(docs: &[Ref<Doc>]) -> Result<bool> {
    let (began, each) = (Instant::now(), setting("EACH", 8) as usize);
    let own = &docs[1 + setting("NUMBER", 0) as usize * each..][..each];
    while began.elapsed().as_secs() < setting("SECS", 4) {
        for reply in (0..200).map(|_| own[0].append(Bytes::new())).collect::<Vec<_>>() {
            reply.await?;
        }
    }
    own.iter().try_for_each(|doc| doc.oneway().compact(setting("JOB_SECS", 40)))?;
    docs[0].lines().await?;
    println!("started");
    sleep(Duration::from_secs(100)).await;
    Ok(true)
}

/// Sends a burst to each busy document, and then asks the idle one.
async fn beside(node: &Node, docs: &[Ref<Doc>]) -> Result<bool> {
    let (mut sent, mut longest) = (0, Duration::ZERO);
    for doc in &docs[1..] {
        for _ in 0..setting("BURST", 3000) {
            sent += u64::from(doc.oneway().append(Bytes::from(vec![0; setting("SIZE", 0) as usize])).is_ok());
        }
        sleep(Duration::from_millis(setting("GAP_MS", 100))).await;
        let asked = Instant::now();
        let answer =
            tokio::time::timeout(Duration::from_secs(setting("PATIENCE", 15)), docs[0].lines()).await;
        longest = longest.max(asked.elapsed());
        if !matches!(answer, Ok(Ok(_))) {
            let waiting: usize = node.link_stats().iter().map(|it| it.waiting_messages).sum();
            println!(
                "after {sent} messages to busy documents, a call to the idle one gave {answer:?} in {longest:.1?}. {waiting} wait at their sender"
            );
            return Ok(false);
        }
    }
    println!("beside {sent} messages to busy documents, the idle one answered within {longest:.1?}");
    Ok(true)
}

async fn run(case: &str, ticket: Option<String>) -> Result<bool> {
    let Some(ticket) = ticket else { return host().await };
    let node = Node::builder().start().await?;
    let me = node.transient_peer();
    let docs = me.open::<Folder>(&ticket.parse::<Ticket>().unwrap()).await?.list().await?;
    match case {
        "jobs" => jobs(&docs).await,
        "beside" => beside(&node, &docs).await,
        "fixed" => fixed(&me, docs).await,
        _ => polite(&me, docs).await,
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let held = run(&std::env::args().nth(1).unwrap(), std::env::args().nth(2)).await;
    std::process::exit(
        held.inspect_err(|error| println!("trouble: {error}")).map_or(2, |held| i32::from(!held)),
    );
}
