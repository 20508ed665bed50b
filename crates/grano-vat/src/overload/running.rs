//! Another node's one-way message waits while its peer's methods leave no memory for one more.
//!
//! Credit and space count a message's own bytes, and its method can take far more. A refusal would lose it.

use std::time::Duration;

use grano_proto::PeerId;

use crate::mailbox::{Delivery, Source};
use crate::vat::State;

/// If none of the methods ends for so long, they may be waiting for one of those messages.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

impl Delivery {
    #[inline(always)]
    pub(crate) fn lacks_room_to_run(&self, state: &State, peer: PeerId) -> bool {
        matches!(&self.source, Source::Remote(_, receipt) if !receipt.is_call)
            && state.host.tenants[peer.0 as usize].as_ref().is_some_and(|it| it.methods > 0)
            && !state.accounts.has_room_for_method(peer)
            && self.outlasts_its_turn()
    }

    #[cold]
    fn outlasts_its_turn(&self) -> bool {
        let outlasts = || {
            let (servant, (name, _)) = (self.object().servant.try_read()?, self.payload.split_call()?);
            let servant = servant.as_ref()?;
            servant.method(name).map(|method| method.is_async || servant.answers_later(method.index))
        };
        outlasts() == Some(true)
    }
}

/// For a message that lacks room. Breaks its session if it may wait no longer.
#[cold]
pub(crate) fn wait_for_room(state: &mut State, peer: PeerId, delivery: &Delivery) {
    let now = state.host.awake;
    let since = *state.host.tenant(peer).lacks_room_since.get_or_insert(now);
    if let Source::Remote(session, _) = &delivery.source
        && now - since.max(delivery.arrived) > LONGEST_WAIT
    {
        state.break_session(
            session.id,
            "a one-way message found no memory to run in, and no method ended for two minutes",
        );
    }
    let mailbox = &mut state.host.tenant(peer).mailbox;
    mailbox.hold_followers(delivery.lane(), delivery.handed);
    mailbox.awaits_lease = true;
    state.host.sleepers.insert(peer);
}
