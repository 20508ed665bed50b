//! Adding up the nodes' summaries.

use super::*;
use crate::check::{Count, FaultCount, Histogram, Kind, Latency, Promise, Sample, TimedShare};
use crate::clock::to_seconds;
use crate::plan::Plan;
use crate::summary::Summary;
use crate::workload::WARM_UP_S;

const NOTES_SHOWN: usize = 8;

/// A node may have several summaries, if its machine was replaced.
struct Merged<'a> {
    plan: &'a Plan,
    summaries: &'a [Summary],
}

impl Report {
    pub fn merge(plan: &Plan, summaries: &[Summary]) -> Self {
        let merged = Merged { plan, summaries };
        let count = |count| merged.count(count);
        let seconds = plan.seconds() as f64;
        let [warm, cold] = [Latency::WarmExcess, Latency::ColdExcess].map(|latency| merged.latency(latency));
        let timed_shares = (warm.count() + cold.count()).max(1);
        let nodes: Vec<_> = (0..plan.workload.nodes).map(|node| merged.node(node)).collect();
        let mut report = Self {
            valid: true,
            invalid_because: Vec::new(),
            violations: Promise::ALL
                .map(|p| (format!("{p:?}"), merged.sum(|s| s.violations[p as usize])))
                .into(),
            first_violations: merged.notes(|summary| &summary.violation_notes),
            checked: Checked {
                deliveries: count(Count::Deliveries),
                shares: count(Count::SharesArrived),
                probes: count(Count::Probes),
                frees: count(Count::Frees),
                revocations: count(Count::Revocations),
                saves: count(Count::Saves),
            },
            shares_after_writes: count(Count::WritesFirst),
            forbidden_calls: count(Count::ForbiddenCalls),
            arrivals: Arrivals {
                scheduled: count(Count::Scheduled),
                issued: count(Count::Issued),
                skipped: count(Count::NothingEligible) + count(Count::SkippedWhileDown),
            },
            per_s: Rates {
                messages: count(Count::MessagesDone) as f64 / seconds,
                shares: count(Count::SharesArrived) as f64 / seconds,
            },
            share_ms: merged.latency(Latency::Share).spread(),
            call_ms: merged.latency(Latency::Call).spread(),
            mint_ms: merged.latency(Latency::Mint).spread(),
            open_ms: merged.latency(Latency::Open).spread(),
            revoke_ms: merged.latency(Latency::Revoke).spread(),
            saved: super::SavedReport {
                call_ms: merged.latency(Latency::SavedCall).spread(),
                share_ms: merged.latency(Latency::SavedShare).spread(),
                paused_ms: merged.latency(Latency::SavedPause).spread(),
                one_way: count(Count::SavedSends),
                errors: count(Count::SavedErrors),
                broken_refs: count(Count::SavedBreaks),
            },
            cold_fraction: cold.count() as f64 / timed_shares as f64,
            excess_ms: excess(warm, cold),
            known_link_excess_ms: merged.latency(Latency::KnownLinkExcess).spread(),
            new_link_excess_ms: merged.latency(Latency::NewLinkExcess).spread(),
            leg_excess_ms: Legs {
                alice_to_bob: merged.latency(Latency::FirstLegExcess).spread(),
                bob_to_reply: merged.latency(Latency::SecondLegExcess).spread(),
            },
            slowest_shares: merged.slowest_shares(),
            bystander_errors: count(Count::BystanderErrors),
            first_bystander_errors: merged.notes(|summary| &summary.error_notes),
            bystander_broken_refs: count(Count::BystanderBrokenRefs),
            lost_keepers: plan.schedule.lost_keepers().to_vec(),
            cores: nodes.iter().map(|node| node.cores).sum(),
            peak_rss_bytes: nodes.iter().map(|node| node.peak_rss_bytes).sum(),
            reclaim_max_s: merged.max(|summary| summary.slowest_reclaim_ms) as f64 / 1e3,
            leaked_objects: count(Count::Leaked),
            meetings: Meetings { fast: count(Count::FastMeetings), slow: count(Count::SlowMeetings) },
            releases: Releases {
                drops: count(Count::Drops),
                entries: count(Count::Decrements),
                own_packets: count(Count::DecrementPackets),
            },
            tickets: Tickets {
                lost: count(Count::TicketsRefused)
                    + count(Count::TicketsUnanswered)
                    + count(Count::TicketsAway),
                refused: count(Count::TicketsRefused),
                unanswered: count(Count::TicketsUnanswered),
                untried: count(Count::TicketsUntried),
                revived: count(Count::TicketsRevived),
                uncertain: count(Count::TicketsUncertain),
                tried: count(Count::TicketsTried),
            },
            faults: (0..plan.workload.faults.len()).map(|fault| merged.fault(fault)).collect(),
            round_trips_ms: merged.round_trips(),
            // A share is timed between two machines, each of which may be off by the bound.
            clock_error_ms: 2.0 * merged.max(|summary| summary.clock_error_us) as f64 / 1e3,
            nodes,
            network: None,
            sent_per_s: None,
            packets_per_s: grano::PacketCause::ALL
                .map(|(cause, name)| (name, merged.sum(|it| it.packets[cause as usize]) as f64 / seconds))
                .into(),
            sleeps_per_s: count(Count::Sleeps) as f64 / seconds,
            seconds: (0..plan.seconds()).map(|second| merged.second(second)).collect(),
            trace: None,
        };
        merged.add_unanswered(&mut report);
        merged.judge_validity(&mut report);
        report.judge_silent_tickets();
        report
    }

    /// They come after every other violation, so that a stalled host's thousands hide no wrong answer.
    fn judge_silent_tickets(&mut self) {
        let Tickets { unanswered, untried, .. } = self.tickets;
        if unanswered > 0 {
            *self.violations.entry(format!("{:?}", Promise::P5)).or_default() += unanswered;
            self.first_violations
                .push(format!("P5: {unanswered} tickets had no answer by the end of the drain"));
        }
        if untried > 0 {
            self.invalidate(format!("{untried} tickets had not been tried by the end of the drain"));
        }
    }
}

fn excess(warm: Histogram, cold: Histogram) -> Excess {
    let mut all = warm.clone();
    all.merge(&cold);
    Excess { all: all.spread(), warm: warm.spread(), cold: cold.spread() }
}

impl Merged<'_> {
    fn sum(&self, field: impl Fn(&Summary) -> u64) -> u64 {
        self.summaries.iter().map(field).sum()
    }

    fn max(&self, field: impl Fn(&Summary) -> u64) -> u64 {
        self.summaries.iter().map(field).max().unwrap_or(0)
    }

    fn count(&self, count: Count) -> u64 {
        self.sum(|summary| summary.counts[count as usize])
    }

    fn notes(&self, field: impl Fn(&Summary) -> &Vec<String>) -> Vec<String> {
        self.summaries.iter().flat_map(field).take(NOTES_SHOWN).cloned().collect()
    }

    fn histogram(&self, field: impl Fn(&Summary) -> &Histogram) -> Histogram {
        let mut total = Histogram::default();
        self.summaries.iter().for_each(|summary| total.merge(field(summary)));
        total
    }

    /// Bystander operations scheduled in that second that never ended.
    fn unanswered(&self, second: usize, kind: Kind) -> u64 {
        self.summaries.iter().map(|s| s.seconds[second].open[kind as usize]).sum::<i64>().max(0) as u64
    }

    fn latency(&self, latency: Latency) -> Histogram {
        let mut total = self.histogram(|summary| &summary.latencies[latency as usize]);
        // A share that never arrived counts as cold, and as one over a known link.
        let takes_lost_shares = matches!(latency, Latency::ColdExcess | Latency::KnownLinkExcess);
        let timed = if takes_lost_shares { Latency::Share } else { latency };
        for kind in Kind::ALL.into_iter().filter(|kind| kind.latency() == Some(timed)) {
            total.infinite += (WARM_UP_S..self.plan.seconds()).map(|t| self.unanswered(t, kind)).sum::<u64>();
        }
        total
    }

    fn slowest_shares(&self) -> Vec<SlowShare> {
        let millis = |span| (span / 1000) as f64 / 1e3;
        let describe = |share: TimedShare| SlowShare {
            at_s: to_seconds(share.scheduled),
            nodes: share.nodes,
            excess_ms: millis(share.excess()),
            leg_excess_ms: Legs { alice_to_bob: millis(share.legs[0]), bob_to_reply: millis(share.legs[1]) },
            new_link: share.new_link != 0,
            after_write: share.after_write != 0,
        };
        let shares = self.summaries.iter().flat_map(|summary| summary.slowest_shares.iter().copied());
        TimedShare::slowest(shares).into_iter().map(describe).collect()
    }

    fn add_unanswered(&self, report: &mut Report) {
        let answered = report.bystander_errors;
        for kind in Kind::ALL {
            let counts: Vec<_> =
                (0..self.plan.seconds()).map(|second| self.unanswered(second, kind)).collect();
            let Some(first) = counts.iter().position(|&count| count > 0) else { continue };
            let total: u64 = counts.iter().sum();
            let note = format!("{total} {kind:?} operations never ended, the first from second {first}");
            report.bystander_errors += total;
            report.first_bystander_errors.push(note);
        }
        let unanswered = report.bystander_errors - answered;
        if unanswered > 0 {
            let struck =
                self.count(Count::BegunBeforeFault).saturating_sub(self.count(Count::EndedBeforeFault));
            let others = unanswered.saturating_sub(struck);
            let note =
                format!("of those, {struck} had a peer that a later fault struck, and {others} had none");
            report.first_bystander_errors.push(note);
        }
    }

    fn second(&self, t: usize) -> SecondReport {
        let sample = |sample: Sample| self.sum(|summary| summary.seconds[t].samples[sample as usize]);
        let [warm, mut cold] = [0, 1].map(|side| self.histogram(|summary| &summary.seconds[t].excess[side]));
        cold.infinite += self.unanswered(t, Kind::Share);
        SecondReport {
            t,
            shares: sample(Sample::Shares),
            errors: sample(Sample::Errors)
                + Kind::ALL.map(|kind| self.unanswered(t, kind)).iter().sum::<u64>(),
            excess_ms: excess(warm, cold),
            table_entries: sample(Sample::TableEntries),
            rss_bytes: sample(Sample::RssBytes),
        }
    }

    fn of_node(&self, node: usize) -> impl Iterator<Item = &Summary> {
        self.summaries.iter().filter(move |summary| summary.node == node)
    }

    fn node(&self, node: usize) -> NodeReport {
        let cpu_us: u64 = self.of_node(node).map(|summary| summary.counts[Count::CpuMicros as usize]).sum();
        NodeReport {
            cores: cpu_us as f64 / 1e6 / self.plan.seconds() as f64,
            peak_rss_bytes: self.of_node(node).map(|summary| summary.peak_rss_bytes).max().unwrap_or(0),
        }
    }

    fn fault(&self, index: usize) -> FaultReport {
        let fault = &self.plan.workload.faults[index];
        let count = |count: FaultCount| self.sum(|summary| summary.faults[index].counts[count as usize]);
        let success = |second: usize| {
            let [good, bad] = [0, 1].map(|side| self.sum(|s| s.faults[index].recovery[second][side].into()));
            (good + bad > 0).then(|| good as f64 / (good + bad) as f64)
        };
        let is_healthy = |second| success(second).is_some_and(|fraction| fraction >= 0.999);
        let mut starts = fault.end_s().ceil() as usize..self.plan.seconds().saturating_sub(4);
        let recovered = starts.find(|&start| (start..start + 5).all(is_healthy));
        let answered =
            self.summaries.iter().filter_map(|summary| summary.faults[index].ticket_answered).min();
        FaultReport {
            at_s: fault.at_s,
            kind: fault.kind,
            nodes: fault.nodes.clone(),
            broken_refs: count(FaultCount::BrokenRefs),
            errors: count(FaultCount::Errors),
            recovered_s: recovered.map(|second| second as f64 - fault.end_s()),
            tickets_answered_s: answered.map(|at| to_seconds(at) - fault.at_s),
            success: (fault.at_s as usize..self.plan.seconds()).map(success).collect(),
        }
    }

    fn round_trips(&self) -> Vec<Vec<Option<f64>>> {
        let workload = &self.plan.workload;
        let lowest = |from: usize, to: usize| {
            let in_site = self.summaries.iter().filter(|summary| workload.site_of(summary.node) == from);
            let measured = in_site.map(|summary| summary.round_trips_us[to]).filter(|&micros| micros > 0);
            measured.min().map(|micros| micros as f64 / 1e3)
        };
        let sites = 0..workload.network.rtt_ms.len();
        sites.clone().map(|from| sites.clone().map(|to| lowest(from, to)).collect()).collect()
    }

    fn judge_validity(&self, report: &mut Report) {
        let workload = &self.plan.workload;
        let mut reasons = self.notes(|summary| &summary.flaws);
        let Arrivals { scheduled, issued, .. } = report.arrivals;
        if issued * 1000 < scheduled * 995 {
            let idle = self.count(Count::NothingEligible);
            reasons.push(format!(
                "only {issued} of {scheduled} arrivals were issued; {idle} had nothing to pick"
            ));
        }
        for node in 0..workload.nodes {
            let finished = self.of_node(node).any(|summary| summary.audited || workload.loses(node));
            let kills =
                workload.faults.iter().filter(|fault| fault.kind.kills() && fault.nodes.contains(&node));
            let restarts = kills.filter(|fault| fault.end_s() < workload.deadline_s()).count();
            let started = |life: usize| self.of_node(node).any(|summary| summary.lives[life]);
            if !finished {
                reasons.push(format!("node {node} left no final summary"));
            } else if !(0..=restarts).all(started) {
                reasons.push(format!("node {node} was not restarted as `faults` says"));
            }
        }
        for (from, row) in report.round_trips_ms.iter().enumerate() {
            for (to, measured) in row.iter().enumerate() {
                let added = workload.network.rtt_ms[from][to];
                if let Some(measured) = measured.filter(|&measured| measured < 0.8 * added - 1.0) {
                    reasons.push(format!(
                        "`rtt_ms` adds {added} ms from site {from} to {to}, but {measured} ms was measured"
                    ));
                }
            }
        }
        reasons.into_iter().for_each(|reason| report.invalidate(reason));
    }
}
