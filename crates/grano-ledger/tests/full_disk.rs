//! A disk that stops taking writes, made with the file size limit. That limit covers the whole
//! process, so this test has a process of its own.

use std::sync::Arc;

use grano_ledger::{Batch, BoxFuture, Config, Error, Folder, Ledger, Member, Transport};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

struct NoNetwork;

impl Transport for NoNetwork {
    fn call(&self, _: &Member, _: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
        panic!("a node with no keepers calls nobody")
    }
}

#[tokio::test]
async fn a_full_disk_gives_its_cause_and_loses_nothing_acknowledged() {
    let folder = tempfile::tempdir().unwrap();
    let open =
        || Ledger::open(Some(Folder::open(&folder)?), Config::new(Member::default()), Arc::new(NoNetwork));
    let ledger = open().unwrap();
    let leadership = ledger.next_leadership().await.unwrap();

    let _survive_the_signal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let unlimited = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(4 << 20), ..unlimited }).unwrap();
    let mut acknowledged = 0u8;
    let error = loop {
        let mut batch = Batch::new();
        batch.put(&[acknowledged], &[acknowledged; 50_000]);
        match leadership.write(batch).await {
            Ok(()) => acknowledged += 1,
            Err(error) => break error,
        }
    };
    setrlimit(Resource::Fsize, unlimited).unwrap();
    assert!(matches!(&error, Error::Storage(why) if why.contains("File too large")), "{error}");
    assert_eq!(leadership.write(Batch::new()).await, Err(error));
    ledger.shutdown().await;

    let ledger = open().unwrap();
    let leadership = ledger.next_leadership().await.unwrap();
    assert!(acknowledged > 10);
    assert!((0..acknowledged).all(|n| leadership.get(&[n]).unwrap() == Some(vec![n; 50_000])));
    leadership.write(Batch::new()).await.unwrap();
    ledger.shutdown().await;
}
