//! The summary for a person.

use std::fmt::{self, Display, Formatter};

use super::{Report, Spread};

const SLOWEST_SHOWN: usize = 5;

fn figure(value: Option<f64>) -> String {
    value.map_or("inf".into(), |value| format!("{value:.2}"))
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.trace.iter().try_for_each(|trace| trace.fmt(f))?;
        writeln!(f, "{:<12}{:>12}{:>10}{:>10}{:>10}{:>10}", "ms", "count", "p50", "p99", "p99.9", "max")?;
        let spreads: [(&str, &Spread); 14] = [
            ("share", &self.share_ms),
            ("excess", &self.excess_ms.all),
            ("  warm", &self.excess_ms.warm),
            ("  cold", &self.excess_ms.cold),
            ("  new link", &self.new_link_excess_ms),
            ("  to Bob", &self.leg_excess_ms.alice_to_bob),
            ("  to reply", &self.leg_excess_ms.bob_to_reply),
            ("call", &self.call_ms),
            ("mint", &self.mint_ms),
            ("open", &self.open_ms),
            ("revoke", &self.revoke_ms),
            ("saved call", &self.saved.call_ms),
            ("saved share", &self.saved.share_ms),
            ("  paused", &self.saved.paused_ms),
        ];
        for (name, spread) in spreads.into_iter().filter(|(_, spread)| spread.count > 0) {
            let [p50, p99, p999, max] = [spread.p50, spread.p99, spread.p999, spread.max].map(figure);
            writeln!(f, "{name:<12}{:>12}{p50:>10}{p99:>10}{p999:>10}{max:>10}", spread.count)?;
        }
        for share in self.slowest_shares.iter().take(SLOWEST_SHOWN) {
            let ([alice, bob, host], legs) = (share.nodes, &share.leg_excess_ms);
            writeln!(
                f,
                "slow share  at {:.3} s, {:.1} ms over from node {alice} to {bob}, and {:.1} ms to {host} and back{}",
                share.at_s,
                legs.alice_to_bob,
                legs.bob_to_reply,
                if share.new_link { " on a new link" } else { "" }
            )?;
        }
        let Self { per_s, checked, releases, tickets, .. } = self;
        writeln!(f, "\nrates       {:.0} messages/s, {:.0} shares/s", per_s.messages, per_s.shares)?;
        writeln!(f, "cost        {:.2} cores, {} MiB at the peak", self.cores, self.peak_rss_bytes >> 20)?;
        if let Some(sent) = &self.sent_per_s {
            writeln!(f, "sent        {:.0} packets/s, {:.1} MB/s", sent.packets, sent.bytes / 1e6)?;
        }
        let causes =
            grano::PacketCause::ALL.map(|(_, name)| format!("{name} {:.0}", self.packets_per_s[name]));
        writeln!(f, "packets     {:.0}/s: {}", self.packets_per_s.values().sum::<f64>(), causes.join(", "))?;
        writeln!(f, "sleeps      {:.0}/s", self.sleeps_per_s)?;
        writeln!(f, "meetings    {} fast, {} slow", self.meetings.fast, self.meetings.slow)?;
        writeln!(
            f,
            "checked     {} deliveries, {} shares, {} probes, {} frees, {} revocations, {} saves",
            checked.deliveries,
            checked.shares,
            checked.probes,
            checked.frees,
            checked.revocations,
            checked.saves
        )?;
        writeln!(
            f,
            "reclaiming  {:.1} s at the slowest, {} leaked",
            self.reclaim_max_s, self.leaked_objects
        )?;
        writeln!(
            f,
            "releases    {} drops, {} decrements, {} packets of their own",
            releases.drops, releases.entries, releases.own_packets
        )?;
        writeln!(
            f,
            "tickets     {} tried, {} lost ({} refused, {} unanswered), {} untried, {} revived",
            tickets.tried,
            tickets.lost,
            tickets.refused,
            tickets.unanswered,
            tickets.untried,
            tickets.revived
        )?;
        if self.clock_error_ms > 0.0 {
            writeln!(f, "clocks      within {:.2} ms", self.clock_error_ms)?;
        }
        for fault in &self.faults {
            let seconds = |value: Option<f64>| value.map_or("not seen".into(), |s| format!("after {s:.1} s"));
            writeln!(
                f,
                "fault       {:?} {:?} at {} s: {} broken references, {} errors, recovery {}, tickets {}",
                fault.kind,
                fault.nodes,
                fault.at_s,
                fault.broken_refs,
                fault.errors,
                seconds(fault.recovered_s),
                seconds(fault.tickets_answered_s)
            )?;
        }
        if !self.lost_keepers.is_empty() {
            writeln!(f, "keepers     both lost by nodes {:?}", self.lost_keepers)?;
        }
        writeln!(
            f,
            "bystanders  {} errors beside {} deliveries in all, {} broken references",
            self.bystander_errors, checked.deliveries, self.bystander_broken_refs
        )?;
        if self.saved.call_ms.count > 0 {
            writeln!(
                f,
                "saved       {} errors, {} broken references",
                self.saved.errors, self.saved.broken_refs
            )?;
        }
        list(f, &self.first_bystander_errors)?;
        let verdict = |(promise, &count): (&String, &u64)| match count {
            0 => format!("{promise} kept"),
            _ => format!("{promise} BROKEN {count} times"),
        };
        writeln!(f, "promises    {}", self.violations.iter().map(verdict).collect::<Vec<_>>().join(", "))?;
        list(f, &self.first_violations)?;
        writeln!(f, "run         {}", if self.valid { "valid" } else { "INVALID" })?;
        list(f, &self.invalid_because)?;
        match &self.failures()[..] {
            [] => writeln!(f, "result      passed"),
            failures => writeln!(f, "result      FAILED: {}", failures.join("; ")),
        }
    }
}

fn list(f: &mut Formatter<'_>, notes: &[String]) -> fmt::Result {
    notes.iter().try_for_each(|note| writeln!(f, "  - {}", note.replace(char::is_control, " ")))
}
