//! A one-way message that a facet passes on as a call arrives, or else no later one does.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Data, Node, Peer, Quotas, Ref, Reply, Result, Trace, Unsaved};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const LINES: usize = 40;

#[derive(Clone, Default, Trace)]
struct Doc(#[trace(skip)] Arc<Mutex<Vec<usize>>>);

#[grano::object]
impl Doc {
    pub fn append(&mut self, number: usize, _line: Bytes) {
        self.0.lock().push(number);
    }

    pub fn append_slowly(&self, number: usize) -> Reply<()> {
        self.0.lock().push(number);
        Reply::later(async {
            sleep(SECOND).await;
            Ok(())
        })
    }

    pub async fn stay_busy(&mut self) {
        sleep(2 * SECOND).await;
    }
}

#[derive(Default, Data)]
struct Editor {
    doc: Unsaved<Option<Ref<Doc>>>,
}

#[grano::object]
impl Editor {
    pub fn point_at(&mut self, doc: Ref<Doc>) {
        *self.doc = Some(doc);
    }

    pub fn append(&self, number: usize, line: Bytes) -> Reply<()> {
        Reply::later(self.doc.as_ref().unwrap().append(number, line))
    }

    pub fn append_slowly(&self, number: usize) -> Reply<()> {
        Reply::later(self.doc.as_ref().unwrap().append_slowly(number))
    }

    pub fn append_blank_page(&self, number: usize) -> Reply<()> {
        self.append(number, Bytes::from(vec![0; 256 << 10]))
    }

    pub fn append_blank_page_later(&self, number: usize) -> Reply<()> {
        let doc = self.doc.0.clone().unwrap();
        Reply::later(async move {
            sleep(SECOND / 10).await;
            doc.append(number, Bytes::from(vec![0; 256 << 10])).await
        })
    }
}

#[derive(Trace)]
struct Front(Ref<Editor>);

#[grano::object]
impl Front {
    pub fn append_blank_page(&self, number: usize) -> Reply<()> {
        Reply::later(self.0.append_blank_page(number))
    }
}

async fn editor(carol: &Peer, dave: &Peer, own: &Ref<Doc>) -> Ref<Editor> {
    carol.host(Editor { doc: Unsaved(Some(give(dave, own, carol).await.unwrap())) })
}

async fn node(network: &Network, quotas: Quotas) -> Node {
    network.node(Node::builder().quotas(quotas).temporary().saved::<Editor>()).await.unwrap()
}

fn small_inbox() -> Quotas {
    Quotas { inbox_bytes: 1 << 20, ..Quotas::default() }
}

/// Sends lines until one is refused, and then makes a call. Returns how many arrived.
async fn flood(doc: &Doc, editor: &Ref<Editor>, send: impl Fn(usize) -> Result<()>) -> usize {
    let mut accepted = 0;
    while accepted < LINES && send(accepted).is_ok() {
        accepted += 1;
        sleep(SECOND / 100).await;
    }
    sleep(4 * SECOND).await;
    let last = editor.append(accepted, Bytes::default()).await;
    let lines = doc.0.lock().clone();
    assert!(lines.iter().copied().eq(0..lines.len()), "{lines:?}");
    assert!(last.is_err() || lines.len() == accepted + 1);
    lines.len()
}

async fn flood_busy(doc: &Doc, own: &Ref<Doc>, editor: &Ref<Editor>) -> usize {
    let _busy = own.stay_busy();
    flood(doc, editor, |number| editor.oneway().append(number, Bytes::from(vec![0; 64 << 10]))).await
}

#[tokio::test(start_paused = true)]
async fn a_neighbours_full_inbox_leaves_no_gap_in_what_a_facet_passes_on() {
    for is_far in [true, false] {
        let (network, doc) = (Network::new(), Doc::default());
        let node = node(&network, small_inbox()).await;
        let (carol, dave) = (node.transient_peer(), node.transient_peer());
        let alice = if is_far { network.peer().await } else { node.transient_peer() };
        let own = dave.host(doc.clone());
        let editor = give(&carol, &editor(&carol, &dave, &own).await, &alice).await.unwrap();
        // They keep their room in Carol's inbox, so there is a limit to them.
        assert!((16..20).contains(&flood_busy(&doc, &own, &editor).await));
    }
}

#[tokio::test(start_paused = true)]
async fn another_nodes_full_inbox_leaves_no_gap_in_what_a_facet_passes_on() {
    let (network, doc) = (Network::new(), Doc::default());
    let node = node(&network, small_inbox()).await;
    let (alice, carol, dave) = (network.peer().await, network.peer().await, node.transient_peer());
    let own = dave.host(doc.clone());
    let editor = give(&carol, &editor(&carol, &dave, &own).await, &alice).await.unwrap();
    flood_busy(&doc, &own, &editor).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_facet_passes_on_waits_at_a_full_link() {
    let (network, doc) = (Network::new(), Doc::default());
    let node = node(&network, Quotas { waiting_bytes_per_session: 1 << 20, ..Quotas::default() }).await;
    let (alice, carol, dave) = (network.peer().await, node.transient_peer(), network.peer().await);
    let own = dave.host(doc.clone());
    let editor = give(&carol, &editor(&carol, &dave, &own).await, &alice).await.unwrap();
    let _busy = own.stay_busy();
    let send = |number| editor.oneway().append(number, Bytes::from(vec![0; 400 << 10]));
    assert_eq!(flood(&doc, &editor, send).await, LINES + 1);
}

#[tokio::test(start_paused = true)]
async fn the_quota_of_running_methods_leaves_no_gap_in_what_a_facet_passes_on() {
    for is_far in [true, false] {
        let (network, doc) = (Network::new(), Doc::default());
        let node = node(&network, Quotas { running_methods: 5, ..Quotas::default() }).await;
        let carol = if is_far { network.peer().await } else { node.transient_peer() };
        let dave = node.transient_peer();
        let editor = editor(&carol, &dave, &dave.host(doc.clone())).await;
        flood(&doc, &editor, |number| editor.oneway().append_slowly(number)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_inbox_leaves_no_gap_in_what_a_saved_facet_passes_on() {
    let (network, doc) = (Network::new(), Doc::default());
    let node = node(&network, small_inbox()).await;
    let (alice, carol) = (network.peer().await, node.peer("carol").await.unwrap());
    let dave = node.transient_peer();
    let (own, saved) = (dave.host(doc.clone()), carol.create("editor", Editor::default()).await.unwrap());
    saved.point_at(give(&dave, &own, &carol).await.unwrap()).await.unwrap();
    assert!(flood_busy(&doc, &own, &give(&carol, &saved, &alice).await.unwrap()).await >= 16);
}

#[tokio::test(start_paused = true)]
async fn small_one_way_messages_cannot_make_a_facet_pass_every_limit_with_large_calls() {
    let (network, doc) = (Network::new(), Doc::default());
    let node = node(&network, small_inbox()).await;
    let (carol, dave) = (node.transient_peer(), node.transient_peer());
    let own = dave.host(doc.clone());
    let editor = editor(&carol, &dave, &own).await;
    let busy = own.stay_busy();
    (0..200).try_for_each(|number| editor.oneway().append_blank_page(number)).unwrap();
    sleep(SECOND).await;
    let queued = dave.stats().inbox_messages;
    assert!((3..=5).contains(&queued), "{queued} pages of 256 KiB waited in an inbox of 1 MiB");
    // Carol's own reference cannot break, so the rest have waited.
    busy.await.unwrap();
    sleep(SECOND).await;
    editor.append(200usize, Bytes::default()).await.unwrap();
    assert!(doc.0.lock().iter().copied().eq(0..=200));
}

#[tokio::test(start_paused = true)]
async fn a_sender_hears_that_a_facet_had_no_room_to_enlarge_her_one_way_message() {
    let ways = ["at once", "later", "saved", "behind another"];
    for (way, is_far) in ways.into_iter().flat_map(|way| [(way, true), (way, false)]) {
        let (network, doc) = (Network::new(), Doc::default());
        let node = node(&network, small_inbox()).await;
        let alice = if is_far { network.peer().await } else { node.transient_peer() };
        let (carol, dave) = (node.peer("carol").await.unwrap(), node.transient_peer());
        let own = dave.host(doc.clone());
        let editor = match way {
            "saved" => carol.create("editor", Editor::default()).await.unwrap(),
            _ => carol.host(Editor::default()),
        };
        editor.point_at(give(&dave, &own, &carol).await.unwrap()).await.unwrap();
        let front = give(&carol, &carol.host(Front(editor.clone())), &alice).await.unwrap();
        let editor = give(&carol, &editor, &alice).await.unwrap();
        let _busy = own.stay_busy();
        let send = |number| match way {
            "later" => editor.oneway().append_blank_page_later(number),
            "behind another" => front.oneway().append_blank_page(number),
            _ => editor.oneway().append_blank_page(number),
        };
        // All at once, since one that came to a full inbox would break the session by itself.
        (0..LINES).try_for_each(send).unwrap();
        sleep(4 * SECOND).await;
        let (last, broken) = match way {
            "behind another" => (front.append_blank_page(LINES).await, timeout(SECOND, front.broken()).await),
            _ => (editor.append(LINES, Bytes::default()).await, timeout(SECOND, editor.broken()).await),
        };
        let pages = doc.0.lock().clone();
        assert!(broken.is_ok(), "{way}: a watcher is not told");
        assert!(last.is_err_and(|error| error.is_broken()), "{way}: {pages:?}");
        assert!(
            (3..=5).contains(&pages.len()) && pages.iter().copied().eq(0..pages.len()),
            "{way}: {pages:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_message_passes_an_enlarged_one_that_was_refused_behind_a_facet_on_another_node() {
    let (network, doc) = (Network::new(), Doc::default());
    let node = node(&network, small_inbox()).await;
    let (alice, bob) = (network.peer().await, network.peer().await);
    let (carol, dave) = (node.transient_peer(), node.transient_peer());
    let own = dave.host(doc.clone());
    let editor = give(&carol, &editor(&carol, &dave, &own).await, &bob).await.unwrap();
    let front = give(&bob, &bob.host(Front(editor)), &alice).await.unwrap();
    let _busy = own.stay_busy();
    (0..LINES).try_for_each(|number| front.oneway().append_blank_page(number)).unwrap();
    sleep(4 * SECOND).await;
    let (last, pages) = (front.append_blank_page(LINES).await, doc.0.lock().clone());
    assert!(last.is_err() && pages.iter().copied().eq(0..pages.len()), "{pages:?}");
}

#[tokio::test(start_paused = true)]
async fn a_sender_keeps_her_session_if_the_enlarged_calls_find_room_elsewhere() {
    let (network, doc) = (Network::new(), Doc::default());
    let node = node(&network, small_inbox()).await;
    let (alice, carol, dave) = (network.peer().await, node.transient_peer(), network.peer().await);
    let own = dave.host(doc.clone());
    let editor = give(&carol, &editor(&carol, &dave, &own).await, &alice).await.unwrap();
    let _busy = own.stay_busy();
    (0..LINES).try_for_each(|number| editor.oneway().append_blank_page(number)).unwrap();
    sleep(4 * SECOND).await;
    editor.append(LINES, Bytes::default()).await.unwrap();
    assert!(doc.0.lock().iter().copied().eq(0..=LINES));
}
