//! A relay on loopback for UDP and TCP, which can spoil either.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::watch;

#[derive(Clone, Copy)]
enum Fault {
    Reset,
    Stall,
    Refuse,
}

/// What happens to datagrams.
#[derive(Default)]
pub struct Datagrams {
    /// Says which pass, given whether they are from the dialler. With none, all are dropped.
    #[allow(clippy::type_complexity)]
    pub filter: Option<Box<dyn FnMut(bool, &[u8]) -> bool + Send>>,
    /// The dialler's next datagram leaves from a new port, and the old one closes.
    pub rebinds: bool,
    /// A copy of each of the dialler's datagrams comes first, from a port that passes nothing back.
    pub races: bool,
    /// All that the dialler has sent.
    pub recorded: Vec<Vec<u8>>,
}

pub struct Relay {
    sockets: Mutex<Option<(TcpListener, UdpSocket)>>,
    pub hints: Vec<String>,
    fault: Arc<watch::Sender<Fault>>,
    pub datagrams: Arc<Mutex<Datagrams>>,
    /// The most that it passes on at once over TCP. Set it before it forwards.
    pub piece: usize,
}

pub async fn any_udp() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").await.unwrap()
}

impl Relay {
    pub async fn bind() -> Self {
        loop {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let Ok(socket) = UdpSocket::bind(address).await else { continue };
            let (sockets, fault) = (Some((listener, socket)).into(), watch::Sender::new(Fault::Reset).into());
            return Self {
                sockets,
                hints: vec![address.to_string()],
                fault,
                datagrams: Arc::default(),
                piece: 8 << 10,
            };
        }
    }

    pub fn forward_to(&self, target: SocketAddr) {
        let (listener, socket) = self.sockets.lock().unwrap().take().unwrap();
        tokio::spawn(forward_streams(listener, target, self.piece, self.fault.clone()));
        tokio::spawn(forward_datagrams(socket, target, self.datagrams.clone()));
    }

    pub fn filter(&self, filter: impl FnMut(bool, &[u8]) -> bool + Send + 'static) {
        self.datagrams.lock().unwrap().filter = Some(Box::new(filter));
    }

    pub fn into_udp(self) -> UdpSocket {
        self.sockets.into_inner().unwrap().unwrap().1
    }

    /// Closes every TCP connection from now on.
    pub fn refuse_streams(&self) {
        self.fault.send_replace(Fault::Refuse);
    }

    /// Closes the current TCP connections, losing what is on its way.
    pub fn reset(&self) {
        self.fault.send_replace(Fault::Reset);
    }

    /// Leaves the current TCP connections open, but never carries another byte on them.
    pub fn stall(&self) {
        self.fault.send_replace(Fault::Stall);
    }
}

async fn forward_streams(
    listener: TcpListener,
    target: SocketAddr,
    piece: usize,
    fault: Arc<watch::Sender<Fault>>,
) {
    loop {
        let (mut near, _) = listener.accept().await.unwrap();
        if matches!(*fault.borrow(), Fault::Refuse) {
            continue;
        }
        let mut fault = fault.subscribe();
        tokio::spawn(async move {
            let Ok(mut far) = TcpStream::connect(target).await else { return };
            tokio::select! {
                _ = copy_bidirectional_with_sizes(&mut near, &mut far, piece, piece) => return,
                _ = fault.changed() => {}
            }
            if matches!(*fault.borrow(), Fault::Stall) {
                std::future::pending::<()>().await;
            }
        });
    }
}

async fn forward_datagrams(near: UdpSocket, target: SocketAddr, rules: Arc<Mutex<Datagrams>>) {
    let (mut far, stray, mut dialler) = (any_udp().await, any_udp().await, None);
    let (mut there, mut back) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let passes = |is_dialler, bytes: &[u8]| {
        rules.lock().unwrap().filter.as_mut().is_some_and(|it| it(is_dialler, bytes))
    };
    loop {
        tokio::select! {
            Ok((length, from)) = near.recv_from(&mut there) => {
                dialler = Some(from);
                rules.lock().unwrap().recorded.push(there[..length].to_vec());
                if std::mem::take(&mut rules.lock().unwrap().rebinds) {
                    far = any_udp().await;
                }
                if rules.lock().unwrap().races {
                    stray.send_to(&there[..length], target).await.unwrap();
                }
                if passes(true, &there[..length]) {
                    far.send_to(&there[..length], target).await.unwrap();
                }
            }
            Ok(length) = far.recv(&mut back) => if passes(false, &back[..length]) {
                near.send_to(&back[..length], dialler.unwrap()).await.unwrap();
            }
        }
    }
}

/// Sends `bytes` to a node in the clear, and returns once the node has hung up.
pub async fn intrude(node: SocketAddr, bytes: &[u8]) {
    let mut socket = TcpStream::connect(node).await.unwrap();
    socket.write_all(bytes).await.unwrap();
    // A reset is a hang-up too.
    let _ = socket.read_to_end(&mut Vec::new()).await;
}
