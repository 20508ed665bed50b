//! How soon a datagram is to be acknowledged.
//!
//! On a quiet link an acknowledgement that leaves alone doubles the packets. So each datagram says how long its own
//! can wait for something to ride on, and most need not wait at all: a reply acknowledges its call.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    /// The link's next echo will do. Nobody waits for the datagram, or the other end does and will ask, or it is all
    /// but sure to arrive.
    Lazy,
    /// No answer will come, and no caller waits.
    Slow,
    Usual,
    /// A caller waits, and only a repair would make up for its loss, or it has been held.
    Soon,
    /// The sender itself is waiting.
    Prompt,
}

impl Haste {
    /// How long the acknowledgement waits before it leaves alone.
    pub fn delay(self) -> Option<Duration> {
        let millis = match self {
            Self::Lazy => return None,
            Self::Slow => 200,
            Self::Usual => 40,
            Self::Soon => 8,
            Self::Prompt => 1,
        };
        Some(Duration::from_millis(millis))
    }

    /// Whether the sender will soon ask again if it hears nothing.
    pub fn is_awaited(self) -> bool {
        self >= Self::Usual
    }
}
