//! How fit a node is to take a new tenant.

use std::time::Duration;

use grano_vat::{Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::durable::disk::check_room;
use crate::durable::leadership::group::Group;

/// A node is full if its messages wait longer than this on average.
const LONG_WAIT: Duration = Duration::from_millis(5);
/// It is judged over at least this long.
const WINDOW: Duration = Duration::from_secs(10);

/// The lower is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Room {
    is_full: bool,
    tenants: usize,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    at: Option<Instant>,
    messages: u64,
    waited: Duration,
}

/// Two earlier readings of a node's waits, with the older first. They are taken only when somebody asks.
#[derive(Default)]
pub(super) struct Waits(Mutex<[Reading; 2]>);

impl Waits {
    fn are_long(&self, messages: u64, waited: Duration) -> bool {
        let mut earlier = self.0.lock();
        if earlier[1].at.is_none_or(|at| at.elapsed() >= WINDOW) {
            *earlier = [earlier[1], Reading { at: Some(Instant::now()), messages, waited }];
        }
        let messages = messages.saturating_sub(earlier[0].messages);
        waited.saturating_sub(earlier[0].waited) > LONG_WAIT.mul_f64(messages as f64)
    }
}

/// Fails if it takes none.
pub(super) fn room(own: &Group) -> Result<Room> {
    let services = &own.services;
    let away = || Error::not_delivered(format_args!("node {} does not serve its own ledger", own.home));
    let term = own.leased().ok_or_else(away)?;
    drop(term.may_add_peer()?);
    check_room(services)?;
    let methods = services.core.call_stats().methods;
    let waits = || methods.values().map(|method| &method.waiting);
    let (messages, waited) = (waits().map(|it| it.count()).sum(), waits().map(|it| it.total).sum());
    Ok(Room { is_full: services.directory.waits.are_long(messages, waited), tenants: own.peers().len() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_full_only_while_its_recent_messages_wait() {
        let waits = Waits::default();
        assert!(!waits.are_long(1_000_000, 1000 * LONG_WAIT));
        tokio::time::sleep(WINDOW).await;
        assert!(waits.are_long(1_000_100, 1200 * LONG_WAIT));
        tokio::time::sleep(WINDOW).await;
        assert!(!waits.are_long(1_000_200, 1201 * LONG_WAIT));
    }
}
