use grano::{Error, Ref, Reply, Result, Trace, UntilRestart};

use super::{Document, Share};

/// Works on the documents and shares that it is handed, and can reach nothing else.
#[derive(Default, grano::Data, Trace)]
pub struct Bot {
    kept: UntilRestart<Option<Ref<Document>>>,
}

/// Works on the documents and shares that it is handed, and can reach nothing else.
#[grano::object]
impl Bot {
    /// Reads a document, appends a count of its lines and words, and returns that line.
    pub fn review(&self, document: Ref<Document>) -> Reply<String> {
        Reply::later(async move {
            let text = document.read().await?;
            let verdict = format!(
                "Reviewed: lines {}, words {}.",
                text.lines().count(),
                text.split_whitespace().count()
            );
            // Nothing charges for it, and the document's host decides how long the wait is.
            drop(text);
            document.append(&verdict).await?;
            Ok(verdict)
        })
    }

    /// Copies a document or a reader into a share or a folder, and returns the number of bytes.
    pub fn archive(&self, document: Ref<Document>, share: Ref<Share>, path: String) -> Reply<u64> {
        Reply::later(async move {
            let (saving, bytes) =
                document.read().await.map(|text| (share.put(path, text.as_bytes()), text.len()))?;
            saving.await?;
            Ok(bytes as u64)
        })
    }

    /// Holds on to a document, in place of any held before. With none, lets go.
    pub fn keep(&mut self, document: Option<Ref<Document>>) {
        self.kept.0 = document.as_ref().map(Ref::while_shared);
    }

    /// Reviews the document that it holds.
    pub fn review_kept(&self) -> Result<Reply<String>> {
        Ok(self.review(self.kept.0.clone().ok_or_else(|| Error::failed("the bot holds no document"))?))
    }
}
