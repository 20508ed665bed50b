//! A method's call that finds its inbox full holds its own peer's later messages, which the call's target must not pass.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::Network;
use grano::{Bytes, Node, Quotas, Ref, Trace};
use parking_lot::Mutex;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

struct Doc;

#[grano::object]
impl Doc {
    pub fn append(&mut self, _page: Bytes) {}

    pub async fn sign(&mut self, scribe: Ref<Scribe>, number: usize) {
        sleep(SECOND).await;
        scribe.write(number).await.unwrap();
    }
}

#[derive(Trace)]
struct Scribe(Ref<Doc>, #[trace(skip)] Arc<Mutex<Vec<usize>>>);

#[grano::object]
impl Scribe {
    pub fn write(&self, number: usize) {
        self.1.lock().push(number);
        drop(self.0.append(Bytes::from(vec![0; 3 << 20])));
    }

    pub async fn stay_busy(&mut self) {
        sleep(SECOND / 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_s_target_neither_passes_its_giver_nor_waits_for_ever() {
    let (network, written) = (Network::new(), Arc::new(Mutex::new(Vec::new())));
    let quotas = Quotas { inbox_bytes: 4 << 20, ..Quotas::default() };
    let node = network.node(Node::builder().quotas(quotas)).await.unwrap();
    let carol = node.transient_peer();
    let doc = carol.host(Doc);
    let scribe = carol.host(Scribe(doc.clone(), written.clone()));
    scribe.oneway().stay_busy().unwrap();
    (0..6usize).try_for_each(|number| scribe.oneway().write(number)).unwrap();
    doc.oneway().sign(&scribe, 6usize).unwrap();
    sleep(5 * SECOND).await;
    assert_eq!(*written.lock(), Vec::from_iter(0..=6));
}
