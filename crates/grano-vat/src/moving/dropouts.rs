//! Objects that stop following while others hold them.
//!
//! Those holders were told that their references follow. So a move must not spare them, or it would lose their messages.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use grano_proto::TICK;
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
    pub fn note_ticket_opened_by(self: &Arc<Self>, object: ObjectId) {
        if self.keepsake::<SeemsToHaveNoListener>(object).is_some() && !self.try_dropping_out(object) {
            let peer = self.clone();
            let trying = async move {
                while !peer.is_removed() && !peer.try_dropping_out(object) {
                    peer.vat.sleep_until(peer.vat.now() + TICK).await;
                }
            };
            self.vat.spawn(trying).detach();
        }
    }

    /// Fails while a move has spared its holders, who would lose the messages that they are keeping for the next home.
    fn try_dropping_out(&self, object: ObjectId) -> bool {
        let state = self.vat.lock();
        if state.host.has_shut_senders_of(self.id) {
            return false;
        }
        if let Some(own) = self.keepsakes.lock().get_mut(&object)
            && let Some(mark) = own.iter_mut().find(|it| it.is::<SeemsToHaveNoListener>())
        {
            *mark = Box::new(MayHaveListener);
            self.has_dropouts.store(true, SeqCst);
        }
        true
    }
}
