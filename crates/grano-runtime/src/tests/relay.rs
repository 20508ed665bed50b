//! A TCP relay on loopback that can spoil its connections.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone, Copy)]
enum Fault {
    Reset,
    Stall,
    StallFirst,
}

pub struct Relay {
    listener: Mutex<Option<TcpListener>>,
    pub hints: Vec<String>,
    fault: Arc<watch::Sender<Fault>>,
}

impl Relay {
    pub async fn bind() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let hints = vec![listener.local_addr().unwrap().to_string()];
        Self { listener: Some(listener).into(), hints, fault: watch::Sender::new(Fault::Reset).into() }
    }

    pub fn forward_to(&self, target: SocketAddr) {
        let (listener, fault) = (self.listener.lock().unwrap().take().unwrap(), self.fault.clone());
        tokio::spawn(async move {
            for number in 0.. {
                let (mut near, _) = listener.accept().await.unwrap();
                if matches!(*fault.borrow(), Fault::StallFirst) {
                    continue;
                }
                let mut fault = fault.subscribe();
                tokio::spawn(async move {
                    let Ok(mut far) = TcpStream::connect(target).await else { return };
                    let struck = async {
                        while fault.changed().await.is_ok()
                            && number > 0
                            && matches!(*fault.borrow(), Fault::StallFirst)
                        {}
                    };
                    tokio::select! {
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                        () = struck => {}
                    }
                    if !matches!(*fault.borrow(), Fault::Reset) {
                        std::future::pending::<()>().await;
                    }
                });
            }
        });
    }

    /// Closes the current connections, losing what is on its way.
    pub fn reset(&self) {
        self.fault.send_replace(Fault::Reset);
    }

    /// Leaves the current connections open, but never carries another byte on them.
    pub fn stall(&self) {
        self.fault.send_replace(Fault::Stall);
    }

    /// Stalls only the first connection, and lets no new one replace it.
    pub fn stall_first(&self) {
        self.fault.send_replace(Fault::StallFirst);
    }
}

/// Sends `bytes` to a node in the clear, and returns once the node has hung up.
pub async fn intrude(node: SocketAddr, bytes: &[u8]) {
    let mut socket = TcpStream::connect(node).await.unwrap();
    socket.write_all(bytes).await.unwrap();
    // A reset is a hang-up too.
    let _ = socket.read_to_end(&mut Vec::new()).await;
}
