//! Three programs: `target`, `facets TARGET_TICKET` and `sender FACETS_TICKET TARGET_TICKET`.
use grano::{Forward, Node, Ref, Result, Ticket};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Each round and number, as its method started.
static STARTED: Mutex<Vec<(u64, u64)>> = Mutex::new(Vec::new());
static FACETS: OnceLock<(Node, Ticket)> = OnceLock::new();

struct Log;

#[grano::object]
impl Log {
    pub async fn long_poll(&self) {
        sleep(Duration::from_secs(300)).await
    }

    pub async fn write(&self, round: u64, number: u64) {
        STARTED.lock().unwrap().push((round, number))
    }

    pub fn commit(&self, round: u64, number: u64) {
        STARTED.lock().unwrap().push((round, number))
    }

    pub fn started(&self) -> Vec<(u64, u64)> {
        STARTED.lock().unwrap().clone()
    }

    pub fn ping(&self) {}
}

#[derive(grano::Trace)]
struct Facet(Ref<Log>);

#[grano::object]
impl Facet {
    pub fn write(&self, round: u64, number: u64) -> Forward<()> {
        self.0.forward().write(round, number)
    }

    pub fn commit(&self, round: u64, number: u64) -> Forward<()> {
        self.0.forward().commit(round, number)
    }
}

struct Desk;

#[grano::object]
impl Desk {
    /// A new tenant's facet for the log.
    pub async fn facet(&self) -> Result<Ref<Facet>> {
        let (node, ticket) = FACETS.get().unwrap();
        let tenant = node.transient_peer();
        Ok(tenant.host(Facet(tenant.open(ticket).await?)))
    }
}

async fn target() -> Result<bool> {
    let quotas = grano::Quotas { running_methods: 100, ..Default::default() };
    let node = Node::builder().temporary().quotas(quotas).listen("127.0.0.1:7401").await?;
    let tenant = node.peer("target").await?;
    let log = tenant.host(Log);
    println!("{}", tenant.mint_for(&log, "log").first_contact().outright().await?.ticket());
    sleep(Duration::from_secs(300)).await;
    Ok(true)
}

async fn facets(ticket: Ticket) -> Result<bool> {
    let node = Node::builder().temporary().listen("127.0.0.1:7402").await?;
    let (node, ticket) = FACETS.get_or_init(|| (node, ticket));
    let tenant = node.peer("desk").await?;
    let (desk, log) = (tenant.host(Desk), tenant.open::<Log>(ticket).await?);
    println!("{}", tenant.mint_for(&desk, "desk").first_contact().outright().await?.ticket());
    // Another tenant's light traffic on the same link.
    for _ in 0..200_000 {
        drop(log.ping());
        sleep(Duration::from_millis(1)).await;
    }
    Ok(true)
}

async fn sender(desk: Ticket, log: Ticket) -> Result<bool> {
    let node = Node::builder().start().await?;
    let me = node.transient_peer();
    let (desk, log) = (me.open::<Desk>(&desk).await?, me.open::<Log>(&log).await?);
    let mut facets = Vec::new();
    for _ in 0..300 {
        facets.push(desk.facet().await?);
    }
    let _polls: Vec<_> = (0..100).map(|_| log.long_poll()).collect();
    log.ping().await?;
    let (began, mut errors) = (Instant::now(), Vec::new());
    for (round, facet) in (0..).zip(&facets) {
        facet.oneway().write(round, 1)?;
        facet.oneway().commit(round, 2)?;
        errors.push(Ref::flush(facet).await.expect_err("the target is at its quota"));
    }
    sleep(Duration::from_secs(2)).await;
    let started = log.started().await?;
    let gaps: Vec<_> =
        started.iter().filter(|&&(round, number)| number == 2 && !started.contains(&(round, 1))).collect();
    println!(
        "in {} of {} rounds, which took {:.1?}, `commit` started though `write` never did",
        gaps.len(),
        facets.len(),
        began.elapsed()
    );
    gaps.first().inspect(|it| println!("that round's flush gave {:?}", errors[it.0 as usize]));
    Ok(gaps.is_empty())
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let ticket = |at| std::env::args().nth(at).unwrap().parse::<Ticket>().unwrap();
    let held = match std::env::args().nth(1).unwrap().as_str() {
        "target" => target().await,
        "facets" => facets(ticket(2)).await,
        _ => sender(ticket(2), ticket(3)).await,
    };
    std::process::exit(
        held.inspect_err(|error| println!("trouble: {error}")).map_or(2, |held| i32::from(!held)),
    );
}
