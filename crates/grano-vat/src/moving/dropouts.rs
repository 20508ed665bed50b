//! Objects that stop following while others hold them.
//!
//! Those holders were told that their references follow. So a move must not spare them, or it would lose their messages.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use grano_wire::ObjectId;

use crate::cap::Cap;
use crate::cap::object::FORWARDS;
use crate::peer::Peer;

/// The keepsake of an object that follows only because its type shows no listener.
#[derive(Clone)]
struct SeemsToHaveNoListener;

#[derive(Clone)]
struct MayHaveListener;

impl Cap {
    /// [Lets it follow](Self::let_follow), until it [opens a ticket](Peer::note_ticket_opened_by).
    pub fn let_follow_by_default(&self) {
        self.let_follow();
        self.keep_until_dropped(SeemsToHaveNoListener);
    }

    /// Whether this local object has forwarded a message or may have a listener, neither of which can move.
    #[inline]
    pub(crate) fn has_dropped_out(&self) -> bool {
        self.hosted().is_some_and(|(object, host)| {
            object.has(FORWARDS)
                || host.has_dropouts.load(Relaxed) && object.keepsake::<MayHaveListener>().is_some()
        })
    }
}

impl Peer {
    /// The ticket may be a listener's, who subscribes again only after a break.
    pub fn note_ticket_opened_by(&self, object: ObjectId) {
        if let Some(own) = self.keepsakes.lock().get_mut(&object)
            && let Some(mark) = own.iter_mut().find(|it| it.is::<SeemsToHaveNoListener>())
        {
            *mark = Box::new(MayHaveListener);
            self.has_dropouts.store(true, SeqCst);
        }
    }
}
