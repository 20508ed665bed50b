//! Notes where a call's arguments have sets and keys, which its bytes do not show.

use std::cell::RefCell;

pub(crate) enum Mark {
    Set,
    /// With its text as it was read.
    Key(String),
}

thread_local! {
    /// By address, while somebody wants them.
    static NOTED: RefCell<Option<Vec<(usize, Mark)>>> = const { RefCell::new(None) };
}

/// For the value that `input` begins with.
pub(crate) fn note(input: &[u8], mark: impl FnOnce() -> Option<Mark>) {
    NOTED.with_borrow_mut(|noted| {
        noted.as_mut().map(|it| it.extend(mark().map(|it| (input.as_ptr().addr(), it))))
    });
}

/// For a list that is read as a `T`. Serde tells a set from a list by nothing but its type.
pub(crate) fn note_list<T>(input: &[u8]) {
    const SETS: [&str; 5] = [
        "alloc::collections::binary_heap::",
        "alloc::collections::btree::set::",
        "std::collections::hash::set::",
        "hashbrown::set::",
        "indexmap::set::",
    ];
    note(input, || SETS.iter().any(|it| std::any::type_name::<T>().starts_with(it)).then_some(Mark::Set));
}

/// Takes those of the message that this thread is about to read.
pub(crate) struct Marks(usize);

impl Marks {
    pub fn take_in(message: &[u8]) -> Self {
        NOTED.set(Some(Vec::new()));
        Self(message.as_ptr().addr())
    }

    /// Each with its place in that message.
    pub fn finish(self) -> impl Iterator<Item = (usize, Mark)> {
        let start = self.0;
        NOTED.take().into_iter().flatten().map(move |(address, mark)| (address.wrapping_sub(start), mark))
    }
}

impl Drop for Marks {
    fn drop(&mut self) {
        NOTED.set(None);
    }
}
