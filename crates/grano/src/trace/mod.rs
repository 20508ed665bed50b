//! How the cycle collector finds the references that an object holds.

#[doc(hidden)]
pub(crate) mod probe;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};

use grano_vat::Cap;

/// Is shown each reference that a value holds.
pub struct Tracer<'a> {
    visit: &'a mut dyn FnMut(&Cap),
    pub(crate) has_skipped: bool,
}

impl<'a> Tracer<'a> {
    /// One that passes each reference to `visit`.
    pub(crate) fn new(visit: &'a mut dyn FnMut(&Cap)) -> Self {
        Self { visit, has_skipped: false }
    }

    /// Says that the value has a `#[trace(skip)]` field.
    #[doc(hidden)]
    pub fn skip(&mut self) {
        self.has_skipped = true;
    }
}

/// Shows the cycle collector the references that a value owns. Derive it.
///
/// An object is freed when its last reference is dropped. Objects of one peer that only refer to each
/// other are found by a collector, which needs this trait. An object type that may hold references does
/// not compile without it.
///
/// ```
/// use std::collections::HashMap;
///
/// #[derive(grano::Trace)]
/// struct Folder {
///     name: String,
///     parent: Option<grano::Ref<Folder>>,
///     children: HashMap<String, grano::Ref<Folder>>,
///     #[trace(skip)]
///     on_change: Box<dyn Fn() + Send + Sync>,
/// }
///
/// #[grano::object]
/// impl Folder {}
/// ```
///
/// The derive looks into tuples, arrays, `Option`, `Box`, the standard collections, locks, and types
/// that implement `Trace`. It accepts any other field that the compiler can tell holds no reference, and
/// asks for `#[trace(skip)]` on the rest. A reference that the collector is not shown, such as one in an
/// `Arc`, a closure or a channel, keeps its object alive like any reference held from outside.
///
/// An implementation by hand must show only references that the value owns alone, each at most once.
/// Showing a shared one could get a live object collected, which breaks the references to it.
pub trait Trace {
    /// Whether this type can never hold a reference.
    #[doc(hidden)]
    const PLAIN: bool = false;

    /// Whether objects of this type need the collector's attention.
    #[doc(hidden)]
    fn holds_references() -> bool {
        !Self::PLAIN
    }

    /// Passes `tracer` to the `trace` of each reference in this value.
    fn trace(&self, tracer: &mut Tracer<'_>);
}

impl Trace for Cap {
    fn trace(&self, tracer: &mut Tracer<'_>) {
        (tracer.visit)(self);
    }
}

/// A container that owns its items alone.
#[diagnostic::on_unimplemented(message = "grano cannot look into `{Self}`: mark the field `#[trace(skip)]`")]
pub trait Contents {
    /// What it holds.
    type Item: ?Sized;

    /// Visits each item.
    fn each(&self, visit: impl FnMut(&Self::Item));
}

macro_rules! containers {
    ($([$($params:tt)*] $container:ty, |$this:ident| $items:expr;)*) => {$(
        impl<$($params)*> Contents for $container {
            type Item = T;

            fn each(&self, mut visit: impl FnMut(&T)) {
                let $this = self;
                $items.into_iter().for_each(|item| visit(&item));
            }
        }

        impl<$($params)*> Trace for $container where T: Trace {
            const PLAIN: bool = T::PLAIN;

            fn trace(&self, tracer: &mut Tracer<'_>) {
                self.each(|item| item.trace(tracer));
            }
        }
    )*};
}

containers! {
    [T] [T], |items| items;
    [T, const N: usize] [T; N], |items| items;
    [T] Option<T>, |item| item;
    [T: ?Sized] Box<T>, |item| [&**item];
    [T] Vec<T>, |items| items;
    [T] VecDeque<T>, |items| items;
    [T] LinkedList<T>, |items| items;
    [T] BinaryHeap<T>, |items| items;
    [T] BTreeSet<T>, |items| items;
    [T, S] HashSet<T, S>, |items| items;
    [T] std::sync::OnceLock<T>, |cell| cell.get();
    // A lock that is taken hides its contents, which only keeps them alive.
    [T: ?Sized] std::sync::Mutex<T>, |lock| despite_poison(lock.try_lock());
    [T: ?Sized] std::sync::RwLock<T>, |lock| despite_poison(lock.try_read());
    [T: ?Sized] parking_lot::Mutex<T>, |lock| lock.try_lock();
    [T: ?Sized] parking_lot::RwLock<T>, |lock| lock.try_read();
    [T: ?Sized] tokio::sync::Mutex<T>, |lock| lock.try_lock();
    [T: ?Sized] tokio::sync::RwLock<T>, |lock| lock.try_read();
}

fn despite_poison<G>(attempt: std::sync::TryLockResult<G>) -> Option<G> {
    match attempt {
        Ok(guard) => Some(guard),
        Err(std::sync::TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
        Err(std::sync::TryLockError::WouldBlock) => None,
    }
}

/// A map that owns its entries alone. Another crate's map of the same name may share them with its clones,
/// and showing those could get a live object collected.
#[diagnostic::on_unimplemented(message = "grano cannot look into `{Self}`: mark the field `#[trace(skip)]`")]
pub trait Entries {
    /// Its keys.
    type Key;
    /// Its values.
    type Value;

    /// Visits each entry.
    fn each(&self, visit: impl FnMut(&Self::Key, &Self::Value));
}

macro_rules! maps {
    ($([$($params:tt)*] $map:ty;)*) => {$(
        impl<K, V, $($params)*> Entries for $map {
            type Key = K;
            type Value = V;

            fn each(&self, mut visit: impl FnMut(&K, &V)) {
                self.iter().for_each(|(key, value)| visit(key, value));
            }
        }

        impl<K: Trace, V: Trace, $($params)*> Trace for $map {
            const PLAIN: bool = K::PLAIN && V::PLAIN;

            fn trace(&self, tracer: &mut Tracer<'_>) {
                for (key, value) in self {
                    key.trace(tracer);
                    value.trace(tracer);
                }
            }
        }
    )*};
}

maps! {
    [] BTreeMap<K, V>;
    [S] HashMap<K, V, S>;
}

// These let a generic object, whose parameters must implement `Trace`, hold plain data.
macro_rules! plain {
    ($($ty:ty),*) => {$(
        impl Trace for $ty {
            const PLAIN: bool = true;

            fn trace(&self, _: &mut Tracer<'_>) {}
        }
    )*};
}

plain!((), bool, char, f32, f64, String, bytes::Bytes, crate::CallKey, crate::Identity);
plain!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize);
