//! A session's part of the books that its link's outlet keeps.

/// What one session has had of its link's credit while that was short.
#[derive(Default)]
pub struct Usage {
    /// What it has drawn from the two reserves in that lap.
    pub lap: u16,
    pub drawn: [u8; 2],
    /// The last tick in which it had to wait.
    pub last_wait: u16,
    /// The last in which its queue reached a new `peak`, or it was refused.
    pub last_peak: u16,
    pub peak: u32,
    /// In how many ticks that has happened.
    pub peaks: u16,
    /// It began to as soon as the host said that it was behind.
    pub is_first: bool,
    /// It has been refused since its queue began to grow.
    pub is_refused: bool,
    /// About how many have left that queue in the four ticks up to `last_served`.
    pub served: f32,
    pub last_served: u16,
}
