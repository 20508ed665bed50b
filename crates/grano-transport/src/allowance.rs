//! What may be sent to the address of a first flight, which may be forged, until it has been proved.

use std::collections::VecDeque;
use std::sync::Arc;

use grano_vat::rules::Rule;

use crate::datagram::BASE_SIZE;
use crate::socket::{Address, Socket};

/// Each initiation earns this. With its response, that is three times its size.
const EARNED: usize = 2 * BASE_SIZE;
/// A first window and its parity. Any more are left to look lost.
const MOST_HELD: usize = 32;
const MOST_UNPROVEN: usize = 1024;

/// Counts a node's allowances.
#[derive(Default)]
pub struct Unproven(Arc<()>);

impl Unproven {
    pub fn allow(&self) -> Option<Allowance> {
        (Arc::strong_count(&self.0) <= MOST_UNPROVEN).then(|| Allowance {
            room: EARNED,
            held: VecDeque::new(),
            _counted: self.0.clone(),
        })
    }
}

pub struct Allowance {
    room: usize,
    /// Datagrams that there was no room for.
    held: VecDeque<Vec<u8>>,
    _counted: Arc<()>,
}

impl Allowance {
    /// One more initiation has come from `address`.
    pub fn earn(&mut self, socket: &mut dyn Socket, address: Address) {
        self.room += EARNED;
        self.release(socket, address);
    }

    /// The address has been proved.
    pub fn end(self, socket: &mut dyn Socket, address: Address) {
        Self { room: usize::MAX, ..self }.release(socket, address);
    }

    fn release(&mut self, socket: &mut dyn Socket, address: Address) {
        while let Some(next) =
            self.held.pop_front_if(|it| it.len() <= self.room || !Rule::FlightAllowance.holds())
        {
            self.room = self.room.saturating_sub(next.len());
            socket.send(address, &next, next.len());
        }
    }
}

/// A socket that keeps within an allowance.
pub struct Metered<'a>(pub &'a mut Allowance, pub &'a mut dyn Socket);

impl Socket for Metered<'_> {
    fn send(&mut self, address: Address, bytes: &[u8], size: usize) {
        let Self(allowance, socket) = self;
        allowance.held.extend(bytes.chunks(size).map(Vec::from));
        allowance.release(*socket, address);
        allowance.held.truncate(MOST_HELD);
    }
}
