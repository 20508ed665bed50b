//! What uses each row: saved objects, by an index that is written with their state, and handles in memory.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};
use grano_vat::dep::Mutex;

use crate::OwnedData;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::posts::Mail;
use crate::durable::records::{ObjectName, Space};
use crate::durable::state::{self, Image, Index, SavedId, Uses};

#[derive(Default)]
pub(super) struct Handles {
    counts: HashMap<SavedId, usize>,
    /// The rows whose last handle has gone since they were looked at.
    pub dropped: HashSet<SavedId>,
}

impl Handles {
    /// Whether a save that uses this row may have been queued since [`Self::dropped`] was taken, or may yet be.
    pub fn may_gain_use(&self, id: &SavedId) -> bool {
        self.counts.contains_key(id) || self.dropped.contains(id)
    }
}

/// Keeps a row from being released.
pub(in crate::durable) struct Pin {
    pub id: SavedId,
    handles: Arc<Mutex<Handles>>,
}

impl Pin {
    pub fn of(term: &LeaderTerm, space: Space, id: SavedId) -> Self {
        Self::new(&term.memory(space).saved_refs.handles, id)
    }

    pub(super) fn new(handles: &Arc<Mutex<Handles>>, id: SavedId) -> Self {
        *handles.lock().counts.entry(id).or_default() += 1;
        Self { id, handles: handles.clone() }
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut handles = self.handles.lock();
        let others = handles.counts.remove(&self.id).expect("it was counted") - 1;
        match others {
            0 => _ = handles.dropped.insert(self.id),
            _ => _ = handles.counts.insert(self.id, others),
        }
    }
}

/// The writes of one save.
pub(in crate::durable) struct Save {
    pub batches: Vec<Batch>,
    /// Keep these until the writes have been queued.
    pub pins: Vec<Pin>,
    pub mail: Mail,
}

pub(in crate::durable) fn no_posts(_: &mut Batch) -> Result<Mail> {
    Ok(Mail::default())
}

/// Like [`Image::save`], with the index of uses and what `post` writes.
pub(in crate::durable) fn save(
    image: &mut Image,
    state: &impl OwnedData,
    term: &LeaderTerm,
    space: Space,
    name: &ObjectName,
    post: impl FnOnce(&mut Batch) -> Result<Mail>,
) -> Result<Save> {
    let (mut pins, mut mail) = (Vec::new(), Mail::default());
    let batches = image.save_with(state, |Uses { gained, lost }, batch| {
        mail = post(batch)?;
        if gained.is_empty() && lost.is_empty() {
            return Ok(Index::default());
        }
        let handles = &term.memory(space).saved_refs.handles;
        for &id in &gained {
            // Fields that are only carried have no handles.
            let has_handle = handles.lock().counts.contains_key(&id);
            pins.push(Pin::new(handles, id));
            if !has_handle && !term.has_any(space.uses_of(&id))? {
                let why = "a `SavedRef` or `SavedFile` in it is another peer's, or is from before the ledger moved: make it again";
                return Err(Error::new(ErrorKind::Invalid, why));
            }
        }
        pins.extend(lost.iter().map(|&id| Pin::new(handles, id)));
        // An entry that goes late only keeps its row for longer. One that came late would let a row in use be released.
        let [added, deleted] = [gained, lost].map(|ids| ids.iter().map(|id| space.use_by(id, name)).collect());
        Ok(Index { added, deleted })
    })?;
    pins.append(&mut mail.pins);
    Ok(Save { batches, pins, mail })
}

/// For an object that is about to be deleted. Drop the result once that is queued, and its rows are looked at.
pub(in crate::durable) async fn note_deletion(
    tenant: &Tenant,
    term: &Arc<LeaderTerm>,
    name: &ObjectName,
) -> Result<Vec<Pin>> {
    let (term, space, name) = (term.clone(), tenant.space, name.clone());
    let reading = move || {
        if !term.has_any(space.saved_refs())? && !term.has_any(space.files())? {
            return Ok(Vec::new());
        }
        // A damaged object can still be deleted. The next term looks at every row.
        let ids = state::saved_refs(term.clone(), space, &name).unwrap_or_default();
        let handles = &term.memory(space).saved_refs.handles;
        Ok(ids.into_iter().map(|id| Pin::new(handles, id)).collect())
    };
    tenant.services().blocking(reading).await
}
