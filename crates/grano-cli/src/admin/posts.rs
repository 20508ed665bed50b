//! Posts as `tenant posts` shows them.

use grano::{FailedPost, Peer, Trace, Value, WaitingPost};
use serde::Serialize;

use super::grants::date;
use crate::kinds::Kinds;

/// A post may have 1 MiB of arguments.
const PAGE: usize = 64;

/// Longer arguments are cut, so that a page fits in a reply.
const LONGEST_ARGUMENTS: usize = 4096;

#[derive(grano::Data, Serialize)]
#[data(ignore_serde)]
pub(crate) struct PostRow {
    /// `failed`, `waiting`, or `alarm` for one that waits to be run by its own sender.
    pub state: String,
    pub kind: String,
    pub name: String,
    pub method: String,
    /// As JSON.
    pub arguments: String,
    /// When it failed, or is due.
    pub time: Option<String>,
    pub error: Option<String>,
}

/// The failed posts, and then those that wait.
#[derive(Trace)]
pub(crate) struct PostRows {
    #[trace(skip)]
    pub(super) tenant: Peer,
    #[trace(skip)]
    pub(super) host: std::sync::Arc<super::Host>,
    #[trace(skip)]
    pub(super) last: (Option<FailedPost>, Option<WaitingPost>),
}

#[grano::object]
impl PostRows {
    /// The next page, which is empty at the end.
    pub async fn next(&mut self) -> grano::Result<Vec<PostRow>> {
        let (kinds, (last_failed, last_waiting)) = (&self.host.kinds, &mut self.last);
        let failed = self.tenant.failed_posts(last_failed.as_ref(), PAGE).await?;
        if let Some(last) = failed.last() {
            *last_failed = Some(last.clone());
            return Ok(failed.into_iter().map(|post| PostRow::failed(post, kinds)).collect());
        }
        let waiting = self.tenant.waiting_posts(last_waiting.as_ref(), PAGE).await?;
        *last_waiting = waiting.last().cloned().or(last_waiting.take());
        Ok(waiting.into_iter().map(|post| PostRow::waiting(post, kinds)).collect())
    }
}

impl PostRow {
    fn failed(post: FailedPost, kinds: &Kinds) -> Self {
        Self {
            state: "failed".into(),
            kind: kinds.name_of(&post.sender.type_name),
            name: post.sender.key,
            method: post.method,
            arguments: shown(post.arguments),
            time: Some(date(post.time)),
            error: Some(format!("{:?}: {}", post.error.kind(), post.error.message())),
        }
    }

    fn waiting(post: WaitingPost, kinds: &Kinds) -> Self {
        Self {
            state: if post.is_own { "alarm" } else { "waiting" }.into(),
            kind: kinds.name_of(&post.sender.type_name),
            name: post.sender.key,
            method: post.method,
            arguments: shown(post.arguments),
            time: post.time.map(date),
            error: None,
        }
    }
}

fn shown(arguments: Vec<Value>) -> String {
    let mut text = crate::shell::to_json(&arguments.into());
    if text.len() > LONGEST_ARGUMENTS {
        text.replace_range(text.floor_char_boundary(LONGEST_ARGUMENTS).., "...");
    }
    text
}
