//! `host` serves some documents, with default settings. `client TICKET` keeps a fixed number of calls in flight to each.
use grano::{CallOptions, Node, Ref, Result, Ticket};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

static RUNS: AtomicU64 = AtomicU64::new(0);
static ERRORS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

struct Doc {
    work: Duration,
}

#[grano::object]
impl Doc {
    pub fn append(&mut self, _line: u64) {
        let end = Instant::now() + self.work;
        while Instant::now() < end {}
        RUNS.fetch_add(1, Relaxed);
    }

    pub async fn look_up(&self, _line: u64) {
        let end = Instant::now() + self.work;
        while Instant::now() < end {}
        RUNS.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(1)).await;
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

async fn host() -> Result<()> {
    let mut builder = Node::builder().temporary();
    if setting("THREADS", 0) > 0 {
        builder = builder.threads(setting("THREADS", 0) as usize);
    }
    let node = builder.listen("127.0.0.1:0").await?;
    let (tenant, work) = (node.peer("host").await?, Duration::from_micros(setting("WORK_US", 10)));
    let folder = tenant.host(Folder((0..setting("DOCS", 8)).map(|_| tenant.host(Doc { work })).collect()));
    println!("{}", tenant.mint_for(&folder, "folder").first_contact().outright().await?.ticket());
    for _ in 0..3000 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        println!("{} {}", RUNS.load(Relaxed), node.net_stats().links_moved);
    }
    Ok(())
}

async fn client(ticket: Ticket) -> Result<()> {
    let node = Node::builder().threads(1).start().await?;
    let me = node.transient_peer();
    let mut docs = me.open::<Folder>(&ticket).await?.list().await?;
    if let Ok(only) = std::env::var("ONLY") {
        docs = vec![docs[only.parse::<usize>().unwrap()].clone()];
    }
    let end = Instant::now() + Duration::from_secs(setting("SECS", 20));
    let (window, timeout, every) = (setting("WINDOW", 2000), setting("TIMEOUT_MS", 0), setting("EVERY", 1));
    let note = |result: Result<()>| {
        if let Err(error) = result {
            *ERRORS.lock().unwrap().entry(format!("{:?}: {}", error.kind(), error.message())).or_default() +=
                1;
        }
    };
    let (burst, is_async, one_way) =
        (setting("BURST", 0), setting("ASYNC", 0) == 1, setting("ONE_WAY", 0) == 1);
    let bursts = (0..if burst > 0 { setting("TASKS", 4) } else { 0 }).map(|_| {
        let docs = docs.clone();
        me.spawn(async move {
            while Instant::now() < end {
                let doc = &docs[fastrand::usize(..docs.len())];
                let call = |line| if is_async { doc.look_up(line) } else { doc.append(line) };
                let (count, mut replies) = (fastrand::u64(1..=burst), Vec::new());
                for line in 1..=count {
                    if timeout > 0 && (line % every == 0 || line == count) {
                        replies.push(
                            CallOptions::new().timeout(Duration::from_millis(timeout)).apply(|| call(line)),
                        );
                    } else if one_way {
                        note(doc.oneway().append(line));
                    } else {
                        replies.push(call(line));
                    }
                }
                if one_way {
                    note(Ref::flush(doc).await);
                }
                for reply in replies {
                    note(reply.await);
                }
                if Ref::failure(doc).is_some() {
                    break;
                }
            }
        })
    });
    let bursts: Vec<_> = bursts.collect();
    let tasks: Vec<_> = docs
        .into_iter()
        .filter(|_| burst == 0)
        .map(|doc| {
            me.spawn(async move {
                let (mut replies, mut line) = (std::collections::VecDeque::new(), 0);
                while Instant::now() < end && Ref::failure(&doc).is_none() {
                    line += 1;
                    let call = |line| if is_async { doc.look_up(line) } else { doc.append(line) };
                    replies.push_back(match timeout > 0 && line % every == 0 {
                        true => {
                            CallOptions::new().timeout(Duration::from_millis(timeout)).apply(|| call(line))
                        }
                        false => call(line),
                    });
                    if replies.len() as u64 >= window {
                        note(replies.pop_front().unwrap().await);
                    }
                }
                for reply in replies {
                    note(reply.await);
                }
            })
        })
        .collect();
    for task in tasks.into_iter().chain(bursts) {
        task.await?;
    }
    ERRORS.lock().unwrap().iter().for_each(|(text, count)| println!("{count}\t{text}"));
    Ok(())
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    match std::env::args().nth(2) {
        None => host().await,
        Some(ticket) => client(ticket.parse().unwrap()).await,
    }
}
