//! The wait that a shutdown and a move of a ledger share.

use std::time::Duration;

/// A look can take time for each tenant, so a long wait looks less often.
pub(crate) async fn until(mut holds: impl FnMut() -> bool) {
    let began = tokio::time::Instant::now();
    while !holds() {
        tokio::time::sleep(
            (began.elapsed() / 100).clamp(Duration::from_millis(1), Duration::from_millis(10)),
        )
        .await;
    }
}
