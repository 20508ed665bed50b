//! A UDP relay on loopback, for one dialler, that can spoil its path.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tokio::net::UdpSocket;

/// Decides whether a packet is lost, given whether it is from the dialler and its bytes.
type Filter = Box<dyn FnMut(bool, &[u8]) -> bool + Send>;

pub struct Relay {
    socket: Arc<UdpSocket>,
    pub hints: Vec<String>,
    filter: Arc<Mutex<Filter>>,
}

impl Relay {
    pub async fn bind() -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        let hints = vec![socket.local_addr().unwrap().to_string()];
        Self { socket: socket.into(), hints, filter: Arc::new(Mutex::new(Box::new(|_, _| false))) }
    }

    pub fn forward_to(&self, target: SocketAddr) {
        let (socket, filter) = (self.socket.clone(), self.filter.clone());
        tokio::spawn(async move {
            let (mut buffer, mut dialler) = (vec![0; 1 << 16], None);
            while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
                let to = if from == target { dialler } else { Some(target) };
                dialler = Some(from).filter(|from| *from != target).or(dialler);
                let is_lost = filter.lock().unwrap()(from != target, &buffer[..length]);
                if let Some(to) = to.filter(|_| !is_lost) {
                    let _ = socket.send_to(&buffer[..length], to).await;
                }
            }
        });
    }

    pub fn lose(&self, filter: impl FnMut(bool, &[u8]) -> bool + Send + 'static) {
        *self.filter.lock().unwrap() = Box::new(filter);
    }
}
