//! Each thing that a client can make a node keep is charged about what it takes.

use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use futures_util::{StreamExt, TryStreamExt};
use grano::{Bytes, Forward, Node, Promise, Ref, Reply, Result, Ticket};
use tokio::time::sleep;

use crate::heap;
use crate::support::{case, secs, site, start};

const COUNT: usize = 30_000;
const IS_HOST: &str = "GRANO_TEST_HOST";

static HOST: OnceLock<Node> = OnceLock::new();

/// A task that nothing can wake is freed at once, so this keeps its waker.
async fn forever() {
    sleep(secs(3600)).await
}

#[derive(Default, grano::Trace)]
struct Doc(Vec<Ref<Doc>>);

#[grano::object]
impl Doc {
    pub fn ping(&self) {}

    /// The bytes that its process has taken from the heap, and that its node has charged.
    pub fn usage(&self) -> [isize; 2] {
        [heap::used(), HOST.get().unwrap().stats().budget_bytes as isize]
    }

    pub fn kept(&self, from: usize, count: usize) -> &[Ref<Doc>] {
        &self.0[from..from + count]
    }

    pub fn keep(&mut self, doc: Ref<Doc>) {
        self.0.push(doc);
    }

    pub async fn poll(&self) {
        forever().await
    }

    pub async fn poll_with_a_buffer(&self) -> u8 {
        let buffer = std::hint::black_box([7; 4000]);
        forever().await;
        buffer[0]
    }

    pub fn later(&self) -> Reply<()> {
        Reply::later(async {
            forever().await;
            Ok(())
        })
    }

    pub fn forwarded(&self) -> Forward<()> {
        self.0[0].forward().later()
    }

    pub async fn jam(&mut self) {
        forever().await
    }

    pub fn write(&self, _text: Bytes) {}
}

struct Scene {
    client: Node,
    ticket: Ticket,
    /// It keeps `COUNT` pages.
    doc: Ref<Doc>,
}

/// Serves a document until its input ends.
async fn host() -> Result<()> {
    let node = start(Node::builder().temporary()).await?;
    let carol = HOST.get_or_init(|| node).peer("carol").await?;
    let doc = carol.host(Doc((0..COUNT).map(|_| carol.host(Doc::default())).collect()));
    eprintln!("{}", carol.mint_for(&doc, "doc").outright().await?.ticket());
    tokio::task::spawn_blocking(|| std::io::stdin().read(&mut [0])).await.unwrap().unwrap();
    Ok(())
}

/// Compares what a host takes with what it charges. To have a heap of its own, it is a second run of the test.
fn is_charged<T>(take: impl AsyncFnOnce(&Scene) -> Result<T>) {
    if std::env::var_os(IS_HOST).is_some() {
        return case(host());
    }
    let _turn = heap::TURN.lock();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([std::thread::current().name().unwrap(), "--exact", "--nocapture"]).env(IS_HOST, "1");
    let mut host =
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let ticket = BufReader::new(host.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    case(async {
        let ((client, alice), ticket) = (site().await?, ticket.parse::<Ticket>()?);
        let scene = Scene { client, doc: alice.open(&ticket).await?, ticket };
        let meter = scene.doc.kept(0_usize, 1_usize).await?.remove(0);
        let before = meter.usage().await?;
        let _held = take(&scene).await?;
        // Until buffers have been given back.
        sleep(secs(2)).await;
        let after = meter.usage().await?;
        let [took, paid] = [0, 1].map(|part| (after[part] - before[part]) / COUNT as isize);
        assert!(paid <= 2 * took && 4 * took <= 5 * paid, "each took {took} bytes, and was charged {paid}");
        println!("each took {took} bytes, and was charged {paid}");
        host.kill().unwrap();
        scene.client.shutdown().await;
        Ok(())
    });
    host.wait().unwrap();
}

async fn pages(scene: &Scene) -> Result<Vec<Ref<Doc>>> {
    let mut pages = Vec::with_capacity(COUNT);
    for from in (0..COUNT).step_by(1000) {
        pages.extend(scene.doc.kept(from, 1000_usize).await?);
    }
    Ok(pages)
}

async fn calls<T>(scene: &Scene, call: impl Fn(&Ref<Doc>) -> T) -> Result<Vec<T>> {
    let mut calls = Vec::with_capacity(COUNT);
    while calls.len() < COUNT {
        calls.extend((0..1000).map(|_| call(&scene.doc)));
        scene.doc.ping().await?;
    }
    Ok(calls)
}

#[test]
fn references() {
    is_charged(pages);
}

#[test]
fn watchers() {
    is_charged(async |scene| {
        Ok(pages(scene).await?.into_iter().map(|it| (Box::pin(it.broken()), it)).collect::<Vec<_>>())
    });
}

#[test]
fn async_methods() {
    is_charged(async |scene| calls(scene, |doc| doc.poll()).await);
}

#[test]
fn async_methods_with_a_large_state() {
    is_charged(async |scene| calls(scene, |doc| doc.poll_with_a_buffer()).await);
}

#[test]
fn late_answers() {
    is_charged(async |scene| calls(scene, |doc| doc.later()).await);
}

#[test]
fn forwards() {
    is_charged(async |scene| calls(scene, |doc| doc.forwarded()).await);
}

#[test]
fn queued_messages() {
    is_charged(async |scene| {
        Ok((scene.doc.jam(), (0..COUNT).map(|_| scene.doc.write([7; 20])).collect::<Vec<_>>()))
    });
}

#[test]
fn promises() {
    is_charged(async |scene| {
        let pass = |doc: &Ref<Doc>| {
            let (promise, resolver) = Promise::pending();
            doc.oneway().keep(promise).map(|()| resolver)
        };
        calls(scene, pass).await
    });
}

#[test]
fn sessions() {
    is_charged(async |scene| {
        let open = async |_| scene.client.transient_peer().open::<Doc>(&scene.ticket).await;
        let users = futures_util::stream::iter(0..COUNT).map(open).buffered(100);
        users.try_collect::<Vec<_>>().await
    });
}
