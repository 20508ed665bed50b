//! Notices when a ticket stops answering.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use grano::{Peer, Task, Ticket};

use super::member::Desk;

const PROBE_EVERY: Duration = Duration::from_millis(50);
const SHORTEST_OUTAGE: Duration = Duration::from_millis(500);

/// Opens a ticket and calls through it on a fixed schedule, without waiting for earlier tries.
pub struct Outages {
    start: Instant,
    answered: Arc<Mutex<Vec<Instant>>>,
    prober: Task<()>,
}

impl Outages {
    pub fn watch(peer: &Peer, desk: &Ticket) -> Self {
        let answered = Arc::<Mutex<Vec<Instant>>>::default();
        let (opener, desk, record) = (peer.clone(), desk.clone(), answered.clone());
        let prober = peer.spawn(async move {
            loop {
                let (reply, record) = (opener.open::<Desk>(&desk).ping(), record.clone());
                opener.spawn(async move {
                    if reply.await.is_ok() {
                        record.lock().expect("no holder panics").push(Instant::now());
                    }
                });
                tokio::time::sleep(PROBE_EVERY).await;
            }
        });
        Self { start: Instant::now(), answered, prober }
    }

    /// When each outage began, and how long it lasted.
    pub fn finish(self) -> Vec<(Duration, Duration)> {
        self.prober.cancel();
        let answered = self.answered.lock().expect("no holder panics");
        let times: Vec<_> = [&[self.start][..], &answered, &[Instant::now()]].concat();
        let gaps = times.windows(2).map(|pair| (pair[0] - self.start, pair[1] - pair[0]));
        gaps.filter(|(_, length)| *length >= SHORTEST_OUTAGE).collect()
    }
}
