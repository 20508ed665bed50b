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

#[cfg(test)]
mod tests {
    use grano_vat::PublicKey;

    use super::*;

    #[test]
    fn an_unfinished_save_is_where_the_copy_of_its_object_looks_for_it() -> Result<()> {
        let name = ObjectName::new("Sheet", "plan")?;
        let page = |space: Space| {
            let rows = state::prefixes(space, &name, vec![7]).map(|prefix| [prefix, vec![1]].concat());
            Page::from_iter([space.object(&name)].into_iter().chain(rows).map(|key| (key.into(), None)))
        };
        let [original, scratch] = [1, 2].map(|byte| Space::of(&PublicKey([byte; 32])));
        assert_eq!(Rehearsal::new(original, true).for_scratch(page(original), scratch)?, page(scratch));
        Ok(())
    }
}
