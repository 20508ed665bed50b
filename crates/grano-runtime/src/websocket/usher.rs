//! Passes a WebSocket on to the node of the fleet that it asks for, when a load balancer has brought it to another.
//!
//! Its bytes are only copied, on a thread of their own, and stay encrypted between the page and that node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{FutureExt as _, select_ok};
use grano_transport::NodeName;
use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::io::{AsyncWriteExt as _, Interest};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::upgrade;
use crate::address_book::AddressBook;

const CONNECT_DEADLINE: Duration = Duration::from_secs(2);
/// The head start of one of a node's addresses over the next.
const NEXT_ADDRESS: Duration = Duration::from_millis(250);
/// Either end closes a silent connection, so this is for when both have vanished.
const KEEPALIVE: Duration = Duration::from_secs(120);
const READ_BYTES: usize = 16 << 10;

struct Passage {
    socket: Socket,
    request: Vec<u8>,
    addresses: Vec<String>,
    _counted: Arc<()>,
}

pub(crate) struct Usher {
    own: NodeName,
    book: Arc<AddressBook>,
    /// Its thread starts when it is first needed, and ends with all its connections when this is dropped.
    passages: Option<mpsc::UnboundedSender<Passage>>,
    count: Arc<()>,
    has_warned: bool,
}

impl Usher {
    pub(crate) fn new(own: NodeName, book: Arc<AddressBook>) -> Self {
        Self { own, book, passages: None, count: Arc::default(), has_warned: false }
    }

    /// The sockets that it has open.
    pub(super) fn sockets(&self) -> usize {
        2 * (Arc::strong_count(&self.count) - 1)
    }

    /// Where that node is, if it is another. Only the operator's addresses are ever dialled.
    pub(super) fn find(&mut self, wanted: NodeName) -> Option<Vec<String>> {
        if wanted == self.own {
            return None;
        }
        let addresses = self.book.trusted_addresses(wanted);
        if addresses.is_none() && !std::mem::replace(&mut self.has_warned, true) {
            warn!(
                "a WebSocket has asked for a node that is not in this fleet: nodes that share a URL must be one fleet"
            );
        }
        addresses
    }

    /// `request` is all that has been read from `socket`.
    pub(super) fn pass_on(
        &mut self,
        socket: Socket,
        request: &[u8],
        addresses: Vec<String>,
    ) -> io::Result<()> {
        let passages = match &self.passages {
            Some(passages) => passages,
            None => self.passages.insert(start()?),
        };
        let request = upgrade::without_target(request);
        let passage = Passage { socket, request, addresses, _counted: self.count.clone() };
        passages.send(passage).map_err(|_| io::Error::other("its thread has ended"))
    }
}

fn start() -> io::Result<mpsc::UnboundedSender<Passage>> {
    let (passages, mut arrivals) = mpsc::unbounded_channel::<Passage>();
    let serve = async move {
        while let Some(passage) = arrivals.recv().await {
            tokio::spawn(async {
                let _ =
                    passage.run().await.inspect_err(|error| debug!(%error, "a WebSocket's passage ended"));
            });
        }
    };
    let (started, outcome) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("grano-usher".into()).spawn(move || {
        match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                let _ = started.send(Ok(()));
                runtime.block_on(serve);
            }
            Err(error) => _ = started.send(Err(error)),
        }
    })?;
    outcome.recv().map_err(io::Error::other)?.map(|()| passages)
}

impl Passage {
    async fn run(self) -> io::Result<()> {
        let Self { socket, request, addresses, _counted } = self;
        let mut outside = TcpStream::from_std(socket.into())?;
        let dial = async |(rank, address): (u32, String)| {
            if rank > 0 {
                sleep(NEXT_ADDRESS * rank).await;
            }
            timeout(CONNECT_DEADLINE, TcpStream::connect(address)).await?
        };
        let mut inside = match select_ok((0..).zip(addresses).map(|it| dial(it).boxed())).await {
            Ok((inside, _)) => inside,
            Err(error) => {
                outside.write_all(upgrade::refuse(upgrade::UNREACHABLE).as_bytes()).await?;
                return Err(error);
            }
        };
        inside.set_nodelay(true)?;
        SockRef::from(&inside).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        inside.write_all(&request).await?;
        drop(request);
        tokio::select! {
            end = copy(&outside, &inside) => end,
            end = copy(&inside, &outside) => end,
        }
    }
}

/// Unlike the library's, it has a buffer only while it has bytes.
async fn copy(from: &TcpStream, to: &TcpStream) -> io::Result<()> {
    let read = || {
        let mut bytes = Vec::with_capacity(READ_BYTES);
        rustix::io::read(from, rustix::buffer::spare_capacity(&mut bytes))?;
        Ok(bytes)
    };
    loop {
        let bytes = from.async_io(Interest::READABLE, read).await?;
        if bytes.is_empty() {
            return Ok(());
        }
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let write = || SockRef::from(to).send_with_flags(rest, libc::MSG_NOSIGNAL);
            rest = &rest[to.async_io(Interest::WRITABLE, write).await?..];
        }
    }
}
