//! What a type writes. The compiler checks each [`Shape`].

use std::collections::HashSet;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU8, Ordering};

use serde::{Deserialize, Serialize};

use super::Data;

/// A set of the sorts of MessagePack value.
pub type Heads = u16;

pub const NIL: Heads = 1;
pub const BOOL: Heads = 2;
pub const INTEGER: Heads = 4;
pub const FLOAT: Heads = 8;
pub const TEXT: Heads = 16;
pub const BYTES: Heads = 32;
pub const LIST: Heads = 64;
pub const MAP: Heads = 128;
pub const REFERENCE: Heads = 256;
/// Any other extension.
pub const OTHER: Heads = 512;
pub const ANY: Heads = 1023;

/// A shape behind a function, so that a type can hold itself.
pub type Later = fn() -> &'static Shape;

pub struct Shape {
    pub form: &'static str,
    /// The sorts of MessagePack value that it can be.
    pub heads: Heads,
    pub parts: &'static [Part],
    /// Structs whose fields are in its own map.
    pub inline: &'static [&'static Shape],
    pub has_rest: bool,
    pub has_unsaved: bool,
    /// It is in an [`UntilRestart`](crate::UntilRestart).
    pub ends_at_restart: bool,
    /// What those fields hold, inside any standard containers.
    pub unsaved: &'static [Later],
    /// Whether a field that it does not write may hold references.
    pub keeps_references: fn() -> bool,
}

pub struct Part {
    pub name: &'static str,
    pub aliases: &'static [&'static str],
    pub role: Role,
    pub shape: Later,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Required,
    /// A save leaves it out while it is blank, so older code can still load the object.
    Blank,
    /// The program's code fills it in: in a call or a migration, and never in a load.
    Defaulted,
    Variant,
    /// A migration reads and drops it.
    Removed,
    /// It does not come back, which is allowed only in a call.
    Skipped,
}

pub fn of<T: Data + ?Sized>() -> &'static Shape {
    T::SHAPE
}

/// Finds the shape of what an unsaved field holds. Rust prefers the inherent method when its bound holds.
pub struct Held<T: ?Sized>(pub PhantomData<T>);

impl<T: Data + ?Sized> Held<T> {
    pub fn shape(self) -> &'static Shape {
        T::SHAPE
    }
}

pub trait NotData {
    fn shape(&self) -> &'static Shape;
}

impl<T: ?Sized> NotData for Held<T> {
    /// What has nothing to drop owns no share of anything.
    fn shape(&self) -> &'static Shape {
        if std::mem::needs_drop::<T>() { Shape::CHANNEL } else { Shape::OPAQUE }
    }
}

/// `Iterator::any`, for a `const fn`.
macro_rules! any {
    ($item:ident in $items:expr => $holds:expr) => {{
        let mut left = $items;
        loop {
            let [$item, rest @ ..] = left else { break false };
            if $holds {
                break true;
            }
            left = rest;
        }
    }};
}

const fn same(one: &[u8], other: &str) -> bool {
    let (mut one, mut other) = (one, other.as_bytes());
    while let ([a, one_rest @ ..], [b, other_rest @ ..]) = (one, other)
        && *a == *b
    {
        (one, other) = (one_rest, other_rest);
    }
    one.is_empty() && other.is_empty()
}

impl Part {
    pub const fn of<T: Data + ?Sized>(name: &'static str) -> Self {
        Self { name, aliases: &[], role: Role::Required, shape: of::<T> }
    }

    /// Whether every map of its struct has this key.
    pub(super) const fn is_sure(&self) -> bool {
        matches!(self.role, Role::Required) && self.aliases.is_empty()
    }
}

impl Shape {
    pub const OPAQUE: &Self = &Self::new("serde", ANY & !REFERENCE, &[]);

    /// What is not data, and so may share its contents with code outside its object.
    const CHANNEL: &Self = &Self::new("channel", 0, &[]);

    pub const fn new(form: &'static str, heads: Heads, parts: &'static [Part]) -> Self {
        Self {
            form,
            heads,
            parts,
            inline: &[],
            has_rest: false,
            has_unsaved: false,
            ends_at_restart: false,
            unsaved: &[],
            keeps_references: || false,
        }
    }

    pub const fn is(&self, form: &str) -> bool {
        same(self.form.as_bytes(), form)
    }

    /// How many of its fields go by this name.
    pub const fn count(&self, name: &[u8]) -> usize {
        let mut count = 0;
        any!(part in self.parts => {
            count += (same(name, part.name) || any!(alias in part.aliases => same(name, alias))) as usize;
            false
        });
        any!(inner in self.inline => { count += inner.count(name); false });
        count
    }

    pub const fn repeats_a_name_of(&self, whole: &Self) -> bool {
        any!(part in self.parts => whole.count(part.name.as_bytes()) > 1)
            || any!(inner in self.inline => inner.repeats_a_name_of(whole))
    }

    const fn needs_more_than(&self, other: &Self) -> bool {
        any!(part in self.parts => part.is_sure() && other.count(part.name.as_bytes()) == 0)
            || any!(inner in self.inline => inner.needs_more_than(other))
    }

    /// As an untagged variant: whether it could be chosen for something that a later one wrote.
    pub const fn shadows(&self, later: &Self) -> bool {
        self.heads & later.heads != 0
            && !(self.is("struct") && later.is("struct") && self.needs_more_than(later))
    }

    /// Whether it has no parts to look into, and is no reference.
    pub(crate) const fn is_scalar(&self) -> bool {
        self.heads & (LIST | MAP | REFERENCE) == 0
    }

    /// Whether there can be a reference anywhere in it. `known` keeps the answer, and starts at 0.
    #[inline]
    pub fn holds_references(&'static self, known: &AtomicU8) -> bool {
        const NO: u8 = 1;
        const MAYBE: u8 = 2;
        if known.load(Ordering::Relaxed) == 0 {
            // A field that is not written may be of this very type, and ask again.
            known.store(MAYBE, Ordering::Relaxed);
            let holds = self.finds(|shape| shape.heads & REFERENCE != 0 || (shape.keeps_references)());
            known.store(if holds { MAYBE } else { NO }, Ordering::Relaxed);
        }
        known.load(Ordering::Relaxed) != NO
    }

    /// Whether there can be a reference in it, or it is of a type parameter that says nothing.
    pub fn may_hold_references(&'static self) -> bool {
        self.is(Self::CHANNEL.form) || self.holds_references(&AtomicU8::new(0))
    }

    /// The same for an argument, which may also bring a reference as a ticket.
    pub fn may_bring_references(&'static self) -> bool {
        self.may_hold_references() || self.finds(|shape| shape.is("ticket"))
    }

    /// Whether an unsaved field at any depth may hold a channel, a shared lock or the like.
    #[cfg(feature = "ledger")]
    pub(crate) fn may_hold_channel(&'static self) -> bool {
        self.search(|shape| shape.is(Self::CHANNEL.form), |shape| shape.unsaved)
    }

    /// Whether it writes such a shape at any depth.
    pub(crate) fn finds(&'static self, is_wanted: fn(&Self) -> bool) -> bool {
        self.search(is_wanted, |_| &[])
    }

    #[cold]
    fn search(&'static self, is_wanted: fn(&Self) -> bool, more: fn(&Self) -> &[Later]) -> bool {
        let (mut left, mut seen) = (vec![self], HashSet::new());
        while let Some(shape) = left.pop() {
            if is_wanted(shape) {
                return true;
            }
            let inner = shape.parts.iter().map(|part| (part.shape)()).chain(shape.inline.iter().copied());
            let inner = inner.chain(more(shape).iter().map(|shape| shape()));
            left.extend(inner.filter(|&inner| seen.insert(std::ptr::from_ref(inner))));
        }
        false
    }
}
