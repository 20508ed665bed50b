//! An echo node's TCP connections: made on demand, used both ways, and written once a turn.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};

use bytes::{Buf, BufMut, BytesMut};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};

use super::frame::Frame;

pub const LISTENER: Token = Token(usize::MAX - 1);

/// Where BBR is the system's default, it shrinks a link's window to four packets every ten seconds.
/// That would make this floor 100 ms too high over long round trips.
const CONGESTION_CONTROL: &str = "reno";

struct Connection {
    /// Gone once the connection has failed. What is sent on it from then on counts as lost.
    stream: Option<TcpStream>,
    established: bool,
    /// Whether the dialler's index, which comes first, is still to be read.
    anonymous: bool,
    input: BytesMut,
    output: BytesMut,
}

pub struct Links {
    node: usize,
    addresses: Vec<SocketAddr>,
    registry: Registry,
    listener: TcpListener,
    connections: Vec<Connection>,
    /// For each node, the connection on which to send to it.
    routes: Vec<Option<usize>>,
    unflushed: Vec<usize>,
    scratch: Vec<u8>,
}

impl Links {
    pub fn new(node: usize, addresses: Vec<SocketAddr>, registry: Registry) -> io::Result<Self> {
        let mut own = addresses[node];
        if !own.ip().is_loopback() {
            own.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let mut listener = TcpListener::bind(own)?;
        rustix::net::listen(&listener, 4096)?;
        rustix::net::sockopt::set_tcp_congestion(&listener, CONGESTION_CONTROL)?;
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        let routes = vec![None; addresses.len()];
        let (connections, unflushed) = (Vec::new(), Vec::new());
        Ok(Self {
            node,
            addresses,
            registry,
            listener,
            connections,
            routes,
            unflushed,
            scratch: vec![0; 1 << 16],
        })
    }

    fn add(&mut self, mut stream: TcpStream, accepted: bool) -> io::Result<usize> {
        let index = self.connections.len();
        stream.set_nodelay(true)?;
        rustix::net::sockopt::set_tcp_congestion(&stream, CONGESTION_CONTROL)?;
        self.registry.register(&mut stream, Token(index), Interest::READABLE | Interest::WRITABLE)?;
        let (input, output) = (BytesMut::new(), BytesMut::new());
        let stream = Some(stream);
        self.connections.push(Connection {
            stream,
            established: accepted,
            anonymous: accepted,
            input,
            output,
        });
        Ok(index)
    }

    pub fn accept(&mut self) -> io::Result<()> {
        loop {
            match self.listener.accept() {
                Ok((stream, _)) => self.add(stream, true)?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
        }
    }

    /// The connection to `node`, dialled now if there is none.
    pub fn connect(&mut self, node: usize) -> io::Result<usize> {
        if let Some(index) = self.routes[node] {
            return Ok(index);
        }
        let index = self.add(TcpStream::connect(self.addresses[node])?, false)?;
        self.connections[index].output.put_u32(self.node as u32);
        self.routes[node] = Some(index);
        Ok(index)
    }

    pub fn send(&mut self, to: usize, mut frame: Frame) -> io::Result<()> {
        let index = self.connect(to)?;
        let connection = &mut self.connections[index];
        frame.first_contact |= u32::from(!connection.established);
        if connection.output.is_empty() {
            self.unflushed.push(index);
        }
        frame.append_to(&mut connection.output);
        Ok(())
    }

    /// Handles a connection's readiness, adding the frames that arrived to `frames`.
    pub fn service(&mut self, event: &mio::event::Event, frames: &mut Vec<Frame>) {
        let index = event.token().0;
        let connection = &mut self.connections[index];
        connection.established = true;
        if !connection.output.is_empty() {
            self.unflushed.push(index);
        }
        while let Some(stream) = connection.stream.as_mut().filter(|_| event.is_readable()) {
            match stream.read(&mut self.scratch) {
                Ok(length @ 1..) => {
                    connection.input.extend_from_slice(&self.scratch[..length]);
                    if length < self.scratch.len() {
                        break;
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                _ => connection.stream = None,
            }
        }
        if connection.anonymous {
            let Ok(dialler) = connection.input.try_get_u32() else { return };
            connection.anonymous = false;
            if let Some(route) = self.routes.get_mut(dialler as usize) {
                route.get_or_insert(index);
            }
        }
        while let Some((frame, length)) = Frame::parse(&connection.input) {
            connection.input.advance(length);
            frames.push(frame);
        }
    }

    pub fn flush(&mut self) {
        for index in self.unflushed.drain(..) {
            let Connection { stream, output, .. } = &mut self.connections[index];
            while let Some(socket) = stream.as_mut().filter(|_| !output.is_empty()) {
                match socket.write(output) {
                    Ok(length) => output.advance(length),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(_) => *stream = None,
                }
            }
            if stream.is_none() {
                output.clear();
            }
        }
    }
}
