//! XOR parity, from which the receiver rebuilds any one lost datagram of a group.

use std::collections::VecDeque;

use crate::datagram::{Plain, Seal};

/// A group's members, and its parity, lie this close to its beginning.
const SPAN: u32 = u32::BITS;
/// Groups that the receiver keeps while their datagrams may still come.
const OPEN_GROUPS: usize = 16;
/// A sum starts with room for the longest datagram of most paths, since growing it costs more than the XOR.
const USUAL_BYTES: usize = 1500;

/// The XOR of some bodies, as if each ended in zeros. The same goes for their seals.
pub struct Group {
    pub first: u32,
    /// Bit n stands for the datagram `first + n`.
    pub members: u32,
    pub sum: Vec<u8>,
    pub seals: Seal,
}

impl Group {
    pub fn new(first: u32) -> Self {
        Self { first, members: 0, sum: Vec::new(), seals: Seal::default() }
    }

    pub fn has_room_for(&self, number: u32) -> bool {
        number - self.first < SPAN
    }

    pub fn add(&mut self, number: u32, body: &[u8]) {
        self.members |= 1 << (number - self.first);
        self.mix(body);
    }

    fn mix(&mut self, bytes: &[u8]) {
        if self.sum.capacity() == 0 {
            self.sum.reserve_exact(bytes.len().max(USUAL_BYTES));
        }
        let (common, rest) = bytes.split_at(bytes.len().min(self.sum.len()));
        self.sum.iter_mut().zip(common).for_each(|(sum, byte)| *sum ^= byte);
        self.sum.extend_from_slice(rest);
    }
}

/// The receiver's side. Each group has the members that have arrived, and all that its parity names once that has.
#[derive(Default)]
pub struct Rebuilder {
    groups: VecDeque<(Group, Option<u32>)>,
    /// No group has begun later. Those whose parity was lost linger, and a new one need not be looked for among them.
    latest: u32,
}

/// A datagram's number, body and seal. It is nonsense if the group's datagrams came from two copies of a process.
pub type Rebuilt = (u32, Vec<u8>, Seal);

impl Rebuilder {
    pub fn member(&mut self, Plain { number, body, seal }: Plain<'_>, back: u8) -> Option<Rebuilt> {
        // One that was refused for want of room may be replayed, and must not cancel itself out.
        let is_new = |group: &Group| group.has_room_for(number) && group.members >> back & 1 == 0;
        let index = self.find(number, back).filter(|&index| is_new(&self.groups[index].0))?;
        self.groups[index].0.add(number, body);
        self.groups[index].0.seals ^= seal;
        self.rebuild(index)
    }

    pub fn parity(
        &mut self,
        number: u32,
        back: u8,
        members: u32,
        seals: Seal,
        sum: &[u8],
    ) -> Option<Rebuilt> {
        let index = self.find(number, back)?;
        self.groups[index].0.mix(sum);
        self.groups[index].0.seals ^= seals;
        self.groups[index].1 = Some(members);
        self.rebuild(index)
    }

    fn find(&mut self, number: u32, back: u8) -> Option<usize> {
        let first = number.checked_sub(back.into())?;
        let known = || self.groups.iter().rposition(|(group, _)| group.first == first);
        (first <= self.latest).then(known).flatten().or_else(|| {
            self.latest = self.latest.max(first);
            self.groups.drain(..(self.groups.len() + 1).saturating_sub(OPEN_GROUPS));
            self.groups.push_back((Group::new(first), None));
            Some(self.groups.len() - 1)
        })
    }

    fn rebuild(&mut self, index: usize) -> Option<Rebuilt> {
        let (group, named) = &self.groups[index];
        let missing = named.map(|named| named ^ group.members).filter(|missing| missing.count_ones() <= 1)?;
        let (Group { first, mut sum, seals, .. }, _) = self.groups.remove(index)?;
        let number = first.checked_add(missing.checked_ilog2()?)?;
        sum.resize(seals.length.into(), 0);
        Some((number, sum, seals))
    }
}
