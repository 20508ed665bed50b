//! The microbenchmarks and the echo check their own replies. These tests run them small, and time nothing.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use grano_bench::conditions::with_namespaces;
use serde_json::Value;

fn bench(args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_grano"));
    command.current_dir(env!("CARGO_MANIFEST_DIR")).env_remove("CORES").arg("bench").args(args.split(' '));
    command
}

fn figures(args: &str) -> Value {
    let Output { status, stdout, stderr } = bench(args).output().unwrap();
    assert!(status.success(), "{args}: {}", String::from_utf8_lossy(&stderr));
    serde_json::from_str(String::from_utf8(stdout).unwrap().lines().last().unwrap()).unwrap()
}

#[test]
fn rate_cases_report_rates() {
    for case in ["call", "oneway", "create", "share", "local", "chain", "references", "mint", "open", "save"]
    {
        let figures = figures(&format!("micro {case} --in-flight 4 --size 8 --seconds 1"));
        assert!(figures["per_s"].as_f64() > Some(0.0) && figures["cpu_us"].as_f64() > Some(0.0), "{case}");
        assert!(figures["p50_us"].is_null(), "{case}");
    }
}

#[test]
fn the_ledger_goes_to_disk_only_when_that_is_asked_for() {
    let scratch = tempfile::tempdir().unwrap();
    for (args, expected) in [("mint --sync", true), ("save --sync", true), ("mint", false)] {
        let mut run = bench(&format!("micro {args} --in-flight 4 --seconds 1"));
        let mut run = run.env("TMPDIR", scratch.path()).stdout(Stdio::null()).spawn().unwrap();
        let mut has_journal = false;
        while run.try_wait().unwrap().is_none() {
            let found = Command::new("find").arg(scratch.path()).args(["-name", "*.jnl"]).output().unwrap();
            has_journal |= !found.stdout.is_empty();
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        assert_eq!((run.wait().unwrap().success(), has_journal), (true, expected), "{args}");
    }
}

#[test]
fn one_in_flight_adds_latencies() {
    let figures = figures("micro call --in-flight 1");
    assert!(figures["p50_us"].as_f64() > Some(0.0));
    assert!(figures["p99_us"].as_f64() >= figures["p50_us"].as_f64());
}

#[test]
fn calls_can_come_from_tokio_tasks() {
    assert!(figures("micro call --caller tokio --in-flight 1 --seconds 1")["p50_us"].as_f64() > Some(0.0));
    assert!(figures("micro share --caller tokio --in-flight 4 --seconds 1")["per_s"].as_f64() > Some(0.0));
    let refused = bench("micro hold --caller tokio").output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("takes no --caller"));
}

/// The processors that a process may be pinned to, which a quota on its time does not change.
fn allowed_cores() -> u32 {
    rustix::thread::sched_getaffinity(None).unwrap().count()
}

#[test]
fn scale_reports_both_rates_or_asks_for_more_cores() {
    let args = "micro scale --size 20 --seconds 1";
    if allowed_cores() > 4 {
        let figures = figures(args);
        assert!(["per_s_1", "per_s_4"].iter().all(|rate| figures[rate].as_f64() > Some(0.0)), "{figures}");
    } else {
        assert!(String::from_utf8_lossy(&bench(args).output().unwrap().stderr).contains("4 cores"));
    }
}

#[test]
fn overload_offers_the_whole_load_and_accounts_for_every_message() {
    let figures = figures("micro overload --greedy tenant --percent 200 --size 2 --seconds 2");
    let count = |field| figures["greedy"][field].as_f64().unwrap();
    let due = 2.0 * 1.7 * figures["fits_per_s"].as_f64().unwrap();
    assert!((count("offered") / due - 1.0).abs() < 0.05, "{figures}");
    assert_eq!(count("delivered") + count("refused"), count("offered"), "{figures}");
    assert!(figures["shares"]["delivered"].as_u64() > Some(0), "{figures}");
    assert_eq!(figures["broken_refs"], 0, "{figures}");
}

#[test]
fn peak_finds_one_and_breaks_no_reference_or_asks_for_more_cores() {
    let args = "micro peak --size 40 --seconds 1";
    if allowed_cores() > 4 {
        let figures = figures(args);
        assert!(figures["peak_per_s"].as_f64() > Some(0.0), "{figures}");
        assert!(figures["goodput_2x"].is_f64() && figures["goodput_5x"].is_f64(), "{figures}");
        assert_eq!(figures["broken_refs"], 0, "{figures}");
        let count = |field| figures["burst_5x"][field].as_u64().unwrap();
        assert!((1..count("arrivals")).contains(&count("dropped_arrivals")), "{figures}");
    } else {
        assert!(String::from_utf8_lossy(&bench(args).output().unwrap().stderr).contains("4 cores"));
    }
}

#[test]
fn hotspot_saturates_one_host_and_breaks_no_reference_or_asks_for_more_cores() {
    let args = "micro hotspot --size 40 --seconds 1";
    if allowed_cores() > 4 {
        let figures = figures(args);
        // One core runs at most 16,667 methods of 60 µs a second, and a reading may come late.
        assert!((1.0..25_000.0).contains(&figures["peak_per_s"].as_f64().unwrap()), "{figures}");
        for calls in ["calls", "bystander_calls"] {
            assert!(figures["burst_2x"][calls]["succeeded"].as_u64() > Some(0), "{figures}");
        }
        assert_eq!(figures["broken_refs"], 0, "{figures}");
    } else {
        assert!(String::from_utf8_lossy(&bench(args).output().unwrap().stderr).contains("4 cores"));
    }
}

#[test]
fn calls_through_a_folder_are_reported_beside_direct_ones() {
    let figures = figures("micro folder --in-flight 1 --seconds 1");
    let [folder, direct, ratio] =
        ["folder", "direct", "ratio"].map(|way| figures[way]["per_s"].as_f64().unwrap());
    assert!(folder > 0.0 && (ratio - folder / direct).abs() < 0.001, "{figures}");
}

#[test]
fn every_stress_ends_rightly_when_small_and_fails_no_bystander() {
    let stresses = [
        ("remove-tenant", 20),
        ("log-out", 20),
        ("crowd", 50),
        ("cancel", 500),
        ("time-outs", 200),
        ("watchers", 100),
        ("incast", 3),
        ("large-replies", 1),
        ("readers", 3),
        ("restart", 2500),
        ("cut", 200),
    ];
    for (stress, size) in stresses {
        let figures = figures(&format!("micro bystander --stress {stress} --size {size}"));
        let bystander = &figures["bystander"];
        assert!(figures["ended_rightly"] == true && bystander["errors"] == 0, "{figures}");
        assert!(bystander["count"].as_u64() > Some(0), "{figures}");
        assert!(bystander["max"].as_f64() >= bystander["p99"].as_f64(), "{figures}");
    }
}

#[test]
fn a_stress_that_outlasts_its_time_has_not_ended_rightly() {
    let figures = figures("micro bystander --stress time-outs --size 200 --seconds 1");
    assert!(figures["ended_rightly"] == false && figures["failure"] == "it took over 1 s", "{figures}");
    assert!(figures["bystander"]["count"].as_u64() > Some(0), "{figures}");
}

#[test]
fn memory_cases_report_both_ends() {
    for case in ["hold", "sessions"] {
        let figures = figures(&format!("micro {case} --size 1000"));
        assert!(figures["host_bytes"].is_f64() && figures["client_bytes"].is_f64(), "{case}");
    }
}

#[test]
fn bad_cores_are_named() {
    for cores in ["1,2", "a,b,c", "900,901,902"] {
        let output = bench("micro call").env("CORES", cores).output().unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains("CORES"), "{cores}");
    }
}

#[test]
fn a_stream_crosses_a_lossy_path_with_small_calls_beside_it() {
    with_namespaces(|| {
        let figures = figures("micro bulk --size 50000 --seconds 3 --set loss_percent=3");
        assert!(figures["bytes_per_s"].as_f64() > Some(0.0), "{figures}");
        assert!(figures["network"]["lost"].as_u64() > Some(0), "{figures}");
        assert!(figures["call_ms"]["p50"].as_f64() >= Some(40.0), "{figures}");
    });
}

#[test]
fn a_stream_and_a_tcp_flow_together_get_no_more_than_the_bottleneck() {
    with_namespaces(|| {
        let figures = figures("micro bottleneck --size 20000 --seconds 5 --rival reno");
        let [own, rival] = ["bytes_per_s", "rival_bytes_per_s"].map(|field| figures[field].as_f64().unwrap());
        // What arrived before the clock started may be counted after it.
        assert!(own > 0.0 && rival > 0.0 && own + rival < 2.0 * 1_250_000.0, "{figures}");
        assert!((figures["share"].as_f64().unwrap() - own / (own + rival)).abs() < 0.01, "{figures}");
    });
}

#[test]
fn a_stream_runs_between_two_commands() {
    let (folder, mut carol) = (tempfile::tempdir().unwrap(), bench("micro bulk --listen 127.0.0.1:0"));
    carol.env("TMPDIR", folder.path());
    let mut carol = carol.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let ticket = BufReader::new(carol.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let figures = figures(&format!("micro bulk --size 50000 --seconds 1 --ticket {ticket}"));
    assert!(figures["bytes_per_s"].as_f64() > Some(0.0), "{figures}");
    carol.kill().and_then(|()| carol.wait()).unwrap();
}

#[test]
fn options_that_a_case_cannot_honour_are_refused() {
    for (args, named) in [
        ("micro call --set loss_percent=1", "`bulk`"),
        ("micro bulk --set peers=5", "peers"),
        ("micro call --stress cut", "`bystander`"),
        ("micro bystander", "--stress"),
    ] {
        let output = bench(args).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(named),
            "{args}"
        );
    }
}

#[test]
fn an_echoed_share_takes_three_one_way_trips() {
    with_namespaces(|| {
        let small =
            "--set nodes=4 --set duration_s=12 --set msg_rate=200 --set share_rate=200 --set loss_percent=0";
        let figures = figures(&format!("echo ../../workloads/lossy.toml {small}"));
        assert!(figures["share_ms"]["count"].as_u64() > Some(0));
        assert!(figures["share_ms"]["p50"].as_f64() >= Some(60.0), "{figures}");
        assert!(figures["call_ms"]["p50"].as_f64() >= Some(40.0), "{figures}");
    });
}

#[test]
fn the_sharing_benchmark_revokes_its_chain_and_its_descendants() {
    let folder = tempfile::tempdir().unwrap();
    let output =
        bench("ledger sharing --chain 5 --descendants 150 --dir").arg(folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("revoke them"));
}
