use std::{collections::BTreeMap, io, ops::Bound};

use parking_lot::RwLock;

use super::{Done, Put, Read, Store, Until, Visit};

/// The store of a node with no data folder.
#[derive(Default)]
pub(crate) struct MemoryStore(RwLock<BTreeMap<Vec<u8>, Vec<u8>>>);

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.0.read().clone()))
    }
}

impl MemoryStore {
    pub(crate) fn apply(&self, puts: Vec<Put>) {
        let mut map = self.0.write();
        for (key, value) in puts {
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
    }
}

impl Read for MemoryStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.read().get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        for (key, value) in self.0.read().range::<[u8], _>((Bound::Included(from), Bound::Unbounded)) {
            if key.as_slice() >= to || !visit(key, value) {
                break;
            }
        }
        Ok(())
    }
}

impl Store for MemoryStore {
    fn submit(&self, puts: Vec<Put>, _: Until, done: Done) {
        self.apply(puts);
        done(Ok(()));
    }

    fn view(&self) -> io::Result<Box<dyn Read>> {
        Ok(Box::new(self.clone()))
    }

    fn failure(&self) -> Option<String> {
        None
    }
}
