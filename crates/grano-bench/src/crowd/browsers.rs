//! A few threads that are the bindings of many clients.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use grano_client::seam::{Command, Event, Settings, Turned};
use grano_client::{Client, Host};
use mio::{Events, Poll, Token, Waker};

use super::Over;
use super::node::Share;
use super::tab::{Seat, Tab};
use super::tally::Tally;
use super::wires::{Udp, WebSockets, Wires};
use crate::clock::{NEVER, Nanos, duration, from_seconds, monotonic};

/// A client gets its turns as a browser's background tab does, but on time for its links.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// Between two reads, the clients that have input get this long, and then so do timers. Real clients share no socket, so
/// this one must not overflow.
const SLICE: Nanos = 1_000_000;
const ORDERS: Token = Token(usize::MAX);

pub enum Order {
    Start(Seat),
    Share(Share),
}

pub struct Browsers(Vec<(mpsc::Sender<(u32, Order)>, Waker)>);

impl Browsers {
    /// Returns once all the clients have been made. They do nothing yet.
    pub fn start(clients: u32, threads: u32, over: Over, tally: &'static Tally) -> Result<Self> {
        let (ready, all_ready) = mpsc::channel::<()>();
        let start = |first: u32| {
            let (poll, (orders, inbox), ready) = (Poll::new()?, mpsc::channel(), ready.clone());
            let waker = Waker::new(poll.registry(), ORDERS)?;
            let wires: Box<dyn Wires + Send> = match over {
                Over::Udp => Box::new(Udp::new(poll.registry())?),
                Over::Websocket => Box::new(WebSockets::new(poll.registry().try_clone()?)),
            };
            std::thread::Builder::new().name("browser".into()).spawn(move || {
                let windows = (first..clients).step_by(threads as usize).map(|it| Window::new(it, tally));
                let (windows, timers) = (windows.collect(), Default::default());
                drop(ready);
                Browser { windows, threads, wires, timers, tally }.run(poll, &inbox);
            })?;
            Ok((orders, waker))
        };
        let browsers = (0..threads).map(start).collect::<Result<_>>()?;
        drop(ready);
        let _ = all_ready.recv();
        Ok(Self(browsers))
    }

    pub fn order(&self, client: u32, order: Order) -> Result<()> {
        let (orders, waker) = &self.0[client as usize % self.0.len()];
        orders.send((client, order)).map_err(|_| anyhow::anyhow!("a thread of clients has failed"))?;
        Ok(waker.wake()?)
    }
}

struct Clock;

impl Host for Clock {
    fn now(&self) -> f64 {
        monotonic() as f64 / 1e6
    }

    /// Its objects are Rust's.
    fn deliver(&self, _: &[u8]) {}
}

struct Window {
    client: Client,
    tab: Arc<Tab>,
    number: u32,
    due: Nanos,
}

impl Window {
    fn new(number: u32, tally: &'static Tally) -> Self {
        let client = Client::new(Clock, Settings::default());
        Self { tab: Tab::new(number, client.peer().clone(), tally), client, number, due: NEVER }
    }

    fn give(&self, command: &Command) -> Vec<u8> {
        self.client.command(&rmp_serde::to_vec(command).expect("a command encodes"))
    }
}

struct Browser {
    windows: Vec<Window>,
    threads: u32,
    wires: Box<dyn Wires + Send>,
    /// Of the clients that follow, and of the others. Real clients share no core, so when this thread is full, those who
    /// dial must not cost those who are in their leases.
    timers: [BTreeSet<(Nanos, usize)>; 2],
    tally: &'static Tally,
}

impl Browser {
    fn run(mut self, mut poll: Poll, orders: &mpsc::Receiver<(u32, Order)>) {
        let (mut events, mut stirred) = (Events::with_capacity(256), VecDeque::new());
        loop {
            let first = self.timers.iter().filter_map(BTreeSet::first).min();
            let wait = first.map(|&(due, _)| duration(due - monotonic()));
            let _ = poll.poll(&mut events, if stirred.is_empty() { wait } else { Some(Duration::ZERO) });
            for (client, order) in orders.try_iter() {
                let index = (client / self.threads) as usize;
                match order {
                    Order::Start(seat) => self.windows[index].tab.start(seat),
                    Order::Share(share) => self.windows[index].tab.share(share),
                }
                stirred.push_back(index);
            }
            for token in events.iter().map(|event| event.token()).filter(|&token| token != ORDERS) {
                self.wires.read(token, &mut |client, from, datagram| {
                    let index = (client / self.threads) as usize;
                    let Some(window) = self.windows.get(index).filter(|it| it.number == client) else {
                        return;
                    };
                    window.give(&Command::Receive { from, datagram: datagram.to_vec().into() });
                    stirred.push_back(index);
                });
            }
            let end = monotonic() + SLICE;
            while monotonic() < end
                && let Some(index) = stirred.pop_front()
            {
                self.turn(index);
            }
            let end = monotonic() + SLICE;
            while let now = monotonic()
                && now < end
            {
                // Those who dial also wait for all input, which may be the answer.
                let lines = &self.timers[..if stirred.is_empty() { 2 } else { 1 }];
                let mut firsts = lines.iter().filter_map(BTreeSet::first);
                let Some(&(due, index)) = firsts.find(|(due, _)| *due <= now) else { break };
                self.tally.times.lateness.record(Some(now - due));
                self.turn(index);
            }
        }
    }

    fn turn(&mut self, index: usize) {
        let window = &mut self.windows[index];
        let after_ms = loop {
            let Turned { events, mut after_ms } =
                rmp_serde::from_slice(&window.give(&Command::Turn)).expect("a turn says how it went");
            for event in events {
                match event {
                    Event::Transmit { to, datagram } => {
                        self.wires.send(window.number, to, datagram.into_vec())
                    }
                    Event::Resolve { hint } => {
                        let places = Ok(Vec::from_iter(self.wires.resolve(&hint)));
                        window.give(&Command::Resolved { hint, places });
                        after_ms = 0.0;
                    }
                    _ => {}
                }
            }
            if after_ms > 0.0 {
                break after_ms;
            }
        };
        let quiet = window.client.quiet_for();
        let due = monotonic() + from_seconds((after_ms / 1e3).max(quiet.min(LONGEST_SLEEP).as_secs_f64()));
        let old = (std::mem::replace(&mut window.due, due), index);
        self.timers.iter_mut().any(|line| line.remove(&old));
        let is_out = self.tally.following[window.number as usize].load(Relaxed) == 0;
        self.timers[usize::from(is_out)].insert((due, index));
    }
}
