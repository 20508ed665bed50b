//! What a trace shows of a connection.

use std::time::Duration;

/// The state of the connection that carries a link, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathReading {
    /// The smoothed round trip, queues included.
    pub round_trip: Duration,
    /// The congestion window, in bytes.
    pub window: usize,
    /// The bytes that count against it.
    pub in_flight: usize,
    /// Output is waiting for the window or the pacer.
    pub is_blocked: bool,
    /// How often the window has been cut, since it last started afresh.
    pub cuts: u32,
    /// How many datagrams the connection has sent.
    pub datagrams: u32,
}
