//! Calls that were cancelled or timed out while they waited on a promise give up their room and their arguments.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_task::Task;
use grano_proto::{WINDOW, cancelled};

use crate::call::promise::Charge;
use crate::call::{Message, Pending, Promise};
use crate::flat::Section;
use crate::vat::Vat;

const SWEEP_PAUSE: Duration = Duration::from_secs(2);

impl Message {
    /// The node of one of its arguments, if it is a call that can be withdrawn. A promise may belong to none.
    #[inline]
    pub(super) fn sweeper(&self) -> Option<Arc<Vat>> {
        self.responder.control()?;
        self.payload.caps.iter().find_map(|it| it.account(self.sender.as_ref())?.0.vat.upgrade())
    }
}

impl Promise {
    /// Sweeps it now and then, until the result is dropped. A search at each cancellation would be quadratic.
    pub(super) fn keep_swept(self: &Arc<Self>, vat: Arc<Vat>) -> Task<()> {
        let promise = Arc::downgrade(self);
        vat.clone().spawn(async move {
            loop {
                vat.sleep_until(vat.now() + SWEEP_PAUSE).await;
                let Some(promise) = promise.upgrade() else { return };
                let _section = Section::locked();
                promise.pending.lock().take_out_dead(true);
            }
        })
    }
}

impl Pending {
    /// Takes out the calls that have been cancelled or have timed out: those at the ends, or all if the rest has doubled.
    #[inline]
    pub(crate) fn sweep(&mut self) {
        if self.parked.is_empty() {
            return self.swept_bytes = 0;
        }
        self.take_out_dead(self.parked_bytes >= WINDOW.max(2 * self.swept_bytes));
    }

    fn take_out_dead(&mut self, is_whole: bool) {
        let is_dead = |it: &Message| it.responder.control().is_some_and(|it| it.withdrawal(None).is_some());
        let (parked, mut dead) = (&mut self.parked, Vec::new());
        if is_whole {
            let (gone, kept): (VecDeque<_>, _) = std::mem::take(parked).into_iter().partition(is_dead);
            (dead, *parked) = (gone.into(), kept);
        }
        dead.extend(std::iter::from_fn(|| {
            parked.pop_front_if(|it| is_dead(it)).or_else(|| parked.pop_back_if(|it| is_dead(it)))
        }));
        for message in dead {
            let cost = message.payload.cost();
            self.parked_bytes -= cost;
            self.sent_bytes = self.sent_bytes.saturating_sub(cost);
            let is_its =
                |it: &&mut Charge| message.sender.as_ref().is_some_and(|sender| Arc::ptr_eq(sender, &it.0));
            if let Some(charge) = self.charges.iter_mut().filter(is_its).find(|it| it.1 >= cost) {
                charge.1 -= cost;
                drop(Charge(charge.0.clone(), cost));
            }
            // One that was cancelled on its way, and then declined, has yet to be told.
            let _ = message.responder.refuse(cancelled());
        }
        self.swept_bytes = if is_whole { self.parked_bytes } else { self.swept_bytes.min(self.parked_bytes) };
    }
}
