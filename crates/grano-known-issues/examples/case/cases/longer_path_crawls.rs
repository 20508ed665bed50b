//! On a lossy path that gets 11 ms longer, a transfer is at once about as fast as it will be later.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use grano::{Fallible, Node};
use tokio::net::UdpSocket;

use crate::stage::{check, home_with, is_control, pause, shell, site};

const RELAY: &str = "127.0.0.1:20000";

static DELAY_MS: AtomicU64 = AtomicU64::new(1);
static RECEIVED: AtomicU64 = AtomicU64::new(0);

struct Sink;

#[grano::object]
impl Sink {
    pub fn put(&mut self, _bytes: &[u8]) {
        RECEIVED.fetch_add(1, Relaxed);
    }
}

/// Delays the datagrams to the host, and loses every fiftieth of those.
async fn relay(host: SocketAddr) -> Fallible<()> {
    let (socket, mut client, mut buffer) = (Arc::new(UdpSocket::bind(RELAY).await?), host, [0; 1 << 16]);
    let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel::<(_, Vec<u8>)>();
    let out = socket.clone();
    tokio::spawn(async move {
        while let Some((due, datagram)) = queued.recv().await {
            tokio::time::sleep_until(due).await;
            out.send_to(&datagram, host).await.unwrap();
        }
    });
    let mut count = 0u64;
    loop {
        let (length, from) = socket.recv_from(&mut buffer).await?;
        if from == host {
            socket.send_to(&buffer[..length], client).await?;
            continue;
        }
        (client, count) = (from, count + 1);
        if !count.is_multiple_of(50) {
            let due = tokio::time::Instant::now() + std::time::Duration::from_millis(DELAY_MS.load(Relaxed));
            queue.send((due, buffer[..length].to_vec()))?;
        }
    }
}

async fn received_in_5_s() -> u64 {
    RECEIVED.store(0, Relaxed);
    pause(5000).await;
    RECEIVED.load(Relaxed)
}

pub async fn run() -> Fallible<()> {
    shell("ip link set lo mtu 1500");
    DELAY_MS.store(if is_control() { 12 } else { 1 }, Relaxed);
    let ((c, carol), (_a, alice)) =
        (home_with(Node::builder().advertise(RELAY).restore(|_| Ok(Sink))).await?, site().await?);
    tokio::spawn(relay(c.local_addr()));
    let sink = alice.open::<Sink>(carol.mint::<Sink>("sink").await?.ticket()).await?;
    for _ in 0..4 {
        let sink = sink.clone();
        tokio::spawn(async move { while sink.put(vec![7u8; 50_000]).await.is_ok() {} });
    }
    pause(3000).await;
    DELAY_MS.store(12, Relaxed);
    pause(2000).await;
    let soon = received_in_5_s().await;
    pause(25_000).await;
    let later = received_in_5_s().await;
    check!(
        3 * soon > later,
        "the link crawled: {soon} uploads in 5 s, and {later} in 5 s half a minute later"
    );
    Ok(())
}
