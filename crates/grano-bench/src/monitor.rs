//! Sampling what a process costs.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use crate::check::{Count, Sample};
use crate::clock::{Nanos, SECOND, cpu_time};
use crate::load::Run;
use crate::trace::TraceLog;

const PERIOD: Nanos = SECOND / 10;

pub struct Memory {
    pub resident_bytes: u64,
    pub peak_bytes: u64,
}

pub fn memory() -> io::Result<Memory> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = |name: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
        let kibibytes = value.and_then(|value| value.trim().parse::<u64>().ok());
        kibibytes
            .map(|count| count * 1024)
            .ok_or_else(|| io::Error::other(format!("no {name} in /proc/self/status")))
    };
    Ok(Memory { resident_bytes: field("VmRSS:")?, peak_bytes: field("VmHWM:")? })
}

/// The times that the threads of this process have gone to sleep.
fn sleeps() -> u64 {
    let mut usage = libc::rusage::default();
    // SAFETY: the call only writes through the pointer to this local.
    unsafe { libc::getrusage(libc::RUSAGE_SELF, &raw mut usage) };
    usage.ru_nvcsw as u64
}

/// Records the node's costs ten times a second, and its tables once, until the process ends.
pub fn watch(run: &Run, mut trace: Option<TraceLog>) {
    let (records, end) = (run.records, run.plan.load_end());
    let (mut last_tick, mut last_cpu, mut last_totals) = (if run.life == 0 { -PERIOD } else { 0 }, 0, [0; 4]);
    let (mut last_sleeps, mut last_net) = (0, grano::NetStats::default());
    loop {
        let tick = (run.now().div_euclid(PERIOD) + 1) * PERIOD;
        // In setup the clock may yet be set, so no sleep is long.
        std::thread::sleep(crate::clock::duration((tick - run.now()).min(PERIOD)));
        let (in_load, cpu) = (last_tick >= 0 && last_tick < end, cpu_time());
        if in_load {
            records.add(Count::CpuMicros, ((cpu - last_cpu) / 1000) as u64);
        }
        if tick.div_euclid(SECOND) != last_tick.div_euclid(SECOND) {
            if let Some(trace) = &mut trace {
                run.must("logging the trace", trace.note(run, tick.div_euclid(SECOND) - 1));
            }
            let (table_entries, totals) = run.runtime_counters();
            let (sleeps, net) = (sleeps(), run.node.net_stats());
            let memory = run.must("reading the memory in use", memory());
            if let Some(memory) = &memory {
                records.board.peak_rss_bytes.fetch_max(memory.peak_bytes, Relaxed);
            }
            if in_load {
                for ((count, total), last) in totals.into_iter().zip(last_totals) {
                    records.add(count, (total - last) as u64);
                }
                records.add(Count::Sleeps, sleeps - last_sleeps);
                for (count, (cause, _)) in records.board.packets.iter().zip(grano::PacketCause::ALL) {
                    let sent = net.packets_sent_for(cause).saturating_sub(last_net.packets_sent_for(cause));
                    count.fetch_add(sent, Relaxed);
                }
                let second = run.plan.second_of(tick - SECOND);
                records.sample(second, Sample::TableEntries).store(table_entries, Relaxed);
                records
                    .sample(second, Sample::RssBytes)
                    .store(memory.map_or(0, |m| m.resident_bytes), Relaxed);
            }
            (last_totals, last_sleeps, last_net) = (totals.map(|(_, total)| total), sleeps, net);
        }
        run.must("logging claims", run.claims.spill());
        (last_tick, last_cpu) = (tick, cpu);
    }
}
