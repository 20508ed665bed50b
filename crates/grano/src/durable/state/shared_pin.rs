//! What keeps the files and saved references that a [`Rest`](crate::Rest) names.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::Arc;

use super::held::saved_ids;
use crate::data::Reader;
use crate::durable::saved_refs::{Pin, loader};

/// It is compared by its id.
#[derive(Clone)]
pub struct SharedPin(Arc<Pin>);

impl SharedPin {
    /// For a value that `from` has passed over.
    pub fn all_in(from: &Reader<'_>, value: &[u8]) -> Box<[Self]> {
        let Some((term, space)) = loader(from) else { return Box::default() };
        saved_ids(value).into_iter().map(|id| Self(Pin::of(&term, space, id).into())).collect()
    }
}

impl fmt::Debug for SharedPin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pin").finish_non_exhaustive()
    }
}

impl PartialEq for SharedPin {
    fn eq(&self, other: &Self) -> bool {
        self.0.id == other.0.id
    }
}

impl Eq for SharedPin {}

impl PartialOrd for SharedPin {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for SharedPin {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.id.cmp(&other.0.id)
    }
}

impl Hash for SharedPin {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.id.hash(hasher);
    }
}

impl UnwindSafe for SharedPin {}
impl RefUnwindSafe for SharedPin {}
