//! The `grano` command with one more kind of object, and a load of shares for it. `uneven_shares.sh` uses both.
//!
//! `uneven_shares load TICKETS RATE SECONDS SEED` prints each share's start and its latency, in seconds. It opens each
//! ticket once, so it fails if any reference does not follow its tenant.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use grano::{Data, Fallible, Node, Ref, Reply, Ticket};

#[derive(Default, Data)]
struct Page;

#[grano::object]
impl Page {
    pub fn read(&self, number: u64) -> u64 {
        !number
    }

    pub fn accept(&self, page: Ref<Page>, number: u64) -> Reply<u64> {
        Reply::later(page.read(number))
    }
}

async fn load(tickets: &str, rate: f64, seconds: f64, seed: u64) -> Fallible<()> {
    let node = Node::builder().threads(1).start().await?;
    let (alice, text) = (node.transient_peer(), std::fs::read_to_string(tickets)?);
    let tickets =
        text.split_whitespace().skip(1).step_by(2).map(str::parse).collect::<Result<Vec<Ticket>, _>>()?;
    let mut pages = try_join_all(tickets.iter().map(async |it| alice.open::<Page>(it).await)).await?;
    let mut random = fastrand::Rng::with_seed(seed);
    random.shuffle(&mut pages);
    let sending = tokio::task::spawn_blocking(move || {
        let (began, mut due, mut shares) = (Instant::now(), 0.0, Vec::new());
        while due < seconds {
            // The first tenth of the tenants get nearly a third of the work.
            let [bob, carol] = [(); 2].map(|()| &pages[(random.f64().powi(2) * pages.len() as f64) as usize]);
            let (start, number) = (began + Duration::from_secs_f64(due), random.u64(..));
            std::thread::sleep(start.saturating_duration_since(Instant::now()));
            let reply = bob.accept(carol, number);
            shares.push(alice.spawn(async move {
                let right = reply
                    .await
                    .and_then(|it| if it == !number { Ok(()) } else { Err(grano::Error::failed("wrong")) });
                (due, right.map(|()| start.elapsed()))
            }));
            due -= (1.0 - random.f64()).ln() / rate;
        }
        shares
    });
    let mut errors = 0;
    for share in sending.await? {
        match share.await? {
            (due, Ok(latency)) => println!("{due:.4} {:.6}", latency.as_secs_f64()),
            (due, Err(error)) => {
                eprintln!("{due:.4} {error}");
                errors += 1;
            }
        }
    }
    if errors == 0 { Ok(()) } else { Err(format!("{errors} shares failed").into()) }
}

fn main() -> Fallible<ExitCode> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [command, tickets, rate, seconds, seed] if command == "load" => {
            let loading = load(tickets, rate.parse()?, seconds.parse()?, seed.parse()?);
            tokio::runtime::Runtime::new()?.block_on(loading).map(|()| ExitCode::SUCCESS)
        }
        _ => Ok(grano_cli::App::new().saved::<Page>("page").follows("page").run()),
    }
}
