//! A short audit of first meetings, of links that end when idle, and of nodes that are behind.

mod support;

use std::time::Duration;

use anyhow::Result;
use grano_audit::Plan;

fn main() -> Result<()> {
    let plan = Plan {
        seed: 1,
        nodes: 4,
        rate: support::rate(5),
        is_patient: !support::judges_deadlines(),
        strangers: 4,
        calm: Duration::from_secs(5),
        short_outage: Duration::from_secs(1),
        moves: Duration::ZERO,
        storm: Duration::from_secs(12),
        long_outage: Duration::from_secs(3),
        restores: false,
        cert_ttl: Duration::from_secs(3),
        weather: Vec::new(),
        faults: vec!["DearPackets".into(), "Kill".into()],
    };
    let needed = [
        "first meetings in which the hand-off went with the handshake",
        "first meetings that waited for the handshake",
        "links of strangers that ended with no storm",
        "tenths of a second in which a node said that it was behind",
    ];
    support::audit(&plan, &needed)
}
