//! A table whose identifiers are never issued twice, and whose growth never copies more than a page.

use crate::rules::Rule;
use crate::wire::Id;

/// Just under a power of two, which an allocator serves without slack.
const PAGE_BYTES: usize = (128 << 10) - 64;
const NO_SLOT: u32 = u32::MAX;

struct Slot<T> {
    generation: u32,
    /// The owner's counter while the slot is full, and the next free slot while it is empty.
    tally: u32,
    value: Option<T>,
}

pub(crate) struct Slab<T> {
    pages: Vec<Vec<Slot<T>>>,
    slots: u32,
    free: u32,
    len: usize,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab { pages: Vec::new(), slots: 0, free: NO_SLOT, len: 0 }
    }
}

fn id(index: u32, generation: u32) -> Id {
    Id(u64::from(generation) << 32 | u64::from(index))
}

impl<T> Slab<T> {
    const PAGE: usize = PAGE_BYTES / size_of::<Slot<T>>();

    pub fn len(&self) -> usize {
        self.len
    }

    fn slot(&mut self, index: u32) -> Option<&mut Slot<T>> {
        self.pages.get_mut(index as usize / Self::PAGE)?.get_mut(index as usize % Self::PAGE)
    }

    /// Generations start at one, so no identifier is [`Id::ROOT`].
    pub fn insert(&mut self, value: T) -> Id {
        self.len += 1;
        let index = self.free;
        if let Some(slot) = self.slot(index) {
            slot.value = Some(value);
            let (next, generation) = (std::mem::take(&mut slot.tally), slot.generation);
            self.free = next;
            return id(index, generation);
        }
        let index = self.slots;
        self.slots += 1;
        if (index as usize).is_multiple_of(Self::PAGE) {
            // Most links never fill their first page, so it grows as it is needed.
            self.pages.push(Vec::with_capacity(if index == 0 { 0 } else { Self::PAGE }));
        }
        self.pages[index as usize / Self::PAGE].push(Slot { generation: 1, tally: 0, value: Some(value) });
        id(index, 1)
    }

    /// The entry, and a counter that started at zero with it.
    pub fn get(&mut self, id: Id) -> Option<(&mut T, &mut u32)> {
        let slot = self.slot(id.0 as u32).filter(|slot| slot.generation == (id.0 >> 32) as u32)?;
        Some((slot.value.as_mut()?, &mut slot.tally))
    }

    /// Starts to load the slot of `id`.
    pub fn prefetch(&mut self, id: Id) {
        self.slot(id.0 as u32).into_iter().for_each(|slot| crate::prefetch::value(slot));
    }

    pub fn remove(&mut self, id: Id) -> Option<T> {
        let (index, free) = (id.0 as u32, self.free);
        let slot = self.slot(index).filter(|slot| slot.generation == (id.0 >> 32) as u32)?;
        let value = slot.value.take()?;
        // A slot that has run out of generations is never used again.
        if let Some(generation) = slot.generation.checked_add(Rule::FreshIds.holds().into()) {
            (slot.generation, slot.tally) = (generation, free);
            self.free = index;
        }
        self.len -= 1;
        Some(value)
    }

    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.pages.into_iter().flatten().filter_map(|slot| slot.value)
    }

    /// The entries in up to `count` slots from position `from`, and the position to go on from.
    pub fn scan(&self, from: u32, count: u32) -> (impl Iterator<Item = (Id, &T)>, Option<u32>) {
        let end = from.saturating_add(count).min(self.slots);
        let entries = (from..end).filter_map(|index| {
            let slot = &self.pages[index as usize / Self::PAGE][index as usize % Self::PAGE];
            Some((id(index, slot.generation), slot.value.as_ref()?))
        });
        (entries, (end < self.slots).then_some(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_slot_refuses_its_old_identifier() {
        let mut slab = Slab::default();
        let old = slab.insert("old");
        *slab.get(old).unwrap().1 = 7;
        assert_eq!(slab.remove(old), Some("old"));
        let new = slab.insert("new");
        assert_eq!(old.0 as u32, new.0 as u32);
        assert!(slab.get(old).is_none() && slab.remove(old).is_none());
        assert_eq!(slab.get(new), Some((&mut "new", &mut 0)));
    }

    #[test]
    fn a_slot_out_of_generations_is_retired() {
        let mut slab = Slab::default();
        slab.insert(());
        slab.pages[0][0].generation = u32::MAX;
        assert!(slab.remove(id(0, u32::MAX)).is_some());
        assert_eq!(slab.insert(()), id(1, 1));
    }
}
