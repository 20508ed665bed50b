//! Waiting for a condition.

use event_listener::Event;

use crate::flat::Section;

/// Wakes every listener. The event is locked meanwhile, and a halted vat drops a task as soon as it is woken.
pub(crate) fn notify_all(event: &Event) {
    let _section = Section::locked();
    event.notify(usize::MAX);
}

/// Waits until `holds`, which is asked again each time that `event` is notified.
pub(crate) async fn until(event: &Event, holds: impl Fn() -> bool) {
    while !holds() {
        let change = event.listen();
        if !holds() {
            change.await;
        }
    }
}
