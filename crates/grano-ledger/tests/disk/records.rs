use grano_ledger::{Batch, Error, Lease, MAX_BATCH, MAX_KEY};

use crate::cluster::{Cluster, get, put};

#[tokio::test]
async fn writes_apply_in_call_order_and_survive_a_restart() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let first = cluster.leadership(0).await;
    (0..1000).for_each(|n| drop(first.write(put("counter", n.to_string()))));
    let mut batch = put("gone", "soon");
    batch.delete(b"gone");
    batch.delete(b"back");
    batch.put(b"back", b"again");
    first.write(batch).await.unwrap();

    cluster.stop(0).await;
    assert!(matches!(first.write(put("late", "")).await, Err(Error::Ended(_))));
    assert!(matches!(first.get(b"counter"), Err(Error::Ended(_))));

    cluster.start(0);
    let second = cluster.leadership(0).await;
    assert!(second.term() > first.term() && !second.may_be_stale());
    let values = ["counter", "gone", "back", "late"].map(|key| get(&second, key));
    assert_eq!(values, [Some("999".into()), None, Some("again".into()), None]);
}

#[tokio::test]
async fn scans_page_through_one_prefix() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    let keys: [&[u8]; 7] = [b"", b"a", b"a\xff", b"a\xff\x00", b"a\xff\xff", b"b", b"\xff\xff"];
    let mut batch = Batch::new();
    keys.iter().for_each(|key| batch.put(key, key));
    leadership.write(batch).await.unwrap();
    let scan = |prefix: &[u8], after: Option<&[u8]>, limit| -> Vec<_> {
        leadership.scan(prefix, after, limit).unwrap().into_iter().map(|(_, value)| value).collect()
    };
    assert_eq!(scan(b"", None, 99), keys);
    assert_eq!(scan(b"a\xff", None, 2), keys[2..4]);
    assert_eq!(scan(b"a\xff", Some(keys[3]), 2), keys[4..5]);
    assert_eq!(scan(b"b", Some(b"a"), 99), keys[5..6]);
    assert_eq!(scan(b"\xff", None, 99), keys[6..]);
    assert!(scan(b"a", Some(b"c"), 99).is_empty() && scan(b"", None, 0).is_empty());
    assert!(scan(&[b'a'; 100_000], None, 99).is_empty());
}

#[tokio::test]
async fn oversized_writes_are_refused_whole_and_the_largest_replicates() {
    let (_cluster, leadership) = Cluster::of_three().await;
    let mut batch = put("innocent", "bystander");
    batch.put(&[b'k'; MAX_KEY + 1], b"");
    assert!(matches!(leadership.write(batch).await, Err(Error::TooLarge(_))));
    assert!(matches!(leadership.write(put("big", vec![b'v'; MAX_BATCH])).await, Err(Error::TooLarge(_))));
    assert_eq!(get(&leadership, "innocent"), None);

    leadership.write(put("big", vec![b'v'; MAX_BATCH - 12])).await.unwrap();
    assert_eq!(get(&leadership, "big").unwrap().len(), MAX_BATCH - 12);
}

#[tokio::test]
async fn a_node_with_no_keepers_has_an_endless_lease_until_it_shuts_down() {
    let cluster = Cluster::new(&[]);
    cluster.open(0, grano_ledger::Config::new(crate::cluster::member(0))).unwrap();
    let (sender, leases) = std::sync::mpsc::channel();
    cluster.leadership(0).await.on_lease(move |lease| sender.send(lease).unwrap());
    assert!(matches!(cluster.ledger(0).drain().await, Err(Error::Unavailable(_))));
    cluster.stop(0).await;
    assert!(matches!(leases.iter().collect::<Vec<_>>()[..], [Lease::Until(u64::MAX), Lease::Ended(_)]));
}
