//! The wait that a shutdown and a move of a ledger share.

use std::time::Duration;

pub(crate) async fn until(mut holds: impl FnMut() -> bool) {
    while !holds() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
