//! Takes one protocol rule at a time out of real nodes, and expects `grano bench run` to notice.

use std::process::Command;
use std::sync::RwLock;

use grano_bench::conditions::with_namespaces;

/// A run is valid only if it issues its load on time, so the one that must be valid has the cores to itself.
static CORES: RwLock<()> = RwLock::new(());

/// Whether the run passed, and its line of verdicts.
fn run_without(rule: Option<&str>) -> (bool, String) {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_grano"));
    bench.current_dir(env!("CARGO_MANIFEST_DIR")).args(["bench", "run", "../../workloads/rules.toml"]);
    let output = bench.envs(rule.map(|rule| ("GRANO_REMOVE_RULE", rule))).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    println!("{printed}{}", String::from_utf8_lossy(&output.stderr));
    let verdicts = printed.lines().find(|line| line.starts_with("promises")).expect("the run has a report");
    (output.status.success(), verdicts.to_owned())
}

#[test]
fn with_every_rule_it_passes() {
    let _alone = CORES.write();
    with_namespaces(|| assert!(run_without(None).0));
}

macro_rules! caught {
    ($($test:ident: $rule:ident breaks $promise:ident,)*) => {$(
        #[test]
        fn $test() {
            let _together = CORES.read();
            with_namespaces(|| {
                let (passed, verdicts) = run_without(Some(stringify!($rule)));
                assert!(!passed && verdicts.contains(concat!(stringify!($promise), " BROKEN")));
            });
        }
    )*};
}

caught! {
    without_fresh_ids: FreshIds breaks P1,
    without_barrier: Barrier breaks P2,
    without_lease_at_delivery: LeaseAtDelivery breaks P2,
    without_fence: Fence breaks P2,
    without_purge_queues: PurgeQueues breaks P2,
    without_spend_once: SpendOnce breaks P3,
    without_check_recipient: CheckRecipient breaks P3,
    without_check_expiry: CheckExpiry breaks P3,
    without_check_signature: CheckSignature breaks P3,
    without_linger: Linger breaks P4,
    without_hold_until_expiry: HoldUntilExpiry breaks P4,
    without_gate_at_delivery: GateAtDelivery breaks P5,
    without_gate_results: GateResults breaks P5,
}
