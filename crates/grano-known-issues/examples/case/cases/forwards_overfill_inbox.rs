//! One caller's forwards wait for a busy target, and do not break the facet for its other callers.

use grano::testing::{Network, give};
use grano::{Bytes, Fallible, Forward, Node, Quotas, Ref, Trace};

use crate::stage::{check, is_control, pause};

struct Doc;

#[grano::object]
impl Doc {
    pub fn append(&self, _page: Bytes) {}

    pub async fn stay_busy(&mut self) {
        pause(5_000).await;
    }
}

#[derive(Trace)]
struct Editor(Ref<Doc>);

#[grano::object]
impl Editor {
    pub fn append(&self, length: usize) -> Forward<()> {
        self.0.forward().append(Bytes::from(vec![0; length]))
    }
}

pub async fn run() -> Fallible<()> {
    let (network, inbox_bytes) = (Network::new(), if is_control() { 16 << 20 } else { 4 << 20 });
    let node = network.node(Node::builder().quotas(Quotas { inbox_bytes, ..Quotas::default() })).await?;
    let (alice, carol, dave) = (network.peer().await, network.peer().await, node.transient_peer());
    let doc = dave.host(Doc);
    let editor = carol.host(Editor(give(&dave, &doc, &carol).await?));
    let (alices, _busy) = (give(&carol, &editor, &alice).await?, doc.stay_busy());

    (0..100).try_for_each(|_| alices.oneway().append(256usize << 10))?;
    pause(30_000).await;
    check!(editor.append(0usize).await.is_ok(), "her forwards broke the facet's reference");
    Ok(())
}
