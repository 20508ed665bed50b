//! A call with no deadline, piped on one that times out, either succeeds or does not run.

use std::time::Duration;

use grano::{CallOptions, ErrorKind, Ref, Trace};
use tokio::time::sleep;

use crate::support::{case, offer, secs, site};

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
        sleep(Duration::from_millis(600)).await;
        self.0.clone()
    }

    pub async fn hang(&self) -> Ref<Folder> {
        sleep(secs(3600)).await;
        grano::this::<Folder>()
    }
}

#[test]
fn its_answer_says_whether_it_ran() {
    case(async {
        let ((_alices, alice), (_carols, carol)) = (site().await?, site().await?);
        let doc = carol.host(Doc(0));
        let folder = offer(&carol, Folder(doc.clone()), &alice).await?;

        let promise = CallOptions::new().timeout(Duration::from_millis(200)).apply(|| folder.get());
        let answer = promise.append().await;
        sleep(secs(1)).await;

        assert_eq!(doc.lines().await?, u32::from(answer.is_ok()), "the caller was told {answer:?}");
        Ok(())
    });
}

#[test]
fn a_chain_of_them_does_not_wait_for_a_method_that_hangs() {
    case(async {
        let ((_alices, alice), (_carols, carol)) = (site().await?, site().await?);
        let folder = offer(&carol, Folder(carol.host(Doc(0))), &alice).await?;

        let promise = CallOptions::new().timeout(Duration::from_millis(200)).apply(|| folder.hang());
        let error = promise.get().append().await.unwrap_err();
        assert!(matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::Cancelled), "{error:?}");
        Ok(())
    });
}
