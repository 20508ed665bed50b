//! A call that will never run holds up no other call.

use std::time::{Duration, Instant};

use grano::testing::give;
use grano::{CallOptions, ErrorKind, Node, Ref, Result, Revoker};
use tokio::time::{sleep, timeout};

use crate::support::{case, eventually, secs, site};

const MOMENT: Duration = Duration::from_millis(300);

struct Sheet(u64);

#[grano::object]
impl Sheet {
    /// Streams the sheet to a slow store. Other readers may run meanwhile.
    pub async fn export(&self) {
        sleep(secs(8)).await
    }

    /// Looks something up, and then asks this object for its total.
    pub async fn report(&self) -> Result<u64> {
        sleep(2 * MOMENT).await;
        grano::this::<Sheet>().total().await
    }

    pub async fn rebuild(&mut self) {
        sleep(secs(3600)).await
    }

    pub fn paste(&mut self, _cells: &[u8]) {}

    pub fn total(&self) -> u64 {
        self.0
    }

    pub fn add(&mut self) {
        self.0 += 1
    }
}

struct Scene {
    _nodes: [Node; 3],
    alices: Ref<Sheet>,
    bobs: Ref<Sheet>,
    bobs_revoker: Revoker,
}

async fn scene() -> Result<Scene> {
    let ((a, alice), (b, bob), (c, carol)) = (site().await?, site().await?, site().await?);
    let sheet = carol.host(Sheet(0));
    let (share, bobs_revoker) = sheet.revocable()?;
    let (alices, bobs) = (give(&carol, &sheet, &alice).await?, give(&carol, &share, &bob).await?);
    Ok(Scene { _nodes: [a, b, c], alices, bobs, bobs_revoker })
}

async fn assert_readable(sheet: &Ref<Sheet>) -> Result<()> {
    let asked = Instant::now();
    assert_eq!(sheet.total().await?, 0);
    assert!(asked.elapsed() < secs(2), "the read waited {:.1?} for a write that never ran", asked.elapsed());
    Ok(())
}

// Bob's write has to wait for Alice's export, so he cancels it and is told that it will never run.
// Only readers are left, and they may overlap.
#[test]
fn readers_go_on_once_a_waiting_write_is_cancelled() {
    case(async {
        let Scene { alices, bobs, _nodes, .. } = scene().await?;
        let _export = alices.export();
        alices.total().await?;

        let (write, canceller) = CallOptions::new().cancellable(|| bobs.add());
        sleep(MOMENT).await;
        canceller.cancel();
        assert_eq!(write.await.unwrap_err().kind(), ErrorKind::Cancelled);
        assert_readable(&alices).await
    });
}

// The same, but Carol revokes Bob. Someone who has no access any more should not be in anyone's way.
#[test]
fn readers_go_on_once_the_writer_is_revoked() {
    case(async {
        let Scene { alices, bobs, bobs_revoker, _nodes } = scene().await?;
        let _export = alices.export();
        alices.total().await?;

        let _write = bobs.add();
        sleep(MOMENT).await;
        bobs_revoker.revoke().await;
        assert_readable(&alices).await
    });
}

// `report` works alone. With Bob's write between its two reads, all three wait for each other, as documented.
// Once the write's deadline has passed, nothing is left to wait for.
#[test]
fn an_object_recovers_once_the_write_between_two_reads_has_timed_out() {
    case(async {
        let Scene { alices, bobs, _nodes, .. } = scene().await?;
        let report = alices.report();
        alices.total().await?;

        assert!(CallOptions::new().timeout(secs(1)).apply(|| bobs.add()).await.is_err());
        let answer = timeout(secs(10), report).await;
        assert_eq!(answer.expect("the object was still stuck 10 s after the write had timed out")?, 0);
        Ok(())
    });
}

#[test]
fn readers_go_on_once_a_write_from_the_same_node_is_cancelled() {
    case(async {
        let (_c, carol) = site().await?;
        let sheet = carol.host(Sheet(0));
        let _export = sheet.export();
        let (_write, canceller) = CallOptions::new().cancellable(|| sheet.add());
        sleep(MOMENT).await;
        canceller.cancel();
        assert_readable(&sheet).await
    });
}

#[test]
fn readers_go_on_once_the_writers_node_has_gone() {
    case(async {
        let Scene { alices, bobs, _nodes: [_a, b, _c], .. } = scene().await?;
        let _export = alices.export();
        alices.total().await?;

        let _write = bobs.add();
        sleep(MOMENT).await;
        drop(b);
        assert_readable(&alices).await
    });
}

// A live call is first in the queue, so these are taken from the middle.
#[test]
fn calls_that_time_out_at_a_busy_object_give_back_their_room() {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let sheet = give(&carol, &carol.host(Sheet(0)), &alice).await?;
        let (_rebuild, _first) = (sheet.rebuild(), sheet.total());
        let (options, cells) = (CallOptions::new().timeout(MOMENT), [7; 1000]);
        for call in options.apply(|| (0..1000).map(|_| sheet.paste(cells)).collect::<Vec<_>>()) {
            assert!(call.await.is_err());
        }
        assert!(eventually(secs(10), || carol.stats().inbox_messages == 1).await);
        Ok(())
    });
}
