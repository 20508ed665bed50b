//! A binding over UDP. Like one in another language, it knows only the seam's bytes.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use grano::ErrorKind;
use grano_client::seam::{Body, Command, Delivery, Event, Failure, Id, Settings, Turned};
use grano_client::{Client, Host};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UdpSocket;
use tokio::sync::Notify;

type Object = Arc<dyn Fn(&Arc<Binding>, Delivery) + Send + Sync>;

pub struct Binding {
    client: Client,
    last_id: AtomicI64,
    objects: Mutex<HashMap<Id, Object>>,
    /// Those that the test has yet to ask for.
    events: Mutex<Vec<Event>>,
    /// It drops the datagrams that arrive.
    pub is_deaf: AtomicBool,
    commanded: Notify,
    turned: Notify,
}

struct Hooks(Weak<Binding>, Instant);

impl Host for Hooks {
    fn now(&self) -> f64 {
        self.1.elapsed().as_secs_f64() * 1e3
    }

    fn deliver(&self, delivery: &[u8]) {
        let (binding, delivery) = (self.0.upgrade().unwrap(), decode::<Delivery>(delivery));
        let object = binding.objects.lock()[&delivery.object].clone();
        object(&binding, delivery);
    }
}

fn place(address: SocketAddr) -> (String, u16) {
    (address.ip().to_string(), address.port())
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    rmp_serde::from_slice(bytes).unwrap()
}

pub fn plain(value: impl Serialize) -> Body {
    (rmp_serde::to_vec(&value).unwrap().into(), Vec::new())
}

pub fn no_arguments() -> Body {
    plain([(); 0])
}

const FIRST_REFERENCE: [u8; 6] = [0xd6, 0, 0, 0, 0, 0];

pub fn reference(id: Id) -> Body {
    (FIRST_REFERENCE.to_vec().into(), vec![id])
}

pub fn as_argument(id: Id) -> Body {
    ([&[0x91][..], &FIRST_REFERENCE].concat().into(), vec![id])
}

impl Binding {
    /// Other nodes can dial it.
    pub async fn start() -> Arc<Self> {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let hints = vec![socket.local_addr().unwrap().to_string()];
        let binding = Arc::new_cyclic(|this| Self {
            client: Client::new(
                Hooks(this.clone(), Instant::now()),
                Settings { hints, ..Settings::default() },
            ),
            last_id: AtomicI64::new(1),
            objects: Mutex::default(),
            events: Mutex::default(),
            is_deaf: AtomicBool::new(false),
            commanded: Notify::new(),
            turned: Notify::new(),
        });
        tokio::spawn(binding.clone().drive(socket));
        binding
    }

    async fn drive(self: Arc<Self>, socket: UdpSocket) {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let Turned { events, after_ms } = decode(&self.client.command(b"\xa4Turn"));
            for event in events {
                match event {
                    Event::Resolve { hint } => {
                        self.give(Command::Resolved { places: Ok(vec![place(hint.parse().unwrap())]), hint })
                            .unwrap();
                    }
                    Event::Transmit { to, datagram } => drop(socket.send_to(&datagram, to).await),
                    event => self.events.lock().push(event),
                }
            }
            self.turned.notify_waiters();
            tokio::select! {
                            Ok((length, from)) = socket.recv_from(&mut buffer) => {
            if !self.is_deaf.load(Relaxed) {self.give(Command::Receive { from: place(from), datagram: buffer[..length].to_vec().into() }).unwrap();}
                            }
                            () = self.commanded.notified() => {}
                            () = tokio::time::sleep(Duration::from_secs_f64(after_ms / 1e3)) => {}
                        }
        }
    }

    pub fn id(&self) -> Id {
        self.last_id.fetch_add(1, Relaxed)
    }

    pub fn give_bytes(&self, command: &[u8]) -> Result<(), ErrorKind> {
        self.commanded.notify_one();
        decode::<Option<Failure>>(&self.client.command(command)).map_or(Ok(()), |(kind, ..)| Err(kind))
    }

    pub fn give(&self, command: Command) -> Result<(), ErrorKind> {
        self.give_bytes(&rmp_serde::to_vec(&command).unwrap())
    }

    /// Gives a command that takes a new id.
    pub fn make(&self, command: impl FnOnce(Id) -> Command) -> Id {
        let id = self.id();
        self.give(command(id)).unwrap();
        id
    }

    /// Takes the first event that `pick` wants.
    pub async fn event<T>(&self, pick: impl Fn(&Event) -> Option<T>) -> T {
        let search = async {
            loop {
                let found = self.events.lock().extract_if(.., |event| pick(event).is_some()).next();
                match found {
                    Some(event) => return pick(&event).unwrap(),
                    None => self.turned.notified().await,
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(30), search).await.expect("the event never came")
    }

    pub async fn done(&self, id: Id) -> Result<Body, ErrorKind> {
        self.event(|event| match event {
            Event::Done { wait, outcome } if *wait == id => Some(outcome.clone().map_err(|(kind, ..)| kind)),
            _ => None,
        })
        .await
    }

    pub async fn open(&self, ticket: &str) -> Id {
        self.done(self.make(|wait| Command::Open { wait, ticket: ticket.into() })).await.unwrap().1[0]
    }

    pub fn ask(&self, target: Id, method: &str, arguments: Body) -> Id {
        self.make(|wait| Command::Call {
            wait,
            target,
            method: method.into(),
            arguments,
            timeout_ms: None,
            start_within_ms: None,
        })
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        target: Id,
        method: &str,
        arguments: Body,
    ) -> Result<T, ErrorKind> {
        self.done(self.ask(target, method, arguments)).await.map(|(bytes, _)| decode(&bytes))
    }

    pub fn host(
        &self,
        methods: &[&str],
        object: impl Fn(&Arc<Self>, Delivery) + Send + Sync + 'static,
    ) -> Id {
        let methods = methods.iter().map(ToString::to_string).collect();
        let id = self.make(|new| Command::Host {
            new,
            name: "Doc".into(),
            methods,
            withheld: Vec::new(),
            roles: Vec::new(),
        });
        self.objects.lock().insert(id, Arc::new(object));
        id
    }

    pub fn answer(&self, call: Id, body: Body) {
        self.give(Command::Answer { call, result: Ok(body) }).unwrap();
    }
}
