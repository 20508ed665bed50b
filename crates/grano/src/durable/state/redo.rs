//! Makes a save that is too large for one batch atomic.
//!
//! Its rows are first written to a log. One batch then writes the object's record and seals the log. The rows
//! follow, and last the log is deleted. A load reads a sealed log in place of those rows, and the next save finishes it.

use std::collections::BTreeMap;

use bytes::Bytes;
use grano_ledger::{Batch, MAX_BATCH};
use grano_vat::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName, Space, TableId};

/// The most bytes in one row, or in the state outside tables.
const LARGEST: usize = 8 << 20;

/// Small enough that other objects' saves get their turn in between.
const PIECE: usize = 1 << 20;

/// More than a change takes beside its key and value, in a batch or in the log.
const OVERHEAD: usize = 16;

/// A row's new value, or its removal.
#[derive(Serialize, Deserialize)]
pub struct Change(pub Bytes, pub Option<Bytes>);

impl Change {
    fn size(&self) -> usize {
        OVERHEAD + self.0.len() + self.1.as_ref().map_or(0, Bytes::len)
    }
}

/// Changes that have taken effect but may be only in the log, by their keys in the ledger.
pub type Unwritten = BTreeMap<Bytes, Option<Bytes>>;

/// One object's log. Its pieces are numbered, and the prefix alone is the key of its seal.
pub struct Log {
    pub prefix: Vec<u8>,
}

impl Log {
    /// It lies among the tables, at an id that follows from the object's name.
    pub fn of(space: Space, name: &ObjectName) -> Self {
        let hash = blake3::hash(&space.object(name));
        Self { prefix: space.table(TableId::from_be_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))) }
    }

    /// The batches that make `head` and `rows` take effect together, if written in order and however many fail.
    pub fn batches(&self, mut head: Batch, rows: &[Change]) -> Result<Vec<Batch>> {
        let batches =
            if rows.is_empty() || head.size() + rows.iter().map(Change::size).sum::<usize>() <= LARGEST {
                apply(rows, &mut head);
                Vec::from_iter((!head.is_empty()).then_some(head))
            } else {
                let mut room = PIECE;
                let fits = |_: &Change, next: &Change| {
                    let left = room.checked_sub(next.size());
                    room = left.unwrap_or(PIECE.saturating_sub(next.size()));
                    left.is_some()
                };
                let pieces: Vec<_> = rows.chunk_by(fits).collect();
                let logged = pieces.iter().zip(0..).map(|(piece, number)| {
                    batch(|batch| batch.put(&self.piece(number), &records::to_bytes(piece)))
                });
                head.put(&self.prefix, &records::to_bytes(&(pieces.len() as u32)));
                let applied = pieces.iter().map(|piece| batch(|batch| apply(piece, batch)));
                let cleared = self.clear((0..pieces.len() as u32).map(|number| self.piece(number)));
                logged.chain([head]).chain(applied).chain([cleared]).collect()
            };
        rows.iter().try_for_each(|row| check_size(row.size()))?;
        // Only a save that drops a vast number of tables has such a head.
        batches.iter().map(Batch::size).filter(|size| *size > MAX_BATCH).try_for_each(check_size)?;
        Ok(batches)
    }

    /// Adds empty entries with `head`. If they are many, it returns batches that add them ahead of it, each with a note
    /// by which they are deleted again if `head` never follows.
    pub fn add(&self, keys: &[Vec<u8>], head: &mut Batch) -> Vec<Batch> {
        let put = |keys: &[Vec<u8>], batch: &mut Batch| keys.iter().for_each(|key| batch.put(key, &[]));
        let in_a_piece = PIECE / (OVERHEAD + keys.iter().map(Vec::len).max().unwrap_or(0));
        if keys.len() <= in_a_piece {
            put(keys, head);
            return Vec::new();
        }
        let early = keys.chunks(in_a_piece).zip(0..).map(|(keys, number)| {
            head.delete(&self.note(number));
            batch(|batch| {
                batch.put(&self.note(number), &records::to_bytes(&keys));
                put(keys, batch);
            })
        });
        early.collect()
    }

    /// What a save that was cut short has left: its changes if it took effect, and the writes that finish it. It blocks.
    pub fn read(&self, term: &LeaderTerm) -> Result<(Unwritten, Vec<Batch>)> {
        let sealed: u32 = term.read(&self.prefix)?.unwrap_or(0);
        let (mut pieces, mut unwritten, mut owed) = (Vec::new(), Unwritten::new(), Vec::new());
        // One that was never sealed may have left more pieces than the sealed one has.
        for number in 0.. {
            let Some(piece) = term.read::<Vec<Change>>(&self.piece(number))? else { break };
            if number < sealed {
                owed.push(batch(|batch| apply(&piece, batch)));
                unwritten.extend(piece.into_iter().map(|Change(key, value)| (key, value)));
            }
            pieces.push(self.piece(number));
        }
        owed.extend((!pieces.is_empty()).then(|| self.clear(pieces.into_iter())));
        for number in 0.. {
            let Some(keys) = term.read::<Vec<Vec<u8>>>(&self.note(number))? else { break };
            // The last goes first, so that those which are left can still be found.
            owed.insert(
                0,
                batch(|batch| keys.iter().chain([&self.note(number)]).for_each(|key| batch.delete(key))),
            );
        }
        Ok((unwritten, owed))
    }

    fn note(&self, number: u32) -> Vec<u8> {
        [&self.piece(number)[..], b"n"].concat()
    }

    fn piece(&self, number: u32) -> Vec<u8> {
        [&self.prefix[..], &number.to_be_bytes()].concat()
    }

    fn clear(&self, pieces: impl Iterator<Item = Vec<u8>>) -> Batch {
        batch(|batch| pieces.chain([self.prefix.clone()]).for_each(|key| batch.delete(&key)))
    }
}

pub fn check_size(size: usize) -> Result<()> {
    match size {
        ..=LARGEST => Ok(()),
        _ => Err(Error::new(
            ErrorKind::Invalid,
            format!("{size} bytes in one row, or outside tables, are over the ledger's limit of {LARGEST}"),
        )),
    }
}

/// Deletes `keys` in `head` if that stays small, so that no crash leaves them until the next save. Else they join `rows`.
pub fn delete(keys: Vec<Vec<u8>>, head: &mut Batch, rows: &mut Vec<Change>) {
    let changes = Vec::from_iter(keys.into_iter().map(|key| Change(key.into(), None)));
    if head.size() + changes.iter().map(Change::size).sum::<usize>() <= LARGEST / 2 {
        apply(&changes, head);
    } else {
        rows.extend(changes);
    }
}

fn batch(fill: impl FnOnce(&mut Batch)) -> Batch {
    let mut batch = Batch::new();
    fill(&mut batch);
    batch
}

fn apply(changes: &[Change], batch: &mut Batch) {
    for Change(key, value) in changes {
        match value {
            Some(value) => batch.put(key, value),
            None => batch.delete(key),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::FutureExt;

    use super::super::{Image, Index, References};
    use super::*;
    use crate::durable::leadership::group::Tenant;
    use crate::{Node, Table};

    /// A version, and rows that are filled with it.
    type Sheet = (u8, Table<u8, Bytes>);

    fn fill(sheet: &mut Sheet, rows: u8, version: u8) {
        sheet.0 = version;
        (0..rows).for_each(|row| _ = sheet.1.insert(row, vec![version; 3 << 20].into()));
    }

    fn versions(sheet: &Sheet) -> (u8, Vec<u8>) {
        (sheet.0, sheet.1.values().map(|row| row[0]).collect())
    }

    #[tokio::test]
    async fn many_entries_of_the_index_stay_only_if_their_save_takes_effect() -> Result<()> {
        let node = Node::builder().threads(1).temporary().start().await?;
        let tenant = Tenant::of(&node.peer("carol").await?)?;
        let (term, space) = (tenant.serving().await?, tenant.space);
        let name = ObjectName::new("Sheet", &"k".repeat(1000))?;
        let added = Vec::from_iter((0..9000u128).map(|id| space.use_by(&id.to_be_bytes(), &name)));
        for is_cut in [true, false] {
            let index = Index { added: added.clone(), deleted: Vec::new() };
            let mut batches = Image::empty(space, &name).save_with(&0u8, |_, _| Ok(index))?;
            batches.pop_if(|_| is_cut);
            for batch in batches {
                term.write(batch)?.await?;
            }
            for batch in Log::of(space, &name).read(&term)?.1 {
                term.write(batch)?.await?;
            }
            assert_eq!(term.keys_under(space.uses()).count(), if is_cut { 0 } else { added.len() });
            assert!(!term.has_any(Log::of(space, &name).prefix)?);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_large_save_that_is_cut_short_at_any_write_loads_whole_or_not_at_all() -> Result<()> {
        let node = Node::builder().threads(1).temporary().start().await?;
        let tenant = Tenant::of(&node.peer("carol").await?)?;
        let (term, space) = (tenant.serving().await?, tenant.space);
        let mut outcomes = Vec::new();
        // Three pieces, the seal, three rows and the end of the log.
        for cut in 0..=8 {
            let name = ObjectName::new("Sheet", &cut.to_string())?;
            let write = async |batches: Vec<Batch>, count| {
                for batch in batches.into_iter().take(count) {
                    term.write(batch)?.await?;
                }
                Result::<()>::Ok(())
            };
            let load_in = async |term: Arc<LeaderTerm>| {
                let name = name.clone();
                let loading = move || Image::load::<Sheet>(term, space, &name, References::default());
                tenant.services().blocking(loading).await.map(|loaded| loaded.expect("it was saved"))
            };
            let load = || load_in(term.clone());
            let (mut sheet, mut image) = (Sheet::default(), Image::empty(space, &name));
            for (version, count) in [(1, usize::MAX), (2, cut)] {
                fill(&mut sheet, 3, version);
                write(image.save(&sheet)?, count).await?;
            }
            // Readers get the same while the ledger takes no writes.
            let still =
                term.still(std::future::pending().boxed().shared()).expect("nothing is being written");
            let for_readers = versions(&load_in(still).await?.0);
            let (mut sheet, mut image) = load().await?;
            let version = sheet.0;
            assert_eq!(versions(&sheet), for_readers, "after {cut} writes");
            assert_eq!(versions(&sheet), (version, vec![version; 3]), "after {cut} writes");
            outcomes.push(version);

            // What was left of that save must not come back over a later one.
            fill(&mut sheet, 1, 9);
            write(image.save(&sheet)?, usize::MAX).await?;
            assert_eq!(term.scan(image.log.prefix.clone()).count(), 0);
            assert_eq!(versions(&load().await?.0), (9, vec![9, version, version]));
        }
        assert_eq!(outcomes, [1, 1, 1, 1, 2, 2, 2, 2, 2]);
        Ok(())
    }
}
