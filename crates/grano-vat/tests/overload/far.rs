//! One session on a long path is not held to a mebibyte for each round trip, and a host that stops gets little more.

use std::collections::VecDeque;
use std::time::Duration;

use grano_vat::{Cap, Config, Payload, TICK};

use crate::net::{GATEWAY, HOST, Net, Packet};

const STEP: Duration = Duration::from_millis(10);
/// Each way.
const PATH: usize = 8;
/// Each costs over 256 bytes, so under 4,096 fit in a mebibyte.
const PER_STEP: usize = 800;

struct Far {
    net: Net,
    doc: Cap,
    steps: usize,
    /// The host works in one of so many steps.
    stride: usize,
    travelling: VecDeque<Vec<Packet>>,
}

impl Far {
    fn new(config: &Config) -> Far {
        let mut net = Net::with(config);
        let doc = net.ask(GATEWAY, HOST, "new");
        Far { net, doc, steps: 0, stride: 1, travelling: VecDeque::from_iter((0..PATH).map(|_| Vec::new())) }
    }

    /// Offers 80,000 messages a second for a second, and returns how many the host started.
    fn second(&mut self, host_works: bool) -> u64 {
        let before = self.host().0;
        for _ in 0..100 {
            let Far { net, doc, steps, stride, travelling } = self;
            // Some may be refused.
            (0..PER_STEP).for_each(|_| _ = doc.send(Payload::call("ping")));
            net.nodes[GATEWAY].run();
            let take = |(from, to)| Vec::from_iter(std::iter::from_fn(|| net.intercept(from, to)));
            travelling.push_back([(GATEWAY, HOST), (HOST, GATEWAY)].into_iter().flat_map(take).collect());
            travelling.pop_front().unwrap().iter().for_each(|packet| net.deliver(packet));
            if host_works && steps.is_multiple_of(*stride) {
                net.nodes[HOST].run();
            }
            *steps += 1;
            net.nodes.iter().for_each(|node| node.spender()(STEP));
            if steps.is_multiple_of(TICK.div_duration_f64(STEP) as usize) {
                net.nodes.iter().for_each(|node| node.vat.tick());
            }
        }
        self.host().0 - before
    }

    /// The messages that it has started, and the bytes that wait there.
    fn host(&self) -> (u64, usize) {
        let peers = self.net.nodes[HOST].vat.peers();
        peers
            .iter()
            .map(|it| it.stats())
            .fold((0, 0), |sum, it| (sum.0 + it.delivered, sum.1 + it.inbox_bytes))
    }
}

#[test]
fn a_session_carries_80_000_messages_a_second_over_160_ms() {
    let mut far = Far::new(&Config::default());
    let started = [(); 4].map(|()| far.second(true));
    assert!(started[3] >= 79_000, "{started:?}");
}

#[test]
fn and_over_20_ms_to_a_host_that_takes_100_ms_more() {
    let mut far = Far { stride: 10, travelling: [Vec::new()].into(), ..Far::new(&Config::default()) };
    let started = [(); 4].map(|()| far.second(true));
    assert!(started[1..].iter().sum::<u64>() >= 3 * 77_000, "{started:?}");
}

#[test]
fn a_grown_window_fits_in_a_small_inbox_when_its_host_stops() {
    let mut config = Config::default();
    config.quotas.inbox_bytes = 8 << 20;
    let mut far = Far::new(&config);
    (0..3).for_each(|_| _ = far.second(true));
    far.second(false);
    let waiting = far.host().1;
    assert!((1 << 20..=(2 << 20) + 1024).contains(&waiting), "{waiting} bytes wait");
    assert!(far.doc.failure().is_none());
}
