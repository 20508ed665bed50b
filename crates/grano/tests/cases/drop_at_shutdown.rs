//! When `shutdown()` returns, the objects that the program no longer holds have been dropped.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use crate::support::{case, eventually, offer, secs, site};
use grano::{Ref, Trace};

/// Its lines reach the file when it is dropped.
#[derive(Trace)]
struct Log {
    #[trace(skip)]
    file: BufWriter<File>,
    #[trace(skip)]
    closing_takes: Duration,
    parts: Vec<Ref<Part>>,
}

impl Log {
    fn create(path: &Path, closing_takes: Duration) -> Self {
        Self { file: BufWriter::new(File::create(path).unwrap()), closing_takes, parts: Vec::new() }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        std::thread::sleep(self.closing_takes);
    }
}

#[grano::object]
impl Log {
    pub fn append(&mut self, line: &str) {
        self.file.write_all(line.as_bytes()).unwrap()
    }

    /// A part knows its log, and the log its parts.
    pub fn add_part(&mut self) {
        self.parts.push(Ref::new(Part(grano::this())))
    }

    /// Asks a service that does not answer.
    pub async fn upload(&self) {
        tokio::time::sleep(secs(3600)).await
    }

    pub fn ping(&self) {}
}

#[derive(Trace)]
struct Part(Ref<Log>);

#[grano::object]
impl Part {}

fn is_written(path: &Path) -> bool {
    std::fs::read(path).unwrap() == b"a line"
}

async fn assert_written(path: &Path) {
    let at_return = is_written(path);
    let later = eventually(secs(15), || is_written(path)).await;
    assert!(at_return, "the line was not in the file when `shutdown()` returned; within 15 s: {later}");
}

// The others differ from it in one thing each.
#[test]
fn a_plain_object() {
    case(async {
        let ((_a, alice), (c, carol)) = (site().await?, site().await?);
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = offer(&carol, Log::create(file.path(), Duration::ZERO), &alice).await?;
        log.append("a line").await?;

        c.shutdown().await;
        drop((c, carol));
        assert_written(file.path()).await;
        Ok(())
    });
}

// A running node's collector would free these two. A stopped node should not keep them for ever.
#[test]
fn an_object_in_a_cycle() {
    case(async {
        let ((_a, alice), (c, carol)) = (site().await?, site().await?);
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = offer(&carol, Log::create(file.path(), Duration::ZERO), &alice).await?;
        log.append("a line").await?;
        log.add_part().await?;

        c.shutdown().await;
        drop((c, carol));
        assert_written(file.path()).await;
        Ok(())
    });
}

// The method can never go on, since its node has stopped.
#[test]
fn an_object_whose_method_is_waiting() {
    case(async {
        let ((_a, alice), (c, carol)) = (site().await?, site().await?);
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = offer(&carol, Log::create(file.path(), Duration::ZERO), &alice).await?;
        log.append("a line").await?;
        let _upload = log.upload();
        log.ping().await?;

        c.shutdown().await;
        drop((c, carol));
        assert_written(file.path()).await;
        Ok(())
    });
}

// Each takes 30 ms to close, as a sync to a slow disk does. A program exits once `shutdown()` has returned.
#[test]
fn a_hundred_objects_that_take_a_moment_to_close() {
    case(async {
        let ((_a, alice), (c, carol)) = (site().await?, site().await?);
        let folder = tempfile::tempdir().unwrap();
        let paths: Vec<_> = (0..100).map(|number| folder.path().join(number.to_string())).collect();
        let mut logs = Vec::new();
        for path in &paths {
            let log = offer(&carol, Log::create(path, Duration::from_millis(30)), &alice).await?;
            log.append("a line").await?;
            logs.push(log);
        }

        c.shutdown().await;
        let written = paths.iter().filter(|path| is_written(path)).count();
        assert_eq!(written, 100, "files that were written when `shutdown()` returned");
        Ok(())
    });
}
