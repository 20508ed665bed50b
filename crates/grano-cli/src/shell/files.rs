//! `grano upload` and `grano download`.

use std::io::Write;
use std::path::Path;

use atomic_write_file::AtomicWriteFile;
use futures_util::TryStreamExt;
use grano::{Ref, Stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tokio::io::AsyncSeekExt;

use crate::failure::{Exit, Failure, Outcome};
use crate::output::Output;
use crate::secrets::check_absent;
use crate::stock::Share;

fn bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("a valid template");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}

pub(super) async fn upload(
    share: &Ref<Share>,
    name: String,
    path: &Path,
    trust_end: bool,
    output: Output,
) -> Outcome {
    let mut file = tokio::fs::File::open(path).await.map_err(Failure::io("read", path))?;
    if !trust_end && file.stream_position().await.is_err() {
        let why = "a pipe ends alike whether its writer finished or died. Give a file, or accept that with --trust-end";
        return Err(Failure::new(Exit::Usage, why));
    }
    let bar = bar("Uploading: {bytes} of {total_bytes} at {bytes_per_sec} {wide_bar} {eta}");
    bar.set_length(file.metadata().await?.len());
    let counting = bar.clone();
    let bytes =
        Stream::from_reader_trusting_its_end(file).inspect_ok(move |bytes| counting.inc(bytes.len() as u64));
    let size = share.upload(name, Stream::new(bytes)).await.map(|()| bar.position());
    bar.finish_and_clear();
    output.show(&json!({ "bytes": size? }), |it| format!("Stored {} bytes.", it["bytes"]))
}

pub(super) async fn download(share: &Ref<Share>, name: String, path: &Path, output: Output) -> Outcome {
    check_absent(path)?;
    let unwritable = |error| Failure::io("write", path)(error);
    let mut file = AtomicWriteFile::open(path).map_err(unwritable)?;
    let mut content = share.download(name).await?;
    let bar = bar("Downloading: {bytes} at {bytes_per_sec} ({elapsed})");
    while let Some(bytes) = content.next().await? {
        file.write_all(&bytes).map_err(unwritable)?;
        bar.inc(bytes.len() as u64);
    }
    check_absent(path)?;
    file.commit().map_err(unwritable)?;
    let size = bar.position();
    drop(bar);
    output.show(&json!({ "bytes": size }), |_| format!("Wrote {size} bytes to {}.", path.display()))
}
