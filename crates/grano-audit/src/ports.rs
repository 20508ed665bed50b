//! The sockets of the relays, all on loopback.

use std::sync::Arc;

use anyhow::{Result, bail};
use tokio::net::{TcpListener, UdpSocket};

pub async fn bind_datagrams(port: u16) -> Result<Arc<UdpSocket>> {
    let socket = UdpSocket::bind(("127.0.0.1", port)).await?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
    socket.writable().await?;
    Ok(socket.into())
}

/// One port number for TCP and UDP, as a node has.
pub async fn bind_both() -> Result<(TcpListener, Arc<UdpSocket>)> {
    for _ in 0..100 {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        if let Ok(socket) = bind_datagrams(listener.local_addr()?.port()).await {
            return Ok((listener, socket));
        }
    }
    bail!("no port is free for both TCP and UDP")
}
