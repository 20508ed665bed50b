//! Walking through a tenant's grants, and telling those that can still open from those that cannot.

use std::collections::HashMap;

use grano_vat::Result;

use super::group::Tenant;
use super::kinds::Kind;
use super::records::{self, GrantRecord, ObjectRecord};
use super::term::{LeaderTerm, PAGE};
use super::{GrantId, ledger_error};

/// How many objects and parents a walk remembers.
const REMEMBERED: usize = 1 << 16;

pub(super) struct Listed {
    pub id: GrantId,
    pub record: GrantRecord,
    /// False once it can never open again: it has expired, or lost a parent or its object.
    pub stands: bool,
}

impl Tenant {
    /// The grants whose ids come after `after`, in order.
    pub fn list_grants<'a>(
        &'a self,
        term: &'a LeaderTerm,
        after: Option<GrantId>,
    ) -> impl Iterator<Item = Result<Listed>> {
        let last = after.map(|id| self.space.grant(id));
        let mut walk =
            Walk { tenant: self, term, last, page: Vec::new().into_iter(), is_gone: HashMap::new() };
        std::iter::from_fn(move || walk.next().transpose())
    }
}

struct Walk<'a> {
    tenant: &'a Tenant,
    term: &'a LeaderTerm,
    /// The key that the next page comes after.
    last: Option<Vec<u8>>,
    page: std::vec::IntoIter<(Vec<u8>, Vec<u8>)>,
    /// By key. Many grants name one object, and reading it can mean reading megabytes: its whole
    /// state, and any file that shares its block on the disk.
    is_gone: HashMap<Vec<u8>, bool>,
}

impl Walk<'_> {
    fn next(&mut self) -> Result<Option<Listed>> {
        let prefix = self.tenant.space.grants();
        if self.page.len() == 0 {
            let page = self.term.leadership.scan(&prefix, self.last.as_deref(), PAGE);
            self.page = page.map_err(ledger_error)?.into_iter();
        }
        let Some((key, value)) = self.page.next() else { return Ok(None) };
        let id = self.last.insert(key)[prefix.len()..].try_into();
        let id = GrantId(id.map_err(|_| records::unreadable("a grant's id"))?);
        let record = records::from_bytes(&value)?;
        Ok(Some(Listed { id, stands: self.stands(&record)?, record }))
    }

    fn stands(&mut self, record: &GrantRecord) -> Result<bool> {
        let (term, space) = (self.term, self.tenant.space);
        let has_ended = |key: &[u8]| Ok(term.read::<GrantRecord>(key)?.is_none_or(|it| it.is_expired()));
        for parent in record.parents() {
            if self.remember(space.grant(parent), has_ended)? {
                return Ok(false);
            }
        }
        let is_deleted = |key: &[u8]| Ok(matches!(term.read(key)?, Some(ObjectRecord::Deleted)));
        let deleted = matches!(self.tenant.kind(&record.object), Some(Kind::Saved { .. }))
            && self.remember(space.object(&record.object), is_deleted)?;
        Ok(!deleted && !record.is_expired())
    }

    fn remember(&mut self, key: Vec<u8>, is_gone: impl FnOnce(&[u8]) -> Result<bool>) -> Result<bool> {
        if let Some(&known) = self.is_gone.get(&key) {
            return Ok(known);
        }
        if self.is_gone.len() == REMEMBERED {
            self.is_gone.clear();
        }
        let found = is_gone(&key)?;
        self.is_gone.insert(key, found);
        Ok(found)
    }
}
