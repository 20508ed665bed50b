//! A slow path is no overload.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use grano::{Bytes, Node, Peer, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::support::{case, offer, site, site_with};

const DELAY: Duration = Duration::from_millis(5);
/// Each way, so that 8 MiB take over four seconds.
const BYTES_PER_SECOND: u32 = 2_000_000;

struct Store;

#[grano::object]
impl Store {
    pub fn put(&self, data: Bytes) -> usize {
        data.len()
    }
}

/// Carries datagrams between the host and whoever else sends to `socket`, slowly, and loses a tenth.
async fn relay(socket: Arc<UdpSocket>, host: SocketAddr, is_lossy: watch::Receiver<bool>) {
    let mut ways = [(); 2].map(|()| {
        let (socket, (way, mut datagrams)) = (socket.clone(), mpsc::unbounded_channel::<(_, Vec<u8>, _)>());
        tokio::spawn(async move {
            while let Some((due, datagram, to)) = datagrams.recv().await {
                sleep_until(due).await;
                let _: std::io::Result<_> = socket.send_to::<SocketAddr>(&datagram, to).await;
            }
        });
        (way, Instant::now())
    });
    let (mut random, mut client, mut buffer) = (StdRng::seed_from_u64(1), host, vec![0; 1 << 16]);
    while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
        client = if from == host { client } else { from };
        let (way, free_at) = &mut ways[usize::from(from == host)];
        if !(*is_lossy.borrow() && random.random_bool(0.1)) {
            *free_at =
                Instant::now().max(*free_at) + Duration::from_secs(1) * length as u32 / BYTES_PER_SECOND;
            way.send((*free_at + DELAY, buffer[..length].to_vec(), if from == host { client } else { host }))
                .unwrap();
        }
    }
}

/// A node that others reach through a relay, and the switch that begins its losses.
async fn site_behind_a_relay() -> Result<(Node, Peer, watch::Sender<bool>)> {
    let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let (node, peer) = site_with(Node::builder().advertise(socket.local_addr().unwrap())).await?;
    let (switch, is_lossy) = watch::channel(false);
    tokio::spawn(relay(socket, node.local_addr(), is_lossy));
    Ok((node, peer, switch))
}

// Alice uploads 8 MiB to an idle host, and goes on making small calls to the same object meanwhile.
#[test]
fn calls_behind_an_upload_on_a_lossy_path_wait_for_it() {
    case(async {
        let ((_c, carol, losses), (_a, alice)) = (site_behind_a_relay().await?, site().await?);
        let store = offer(&carol, Store, &alice).await?;
        losses.send_replace(true);

        let (upload, mut calls) = (tokio::spawn(store.put(vec![7; 8 << 20])), Vec::new());
        while !upload.is_finished() {
            calls.extend((0..10).map(|_| store.put([7])));
            sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(upload.await.unwrap()?, 8 << 20);
        for call in calls {
            assert_eq!(call.await, Ok(1));
        }
        Ok(())
    });
}
