//! The memory of a busy ledger. It is measured for the whole process, so this test has its own.

#[expect(dead_code, reason = "the tests in `disk` use the rest")]
#[path = "disk/cluster.rs"]
mod cluster;

use std::fs;

use cluster::{Cluster, get, put};
use grano_ledger::restore;

fn resident_megabytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
    kilobytes.unwrap().trim().parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn a_slow_backup_keeps_its_instant_but_not_the_later_writes() {
    let cluster = Cluster::new(&[]);
    let ledger = cluster.start(0);
    let leadership = cluster.leadership(0).await;
    let write = async |version: &str, megabytes| {
        leadership.write(put("grant", version)).await.unwrap();
        for _ in 0..megabytes {
            leadership.write(put("filler", vec![1; 1 << 20])).await.unwrap();
        }
    };
    write("open", 20).await;
    let backup = ledger.catch_up().await.unwrap().begin_backup().unwrap();
    write("revoked", 200).await;
    let resident = resident_megabytes();
    assert!(resident < 350, "{resident} MiB are in use");

    backup.save(&cluster.path("backup")).unwrap();
    cluster.wipe(0).await;
    restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live).unwrap();
    cluster.start(0);
    assert_eq!(get(&cluster.leadership(0).await, "grant").unwrap(), "open");
}
