//! What only the decoder can learn about a type.
//!
//! A serializer is given each part as a type that may have no size, and the items of a collection by reference. The
//! decoder makes fields and items by value. So what it notes here lets a later serializer see more of them.

use std::any::{TypeId, type_name};
use std::hash::BuildHasher;
use std::mem::{discriminant, needs_drop};

use foldhash::HashMap;
use foldhash::quality::FixedState;

#[derive(Default)]
pub struct Types {
    /// Those that were read with no type, as an untagged enum is. Each function takes a value of its key's type.
    variants: HashMap<TypeId, unsafe fn(*const ()) -> u64>,
    pointers: Vec<TypeId>,
    /// How often each variant of those was read, by its type's name. A set or a map may then have merged two.
    pub read: HashMap<(&'static str, u64), i64>,
    /// The fields that the structs of each name would read.
    pub fields: HashMap<&'static str, Vec<&'static str>>,
}

impl Types {
    pub fn note<T>(&mut self, is_buffered: bool) {
        // A `Cow` comes back owned, and is none the worse.
        if is_buffered && !is_standard::<T>() {
            // SAFETY: `variant` calls each of these only with the type of its key.
            self.variants.insert(typeid::of::<T>(), |value| variant(unsafe { &*value.cast::<T>() }));
            self.variants.insert(typeid::of::<&T>(), |value| variant(unsafe { *value.cast::<&T>() }));
            self.variants.insert(typeid::of::<&&T>(), |value| variant(unsafe { **value.cast::<&&T>() }));
        }
        if looks_like_a_pointer::<T>(size_of::<T>()) && !self.pointers.contains(&typeid::of::<&T>()) {
            self.pointers.push(typeid::of::<&T>());
        }
    }

    pub fn count<T>(&mut self, value: &T) {
        if let Some(variant) = self.variant(value) {
            *self.read.entry((type_name::<T>(), variant)).or_default() += 1;
        }
    }

    #[cfg(feature = "ledger")]
    pub fn is_empty(&self) -> bool {
        self.variants.is_empty() && self.pointers.is_empty()
    }

    /// A hash of which variant this is, if its type may be an untagged enum.
    #[inline]
    pub fn variant<T: ?Sized>(&self, value: &T) -> Option<u64> {
        let variant = self.variants.get(&typeid::of::<T>())?;
        // SAFETY: the function is for a `T`, but for lifetimes, on which no discriminant depends.
        Some(unsafe { variant(std::ptr::from_ref(value).cast()) })
    }

    /// Whether this is laid out as a `Box` or an `Arc` is, and is none of the standard library's types.
    #[cfg(feature = "ledger")]
    #[inline]
    pub fn is_pointer<T: ?Sized>(&self, value: &T) -> bool {
        looks_like_a_pointer::<T>(size_of_val(value)) || self.pointers.contains(&typeid::of::<T>())
    }
}

fn variant<T>(value: &T) -> u64 {
    FixedState::default().hash_one(discriminant(value))
}

#[inline]
fn looks_like_a_pointer<T: ?Sized>(size: usize) -> bool {
    size == size_of::<usize>() && needs_drop::<T>() && !is_standard::<T>()
}

fn is_standard<T: ?Sized>() -> bool {
    ["alloc::", "core::", "std::", "(", "["].iter().any(|it| type_name::<T>().starts_with(it))
}

/// Whether it is a type that holds any value, and so no enum of the program's.
pub fn is_dynamic<T: ?Sized>() -> bool {
    [type_name::<crate::Value>(), "serde_json::value::Value"]
        .contains(&type_name::<T>().trim_start_matches('&'))
}
