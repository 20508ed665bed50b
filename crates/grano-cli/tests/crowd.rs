//! `grano bench crowd`, with real node processes.

use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

/// The phases of a run that has passed.
fn phases(arguments: &str) -> Vec<Value> {
    let folder = TempDir::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_grano"));
    command.current_dir(&folder).args([
        "bench",
        "crowd",
        "--report=report.json",
        "--seconds=2",
        "--documents=3",
    ]);
    let output = command.args(arguments.split(' ')).output().unwrap();
    println!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success());
    let report: Value =
        serde_json::from_slice(&std::fs::read(folder.path().join("report.json")).unwrap()).unwrap();
    report["phases"].as_array().unwrap().clone()
}

#[test]
fn clients_of_two_nodes_follow_and_share_over_either_carrier_and_return_after_a_restart() {
    for over in ["udp", "websocket"] {
        let phases = phases(&format!("--clients=100 --nodes=2 --shares=50 --restart --over={over}"));
        for busy in [&phases[2], &phases[4]] {
            assert_eq!(busy["following"], 100);
            assert!(
                busy["line_ms"]["count"].as_u64() > Some(20) && busy["share_ms"]["count"].as_u64() > Some(50)
            );
        }
    }
}

/// The run fails if a client has an error, or a ledger changes hands.
#[test]
fn twice_too_many_clients_break_no_link_and_move_no_ledger() {
    let phases = phases(
        "--clients=500 --arrivals=250 --over=udp --keepers --memory-budget=4000000 --patience=8 --shares=0",
    );
    assert!((200..260).contains(&phases[2]["following"].as_u64().unwrap()));
}
