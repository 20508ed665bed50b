//! A kernel TCP flow that sends all that it can.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::{Context, Result};
use rustix::net::{AddressFamily, SocketType};

use crate::conditions::Network;

const BLOCK: usize = 64 << 10;

/// It ends when this is dropped.
pub struct Rival {
    ends: [TcpStream; 2],
    received: Arc<AtomicU64>,
}

impl Rival {
    pub fn start(network: &Network, [from, to]: [usize; 2], congestion_control: &str) -> Result<Self> {
        let listener = network.on(to, || TcpListener::bind((network.ip(to), 0)))?;
        let socket =
            network.on(from, || Ok(rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None)?))?;
        // Before connecting, or the pacing of the machine's default would stay on.
        rustix::net::sockopt::set_tcp_congestion(&socket, congestion_control)
            .with_context(|| format!("this kernel offers no --rival {congestion_control:?}"))?;
        rustix::net::connect(&socket, &listener.local_addr()?)?;
        let rival = Self { ends: [socket.into(), listener.accept()?.0], received: Arc::default() };
        let (mut sender, mut receiver) = (rival.ends[0].try_clone()?, rival.ends[1].try_clone()?);
        let received = rival.received.clone();
        thread::spawn(move || while sender.write_all(&[0; BLOCK]).is_ok() {});
        thread::spawn(move || {
            while let Ok(length @ 1..) = receiver.read(&mut [0; BLOCK]) {
                received.fetch_add(length as u64, Relaxed);
            }
        });
        Ok(rival)
    }

    pub fn bytes_received(&self) -> u64 {
        self.received.load(Relaxed)
    }
}

impl Drop for Rival {
    fn drop(&mut self) {
        // It fails only if the flow has already ended.
        self.ends.iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
    }
}
