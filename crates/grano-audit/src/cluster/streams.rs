//! The TCP relay in front of each node.
//!
//! Bytes that a cut holds back are delivered when it heals, however late. That is harder on the promises than loss.

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::network::{Direction, Network};
use super::owner::Owner;

pub async fn relay(network: Arc<Network>, listener: TcpListener, node: usize) {
    while let Ok((dialler, _)) = listener.accept().await {
        tokio::spawn(carry(network.clone(), dialler, node));
    }
}

async fn carry(network: Arc<Network>, dialler: TcpStream, to: usize) -> Result<()> {
    let (source, relay, pids) = (dialler.peer_addr()?, dialler.local_addr()?, network.pids.lock().clone());
    let from = tokio::task::spawn_blocking(move || Owner::of_stream(source, relay, &pids)).await??.node;
    let acceptor = TcpStream::connect(network.address(to).context("it is down")?).await?;
    dialler.set_nodelay(true)?;
    acceptor.set_nodelay(true)?;
    let ((requests, to_dialler), (replies, to_acceptor)) = (dialler.into_split(), acceptor.into_split());
    let mut resets = network.resets();
    tokio::select! {
        _ = async {
            tokio::join!(pump(&network, requests, to_acceptor, (from, to)), pump(&network, replies, to_dialler, (to, from)))
        } => {}
        () = async { while resets.recv().await.is_ok_and(|node| node != from && node != to) {} } => {}
    }
    Ok(())
}

async fn pump(
    network: &Network,
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    direction: Direction,
) -> Result<()> {
    let mut buffer = vec![0; 64 * 1024];
    loop {
        let read = from.read(&mut buffer).await;
        network.healed(direction).await;
        match read? {
            0 => return Ok(()),
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}
