//! Chooses the keys that sign often enough to be worth a [`KeyTable`].

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use crate::key_table::KeyTable;
use crate::keys::PublicKey;

/// Checks are counted in rounds of this many.
const ROUND: u32 = 4096;
/// A key earns a table with this many checks in a round, which cost several times what the table does.
const TO_EARN: u32 = 128;
/// It keeps its table with this many.
const TO_KEEP: u32 = 32;
/// So the tables take 20 MiB at most.
const MAX_TABLES: usize = 32;

/// Whoever needs it first builds it, without holding up other keys' checks.
type Table = Arc<OnceLock<Option<KeyTable>>>;

#[derive(Default)]
struct Signer {
    checks: u32,
    table: Option<Table>,
}

#[derive(Default)]
struct Signers {
    by_key: BTreeMap<PublicKey, Signer>,
    checks: u32,
    tables: usize,
}

impl Signers {
    fn count(&mut self, key: PublicKey) -> Option<Table> {
        if self.checks == ROUND {
            self.by_key.retain(|_, it| std::mem::take(&mut it.checks) >= TO_KEEP && it.table.is_some());
            (self.checks, self.tables) = (0, self.by_key.len());
        }
        let signer = self.by_key.entry(key).or_default();
        (self.checks, signer.checks) = (self.checks + 1, signer.checks + 1);
        if signer.table.is_none() && signer.checks >= TO_EARN && self.tables < MAX_TABLES {
            (signer.table, self.tables) = (Some(Table::default()), self.tables + 1);
        }
        signer.table.clone()
    }
}

/// Counts a check for `key`, and runs it if the key has a table. The nodes of a process share the tables.
pub(crate) fn with_table<R>(key: PublicKey, check: impl FnOnce(&KeyTable) -> R) -> Option<R> {
    static SIGNERS: Mutex<Signers> = Mutex::new(Signers { by_key: BTreeMap::new(), checks: 0, tables: 0 });
    let table = SIGNERS.lock().unwrap_or_else(PoisonError::into_inner).count(key)?;
    table.get_or_init(|| KeyTable::new(key)).as_ref().map(check)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> PublicKey {
        PublicKey(std::array::from_fn(|i| number.to_le_bytes()[i % 4]))
    }

    #[test]
    fn a_key_has_a_table_only_while_it_signs_often() {
        let mut signers = Signers::default();
        for stranger in 1..3 * ROUND {
            assert!(signers.count(key(stranger)).is_none());
            assert_eq!(signers.count(key(0)).is_some(), stranger >= TO_EARN);
        }
        (0..2 * ROUND).for_each(|stranger| _ = signers.count(key(stranger + 1)));
        assert!(signers.count(key(0)).is_none());
        assert!(signers.by_key.len() <= ROUND as usize);
    }

    #[test]
    fn tables_are_bounded_however_keys_take_turns() {
        let mut signers = Signers::default();
        for newest in 0..100 {
            (0..=newest).for_each(|number| (0..TO_KEEP).for_each(|_| _ = signers.count(key(number))));
            (0..2 * TO_EARN).for_each(|_| _ = signers.count(key(newest)));
            assert!(signers.by_key.values().filter(|signer| signer.table.is_some()).count() <= MAX_TABLES);
        }
        assert!(signers.tables > MAX_TABLES / 2);
    }
}
