//! What chance and a bottleneck do to the packets that one node sends.

use std::time::{Duration, Instant};

use fastrand::Rng;

use super::spec::{Bottleneck, LossBursts, Spec};
use super::stats::Dropped;

pub struct Uplink<'a> {
    spec: &'a Spec,
    random: Rng,
    /// When the bottleneck will have sent all that is queued.
    idle_at: Instant,
    /// For each destination, when a packet last went there, and whether that was in a burst.
    paths: Vec<Option<(Instant, bool)>>,
}

pub fn milliseconds(count: f64) -> Duration {
    Duration::from_secs_f64(count / 1e3)
}

impl<'a> Uplink<'a> {
    pub fn new(spec: &'a Spec, random: Rng) -> Self {
        Self { spec, random, idle_at: Instant::now(), paths: vec![None; spec.nodes] }
    }

    /// When a packet that is sent `now` sets out on its travel time.
    pub fn send(&mut self, to: usize, length: usize, now: Instant) -> Result<Instant, Dropped> {
        let spec = self.spec;
        let sent = spec.bottleneck.map_or(Ok(now), |bottleneck| self.enqueue(bottleneck, length, now))?;
        if spec.loss_bursts.is_some_and(|bursts| self.is_in_burst(bursts, to, sent))
            || self.happens(spec.loss_percent)
        {
            return Err(Dropped::Lost);
        }
        let jitter = spec.jitter.filter(|jitter| self.happens(jitter.percent_of_packets));
        Ok(jitter.map_or(sent, |jitter| sent + milliseconds(jitter.max_ms * self.random.f64())))
    }

    fn happens(&mut self, percent: f64) -> bool {
        self.random.f64() * 100.0 < percent
    }

    fn enqueue(&mut self, bottleneck: Bottleneck, length: usize, now: Instant) -> Result<Instant, Dropped> {
        if self.idle_at > now + milliseconds(bottleneck.queue_ms) {
            return Err(Dropped::QueueFull);
        }
        self.idle_at = self.idle_at.max(now) + milliseconds(length as f64 * 8e-3 / bottleneck.mbit_per_s);
        Ok(self.idle_at)
    }

    /// Bursts and the gaps between them have exponential lengths, so a path's state depends only on its
    /// last one, and ever less as time passes.
    fn is_in_burst(&mut self, bursts: LossBursts, to: usize, now: Instant) -> bool {
        let usual = bursts.percent_of_time / 100.0;
        let chance = self.paths[to].map_or(usual, |(then, was_in_burst)| {
            let memory = (-(now - then).as_secs_f64() * 1e3 / (bursts.mean_ms * (1.0 - usual))).exp();
            usual + (f64::from(was_in_burst) - usual) * memory
        });
        let in_burst = self.random.f64() < chance;
        self.paths[to] = Some((now, in_burst));
        in_burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conditions::spec::Jitter;

    /// What becomes of 1,250-byte packets sent at even gaps: the milliseconds at which they set out.
    fn departures(spec: Spec, count: u32, gap_ms: f64) -> Vec<Option<f64>> {
        let spec = Spec { nodes: 1, ..spec };
        let mut uplink = Uplink::new(&spec, Rng::with_seed(1));
        let start = Instant::now();
        let sent = (0..count).map(|index| uplink.send(0, 1250, start + milliseconds(gap_ms) * index));
        sent.map(|sent| Some((sent.ok()? - start).as_secs_f64() * 1e3)).collect()
    }

    #[test]
    fn bursts_have_their_share_of_time_and_their_mean_length() {
        let loss_bursts = Some(LossBursts { percent_of_time: 10.0, mean_ms: 5.0 });
        let fates = departures(Spec { loss_bursts, ..Spec::default() }, 1_000_000, 0.1);
        let lost = fates.iter().filter(|fate| fate.is_none()).count();
        let bursts = fates.windows(2).filter(|pair| pair[0].is_some() && pair[1].is_none()).count();
        assert!((90_000..110_000).contains(&lost), "{lost}");
        assert!((45..55).contains(&(lost / bursts)), "{lost} in {bursts}");
    }

    #[test]
    fn a_bottleneck_sends_at_its_rate_and_drops_what_the_queue_cannot_hold() {
        let bottleneck = Some(Bottleneck { mbit_per_s: 10.0, queue_ms: 20.0 });
        let fates = departures(Spec { bottleneck, ..Spec::default() }, 2000, 0.5);
        assert!(fates[..40].iter().all(Option::is_some));
        let carried: Vec<_> = fates.into_iter().flatten().collect();
        assert_eq!(carried.len(), 1020);
        assert!((1..).zip(carried).all(|(turn, at_ms)| (at_ms - f64::from(turn)).abs() < 1e-3));
    }

    #[test]
    fn jitter_holds_some_packets_so_that_others_pass_them() {
        let jitter = Some(Jitter { percent_of_packets: 25.0, max_ms: 10.0 });
        let fates = departures(Spec { jitter, ..Spec::default() }, 4000, 1.0);
        let held: Vec<_> = (0..).zip(&fates).map(|(sent, at_ms)| at_ms.unwrap() - f64::from(sent)).collect();
        assert!((900..1100).contains(&held.iter().filter(|&&ms| ms > 1e-3).count()));
        assert!(held.iter().all(|&ms| ms <= 10.0) && !fates.is_sorted());
    }
}
