//! What carried the links. A run that fell back to TCP throughout would say nothing about datagrams.

use super::history::History;
use super::{Rule, Verdict};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (what, times) in &history.counted {
        verdict.count(what, *times);
    }
    for (process, samples) in &history.traffic {
        let (udp, tcp) = samples.iter().fold((0, 0), |(udp, tcp), it| (udp + it.over_udp, tcp + it.over_tcp));
        verdict.count("connection seconds over UDP", udp as usize);
        verdict.count("connection seconds over TCP", tcp as usize);
        let last = samples.last().expect("it has an entry");
        verdict.count("datagrams that their senders found lost", last.lost as usize);
        verdict.count("datagrams of parity", last.parities as usize);
        verdict
            .count("tenths of a second in which a node said that it was behind", last.ticks_behind as usize);
        // A first life has the whole calm phase, in most of which no firewall is up.
        if process.life == 0 && udp == 0 {
            verdict.breach(Rule::Progress, format!("{process:?} never used datagrams"));
        }
    }
}
