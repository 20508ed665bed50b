//! The last resort for a damaged store with no keepers and no backup: a restore from what can still be read.
//!
//! The new store has only the node's own group, marked as a copy. Nothing older shows through where a block was lost.

use std::{collections::BTreeSet, fs, ops::Range, path::Path};

use openraft::LogIdOptionExt;

use crate::{
    Error, MemberId, codec,
    folder::{STORE, sync_parent},
    history::Doubt,
    keys, node,
    raft::{self, Vote},
    store::{
        Fault, FileStore, OnDamage, Put, Store,
        remains::{self, Remnant},
    },
};

/// The prefix of the records that a salvage adds, one for each [range of keys](lost_range) that it could not read.
/// That is a single key, unless the table's list of keys was lost too.
/// Whoever serves the group deletes them, once it has dealt with the loss.
pub const LOST: &[u8] = b"\0lost";

const BATCH_BYTES: usize = 4 << 20;

/// Reads the value of a record under [`LOST`].
pub fn lost_range(value: &[u8]) -> crate::Result<Range<Vec<u8>>> {
    Ok(codec::decode(value)?)
}

/// Salvages the store if its operator has consented, or finishes a salvage that was cut short.
pub(crate) fn if_asked(folder: &Path, me: MemberId) -> Result<(), Fault> {
    let [consent, unfinished, finished] =
        ["salvage", "salvaging", "salvaged"].map(|name| folder.join(STORE).with_added_extension(name));
    if !consent.try_exists()? && !finished.try_exists()? {
        return Ok(());
    }
    if !finished.try_exists()?
        && matches!(FileStore::check(folder), Err(Fault::Damaged(_) | Fault::Refused(_)))
    {
        let _ = fs::remove_dir_all(&unfinished);
        fs::create_dir(&unfinished)?;
        let new = FileStore::open(&unfinished, OnDamage::Fail)?;
        let copied = Rescue { new: &new, puts: Vec::new(), bytes: 0 }.fill(&folder.join(STORE), me);
        new.close();
        copied.inspect_err(|_| drop(fs::remove_dir_all(&unfinished)))?;
        fs::rename(&unfinished, &finished).and_then(|()| sync_parent(&finished))?;
    }
    if finished.try_exists()? {
        FileStore::move_in(&finished, folder)?;
        fs::remove_dir_all(&finished)?;
    }
    // Later damage needs consent again.
    if consent.try_exists()? {
        fs::remove_file(&consent)?;
    }
    Ok(sync_parent(&consent)?)
}

struct Rescue<'a> {
    new: &'a dyn Store,
    puts: Vec<Put>,
    bytes: usize,
}

impl Rescue<'_> {
    fn fill(&mut self, old: &Path, me: MemberId) -> Result<(), Fault> {
        let own = [keys::OWNER.to_vec(), keys::vote(me), keys::history(me), keys::machine(me)];
        let (records, log) = (keys::generations(me), keys::entry(me, 0)..keys::entry(me, u64::MAX));
        let is_wanted = |key: &Vec<u8>| own.contains(key) || key.starts_with(&records) || log.contains(key);
        let (mut gaps, mut lost) = (Vec::new(), BTreeSet::new());
        remains::read(old, &mut |remnant| match remnant {
            Remnant::Put((key, value)) if is_wanted(&key) => {
                lost.remove(&key);
                self.put(key, value)
            }
            Remnant::Lost(key) if is_wanted(&key) => {
                lost.insert(key.clone());
                self.put(key, None)
            }
            Remnant::Put(_) | Remnant::Lost(_) => Ok(()),
            Remnant::Gap(gap) => {
                self.erase_if(gap.keys.clone(), |key| gap.may_hide(key)).map(|()| gaps.push(gap.keys))
            }
        })?;
        self.flush()?;
        node::is_owned(self.new, me)?;
        let generation = self.mend_group(me)?;

        let records = keys::records(me, generation);
        gaps.extend(lost.iter().map(|key| key.clone()..keys::after(key)));
        gaps.retain(|gap| gap.start < keys::end_of(&records) && gap.end > records);
        for (number, gap) in (0u32..).zip(&gaps) {
            let inside =
                |key: &[u8], outside: &[u8]| key.strip_prefix(&records[..]).unwrap_or(outside).to_vec();
            let lost = inside(&gap.start, &[])..inside(&gap.end, keys::END);
            self.put([&records, LOST, &number.to_be_bytes()].concat(), Some(codec::encode(&lost)))?;
        }
        tracing::warn!(unreadable_ranges = gaps.len(), "salvaged the ledger into a new store");
        self.flush()
    }

    /// Makes up whichever of Raft's own keys are lost. Returns the generation of the records.
    fn mend_group(&mut self, me: MemberId) -> Result<u64, Fault> {
        let refuse = |why: &str| Fault::Refused(Error::Storage(format!("cannot salvage the ledger: {why}")));
        let (Some(applied), generation) = raft::position(self.new, me)? else {
            return Err(refuse("the record that says how far it had got is lost too; restore a backup"));
        };
        // They would take this copy, with its holes, for a whole one.
        if raft::has_keepers(self.new, me)? {
            return Err(refuse("it has keepers; name them, and empty the folder to copy it from them"));
        }
        let mut end = Some(applied).next_index();
        while self.new.get(&keys::entry(me, end))?.is_some() {
            end += 1;
        }
        self.erase(keys::entry(me, 0)..keys::entry(me, Some(applied).next_index()))?;
        self.erase(keys::entry(me, end)..keys::entry(me, u64::MAX))?;
        self.put(keys::purged(me), Some(codec::encode(&applied)))?;
        self.put(keys::OWNER.to_vec(), Some(codec::encode(&me)))?;
        if self.new.get(&keys::vote(me))?.is_none() {
            self.put(keys::vote(me), Some(codec::encode(&Vote::new(raft::term_of(Some(applied)), me))))?;
        }
        self.puts.push(Doubt::record(me, Some(Doubt::Copied)));
        Ok(generation)
    }

    fn put(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Result<(), Fault> {
        self.bytes += key.len() + value.as_ref().map_or(0, Vec::len);
        self.puts.push((key, value));
        if self.bytes < BATCH_BYTES { Ok(()) } else { self.flush() }
    }

    fn erase(&mut self, range: Range<Vec<u8>>) -> Result<(), Fault> {
        self.erase_if(range, |_| true)
    }

    fn erase_if(&mut self, range: Range<Vec<u8>>, goes: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        self.flush()?;
        let mut outcome = Ok(());
        self.new.view()?.scan(range.start.as_slice().max(keys::FIRST), &range.end, &mut |key, _| {
            if goes(key) {
                outcome = self.put(key.to_vec(), None);
            }
            outcome.is_ok()
        })?;
        outcome
    }

    fn flush(&mut self) -> Result<(), Fault> {
        self.bytes = 0;
        self.new.write_blocking(std::mem::take(&mut self.puts)).map_err(Fault::Io)
    }
}
