//! Judges whether a node has more packets than its machine can carry, and how long output must gather to mend that.
//!
//! The node's own CPU time would not show it, because much of a packet's cost falls in the kernel or a hypervisor.
//! So this goes by the clock: how long packets wait, and how much of the time goes on the sockets.

use std::time::Duration;

use grano_transport::LONGEST_HOLD;

use crate::stats::NetStats;

/// A shorter queue is not worth holding anything for.
const LATE: Duration = Duration::from_millis(3);
const SHORTEST_HOLD: Duration = Duration::from_millis(2);
/// Where a packet costs this much, most of that is work outside the process. Such a machine stalls long before its
/// node has a standing queue, so the node keeps the sockets to a part of its time.
const DEAR: Duration = Duration::from_micros(25);
const SOCKETS_PART: f64 = 0.25;
/// A large datagram counts as this many bytes' worth of packets.
const PACKET_BYTES: u64 = 1500;
/// Output on fewer connections merges unaided.
const MANY_CONNECTIONS: u64 = 16;

#[derive(Default)]
pub(crate) struct Strain {
    /// Most of its packets are then for links that have one at a time, which no hold would merge.
    pub(crate) has_crowd: bool,
    hold: Duration,
    /// How long packets waited on average, up to the last review.
    queue: Duration,
    pub(crate) recent: Turns,
    /// The packets up to the last review.
    packets: u64,
}

/// Sums over the turns since the last review.
#[derive(Default)]
pub(crate) struct Turns {
    pub(crate) length: Duration,
    pub(crate) at_sockets: Duration,
    pub(crate) idle: Duration,
    /// The longest of them, idle time apart.
    pub(crate) longest: Duration,
    /// Each turn's queue times its length, in square seconds.
    queued: f64,
}

/// One turn of the thread that owns the sockets, with the jobs before it.
pub(crate) struct Lap {
    pub(crate) length: Duration,
    pub(crate) at_sockets: Duration,
    pub(crate) idle: Duration,
    /// The longest that input or output had then been waiting for the thread.
    pub(crate) queue: Duration,
}

impl Strain {
    pub(crate) fn record(&mut self, Lap { length, at_sockets, idle, queue }: Lap) {
        let recent = &mut self.recent;
        recent.length += length;
        recent.at_sockets += at_sockets;
        recent.idle += idle;
        recent.longest = recent.longest.max(length - idle);
        recent.queued += queue.as_secs_f64() * (length - idle).as_secs_f64();
    }

    /// Call it every [`grano_vat::TICK`].
    pub(crate) fn review(&mut self, net: &NetStats) {
        let Turns { length, at_sockets, idle, queued, .. } = std::mem::take(&mut self.recent);
        self.queue = Duration::try_from_secs_f64(queued / length.as_secs_f64()).unwrap_or_default();
        let total =
            net.packets_sent + net.packets_received + (net.bytes_sent + net.bytes_received) / PACKET_BYTES;
        let packets = total - std::mem::replace(&mut self.packets, total);
        let are_dear = net.connections >= MANY_CONNECTIONS && at_sockets >= DEAR.mul_f64(packets as f64);
        let (part, is_queueing) =
            (at_sockets.div_duration_f64(length), self.queue >= LATE.max(self.hold / 4));
        let hold = match part / SOCKETS_PART {
            // A node that is only short of CPU for its methods would gain nothing, and delay its own heartbeats.
            1.3.. if are_dear && is_queueing && 5 * idle < length => (2 * self.hold).max(self.queue),
            _ if self.has_crowd => self.hold / 2,
            // The square makes it quick to let go once the load has fallen.
            excess if are_dear => self.hold.max(SHORTEST_HOLD).mul_f64((excess * excess).clamp(0.5, 1.25)),
            // Letting go at once would bring the queue straight back.
            1.3.. if 2 * idle < length => self.hold.mul_f64(0.95),
            _ => self.hold / 2,
        };
        self.hold = if hold < SHORTEST_HOLD { Duration::ZERO } else { hold.min(LONGEST_HOLD) };
    }

    /// How long ordinary output should wait for company. It is zero while the node keeps up.
    pub(crate) fn hold(&self) -> Duration {
        self.hold
    }

    /// How far behind the node tells others that it is.
    pub(crate) fn lag(&self) -> Duration {
        if self.hold.is_zero() { Duration::ZERO } else { self.hold.max(self.queue) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The hold after some reviews, in each of whose 100 ms so much went on dear packets, and so much was idle.
    fn after(strain: &mut Strain, reviews: usize, times: [u64; 3]) -> Duration {
        after_packets(strain, reviews, (MANY_CONNECTIONS, 2 * DEAR), times)
    }

    fn after_packets(
        strain: &mut Strain,
        reviews: usize,
        (connections, cost): (u64, Duration),
        times: [u64; 3],
    ) -> Duration {
        let ([at_sockets, idle, queue], mut net) = (times.map(ms), NetStats::default());
        for _ in 0..reviews {
            strain.record(Lap { length: ms(100), at_sockets, idle, queue });
            (net.connections, net.packets_sent) =
                (connections, strain.packets + at_sockets.div_duration_f64(cost) as u64);
            strain.review(&net);
        }
        strain.hold()
    }

    #[test]
    fn it_takes_a_queue_and_dear_packets_and_no_spare_time_to_hold_output_at_once() {
        assert!(after(&mut Strain::default(), 1, [90, 0, 1]) < ms(3), "a quick conversation");
        assert_eq!(after(&mut Strain::default(), 20, [10, 0, 40]), ms(0), "slow methods");
        assert!(after(&mut Strain::default(), 1, [40, 50, 40]) < ms(3), "a pause");
        assert!(after(&mut Strain::default(), 1, [60, 0, 40]) > ms(39));
    }

    #[test]
    fn a_node_that_is_only_short_of_cpu_holds_nothing() {
        assert_eq!(after_packets(&mut Strain::default(), 20, (3, 2 * DEAR), [60, 0, 40]), ms(0), "few links");
        assert_eq!(
            after_packets(&mut Strain::default(), 20, (100, DEAR / 5), [60, 0, 40]),
            ms(0),
            "cheap packets"
        );
    }

    /// The hold after 10 s in which the sockets take `unheld` of the time, less what holding merges.
    fn settled(strain: &mut Strain, net: &mut NetStats, packet_cost: Duration, unheld: f64) -> Duration {
        for _ in 0..100 {
            let at_sockets = ms(100).mul_f64(unheld / (1.0 + 20.0 * strain.hold().as_secs_f64()));
            net.packets_sent += at_sockets.div_duration_f64(packet_cost) as u64;
            strain.record(Lap { length: ms(100), at_sockets, idle: ms(100) - at_sockets, queue: ms(0) });
            strain.review(net);
        }
        strain.hold()
    }

    #[test]
    fn dear_packets_on_many_links_are_kept_to_a_quarter_of_the_time() {
        let hold = |connections, packet_cost, unheld| {
            let net = &mut NetStats::default();
            net.connections = connections;
            settled(&mut Strain::default(), net, packet_cost, unheld)
        };
        assert!((ms(45)..ms(55)).contains(&hold(100, 3 * DEAR, 0.5)));
        assert_eq!(hold(100, 3 * DEAR, 0.2), ms(0));
        assert_eq!(hold(100, DEAR / 3, 0.5), ms(0), "cheap packets");
        assert_eq!(hold(5, 3 * DEAR, 0.5), ms(0), "few links");
    }

    #[test]
    fn a_crowds_heartbeats_hold_nothing_while_there_is_time_to_spare() {
        let mut strain = Strain { has_crowd: true, ..Strain::default() };
        assert_eq!(after(&mut strain, 50, [50, 40, 0]), ms(0));
        assert_eq!(after(&mut strain, 10, [90, 0, 100]), LONGEST_HOLD);
        assert_eq!(after(&mut strain, 8, [60, 30, 0]), ms(0));
    }

    #[test]
    fn a_queue_beyond_the_longest_hold_still_shows_in_the_lag() {
        let mut strain = Strain::default();
        assert_eq!(after(&mut strain, 2, [90, 0, 2000]), LONGEST_HOLD);
        assert_eq!(strain.lag().as_millis(), 2000);
    }

    #[test]
    fn the_hold_eases_slowly_under_load_and_ends_within_a_second_without() {
        let mut strain = Strain::default();
        after(&mut strain, 10, [90, 0, 100]);
        assert!(after(&mut strain, 10, [60, 20, 0]) > LONGEST_HOLD / 2);
        after(&mut strain, 10, [90, 0, 100]);
        assert_eq!(after(&mut strain, 8, [15, 75, 0]), ms(0));
        assert_eq!(strain.lag(), ms(0));
    }
}
