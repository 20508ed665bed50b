//! What goes back through a share to another object than the one that handed it out is only borrowed.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Error, ErrorKind, Node, Promise, Ref, Reply, Result};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::objects::{Doc, Facet, Folder, works};
use crate::scene::{Scene, eventually};

in_every_scene!(
    a_move_between_folders_fails_at_once,
    so_does_one_that_is_made_before_the_document_is_known,
    so_does_one_through_a_facet,
    a_borrowed_document_works_until_the_call_ends,
    a_borrowed_document_can_be_returned,
    a_document_that_is_kept_lasts_as_long_as_the_share,
    one_that_is_kept_outright_can_be_passed_on_and_still_ends_with_it,
    a_facet_can_return_what_it_borrowed_to_the_folder_that_handed_it_out,
);

#[track_caller]
fn assert_overdue<T: std::fmt::Debug>(outcome: Result<T>) {
    let error: Error = outcome.unwrap_err();
    assert!(error.message().contains("`Ref::while_shared`") && !error.is_broken(), "{error}");
}

/// Alice's subfolder, and the document that she has from the folder above it.
async fn subfolder_and_document(folder: &Ref<Folder>, is_awaited: bool) -> Result<(Ref<Folder>, Ref<Doc>)> {
    let (inner, doc) = (folder.folder("a").await?, folder.get("draft").into_ref());
    Ok((inner, if is_awaited { doc.resolved().await? } else { doc }))
}

async fn a_move_between_folders_fails_at_once(it: &Scene) -> Result<()> {
    for (is_awaited, is_outright) in [(true, false), (true, true), (false, false), (false, true)] {
        let (folder, _share) = it.share().await?;
        let (inner, doc) = subfolder_and_document(&folder, is_awaited).await?;
        inner.put("final", &doc, is_outright).await?;
        let carols = it.folder.folder("a");
        assert_overdue(inner.get("final").read().await);
        assert_overdue(carols.get("final").read().await);
        let (why, has_failed) = carols.end_of("final").await?;
        assert!(why.contains("borrowed") && has_failed, "{why}");
        assert!(works(&doc).await);
    }
    Ok(())
}

async fn so_does_one_that_is_made_before_the_document_is_known(it: &Scene) -> Result<()> {
    let ((folder, _share), (promised, resolver)) = (it.share().await?, Promise::<Doc>::pending());
    let (inner, doc) = subfolder_and_document(&folder, true).await?;
    inner.put("final", promised, false).await?;
    let reads = [inner.get("final").read(), it.folder.folder("a").get("final").read()];
    inner.get("none").await.unwrap_err();
    resolver.resolve(Ok(doc));
    for read in reads {
        assert_overdue(read.await);
    }
    Ok(())
}

async fn so_does_one_through_a_facet(it: &Scene) -> Result<()> {
    let (inner, (folder, _share)) = (it.carol.host(Folder::default()), it.share().await?);
    it.folder.mount("facet", it.carol.host(Facet(inner.clone())).cast::<Folder>(), false).await?;
    let facet = folder.folder("facet").await?.cast::<Facet>();
    facet.put("final", folder.get("draft").await?).await?;
    assert_overdue(inner.get("final").read().await);
    Ok(())
}

async fn a_borrowed_document_works_until_the_call_ends(it: &Scene) -> Result<()> {
    let mut expected = Vec::new();
    for is_awaited in [false, true] {
        let (folder, _share) = it.share().await?;
        let (inner, doc) = subfolder_and_document(&folder, is_awaited).await?;
        inner.stamp(&doc).await?;
        inner.stamp_later(&doc).await?;
        inner.stamp_at_once(&doc).await?;
        expected.extend(["first", "second", "third", "later", "at once"]);
        expected.sort_unstable();
        eventually("every line arrived", async || {
            let mut lines = it.doc.read().await?;
            lines.sort_unstable();
            Ok(lines == expected)
        })
        .await;
    }
    Ok(())
}

async fn a_borrowed_document_can_be_returned(it: &Scene) -> Result<()> {
    for is_awaited in [false, true] {
        let (folder, share) = it.share().await?;
        let (inner, doc) = subfolder_and_document(&folder, is_awaited).await?;
        let echoed = inner.echo(doc).await?;
        assert!(works(&echoed).await);
        folder.put("final", &echoed, false).await?;
        share.revoke().await;
        assert!(!works(&echoed).await && works(&it.folder.get("final")).await, "{is_awaited}");
    }
    Ok(())
}

async fn a_document_that_is_kept_lasts_as_long_as_the_share(it: &Scene) -> Result<()> {
    for (is_awaited, is_outright) in [(true, false), (true, true), (false, false), (false, true)] {
        let (folder, share) = it.share().await?;
        let (inner, doc) = subfolder_and_document(&folder, is_awaited).await?;
        inner.keep("final", doc, is_outright).await?;
        let carols = it.folder.folder("a").get("final").await?;
        assert!(works(&carols).await && works(&inner.get("final")).await);
        share.revoke().await;
        assert_eq!(carols.read().await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    Ok(())
}

async fn one_that_is_kept_outright_can_be_passed_on_and_still_ends_with_it(it: &Scene) -> Result<()> {
    let bob = it.network.peer().await;
    let bobs = bob.host(Folder::default());
    it.folder.folder("a").mount("bob", give(&bob, &bobs, &it.carol).await?, false).await?;
    for is_awaited in [false, true] {
        let (folder, share) = it.share().await?;
        let (inner, doc) = subfolder_and_document(&folder, is_awaited).await?;
        inner.pass_down("bob", doc).await?;
        let passed = bobs.get("passed").await?;
        assert!(works(&passed).await);
        share.revoke().await;
        assert!(!works(&passed).await, "{is_awaited}");
    }
    Ok(())
}

async fn a_facet_can_return_what_it_borrowed_to_the_folder_that_handed_it_out(it: &Scene) -> Result<()> {
    let (folder, share) = it.share().await?;
    let facet = folder.facet().await?;
    facet.put("final", facet.take("draft").await?).await?;
    it.folder.get("final").resolved().await?;
    share.revoke().await;
    assert!(works(&it.folder.get("final")).await);
    Ok(())
}

#[derive(grano::Trace)]
struct Archive(#[trace(skip)] Arc<OnceLock<Ref<Archive>>>);

#[grano::object]
impl Archive {
    pub fn open(&self) -> Ref<Archive> {
        Ref::new(Archive(self.0.clone()))
    }

    pub fn keep(&self, item: Ref<Archive>) {
        self.0.get_or_init(|| item);
    }

    pub async fn keep_later(&self, item: Ref<Archive>) {
        sleep(Duration::from_secs(1)).await;
        self.keep(item);
    }

    pub fn keep_and_answer_later(&self, item: Ref<Archive>) -> Reply<()> {
        self.keep(item);
        Reply::later(async {
            sleep(Duration::from_secs(1)).await;
            Ok(())
        })
    }
}

/// The reply's callback runs on the method's own thread, so nobody can look sooner.
#[tokio::test(start_paused = true)]
async fn a_borrowing_is_over_by_the_time_its_caller_has_the_reply() -> Result<()> {
    for method in 0..3 {
        let (network, kept) = (Network::new(), Arc::new(OnceLock::new()));
        let node = network.node(Node::builder()).await?;
        let (carol, alice) = (node.transient_peer(), node.transient_peer());
        let (share, _revoker) = carol.host(Archive(kept.clone())).revocable()?;
        let share = give(&carol, &share, &alice).await?;
        let (archive, document) = (share.open().await?, share.open().await?);
        let reply = match method {
            0 => archive.keep(document),
            1 => archive.keep_later(document),
            _ => archive.keep_and_answer_later(document),
        };
        let (tell, told) = oneshot::channel();
        reply.on_reply(move |_| _ = tell.send(kept.get().map(Ref::failure)));
        assert_overdue(told.await.unwrap().expect("it was kept").map_or(Ok(method), Err));
    }
    Ok(())
}

#[derive(Default, grano::Data)]
struct Press(u32);

#[grano::object]
impl Press {
    pub fn stamp(&mut self, paper: Ref<Paper>) -> Result<()> {
        self.0 += 1;
        paper.oneway().mark()
    }

    pub async fn stamp_later(this: &grano::This<Self>, paper: Ref<Paper>) -> Result<()> {
        sleep(Duration::from_secs(1)).await;
        this.update(move |press| press.stamp(paper)).await?
    }
}

#[derive(Default)]
struct Paper(u32);

#[grano::object]
impl Paper {
    pub fn mark(&mut self) {
        self.0 += 1;
    }

    pub fn marks(&self) -> u32 {
        self.0
    }
}

#[derive(grano::Trace)]
struct Office(Ref<Press>, Ref<Paper>);

#[grano::object]
impl Office {
    pub fn contents(&self) -> (Ref<Press>, Ref<Paper>) {
        (self.0.clone(), self.1.clone())
    }
}

/// Its messages leave only after its save, when it has long since returned.
#[tokio::test(start_paused = true)]
async fn what_a_saved_method_sends_on_a_borrowed_reference_arrives() -> Result<()> {
    for is_near in [true, false] {
        let network = Network::new();
        let node = network.node(Node::builder().temporary().saved::<Press>()).await?;
        let carol = node.peer("carol").await?;
        let alice = if is_near { node.transient_peer() } else { network.peer().await };
        let office = Office(carol.create("press", Press::default()).await?, carol.host(Paper::default()));
        let (share, _revoker) = carol.host(office).revocable()?;
        let (press, paper) = give(&carol, &share, &alice).await?.contents().await?;
        network.set_sync_time(&node, Duration::from_secs(1));
        press.stamp(&paper).await?;
        press.stamp_later(&paper).await?;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(paper.marks().await?, 2, "{is_near}");
    }
    Ok(())
}
