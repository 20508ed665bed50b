//! Waiting for a condition.

use event_listener::Event;

/// Waits until `holds`, which is asked again each time that `event` is notified.
pub(crate) async fn until(event: &Event, holds: impl Fn() -> bool) {
    while !holds() {
        let change = event.listen();
        if !holds() {
            change.await;
        }
    }
}
