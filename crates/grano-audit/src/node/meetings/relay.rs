//! The relay in front of an outpost. It passes no TCP, and picks on the first datagrams of each meeting.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::net::{TcpListener, UdpSocket};
use tokio::time::{Instant, sleep, timeout};

use crate::node::client::{millis_below, roll};
use crate::ports::bind_both;

/// A stranger's datagrams for this long after its first are its *opening*: a first flight, if it has one.
const OPENING: Duration = Duration::from_millis(30);
/// Longer than any lease and fence.
const FOR_GOOD: Duration = Duration::from_secs(30);

/// What befalls one meeting. Times count from its first datagram.
#[derive(Clone, Default)]
pub struct Fate {
    /// Each way.
    delay: Duration,
    /// The opening arrives at each of these times.
    openings: Vec<Duration>,
    /// The stranger's other datagrams are lost until then.
    mute: Duration,
    /// And the outpost's until then.
    deaf: Duration,
    /// All but the opening go to a second node with the outpost's key.
    is_diverted: bool,
    is_harsh: bool,
}

impl Fate {
    /// It must break nothing, so no outage is longer than `unit`.
    pub fn mild(unit: Duration) -> Self {
        let sometimes = || if roll(4) == 0 { millis_below(unit.as_millis() as u64) } else { Duration::ZERO };
        let openings =
            [sometimes()].into_iter().chain((roll(2) == 0).then(|| millis_below(12_000))).collect();
        let (mute, deaf, delay) = (sometimes(), sometimes(), millis_below(unit.as_millis() as u64 / 5));
        Self { delay, openings, mute, deaf, ..Self::default() }
    }

    pub fn harsh() -> Self {
        let mut fate = Self { is_harsh: true, ..Self::mild(Duration::from_millis(100)) };
        let late = millis_below(6000);
        match roll(6) {
            0 => (fate.openings[0], fate.mute) = (late, late),
            1 => (fate.openings[0], fate.mute, fate.deaf) = (late, FOR_GOOD, FOR_GOOD),
            2 => (fate.openings[0], fate.mute, fate.deaf) = (late * 3, FOR_GOOD, FOR_GOOD),
            3 => fate.deaf = late * 2,
            4 => fate.is_diverted = true,
            _ => (fate.openings[0], fate.is_diverted) = (late, true),
        }
        fate
    }

    pub fn is_harsh(&self) -> bool {
        self.is_harsh
    }
}

/// One dialler, and the socket that stands for it.
struct Flow {
    socket: Arc<UdpSocket>,
    fate: Fate,
    began: Option<Instant>,
}

pub struct Relay {
    front: Arc<UdpSocket>,
    address: SocketAddr,
    twin: SocketAddr,
    outpost: Mutex<Option<SocketAddr>>,
    /// Both by the dialler's port.
    flows: Mutex<HashMap<u16, Flow>>,
    expected: Mutex<HashMap<u16, Fate>>,
}

impl Relay {
    pub async fn start(twin: SocketAddr) -> Result<Arc<Self>> {
        let (listener, front) = bind_both().await?;
        let (address, (outpost, flows, expected)) = (front.local_addr()?, Default::default());
        let relay = Arc::new(Self { front, address, twin, outpost, flows, expected });
        tokio::spawn(hang_up(listener));
        tokio::spawn(relay.clone().carry_requests());
        Ok(relay)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Give it none before the process ends, since its port may go to some other program.
    pub fn lead_to(&self, outpost: Option<SocketAddr>) {
        *self.outpost.lock() = outpost;
    }

    /// A meeting begins with the next datagram from this port.
    pub fn expect(&self, port: u16, fate: Fate) {
        self.expected.lock().insert(port, fate);
    }

    /// Nothing more goes to this port. What came from it may still arrive.
    pub fn forget(&self, port: u16) {
        self.expected.lock().remove(&port);
        self.flows.lock().remove(&port);
    }

    async fn carry_requests(self: Arc<Self>) -> Result<()> {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let (length, dialler) = self.front.recv_from(&mut buffer).await?;
            if !self.flows.lock().contains_key(&dialler.port()) {
                let socket = crate::ports::bind_datagrams(0).await?;
                tokio::spawn(self.clone().carry_replies(socket.clone(), dialler));
                self.flows.lock().insert(dialler.port(), Flow { socket, fate: Fate::default(), began: None });
            }
            self.pass_request(dialler.port(), &buffer[..length]);
        }
    }

    fn pass_request(self: &Arc<Self>, port: u16, bytes: &[u8]) {
        let mut flows = self.flows.lock();
        let Some(flow) = flows.get_mut(&port) else { return };
        if let Some(fate) = self.expected.lock().remove(&port) {
            (flow.fate, flow.began) = (fate, Some(Instant::now()));
        }
        let (fate, age) = (&flow.fate, flow.age());
        let pass = |wait: Duration, to: Option<SocketAddr>| {
            let (relay, socket, bytes) = (self.clone(), flow.socket.clone(), bytes.to_vec());
            let wait = wait + fate.delay;
            tokio::spawn(async move {
                sleep(wait).await;
                to.or(*relay.outpost.lock()).map(|to| socket.try_send_to(&bytes, to));
            });
        };
        if age < OPENING {
            fate.openings.iter().for_each(|&wait| pass(wait, None));
        } else if age >= fate.mute {
            pass(Duration::ZERO, fate.is_diverted.then_some(self.twin));
        }
    }

    async fn carry_replies(self: Arc<Self>, socket: Arc<UdpSocket>, dialler: SocketAddr) {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let received = timeout(FOR_GOOD, socket.recv_from(&mut buffer)).await;
            let flows = self.flows.lock();
            match (flows.get(&dialler.port()).filter(|flow| Arc::ptr_eq(&flow.socket, &socket)), received) {
                (Some(flow), Ok(Ok((length, from))))
                    if flow.age() >= flow.fate.deaf && flow.fate.is_diverted == (from == self.twin) =>
                {
                    let (front, bytes, delay) =
                        (self.front.clone(), buffer[..length].to_vec(), flow.fate.delay);
                    tokio::spawn(async move {
                        sleep(delay).await;
                        front.try_send_to(&bytes, dialler)
                    });
                }
                (None, Err(_)) => return,
                _ => {}
            }
        }
    }
}

impl Flow {
    fn age(&self) -> Duration {
        self.began.map_or(Duration::MAX, |began| began.elapsed())
    }
}

async fn hang_up(listener: TcpListener) {
    while listener.accept().await.is_ok() {}
}
