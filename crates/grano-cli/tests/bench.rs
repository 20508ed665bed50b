//! `grano bench`, with real node processes.

use std::collections::HashSet;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{SystemTime, UNIX_EPOCH};

use grano_bench::conditions::with_namespaces;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Every kind of operation, at a size that a busy two-core machine can run many times over.
const SMALL: &str = "
duration_s = 3
peers = 18
nodes = 3
objects = 1500
tenant_skew = 0.5
contacts = 8
hot_objects = [2, 0.05]
msg_rate = 300
msg_mix = [[70, 64, 64, 1], [25, 200, -1, 4], [5, 128, 2048, 1]]
share_rate = 60
give_away_prob = 0.25
reshare = [0.1, 2, 3]
cascades = [[1, 7, 2, 3, 50]]
lifetime_mix = [[5, -1], [35, 0], [60, 2]]
reexport_rate = 20
cert_ttl_s = 4
persistent = [400, 5, 20, 8]
probe_rate = 40
";

fn bench(folder: &Path, subcommand: &str, overrides: &[&str]) -> Command {
    let workload = folder.join("workload.toml");
    if !workload.exists() {
        std::fs::write(&workload, SMALL).unwrap();
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_grano"));
    command.current_dir(folder).args(["bench", subcommand, "workload.toml"]);
    command.args(overrides.iter().map(|line| format!("--set={line}")));
    command
}

fn report_of(command: &mut Command) -> (Value, Output) {
    let output = command.args(["--report", "report.json"]).output().unwrap();
    println!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    let report = std::fs::read(command.get_current_dir().unwrap().join("report.json")).unwrap();
    (serde_json::from_slice(&report).unwrap(), output)
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn assert_clean((report, output): &(Value, Output)) {
    assert_eq!(report["invalid_because"], json!([]));
    assert_eq!(report["violations"], json!({"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0}));
    for field in ["/bystander_errors", "/leaked_objects", "/tickets/lost", "/tickets/revived"] {
        assert_eq!(report.pointer(field).unwrap(), 0, "{field}");
    }
    for (what, count) in report["checked"].as_object().unwrap() {
        assert!(number(count) > 0, "no {what} were checked");
    }
    assert!(output.status.success());
}

#[test]
fn a_calm_run_passes_and_its_history_tells_the_same_story() {
    let folder = TempDir::new().unwrap();
    let run = report_of(bench(folder.path(), "run", &[]).args(["--history", "history"]));
    assert_clean(&run);

    let (mut sent, mut delivered, mut deliveries, mut frees) = (HashSet::new(), HashSet::new(), 0, 0);
    for node in 0..3 {
        let text = std::fs::read_to_string(folder.path().join(format!("history/node-{node}.jsonl"))).unwrap();
        for event in text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
            let message = |sender| (sender, event["target"].to_string(), number(&event["number"]));
            match event["event"].as_str().unwrap() {
                "send" => assert!(sent.insert(message(node))),
                "deliver" if event["number"] != 0 => {
                    assert!(delivered.insert(message(number(&event["sender"]))))
                }
                "free" => frees += 1,
                _ => {}
            }
            deliveries += u64::from(event["event"] == "deliver");
        }
    }
    assert_eq!(sent, delivered);
    assert_eq!(
        (deliveries, frees),
        (number(&run.0["checked"]["deliveries"]), number(&run.0["checked"]["frees"]))
    );
}

#[test]
fn cores_that_cannot_be_honoured_are_refused() {
    let folder = TempDir::new().unwrap();
    let ours = rustix::thread::sched_getcpu();
    for (cores, why) in [
        (format!("{ours}/{ours}/{ours}/{ours}"), "more nodes than the workload has"),
        (format!("{ours},1023"), "core 1023 is missing"),
    ] {
        let output = bench(folder.path(), "run", &[]).args(["--cores", &cores]).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(why), "{cores}");
    }
}

#[test]
fn a_trace_covers_each_nodes_workers_and_links_and_the_log_names_each_node() {
    let folder = TempDir::new().unwrap();
    let run = report_of(bench(folder.path(), "run", &[]).arg("--trace").env("GRANO_LOG", "info"));
    assert_clean(&run);
    let list = |value: &Value| value.as_array().unwrap().clone();
    let sum =
        |values: &[Value], field| values.iter().filter_map(|it| it.pointer(field)?.as_f64()).sum::<f64>();
    for node in 0..3 {
        let seconds = Vec::from_iter(list(&run.0["trace"]).into_iter().filter(|it| it["node"] == node));
        let [workers, links] =
            ["workers", "links"].map(|part| Vec::from_iter(seconds.iter().flat_map(|it| list(&it[part]))));
        assert!(sum(&seconds, "/standstill_ms") > 0.0, "each tick is one");
        assert!(sum(&workers, "/started") > 100.0 && sum(&workers, "/cpu_ms") > 0.0);
        assert!(sum(&links, "/path/datagrams") > 100.0);
        let others = HashSet::from_iter(links.iter().map(|link| number(&link["to"])));
        assert_eq!(others, HashSet::from([(node + 1) % 3, (node + 2) % 3]));
        assert!(String::from_utf8_lossy(&run.1.stderr).contains(&format!("node {node} in setup ")));
    }
    let output = bench(folder.path(), "run", &[]).env("GRANO_LOG", "warning").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("GRANO_LOG is \"warning\""));
    assert!(!output.status.success());
}

/// Runs with a plant, and checks that the run fails and which promises it calls broken.
fn fails_with(plant: &str, overrides: &[&str], broken: &[&str]) -> Value {
    let folder = TempDir::new().unwrap();
    let (report, output) = report_of(bench(folder.path(), "run", overrides).args(["--plant", plant]));
    for (judged, count) in report["violations"].as_object().unwrap() {
        assert_eq!(number(count) > 0, broken.contains(&judged.as_str()), "{judged}");
    }
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(broken.iter().all(|promise| printed.contains(&format!("{promise} at node"))));
    assert!(printed.contains("FAILED") && !output.status.success());
    report
}

fn catches(promise: &str) {
    fails_with(promise, &[], &[promise]);
}

#[test]
fn catches_a_message_that_reaches_the_wrong_object() {
    catches("P1");
}

#[test]
fn catches_a_message_delivered_twice() {
    catches("P2");
}

#[test]
fn catches_a_certificate_that_should_have_been_refused() {
    catches("P3");
}

#[test]
fn catches_an_object_freed_while_held() {
    catches("P4");
}

/// Every shared reference is dropped on arrival, so that no call shows whether it worked.
const UNUSED_GIFTS: [&str; 3] = ["lifetime_mix = [[1, -1]]", "cascades = []", "duration_s = 6"];

#[test]
fn catches_an_object_freed_under_a_hand_off_that_is_never_used() {
    fails_with("FreedInHandOff", &UNUSED_GIFTS, &["P4"]);
}

#[test]
fn a_hand_off_that_expired_before_it_arrived_holds_nothing() {
    let late =
        ["cert_ttl_s = 1", "give_away_prob = 1", "probe_rate = 0", "faults = [[1, 'pause', [1], 3.5, 0]]"];
    let overrides = [&UNUSED_GIFTS[..], &late].concat();
    let (report, _) = report_of(&mut bench(TempDir::new().unwrap().path(), "run", &overrides));
    assert_eq!(report["violations"], json!({"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0}));
    assert!(number(&report["checked"]["shares"]) > 0 && number(&report["checked"]["frees"]) > 0);
}

#[test]
fn catches_a_revocation_that_was_only_acknowledged() {
    catches("P5");
}

#[test]
fn catches_one_lost_one_way_message_in_200() {
    assert!(number(&fails_with("LostOneWay", &["msg_rate = 2000"], &["P2"])["bystander_errors"]) > 0);
}

#[test]
fn catches_one_refused_hand_off_in_200() {
    assert!(number(&fails_with("RefusedHandOff", &[], &[])["bystander_errors"]) > 0);
}

#[test]
fn catches_a_share_that_has_lost_its_role() {
    fails_with("LostRole", &["narrow_prob = 0.5"], &["P1"]);
}

#[test]
fn narrowed_shares_work_and_forbid() {
    let run = report_of(&mut bench(TempDir::new().unwrap().path(), "run", &["narrow_prob = 0.5"]));
    assert_clean(&run);
    assert!(number(&run.0["forbidden_calls"]) > 0);
}

#[test]
fn catches_a_call_that_ran_but_was_answered_invalid() {
    fails_with("FalseInvalid", &[], &["P2"]);
}

#[test]
fn a_restart_and_a_move_give_no_error_on_saved_objects() {
    let faults = r#"faults=[[1, "restart", [0], 12, 0], [24, "move", [1], 8, 0]]"#;
    let folder = TempDir::new().unwrap();
    // A drill keeps its tenant behind, whose one-way messages are then refused (4.242).
    let run = report_of(&mut bench(
        folder.path(),
        "run",
        &["saved_part=0.3", "duration_s=40", "probe_rate=0", faults],
    ));
    assert!(run.1.status.success());
    let saved = &run.0["saved"];
    assert_eq!([&saved["errors"], &saved["broken_refs"]], [0, 0]);
    assert!(number(&saved["call_ms"]["count"]) > 1000 && number(&saved["share_ms"]["count"]) > 100);
}

#[test]
fn catches_a_lost_write_to_a_page() {
    fails_with("LostPageWrite", &["saved_part=0.5"], &["P2"]);
}

#[test]
fn catches_a_save_that_was_only_acknowledged() {
    fails_with("LostSave", &[], &["P5"]);
}

#[test]
fn a_step_of_setup_that_is_refused_is_an_error_and_breaks_nothing() {
    let report =
        fails_with("RoughSetup", &["peers = 6", "contacts = 4", "objects = 12000", "cascades = []"], &[]);
    assert!(number(&report["bystander_errors"]) > 0);
    assert_eq!(report["bystander_broken_refs"], 0);
}

#[test]
fn late_word_of_a_restart_counts_no_working_reference_as_broken() {
    let folder = TempDir::new().unwrap();
    let (report, _) = report_of(bench(folder.path(), "run", &[]).args(["--plant", "LateNews"]));
    assert_eq!(report["bystander_broken_refs"], 0);
}

#[test]
fn catches_a_recipient_who_misses_the_write_before_a_share() {
    let report = fails_with(
        "LostOneWay",
        &["write_first_prob = 1", "msg_rate = 0", "lifetime_mix = [[1, 0]]"],
        &["P2"],
    );
    assert!(report["first_violations"].to_string().contains("overtook write"));
}

#[test]
fn every_share_can_follow_a_write() {
    let folder = TempDir::new().unwrap();
    let overrides = ["write_first_prob = 1", "cascades = []", "lifetime_mix = [[1, 0], [1, 2]]"];
    let run = report_of(&mut bench(folder.path(), "run", &overrides));
    assert_clean(&run);
    assert_eq!(run.0["shares_after_writes"], run.0["checked"]["shares"]);
}

#[test]
fn a_brief_outage_costs_no_error_and_excuses_none() {
    let pause = ["faults = [[0, 'pause', [0, 1, 2], 1, 0]]"];
    assert_clean(&report_of(&mut bench(TempDir::new().unwrap().path(), "run", &pause)));
    assert!(number(&fails_with("RefusedHandOff", &pause, &[])["bystander_errors"]) > 0);
}

#[test]
fn without_keepers_saved_objects_outlast_a_kill_and_an_old_disk_is_caught() {
    let overrides = ["nodes = 2", "duration_s = 5", "faults = [[2, 'kill', [0], 0.5, 0]]"];
    let (report, _) = report_of(&mut bench(TempDir::new().unwrap().path(), "run", &overrides));
    assert_eq!((number(&report["violations"]["P5"]), number(&report["bystander_errors"])), (0, 0));
    assert!(number(&report["checked"]["saves"]) > 0);

    let overrides = [
        "nodes = 2",
        "duration_s = 5",
        "persistent = [0, 0, 0, 0]",
        "faults = [[3, 'restore', [0], 0.5, 1]]",
    ];
    let (report, output) = report_of(&mut bench(TempDir::new().unwrap().path(), "run", &overrides));
    assert!(
        report["first_violations"].to_string().contains("peer 0's saved object") && !output.status.success()
    );
}

#[test]
fn the_promises_hold_through_kills_pauses_and_cuts() {
    with_namespaces(|| {
        let faults = "faults = [[2, 'kill', [0], 1, 0], [3, 'pause', [3], 13, 0], [4, 'partition', [6], 13, 0], \
                  [18, 'restore', [1], 1, 17], [18, 'mute', [4], 2, 0], [19, 'wipe', [7], 1, 0]]";
        let overrides =
            ["duration_s = 26", "nodes = 9", "peers = 45", "objects = 6000", "rtt_ms = [[4]]", faults];
        let folder = TempDir::new().unwrap();
        let run = report_of(&mut bench(folder.path(), "run", &overrides));
        assert_clean(&run);
        for fault in run.0["faults"].as_array().unwrap().iter().filter(|fault| fault["kind"] != "mute") {
            assert!(number(&fault["broken_refs"]) > 0, "{fault}");
        }
    });
}

#[test]
fn the_promises_hold_on_an_awkward_network_and_the_slowest_shares_are_listed() {
    with_namespaces(|| {
        let overrides = [
            "duration_s = 13",
            "nodes = 4",
            "persistent = [400, 5, 20, 4]",
            "rtt_ms = [[10]]",
            "loss_percent = 1",
            "loss_bursts = [1, 5]",
            "jitter = [10, 5]",
            "bottleneck = [50, 40]",
            "path_mtu = 1280",
            "nat = [[0, 1], 3]",
            "tcp_only = [3]",
        ];
        let run = report_of(&mut bench(TempDir::new().unwrap().path(), "run", &overrides));
        assert_clean(&run);
        let (report, figure) = (run.0, |value: &Value| value.as_f64().unwrap());
        assert!(number(&report["network"]["lost"]) > 0 && figure(&report["sent_per_s"]["packets"]) > 100.0);
        let slowest = report["slowest_shares"].as_array().unwrap();
        assert!(slowest.is_sorted_by_key(|share| -figure(&share["excess_ms"])));
        assert_eq!(slowest[0]["excess_ms"], report["excess_ms"]["all"]["max"]);
        for share in slowest {
            let legs = ["alice_to_bob", "bob_to_reply"].map(|leg| figure(&share["leg_excess_ms"][leg]));
            assert!(legs[0] >= 0.0 && legs[1] >= 0.0, "{share}");
            assert!((legs[0] + legs[1] - figure(&share["excess_ms"])).abs() < 0.01, "{share}");
        }
    });
}

#[test]
fn machines_run_by_themselves_and_their_summaries_merge() {
    let folder = TempDir::new().unwrap();
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 20;
    let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.65.0.1:0").unwrap());
    let hosts = listeners.map(|listener| listener.local_addr().unwrap().to_string()).join(",");
    let machines = [0, 1, 2].map(|index| {
        let mut command = bench(folder.path(), "machine", &[]);
        command.args([format!("--index={index}"), format!("--hosts={hosts}"), format!("--start={start}")]);
        command.args([format!("--data=data-{index}"), format!("--out=out/{index}")]).arg("--records=records");
        command.spawn().unwrap()
    });
    assert_eq!(machines.map(|mut machine| machine.wait().unwrap().success()), [true; 3]);
    assert_clean(&report_of(bench(folder.path(), "merge", &[]).arg("out")));

    let (report, output) = report_of(bench(folder.path(), "merge", &[]).args(["out/0", "out/1"]));
    assert_eq!(report["invalid_because"], json!(["node 2 left no final summary"]));
    assert!(!output.status.success());
}

#[test]
fn a_key_that_cannot_be_honoured_is_named() {
    let folder = TempDir::new().unwrap();
    let output = bench(folder.path(), "run", &["cert_ttl_s = 600"]).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("`cert_ttl_s`"));
}

#[test]
fn a_ramp_reports_each_step_and_stops_after_two_that_are_not_carried() {
    let folder = TempDir::new().unwrap();
    let mut command = bench(folder.path(), "ramp", &["hot_nodes=[1, 0.5, 0.6]"]);
    // No share is quicker than its path.
    let output = command.args(["--rise=100", "--seconds=1", "--steps=5", "--limit-ms=-1"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let starts: Vec<_> = text.lines().skip(1).filter_map(|line| line.split_whitespace().next()).collect();
    assert_eq!(starts, ["300", "600", "carried"]);
    assert!(text.ends_with("carried 0 messages a second\n"));
}
