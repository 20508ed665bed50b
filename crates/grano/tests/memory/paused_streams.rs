//! What a reader makes a host keep, with streams that she does not read.

use grano::testing::give;
use grano::{Bytes, Node, Result, SavedFile, Stream};

use crate::heap::{self, TURN};
use crate::support::{case, site, site_with, start};

const BUDGET: usize = 32 << 20;

#[derive(Default, grano::Trace)]
struct Share(#[trace(skip)] Option<SavedFile>);

#[grano::object]
impl Share {
    pub async fn put(&mut self, bytes: Stream<Bytes>) -> Result<()> {
        self.0 = Some(SavedFile::write(bytes).await?);
        Ok(())
    }

    pub fn get(&self) -> Option<Stream<Bytes>> {
        self.0.as_ref().map(SavedFile::read)
    }

    pub fn numbers(&self) -> Stream<u32> {
        Stream::iter(0..)
    }
}

/// She takes one batch of each, and keeps none of its bytes herself.
#[test]
fn paused_downloads_stay_within_the_budget() {
    let _turn = TURN.lock();
    case(async {
        let node = start(Node::builder().temporary().memory_budget(BUDGET)).await?;
        let (carol, (_a, alice)) = (node.peer("carol").await?, site().await?);
        let share = give(&carol, &carol.host(Share::default()), &alice).await?;
        share.put(Stream::iter([Bytes::from(vec![7; 3 << 20])])).await?;

        let (before, length) =
            (heap::used(), |chunks: Vec<Bytes>| chunks.iter().map(Bytes::len).sum::<usize>());
        let mut sources = Vec::new();
        for _ in 0..150 {
            let source: grano::Ref<Source> = share.clone().cast::<Sources>().get().await?;
            let batch = source.next(0_usize).await?.unwrap_or_default();
            sources.push((batch.len(), length(batch), source));
        }
        let grown = heap::used() - before;
        assert!(grown < BUDGET as isize / 2, "the heap grew by {} MiB", grown >> 20);

        let (mut seen, mut read, first) = sources.swap_remove(0);
        while let Some(chunks) = first.next(seen).await? {
            seen += chunks.len();
            read += length(chunks);
        }
        assert_eq!(read, 3 << 20);
        Ok(())
    });
}

#[test]
fn unread_streams_are_charged_and_refused_at_the_budget() {
    let _turn = TURN.lock();
    case(async {
        let ((_c, carol), (_a, alice)) =
            (site_with(Node::builder().memory_budget(BUDGET)).await?, site().await?);
        let (share, mut streams) = (give(&carol, &carol.host(Share::default()), &alice).await?, Vec::new());
        let error = loop {
            assert!(streams.len() < BUDGET / 4 / 768, "she has got {} streams", streams.len());
            match futures_util::future::try_join_all((0..100).map(|_| share.numbers())).await {
                Ok(more) => streams.extend(more),
                Err(error) => break error,
            }
        };
        assert!(error.message().contains("memory budget"), "{error}");
        Ok(())
    });
}

/// A stream, as another language sees it.
struct Source;

#[grano::object]
impl Source {
    pub fn next(&self, _seen: usize) -> Option<Vec<Bytes>> {
        None
    }
}

struct Sources;

#[grano::object]
impl Sources {
    pub fn get(&self) -> grano::Ref<Source> {
        grano::Ref::new(Source)
    }
}
