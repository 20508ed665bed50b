//! What a sender spends against a datagram's loss: parity, or an early acknowledgement. Each costs a packet.

use std::time::Duration;

use grano_vat::Purpose;

use super::{PARITY_DELAY, Sender, Turn, URGENT_PARITY_DELAY};
use crate::haste::Haste;
use crate::loss::Protection;

impl Sender {
    pub(super) fn wants_parity(&self, turn: &Turn<'_>) -> bool {
        self.loss.is_lossy(turn.now, &turn.shared.pool)
            && !self.congestion.is_congested(turn.now)
            && !self.is_in_outage()
            && !self.queue.is_long()
    }

    /// How long the next datagram may wait for its parity, if it gets any.
    pub(super) fn parity_delay(&self, turn: &Turn<'_>, purpose: Purpose) -> Option<Duration> {
        let is_busy = self.gap.0 < 2 * PARITY_DELAY || self.last_burst == turn.now;
        match self.lag.protection() {
            _ if purpose == Purpose::Upkeep || !self.wants_parity(turn) => None,
            Protection::Everything | Protection::HandOffs if self.outbox.has_urgent() => {
                static DELAY: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| {
                    std::env::var("X_PARITY")
                        .map_or(URGENT_PARITY_DELAY, |it| Duration::from_micros(it.parse().unwrap()))
                });
                Some(*DELAY)
            }
            // On a quiet link the parity would be a second copy, and a rare repair costs far less.
            Protection::Everything if is_busy || self.loss.is_severe() => Some(PARITY_DELAY),
            _ => None,
        }
    }

    pub(super) fn haste(&self, turn: &Turn<'_>, purpose: Purpose, has_parity: bool) -> Haste {
        let is_lossy = self.loss.is_lossy(turn.now, &turn.shared.pool);
        let is_failing =
            self.loss.is_severe() || self.congestion.is_congested(turn.now) || self.is_in_outage();
        let is_quiet =
            self.proven.0 > 0 && self.flight.has_few() && !is_failing && !self.outbox.has_repairs();
        let is_keeping_up = self.flight.patience.is_zero() && !self.queue.is_long();
        let asks = matches!(purpose, Purpose::Call | Purpose::HandOff);
        let is_safe = || self.loss.is_unlikely(turn.now, &turn.shared.pool, has_parity);
        match purpose {
            _ if self.congestion.is_half_full() => Haste::Prompt,
            _ if is_failing && purpose > Purpose::Upkeep && is_keeping_up => Haste::Prompt,
            // If it is lost, so is the acknowledgement, and the other end asks again.
            _ if is_quiet && turn.received.is_awaited && purpose != Purpose::Call => Haste::Lazy,
            // Among a crowd the acknowledgements would be a third of the packets, and would find no loss.
            _ if is_quiet && !self.flight.patient_gap.is_zero() && turn.train.way.is_lossless() => {
                Haste::Lazy
            }
            Purpose::Upkeep if is_quiet => Haste::Lazy,
            // No reply would carry its acknowledgement, which would hardly ever be news.
            Purpose::OneWay | Purpose::HandOff if is_quiet && is_safe() && !self.outbox.has_call() => {
                Haste::Lazy
            }
            Purpose::OneWay if is_quiet => Haste::Slow,
            _ if asks && is_lossy && !has_parity && !self.queue.is_long() => Haste::Soon,
            Purpose::Call if !self.lag.hold(turn.now).is_zero() && !self.queue.is_long() => Haste::Soon,
            _ => Haste::Usual,
        }
    }
}
