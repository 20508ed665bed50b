//! Small requests cannot make a host hold many large values at once.

use std::time::Duration;

use grano::testing::Network;
use grano::{Bytes, Node, Peer, Ref, Reply, Result};
use tokio::time::sleep;

use crate::heap::{self, TURN};
use crate::support::{case, offer, secs, site};

struct Doc(Bytes);

#[grano::object]
impl Doc {
    pub fn read(&self) -> Bytes {
        self.0.clone()
    }

    pub async fn read_slowly(&self) -> Bytes {
        sleep(Duration::from_millis(10)).await;
        self.0.clone()
    }

    pub fn read_later(&self) -> Reply<Bytes> {
        let text = self.0.clone();
        Reply::later(async move {
            sleep(Duration::from_millis(10)).await;
            Ok(text)
        })
    }

    pub fn read_only(&self) -> Ref<Viewer> {
        Ref::new(Viewer(grano::this()))
    }
}

#[derive(grano::Trace)]
struct Viewer(Ref<Doc>);

#[grano::object]
impl Viewer {
    pub fn read(&self) -> Reply<Bytes> {
        Reply::later(self.0.read())
    }
}

const SIZE: usize = 10_000_000;

/// Half the default budget is for messages. A thousand copies would take 9,500 MiB.
const LIMIT_MIB: isize = 1024;

async fn document(host: &Peer, holder: &Peer) -> Result<Ref<Doc>> {
    offer(host, Doc(vec![7; SIZE].into()), holder).await
}

/// Makes 1,000 reads at once, and drops each answer as it comes. Returns how many were not refused.
async fn read_all(read: impl Fn() -> Reply<Bytes>) -> Result<usize> {
    let (outcomes, mut answers) = tokio::sync::mpsc::unbounded_channel();
    for outcomes in std::iter::repeat_n(outcomes, 1000) {
        read().on_reply(move |answer| _ = outcomes.send(answer.map(|text| text.len())));
    }
    let mut served = 0;
    while let Some(answer) = answers.recv().await {
        match answer {
            Err(error) if error.message().contains("memory budget") => {}
            answer => served += answer? / SIZE,
        }
    }
    Ok(served)
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_takes_no_answers_cannot_make_its_host_keep_them() -> Result<()> {
    let _turn = TURN.lock();
    type Read = fn(&Ref<Doc>, &Ref<Viewer>) -> Reply<Bytes>;
    let ways: [(&str, Read); 5] = [
        ("plain", |doc, _| doc.read()),
        ("async", |doc, _| doc.read_slowly()),
        ("later", |doc, _| doc.read_later()),
        ("through a facet", |_, viewer| viewer.read()),
        ("piped on a facet", |doc, _| doc.read_only().read()),
    ];
    let mut peaks = Vec::new();
    for (way, read) in ways {
        let network = Network::new();
        let (near, far) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
        let doc = document(&far.transient_peer(), &near.transient_peer()).await?;
        let viewer = doc.read_only().await?;
        network.mute(&far, &near);
        let reads = async {
            (0..1000).for_each(|_| drop(read(&doc, &viewer)));
            sleep(secs(3)).await;
            Ok(())
        };
        peaks.push((way, heap::growth(reads).await?.1));
    }
    assert!(peaks.iter().all(|(_, peak)| *peak < LIMIT_MIB), "the heap grew by these MiB: {peaks:?}");
    Ok(())
}

#[tokio::test]
async fn a_thousand_pipelined_reads_of_a_large_document_take_bounded_memory() -> Result<()> {
    let _turn = TURN.lock();
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let doc = document(&carol, &alice).await?;
    let (served, peak) = heap::growth(read_all(|| doc.read())).await?;
    assert!(served == 1000 && peak < 256, "{served} were served, and the heap grew by {peak} MiB");

    let viewer = doc.read_only();
    let (served, peak) = heap::growth(read_all(|| viewer.read())).await?;
    assert!(served == 1000 && peak < 512, "{served} were served, and the heap grew by {peak} MiB");
    assert_eq!(viewer.read().await?.len(), SIZE);
    Ok(())
}

#[test]
fn transient_peers_that_are_dropped_leave_nothing() {
    let _turn = TURN.lock();
    case(async {
        let (node, _peer) = site().await?;
        let (idle, before) = (node.stats().peers, heap::used());
        for _ in 0..50 {
            (0..1000).for_each(|_| drop(node.transient_peer().host(Doc(Bytes::new()))));
            assert!(crate::support::eventually(secs(10), || node.stats().peers == idle).await);
        }
        let kept_mib = (heap::used() - before) >> 20;
        assert!(kept_mib < 4, "{kept_mib} MiB are still held");
        Ok(())
    });
}
