//! The waits that a shutdown and a move of a ledger share.

use std::time::Duration;

/// How long the saves that are still under way have, once no more methods start.
pub(crate) const LAST_SAVES: Duration = Duration::from_secs(2);

pub(crate) async fn until(mut holds: impl FnMut() -> bool) {
    while !holds() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
