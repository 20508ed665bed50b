//! A neighbour's one-way message that a facet passes on as a much longer call arrives, or else no later one does.

use grano::testing::{Network, give};
use grano::{Bytes, Fallible, Node, Quotas, Ref, Reply};

use crate::stage::{check, is_control, pause};

const PAGES: usize = 40;

struct Book(usize);

#[grano::object]
impl Book {
    pub fn append(&mut self, _page: Bytes) -> usize {
        self.0 += 1;
        self.0
    }

    pub async fn stay_busy(&mut self) {
        pause(2000).await;
    }
}

#[derive(grano::Trace)]
struct Editor(Ref<Book>);

#[grano::object]
impl Editor {
    pub fn append_blank(&self, length: usize) -> Reply<usize> {
        self.0.append(Bytes::from(vec![0; length]))
    }
}

pub async fn run() -> Fallible<()> {
    let (network, quotas) = (Network::new(), Quotas { inbox_bytes: 1 << 20, ..Quotas::default() });
    let node = network.node(Node::builder().quotas(quotas)).await?;
    let (carol, dave, alice) = (node.transient_peer(), node.transient_peer(), node.transient_peer());
    let book = dave.host(Book(0));
    let editor = give(&carol, &carol.host(Editor(give(&dave, &book, &carol).await?)), &alice).await?;
    let busy = book.stay_busy();
    (0..PAGES).try_for_each(|_| editor.oneway().append_blank(if is_control() { 1 } else { 256 << 10 }))?;
    busy.await?;
    pause(1000).await;
    if let Ok(pages) = editor.append_blank(1).await {
        check!(pages == PAGES + 1, "a later call ran as page {pages}, behind {PAGES} accepted messages");
    }
    Ok(())
}
