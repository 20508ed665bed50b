//! The most descendants that one root grant can have at a tenant.
//!
//! They are counted by their records, so those that have ended count until they are swept.

use std::sync::Arc;
use std::time::{Duration, Instant};

use grano_vat::{Error, ErrorKind, Result};

use super::parents::Parents;
use crate::durable::grant_record::GrantRecord;
use crate::durable::group::Tenant;
use crate::durable::records::ObjectName;
use crate::durable::slots::Slots;
use crate::durable::term::LeaderTerm;

/// A root that is full is counted again only after this long for each descendant, which is some ten times what
/// counting takes. So refusals stay cheap.
const REST_FOR_EACH: Duration = Duration::from_micros(10);

/// How many sweeps of memory a count outlasts unused.
const IDLE_SWEEPS: u8 = 60;

pub(in crate::durable) type Root = [u8; 16];

#[derive(Default)]
pub(super) struct Descendants(Slots<Root, Count>);

#[derive(Default)]
struct Count {
    /// No deletion is taken off until the next count.
    at_most: usize,
    counted: Option<Instant>,
    unwritten: Arc<()>,
    idle_sweeps: u8,
}

/// A descendant's place. Keep it until its record is written.
pub(super) struct Place {
    pub root: Root,
    _unwritten: Arc<()>,
}

impl Descendants {
    pub async fn sweep(&self) {
        let keep = |count: &mut Count| {
            count.idle_sweeps = count.idle_sweeps.saturating_add(1);
            count.idle_sweeps < IDLE_SWEEPS || Arc::strong_count(&count.unwritten) > 1
        };
        self.0.sweep(keep).await;
    }
}

impl Tenant {
    /// A place for a new grant of `object` under these parents.
    pub(super) async fn place(
        &self,
        term: &LeaderTerm,
        parents: &Parents,
        object: &ObjectName,
    ) -> Result<Place> {
        let (root, limit) =
            (self.root(term, parents, object)?, self.services().core.config().quotas.descendants);
        let mut count = term.memory(self.space).shares.descendants.0.lock(root).await;
        let rest = REST_FOR_EACH.saturating_mul(count.at_most.try_into().unwrap_or(u32::MAX));
        if count.counted.is_none_or(|counted| count.at_most >= limit && counted.elapsed() >= rest) {
            // First, so that one which is written meanwhile is not missed.
            let unwritten = Arc::strong_count(&count.unwritten) - 1;
            let mut entries = term.scan(self.space.descendants_of(&root));
            let counting = move || entries.try_fold(unwritten, |count, entry| entry.map(|_| count + 1));
            count.at_most = self.services().blocking(counting).await?;
            count.counted = Some(Instant::now());
        }
        count.idle_sweeps = 0;
        if count.at_most >= limit {
            term.cluttered.notify_one();
            let why = format!(
                "this access has {limit} tickets and saved references under it, which is the host's quota of `descendants`"
            );
            return Err(Error::new(ErrorKind::Overloaded, why));
        }
        count.at_most += 1;
        Ok(Place { root, _unwritten: count.unwritten.clone() })
    }

    /// The tenant's own grants come first, since a holder can add any number of other roots to her reference.
    /// With none in this ledger, the object stands for the root.
    fn root(&self, term: &LeaderTerm, parents: &Parents, object: &ObjectName) -> Result<Root> {
        let own = parents.local.iter().find(|parent| parent.host == self.key);
        let Some(parent) = own.or(parents.local.first()) else {
            return Ok(object.digest());
        };
        Ok(term.read::<GrantRecord>(&parent.record())?.and_then(|it| it.root).unwrap_or(parent.id.0))
    }
}
