//! A restore of a tenant that still lives here only finds out whether it would succeed, on a scratch copy.

use std::collections::HashMap;

use grano_vat::Result;

use super::Page;
use crate::durable::records::{ObjectName, Space};
use crate::durable::state;

pub(super) struct Rehearsal {
    original: Space,
    /// Only a migration needs any records.
    migrates: bool,
    /// Where each object keeps an unfinished save, in the backup and in the copy. Objects come before rows.
    logs: HashMap<Vec<u8>, Vec<u8>>,
}

impl Rehearsal {
    pub fn new(original: Space, migrates: bool) -> Self {
        Self { original, migrates, logs: HashMap::new() }
    }

    /// What the copy needs of a page, under its own keys.
    pub fn for_scratch(&mut self, page: Page, scratch: Space) -> Result<Page> {
        let Self { original, migrates, logs } = self;
        let (objects, chunks, table_length) =
            (original.objects(), original.chunks(), original.table(0).len());
        let mut copy = Page::new();
        for (key, value) in page.into_iter().filter(|(key, _)| *migrates && !key.starts_with(&chunks)) {
            let Some(rest) = key.strip_prefix(original.all()) else { continue };
            if let Some(name) = key.strip_prefix(&objects[..]).map(ObjectName::from_key).transpose()? {
                let log = |space| state::prefixes(space, &name, Vec::new());
                logs.extend(log(*original).zip(log(scratch)));
            }
            let in_log = key
                .split_at_checked(table_length)
                .and_then(|(table, row)| Some([&logs.get(table)?[..], row]));
            copy.push((in_log.unwrap_or([scratch.all(), rest]).concat().into(), value));
        }
        Ok(copy)
    }
}
