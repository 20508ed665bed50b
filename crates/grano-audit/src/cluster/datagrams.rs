//! The UDP relay in front of each node. Like a NAT, it gives each dialler a port of its own.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::network::{Direction, Network};
use super::owner::Owner;
use super::weather::{Arrival, Condition};
use crate::ports::bind_datagrams;

const TICK: Duration = Duration::from_millis(100);
/// A cut holds this many datagrams of each flow back until it heals, and loses the rest.
const HELD: usize = 64;

pub async fn relay(network: Arc<Network>, front: Arc<UdpSocket>, node: usize) -> Result<()> {
    let (mut flows, mut buffer) = (HashMap::<_, mpsc::Sender<Vec<u8>>>::new(), vec![0; 1 << 16]);
    let stray = bind_datagrams(0).await?;
    loop {
        let (length, dialler) = front.recv_from(&mut buffer).await?;
        if flows.get(&dialler).is_none_or(mpsc::Sender::is_closed) {
            let (flow, requests) = mpsc::channel(4096);
            flows.retain(|_, flow| !flow.is_closed());
            flows.insert(dialler, flow);
            let ends =
                Ends { network: network.clone(), front: front.clone(), stray: stray.clone(), dialler, node };
            tokio::spawn(Arc::new(ends).carry(requests));
        }
        if flows[&dialler].try_send(buffer[..length].to_vec()).is_err() {
            network.count("dropped by a full relay");
        }
    }
}

/// One dialler's port, and the node that it has dialled.
struct Ends {
    network: Arc<Network>,
    front: Arc<UdpSocket>,
    /// Nobody reads it.
    stray: Arc<UdpSocket>,
    dialler: SocketAddr,
    node: usize,
}

/// One direction of a flow.
struct Lane {
    direction: Direction,
    is_request: bool,
    socket: Arc<UdpSocket>,
    carried: usize,
    held: Vec<Vec<u8>>,
}

impl Ends {
    async fn carry(self: Arc<Self>, mut inbox: mpsc::Receiver<Vec<u8>>) -> Result<()> {
        let (dialler, relay, pids) =
            (self.dialler, self.front.local_addr()?, self.network.pids.lock().clone());
        let owner = tokio::task::spawn_blocking(move || Owner::of_datagram(dialler, relay, &pids)).await??;
        let lane =
            |direction, is_request, socket| Lane { direction, is_request, socket, carried: 0, held: vec![] };
        let mut requests = lane((owner.node, self.node), true, bind_datagrams(0).await?);
        let mut replies = lane((self.node, owner.node), false, self.front.clone());
        let (mut ticks, mut resets, mut buffer) = (interval(TICK), self.network.resets(), vec![0; 1 << 16]);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The node goes on sending to old ports for a while, so no other program may get them.
        let mut old_ports = Vec::new();
        loop {
            let mut needs_port = false;
            tokio::select! {
                Some(bytes) = inbox.recv() => self.pass(&mut requests, &bytes),
                Ok(length) = requests.socket.recv(&mut buffer) => self.pass(&mut replies, &buffer[..length]),
                Ok(node) = resets.recv() => needs_port = node == owner.node || node == self.node,
                _ = ticks.tick() => {
                    if inbox.is_empty() && !owner.has_socket() {
                        return Ok(());
                    }
                    for lane in [&mut requests, &mut replies] {
                        std::mem::take(&mut lane.held).iter().for_each(|bytes| self.pass(lane, bytes));
                    }
                    let has_nat = self.network.conditions(requests.direction).contains(&Condition::NewPorts);
                    needs_port = has_nat && rand::random_bool(TICK.as_secs_f64() / 2.0);
                }
            }
            if needs_port {
                self.network.count("from a new port");
                old_ports.push(std::mem::replace(&mut requests.socket, bind_datagrams(0).await?));
            }
        }
    }

    fn pass(self: &Arc<Self>, lane: &mut Lane, bytes: &[u8]) {
        if self.network.is_cut(lane.direction) {
            return match lane.held.len() {
                ..HELD => lane.held.push(bytes.to_vec()),
                _ => self.network.count("lost in a cut"),
            };
        }
        lane.carried += 1;
        let is_request = lane.is_request;
        for Arrival { bytes, delay, is_stray } in
            self.network.carry(lane.direction, is_request, bytes, lane.carried <= 2)
        {
            let (ends, socket) = (self.clone(), if is_stray { &self.stray } else { &lane.socket }.clone());
            let send = move || {
                let to = if is_request { ends.network.address(ends.node) } else { Some(ends.dialler) };
                to.map(|to| socket.try_send_to(&bytes, to));
            };
            if delay.is_zero() {
                send();
            } else {
                tokio::spawn(async move {
                    sleep(delay).await;
                    send();
                });
            }
        }
    }
}
