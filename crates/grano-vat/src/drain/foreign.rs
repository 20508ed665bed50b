//! Senders on another wire, which has no Shut. A move waits until what they have sent so far has been read.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::{ShutFeeds, TICK};

use crate::cap::Cap;
use crate::peer::Peer;
use crate::wait::either;
use crate::workers::Whole;

/// Picks the references that a move will break.
pub type Leaving = Arc<dyn Fn(&Cap) -> bool + Send + Sync>;

/// See [`Peer::set_foreign_senders`].
pub(crate) type CatchUp = Box<dyn Fn(Leaving) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

impl Peer {
    /// For a relay. `catch_up` completes once it has read all that has been sent so far by the parties who hold one of
    /// those references.
    pub fn set_foreign_senders<F>(self: &Arc<Self>, catch_up: impl Fn(Leaving) -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.owed.foreign_senders.lock().push(Box::new(move |leaving| Box::pin(catch_up(leaving))));
        self.vat.stopping.relays.lock().insert(self.id);
    }

    /// Like [`Self::ask_senders_to_facets`], once such parties' messages have been read.
    pub(crate) fn ask_all_senders(
        self: &Arc<Self>,
        is_leaving: impl Fn(&Cap) -> bool + Send + Sync + 'static,
    ) -> ShutFeeds {
        if self.owed.foreign_senders.lock().is_empty() {
            return self.ask_senders_to_facets();
        }
        let are_awaited = Arc::new(AtomicBool::new(true));
        let (peer, wanted, leaving) = (self.clone(), Arc::downgrade(&are_awaited), Arc::new(is_leaving));
        let asking = async move {
            let vat = &peer.vat;
            let passed = async {
                let reads =
                    Vec::from_iter(peer.owed.foreign_senders.lock().iter().map(|it| it(leaving.clone())));
                for read in reads {
                    read.await;
                }
                let senders = peer.ask_senders_to_facets();
                while senders.are_awaited() {
                    vat.sleep_until(vat.now() + TICK / 4).await;
                }
                wanted.upgrade().inspect(|it| it.store(false, SeqCst));
            };
            let unwanted = async {
                while wanted.strong_count() > 0 {
                    vat.sleep_until(vat.now() + 10 * TICK).await;
                }
            };
            either(passed, unwanted).await;
        };
        self.vat.spawn(asking).detach();
        ShutFeeds { are_awaited: Some(are_awaited) }
    }
}

impl Whole<'_> {
    pub(super) fn relays(&self) -> Vec<Arc<Peer>> {
        let ids = self.host.vat().stopping.relays.lock().clone();
        // Another peer may have taken a relay's number.
        let peers = ids.into_iter().filter_map(|it| self.host.live_peer(it));
        peers.filter(|it| !it.owed.foreign_senders.lock().is_empty()).collect()
    }
}
