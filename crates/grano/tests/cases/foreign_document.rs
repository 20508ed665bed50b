//! In a shared folder, another tenant's document behaves as the folder's own documents do.

use std::time::Duration;

use crate::support::{case, secs, site, start};
use grano::{CallOptions, Grant, Node, Peer, Ref, Result, Trace};
use tokio::time::{Instant, sleep};

struct Listener;

#[grano::object]
impl Listener {
    pub fn appended(&self) {}
}

#[derive(Default, Trace)]
struct Doc {
    lines: usize,
    listeners: Vec<Ref<Listener>>,
}

#[grano::object]
impl Doc {
    pub fn append(&mut self) {
        self.lines += 1;
        self.listeners.retain(|listener| listener.oneway().appended().is_ok());
    }

    pub fn lines(&self) -> usize {
        self.lines
    }

    pub fn subscribe(&mut self, listener: Ref<Listener>) {
        self.listeners.push(listener);
    }

    pub fn listeners(&self) -> usize {
        self.listeners.len()
    }

    pub async fn stay_busy(&mut self) {
        sleep(secs(2)).await;
    }
}

#[derive(Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub fn get(&self) -> Ref<Doc> {
        self.0.clone()
    }

    pub async fn contains(&self, doc: Ref<Doc>) -> Result<bool> {
        Ok(Ref::identity(&self.0).await? == Ref::identity(&doc).await?)
    }
}

/// Dave's document is in Carol's folder, which she has shared with Alice. Each has a node.
struct Workspace {
    daves_doc: Ref<Doc>,
    carol: Peer,
    grant: Grant,
    alice: Peer,
    alices_node: Node,
    shared: Ref<Folder>,
    _kept: (Node, Node, Ref<Folder>),
}

async fn workspace() -> Result<Workspace> {
    let (daves_node, carols_node) =
        (start(Node::builder().temporary()).await?, start(Node::builder().temporary()).await?);
    let (dave, carol) = (daves_node.peer("dave").await?, carols_node.peer("carol").await?);
    let (alices_node, alice) = site().await?;
    let daves_doc = dave.host(Doc::default());
    let ticket = dave.mint_for(&daves_doc, "doc").outright().await?.into_ticket();
    let folder = carol.host(Folder(carol.open(&ticket).await?));
    let grant = carol.mint_for(&folder, "folder").outright().await?;
    let shared = alice.open(grant.ticket()).await?;
    Ok(Workspace {
        daves_doc,
        carol,
        grant,
        alice,
        alices_node,
        shared,
        _kept: (daves_node, carols_node, folder),
    })
}

const A_MOMENT: Duration = Duration::from_millis(200);

// Alice's writes wait behind a slow method. None has started when Carol's revocation returns, so none ever does.
#[test]
fn no_write_starts_after_the_revocation() {
    case(async {
        let it = workspace().await?;
        let doc = it.shared.get().await?;
        let busy = it.daves_doc.stay_busy();
        let writes: Vec<_> = (0..1000).map(|_| doc.append()).collect();
        sleep(A_MOMENT).await;
        it.carol.revoke(it.grant.id()).await?;

        busy.await?;
        for write in writes {
            let _ = write.await;
        }
        assert_eq!(it.daves_doc.lines().await?, 0, "writes that started after the revocation had returned");
        Ok(())
    });
}

// One write passes its deadline and another is cancelled, both long before they could start. Neither runs.
#[test]
fn a_late_or_cancelled_write_never_runs() {
    case(async {
        let it = workspace().await?;
        let doc = it.shared.get().await?;
        let busy = it.daves_doc.stay_busy();
        let late = CallOptions::new().timeout(A_MOMENT).apply(|| doc.append());
        let (cancelled, canceller) = CallOptions::new().cancellable(|| doc.append());
        sleep(A_MOMENT).await;
        canceller.cancel();

        let _ = (late.await, cancelled.await, busy.await?);
        assert_eq!(doc.lines().await?, 0, "late or cancelled writes that ran");
        Ok(())
    });
}

// Alice names a document to the folder that gave it to her, as `remove(doc)` or `rename(doc, ..)` would.
#[test]
fn the_folder_knows_the_document_that_it_returned() {
    case(async {
        let it = workspace().await?;
        let doc = it.shared.get().await?;
        assert!(it.shared.contains(&doc).await?);
        Ok(())
    });
}

// Alice subscribes, and her node shuts down. Sends to her listener come to fail, so the document can drop it.
#[test]
fn the_document_notices_that_a_subscriber_has_gone() {
    case(async {
        let it = workspace().await?;
        it.shared.get().subscribe(it.alice.host(Listener)).await?;
        it.alices_node.shutdown().await;

        let deadline = Instant::now() + secs(20);
        while it.daves_doc.listeners().await? > 0 {
            assert!(
                Instant::now() < deadline,
                "sends to the listener still succeed 20 s after its node shut down"
            );
            it.daves_doc.append().await?;
            sleep(A_MOMENT).await;
        }
        Ok(())
    });
}
