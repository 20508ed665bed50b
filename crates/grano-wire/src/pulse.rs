//! What keeps a link's leases alive while its batches are slow.

use serde::{Deserialize, Serialize};

use crate::time::Time;

/// The fields of a [`Batch`](crate::Batch) that must not wait behind earlier batches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pulse {
    /// The sender's clock.
    pub stamp: Time,
    /// The latest of the receiver's stamps that counts.
    pub echo: Time,
    /// The echo renews the receiver's held gates if it has taken in every batch up to this one.
    pub renews_after: Option<u64>,
}
