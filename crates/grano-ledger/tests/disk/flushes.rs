//! Reads on other threads, while the store seals, flushes and merges under them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    thread,
};

use grano_ledger::{Batch, Leadership};

use crate::cluster::Cluster;

const ROUNDS: u32 = 1200;
const KEYS: u32 = 100;

fn key(prefix: u8, number: u32) -> Vec<u8> {
    [&[prefix][..], &number.to_be_bytes()].concat()
}

fn round_of(value: &[u8]) -> u32 {
    u32::from_be_bytes(*value.first_chunk().unwrap())
}

/// Rewrites every `k`, of which one is a large value. It also adds an `m` that stays, and a `g` that the next removes.
fn batch(round: u32) -> Batch {
    let mut batch = Batch::new();
    for number in 0..KEYS {
        batch.put(&key(b'k', number), &round.to_be_bytes().repeat(if number == 0 { 10_000 } else { 250 }));
    }
    batch.put(&key(b'm', round), b"");
    batch.put(&key(b'g', round), b"");
    batch.delete(&key(b'g', round - 1));
    batch
}

fn check(leadership: &Leadership, confirmed: u32) {
    let get = |prefix, number| leadership.get(&key(prefix, number)).unwrap();
    let earlier = fastrand::u32(1..=confirmed);
    assert!([0, earlier % KEYS].into_iter().all(|number| round_of(&get(b'k', number).unwrap()) >= confirmed));
    assert!([earlier, confirmed].into_iter().all(|round| get(b'm', round).is_some()));
    assert!([earlier, confirmed].into_iter().all(|round| get(b'g', round - 1).is_none()));
    if earlier.is_multiple_of(50) {
        let all = leadership.scan(b"k", None, 1000).unwrap();
        let rounds = Vec::from_iter(all.iter().map(|(_, value)| round_of(value)));
        assert!(
            rounds[0] >= confirmed && rounds == [rounds[0]; KEYS as usize],
            "{rounds:?} after {confirmed}"
        );
    }
}

#[tokio::test]
async fn no_read_is_stale_and_no_scan_sees_half_a_write() {
    let cluster = Cluster::new(&[]);
    cluster.start(0);
    let (leadership, confirmed) = (cluster.leadership(0).await, Arc::new(AtomicU32::new(1)));
    leadership.write(batch(1)).await.unwrap();
    let readers = [(); 2].map(|()| {
        let (leadership, confirmed) = (leadership.clone(), confirmed.clone());
        thread::spawn(move || {
            while let round @ ..ROUNDS = confirmed.load(SeqCst) {
                check(&leadership, round);
            }
        })
    });
    for round in 2..=ROUNDS {
        leadership.write(batch(round)).await.unwrap();
        confirmed.store(round, SeqCst);
    }
    readers.into_iter().for_each(|reader| reader.join().unwrap());

    cluster.stop(0).await;
    cluster.start(0);
    let leadership = cluster.leadership(0).await;
    (1..=ROUNDS).for_each(|_| check(&leadership, ROUNDS));
}
