//! A call with no deadline, piped on one that times out, either succeeds or does not run.

use std::time::Duration;

use grano::{CallOptions, Fallible, Ref, Trace};

use crate::stage::{check, offer, pause, site};

struct Doc(u32);

#[grano::object]
impl Doc {
    pub fn append(&mut self) {
        self.0 += 1;
    }

    pub fn lines(&self) -> u32 {
        self.0
    }
}

#[derive(Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub async fn get(&self) -> Ref<Doc> {
        pause(1500).await;
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let doc = carol.host(Doc(0));
    let folder = offer(&carol, Folder(doc.clone()), &alice).await?;

    let promise = CallOptions::new().timeout(Duration::from_millis(500)).apply(|| folder.get());
    let answer = promise.append().await;
    pause(2000).await;
    check!(
        doc.lines().await? == u32::from(answer.is_ok()),
        "the call ran, and its caller was told {answer:?}"
    );
    Ok(())
}
