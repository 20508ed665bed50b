//! Waiting for a time on the node's clock, at no cost until then.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use grano_wire::Time;
use grano_proto::dep::Mutex;

use crate::flat::Section;

#[derive(Default)]
pub(crate) struct Timers(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    /// By time, and then by arrival.
    wakers: BTreeMap<(Time, u64), Waker>,
    arrivals: u64,
    reached: Time,
    is_halted: bool,
}

impl Timers {
    /// Completes at the first tick that is not before `time`.
    pub async fn until(&self, time: Time) {
        let mut key = scopeguard::guard(None, |key| {
            let _waker = key.and_then(|key| self.0.lock().wakers.remove(&key));
        });
        poll_fn(|cx| {
            let mut waiting = self.0.lock();
            if waiting.reached >= time {
                return Poll::Ready(());
            } else if time != Time::NEVER && !waiting.is_halted {
                waiting.arrivals += 1;
                let key = *key.get_or_insert((time, waiting.arrivals));
                let earlier = waiting.wakers.insert(key, cx.waker().clone());
                drop((waiting, earlier));
            }
            Poll::Pending
        })
        .await;
    }

    pub fn tick(&self, now: Time) {
        let mut waiting = self.0.lock();
        waiting.reached = now;
        let later = waiting.wakers.split_off(&(now, u64::MAX));
        let due = std::mem::replace(&mut waiting.wakers, later);
        drop(waiting);
        wake(due);
    }

    /// Lets go of the tasks that wait, which the halted node then drops.
    pub fn halt(&self) {
        let mut waiting = self.0.lock();
        waiting.is_halted = true;
        let all = std::mem::take(&mut waiting.wakers);
        drop(waiting);
        wake(all);
    }
}

fn wake(wakers: BTreeMap<(Time, u64), Waker>) {
    let _section = Section::locked();
    wakers.into_values().for_each(Waker::wake);
}
