//! After a salvage, a file is neither deleted for a lost entry in the index of uses, nor kept for a lost object.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::Result;

use super::CHUNK;
use crate::durable::records::{self, ObjectName, ObjectRecord, Space};
use crate::durable::recovery::salvage::Loss;
use crate::durable::state::{self, SavedId};

impl Loss<'_> {
    pub async fn settle_files(&mut self, space: Space) -> Result<()> {
        if self.touches(&space.uses()) || self.touches(&space.objects()) {
            self.index_uses(space).await?;
        }
        let mut sizes = BTreeMap::<SavedId, u64>::new();
        for key in
            self.touches(&space.files()).then(|| self.term.keys_under(space.chunks())).into_iter().flatten()
        {
            let id = key?[space.chunks().len()..].first_chunk().copied();
            *sizes.entry(id.ok_or_else(|| records::unreadable("a chunk's key"))?).or_default() +=
                CHUNK as u64;
        }
        for (id, size) in sizes {
            if self.term.read_bytes(&space.file(&id))?.is_none() {
                self.batch.put(&space.file(&id), &records::to_bytes(&size));
                self.make_room().await?;
            }
        }
        Ok(())
    }

    async fn index_uses(&mut self, space: Space) -> Result<()> {
        self.erase(space.uses()).await?;
        for record in self.term.scan(space.objects()) {
            let (key, value) = record?;
            if matches!(records::from_bytes(&value)?, ObjectRecord::Saved { state, .. } if !state.bytes.is_empty())
            {
                let name = ObjectName::from_key(&key)?;
                for id in state::saved_refs(Arc::new(self.term.copy()), space, &name)? {
                    self.batch.put(&space.use_by(&id, &name), &[]);
                    self.make_room().await?;
                }
            }
        }
        Ok(())
    }
}
