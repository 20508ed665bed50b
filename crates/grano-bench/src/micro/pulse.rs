//! Small calls beside other work, to see how long that makes them wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use grano::{Peer, Ref};
use parking_lot::Mutex;
use serde::Serialize;

use super::meter::{millis, percentile};
use super::objects::{Object, echo};

struct Beat {
    sent: Instant,
    /// When it ended, and why if it failed.
    ended: Option<(Instant, Option<String>)>,
}

/// An open loop, so that a stall counts against every call that it delays. It runs until this is dropped.
pub struct Pulse(Arc<Mutex<Vec<Beat>>>);

/// In milliseconds. A call that failed, or is still open, counts with the time that it took.
#[derive(Serialize)]
pub struct Waits {
    count: usize,
    p50: f64,
    p99: f64,
    max: f64,
    errors: usize,
    pub first_error: Option<String>,
}

impl Pulse {
    pub fn start(peer: &Peer, object: Ref<Object>, gap: Duration) -> Self {
        let beats = Arc::<Mutex<Vec<Beat>>>::default();
        let log = beats.clone();
        peer.spawn(async move {
            let (mut ticks, mut calls) = (tokio::time::interval(gap), FuturesUnordered::new());
            let call = async |index: usize| {
                object.ready().await;
                let error = echo(&object).await.err().map(|error| error.to_string());
                log.lock()[index].ended = Some((Instant::now(), error));
            };
            while Arc::strong_count(&log) > 1 {
                tokio::select! {
                    Some(()) = calls.next() => {}
                    _ = ticks.tick() => {
                        let mut beats = log.lock();
                        calls.push(call(beats.len()));
                        beats.push(Beat { sent: Instant::now(), ended: None });
                    }
                }
            }
        });
        Self(beats)
    }

    /// Whether every call that was made by `time` has ended.
    pub fn has_ended_through(&self, time: Instant) -> bool {
        self.0.lock().iter().all(|beat| beat.sent > time || beat.ended.is_some())
    }
}

impl Waits {
    /// Of the calls that were open at any time from `start` to `end`. `None` if there was none.
    pub fn of<'a>(pulses: impl IntoIterator<Item = &'a Pulse>, start: Instant, end: Instant) -> Option<Self> {
        let (now, mut times, mut errors) = (Instant::now(), Vec::new(), Vec::new());
        for pulse in pulses {
            for Beat { sent, ended } in pulse.0.lock().iter().filter(|beat| beat.sent <= end) {
                let (at, error) = ended.clone().unwrap_or((now, None));
                if at >= start {
                    times.push(at - *sent);
                    errors.extend(error);
                }
            }
        }
        times.sort_unstable();
        let max = millis(*times.last()?);
        let [p50, p99] = [50, 99].map(|percent| millis(percentile(&times, percent)));
        Some(Self {
            count: times.len(),
            p50,
            p99,
            max,
            errors: errors.len(),
            first_error: errors.into_iter().next(),
        })
    }
}
