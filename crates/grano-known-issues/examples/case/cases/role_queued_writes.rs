//! Once an editor's role is revoked, none of her writes starts at the document behind it.

use grano::{Fallible, Node, Ref, Reply, Trace};

use crate::stage::{check, home_with, pause, site};

#[derive(Default)]
struct Doc(usize);

#[grano::object]
impl Doc {
    pub fn append(&mut self) {
        self.0 += 1;
    }

    pub fn lines(&self) -> usize {
        self.0
    }

    pub async fn stay_busy(&mut self) {
        pause(5000).await;
    }
}

/// A smaller object in front of the document, as concepts.md gives for less authority.
#[derive(Trace)]
struct Editor(Ref<Doc>);

#[grano::object]
impl Editor {
    pub fn append(&self) -> Reply<()> {
        self.0.append()
    }
}

pub async fn run() -> Fallible<()> {
    let ((_c, carol), (_a, alice)) = (home_with(Node::builder()).await?, site().await?);
    let doc = carol.host(Doc::default());
    let role = carol.host(Editor(doc.clone()));
    let grant = carol.mint_for(&role, "editor").outright().await?;
    let editor = alice.open::<Editor>(grant.ticket()).await?;

    let (began, busy) = (std::time::Instant::now(), doc.stay_busy());
    let writes: Vec<_> = (0..50).map(|_| editor.append()).collect();
    pause(1000).await;
    carol.revoke(grant.id()).await?;
    let was_busy = began.elapsed().as_secs() < 5;

    busy.await?;
    futures_util::future::join_all(writes).await;
    let lines = doc.lines().await?;
    check!(lines == 0 || !was_busy, "{lines} writes started after the revocation had returned");
    Ok(())
}
