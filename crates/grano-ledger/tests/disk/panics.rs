//! A group that has died is reported, so that its node can exit.

use std::sync::Arc;

use grano_ledger::{BoxFuture, Config, Folder, Ledger, Member, Transport};

use crate::cluster::{eventually, member};

struct Fatal;

impl Transport for Fatal {
    fn call(&self, _: &Member, _: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
        panic!("as the test asked");
    }
}

#[tokio::test]
async fn a_panic_in_a_group_fails_the_ledger() {
    let root = tempfile::tempdir().unwrap();
    let config = Config { keepers: vec![member(1), member(2)], ..Config::new(member(0)) };
    let ledger = Ledger::open(Some(Folder::open(root.path()).unwrap()), config, Arc::new(Fatal)).unwrap();
    assert!(eventually(ledger.failed()).await.to_string().contains("panicked"));
    ledger.shutdown().await;
}
