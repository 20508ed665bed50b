//! A forward waits until its caller's earlier ones have started at other targets, and so have her givers'.
//!
//! Such a target may be busy with a method that awaits this very call. No node can see that, so calls wait only so long.

use std::future::pending;
use std::time::Duration;

use grano_proto::Stake;
use grano_wire::{Error, Result};

use super::Forward;
use crate::cap::Cap;
use crate::wait::either;

/// A target that is merely slow looks the same, so this is long.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

pub(crate) fn waited_too_long() -> Error {
    Error::overloaded(format_args!(
        "a facet has waited {LONGEST_WAIT:?} for an earlier forward to start at another target: a busy target must not \
         await a later call through the same facet"
    ))
}

impl Forward {
    /// It does not wait for those that a ring of facets has waiting for it.
    pub(super) async fn await_turn(&self, route: &Cap) -> Result<()> {
        let ahead =
            self.givers.besides(route).into_iter().chain([(self.trail.clone(), self.trail.ahead_of(route))]);
        let ahead = Vec::from_iter(ahead.filter(|(_, routes)| !routes.is_empty()));
        if ahead.is_empty() {
            return Ok(());
        }
        let turn = async {
            for (trail, routes) in ahead {
                let is_in_ring = async {
                    let Some(awaited) = trail.awaited_route() else { return pending().await };
                    self.peer.find_ring_of_flushes(self.lane.1, &awaited).await;
                };
                either(trail.confirm(routes), is_in_ring).await;
            }
            Ok(())
        };
        either(turn, self.give_up_turn()).await
    }

    /// Has the calls behind it refused. One that stands for a one-way message cannot be, and goes on waiting.
    async fn give_up_turn(&self) -> Result<()> {
        let (vat, lane) = (&self.peer.vat, self.lane.1);
        vat.sleep_until(vat.now() + LONGEST_WAIT).await;
        if self.stake == Stake::Forwarded {
            return Err(waited_too_long());
        }
        {
            let tables = &mut vat.lock_at(lane.1).host;
            tables.tenant(self.peer.id).mailbox.refuse_calls_behind(lane);
            tables.wake_tenant(self.peer.id);
        }
        pending().await
    }
}
