//! Waiting for a condition.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use event_listener::{Event, EventListener};
pub(crate) use futures_lite::future::or as either;

use crate::flat::Section;

/// Wakes every listener. The event is locked meanwhile, and a halted vat drops a task as soon as it is woken.
pub fn notify_all(event: &Event) {
    let _section = Section::locked();
    event.notify(usize::MAX);
}

/// Waits until `holds`, which is asked again each time that `event` is notified.
pub async fn until(event: &Event, mut holds: impl FnMut() -> bool) {
    while !holds() {
        let change = event.listen();
        if holds() {
            return;
        }
        change.await;
    }
}

/// Waits for the first of several changes.
pub(crate) async fn any(changes: &mut [EventListener]) {
    poll_fn(|cx| match changes.iter_mut().any(|change| Pin::new(change).poll(cx).is_ready()) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await;
}
