use grano_ledger::{Batch, Config, Error, Phase, restore};

use crate::cluster::{Cluster, eventually, get, member, put, until};

#[tokio::test]
async fn a_wiped_home_gets_everything_back_after_the_log_was_compacted() {
    let (cluster, leadership) = Cluster::of_three().await;
    let value = |n: usize| format!("{n:08}").repeat(50_000);
    for n in 0..150 {
        leadership.write(put(&format!("key{}", n % 20), value(n))).await.unwrap();
    }
    cluster.wipe(0).await;
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert!(!leadership.may_be_stale());
    assert!((130..150).all(|n| get(&leadership, &format!("key{}", n % 20)) == Some(value(n))));
}

#[tokio::test]
async fn keepers_bring_a_restored_home_up_to_date() {
    let (cluster, leadership) = Cluster::of_three().await;
    leadership.write(put("grant", "open")).await.unwrap();
    cluster.ledger(0).catch_up().await.unwrap().backup(&cluster.path("backup")).unwrap();
    leadership.write(put("grant", "revoked")).await.unwrap();
    cluster.wipe(0).await;
    restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live).unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert_eq!((get(&leadership, "grant").unwrap(), leadership.may_be_stale()), ("revoked".into(), false));
}

#[tokio::test]
async fn a_value_that_a_backup_of_format_5_left_out_comes_back_from_the_keepers() {
    let (cluster, leadership) = Cluster::of_three().await;
    leadership.write(put("trash/carol", "")).await.unwrap();
    leadership.write(put("carol/plan", "arriving")).await.unwrap();
    let backup =
        cluster.ledger(0).catch_up().await.unwrap().begin_backup().unwrap().without_trash(b"trash/").unwrap();
    let mut backup = Vec::from_iter(backup.flat_map(Result::unwrap));
    backup[12..16].copy_from_slice(&5u32.to_be_bytes());
    std::fs::write(cluster.path("backup"), backup).unwrap();
    let mut arrival = Batch::new();
    arrival.delete(b"trash/carol");
    leadership.write(arrival).await.unwrap();

    cluster.wipe(0).await;
    restore(&cluster.path("backup"), &cluster.path(0), grano_ledger::Purpose::Live).unwrap();
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    assert_eq!(
        (get(&leadership, "carol/plan").unwrap(), leadership.may_be_stale()),
        ("arriving".into(), false)
    );
}

#[tokio::test]
async fn a_node_gains_keepers_when_its_configuration_names_them() {
    let mut cluster = Cluster::new(&[]);
    cluster.start(0);
    cluster.leadership(0).await.write(put("grant", "open")).await.unwrap();
    cluster.stop(0).await;
    cluster.keepers = vec![1, 2];
    (0..3).for_each(|node| drop(cluster.start(node)));
    let leadership = cluster.leadership(0).await;
    until(|| leadership.members().len() == 3).await;
    leadership.write(Batch::new()).await.unwrap();

    cluster.wipe(0).await;
    cluster.start(0);
    assert_eq!(get(&cluster.leadership(0).await, "grant").unwrap(), "open");
}

#[tokio::test]
async fn a_keeper_keeps_only_what_its_operator_allows() {
    let cluster = Cluster::new(&[1, 2]);
    let (home, unwilling) = (cluster.start(0), cluster.open(2, Config::new(member(2))).unwrap());
    cluster.start(1);
    until(|| home.status()[0].phase == Phase::Starting(vec![member(2).id])).await;
    until(|| home.status()[0].describe().contains("is not configured to keep the ledger")).await;
    assert_eq!(unwilling.status().iter().map(|group| group.home).collect::<Vec<_>>(), [member(2).id]);
    assert!(
        String::from_utf8_lossy(&unwilling.handle(member(0).id, b"noise".to_vec()).await)
            .contains("bad request")
    );

    cluster.stop(2).await;
    cluster.start(2);
    assert_eq!(cluster.leadership(0).await.members(), [0, 1, 2].map(member));
}

#[tokio::test]
async fn a_drained_home_hands_over_and_takes_back() {
    let (cluster, first) = Cluster::of_three().await;
    first.write(put("doc", "one")).await.unwrap();
    // A drain that runs out of time on a busy machine carries on in the background.
    let _ = cluster.ledger(0).drain().await;
    assert!(matches!(eventually(first.ended()).await, Error::Ended(_)));
    let second =
        tokio::select! { found = cluster.leadership(1) => found, found = cluster.leadership(2) => found };
    assert_eq!(get(&second, "doc").unwrap(), "one");
    second.write(put("doc", "two")).await.unwrap();

    cluster.ledger(0).undrain();
    let third = cluster.leadership(0).await;
    assert!(second.is_ended() && first.term() < second.term() && second.term() < third.term());
    assert_eq!(get(&third, "doc").unwrap(), "two");
}

#[tokio::test]
async fn the_witness_remembers_that_the_keepers_were_forced_out() {
    let (cluster, _) = Cluster::of_three().await;
    let (keepers, witness) = (vec![member(1), member(2)], Some(cluster.path("witness")));
    let config = Config { keepers, witness, takeover: false, ..Config::new(member(0)) };
    for node in 0..3 {
        cluster.stop(node).await;
    }
    cluster.open(0, config.clone()).unwrap().force(member(0).id).await.unwrap();
    cluster.leadership(0).await.write(put("grant", "revoked")).await.unwrap();
    cluster.wipe(0).await;
    cluster.open(0, config).unwrap();
    (1..3).for_each(|node| drop(cluster.start(node)));
    assert!(cluster.leadership(0).await.may_be_stale());
}
