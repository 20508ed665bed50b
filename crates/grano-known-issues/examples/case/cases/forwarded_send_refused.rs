//! A one-way message that a facet passes on is not lost in silence while later ones run.

use grano::{Fallible, Node, Quotas, Ref, Reply, Trace};

use crate::stage::{check, is_control, offer, pause, site, site_with};

#[derive(Default)]
struct Doc(usize);

#[grano::object]
impl Doc {
    pub fn append(&mut self, _line: String) {
        self.0 += 1;
    }

    pub fn lines(&self) -> usize {
        self.0
    }

    pub async fn stay_busy(&mut self) {
        pause(2000).await;
    }
}

#[derive(Trace)]
struct Editor(Ref<Doc>);

#[grano::object]
impl Editor {
    pub fn append(&self, line: String) -> Reply<()> {
        self.0.append(line)
    }
}

pub async fn run() -> Fallible<()> {
    let mut quotas = Quotas::default();
    if !is_control() {
        quotas.inbox_bytes = 1 << 20;
    }
    let ((node, carol), (_a, alice)) = (site_with(Node::builder().quotas(quotas)).await?, site().await?);
    let dave = node.peer("dave").await?;
    let own = dave.host(Doc::default());
    let doc = grano::testing::give(&dave, &own, &carol).await?;
    let editor = offer(&carol, Editor(doc), &alice).await?;

    let busy = own.stay_busy();
    for _ in 0..40 {
        editor.oneway().append("x".repeat(64 << 10))?;
        pause(10).await;
    }
    busy.await?;
    pause(500).await;
    editor.append(String::new()).await?;
    let lines = own.lines().await?;
    check!(lines == 41, "a later call succeeded, and only {lines} of 41 lines are there");
    Ok(())
}
