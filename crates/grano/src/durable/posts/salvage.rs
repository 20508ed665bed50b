//! After a salvage: rebuilds a tenant's counts and indexes from the letters and alarms that are left.

use std::collections::HashMap;

use grano_vat::Result;

use super::rows::{self, Alarm, AlarmId, Alarms, Keys, Letter, Stream};
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::recovery::salvage::Loss;

/// The kinds of [rows] and of [receipts](super::keyed) that nothing else repeats.
const ORIGINALS: [&[u8]; 5] = [b"a", b"f", b"k", b"v", b"w"];

/// Those that follow from the alarms.
const ABOUT_ALARMS: [&[u8]; 3] = [b"b", b"t", b"y"];

impl Loss<'_> {
    pub(in crate::durable) fn touches_posts(&self, space: Space) -> bool {
        ORIGINALS.iter().any(|kind| self.touches(&[space.all(), kind].concat()))
    }

    pub(in crate::durable) async fn settle_posts(&mut self, space: Space) -> Result<()> {
        if self.touches(space.all()) {
            self.settle_letters(space).await?;
            self.settle_alarms(space).await?;
            self.settle_keys(space).await?;
        }
        Ok(())
    }

    /// A stream that began again at position 0 would write over the letters that wait.
    async fn settle_letters(&mut self, space: Space) -> Result<()> {
        for row in self.term.scan(rows::letters(space)) {
            let (key, letter) = row?;
            let (to, position) =
                key.first_chunk().zip(key.last_chunk()).ok_or_else(|| records::unreadable("a post's key"))?;
            let Letter { sender, stream: id, run, number, stamp, .. } = records::from_bytes(&letter)?;
            let (key, position) = (Keys::of(space, &sender).stream(to), u64::from_be_bytes(*position));
            if self.term.read::<Stream>(&key)?.is_none_or(|stream| stream.end <= position) {
                // Any past generation will do, since a new one is about to begin.
                let stream =
                    Stream { id, generation: 0, run, start: position - number, end: position + 1, stamp };
                self.batch.put(&key, &records::to_bytes(&stream));
                self.make_room().await?;
            }
        }
        Ok(())
    }

    async fn settle_alarms(&mut self, space: Space) -> Result<()> {
        for kind in ABOUT_ALARMS {
            self.erase([space.all(), kind].concat()).await?;
        }
        let mut senders = HashMap::new();
        for object in self.term.scan(space.objects()) {
            let name = ObjectName::from_key(&object?.0)?;
            senders.insert(name.digest(), (name, Alarms::default()));
        }
        for row in self.term.scan(rows::alarms(space)) {
            let (key, alarm) = row?;
            let (sender, id) =
                key.split_first_chunk::<16>().ok_or_else(|| records::unreadable("an alarm's key"))?;
            if let Some((sender, counts)) = senders.get_mut(sender) {
                let id = AlarmId::from_key(id)?;
                records::from_bytes::<Alarm>(&alarm)?.put(space, sender, id, &mut self.batch);
                if id.is_counted() {
                    let (waiting, set) = (counts.set - counts.rung + 1, counts.set.max(id.serial as u64 + 1));
                    *counts = Alarms { set, rung: set - waiting };
                    self.batch.put(&Keys::of(space, sender).alarm_counts(), &records::to_bytes(counts));
                }
            } else {
                // A lost object's name is free, and its alarm would ring for the next to take it.
                self.batch.delete(&[rows::alarms(space), key].concat());
            }
            self.make_room().await?;
        }
        Ok(())
    }
}
