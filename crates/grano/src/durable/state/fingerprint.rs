//! Hashes of what serde sees of a value, which compare values of any type.
//!
//! They see more than the encoding does: a `u8` differs from a `u64`, and a struct has its name.

use std::any::type_name;
use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use serde::ser::{self, Serialize};

use super::sharing;
use crate::codec::head::EXTENSION;
use crate::codec::types::Types;
use crate::codec::{Fault, Nesting, table};

type Hashed = Result<u64, Fault>;

/// Callers choose the values, so they must not know the seed.
#[inline]
pub fn hash(value: impl Hash) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(value)
}

/// For comparing a value with itself at another time. It also sees which reference is which.
pub fn exact<T: Serialize>(value: &T, nesting: Nesting) -> Hashed {
    Print::new(Of::Same, nesting).start(value)
}

/// For comparing a value with a copy. It ignores the order of lists, as any of them may be a `HashSet`.
pub fn comparable<T: Serialize>(value: &T, nesting: Nesting) -> Hashed {
    Print::new(Of::Copy, nesting).start(value)
}

/// The same, but it refuses a value with a part that can change where no save would notice.
pub fn comparable_and_unshared<T: Serialize>(value: &T, nesting: Nesting) -> Hashed {
    Print { types: Some(&Types::default()), ..Print::new(Of::Original { in_arc: false }, nesting) }
        .start(value)
}

/// A [`comparable`] hash that also sees which variant an untagged enum is, and refuses items that may hide an `Arc`.
pub fn comparable_with<T: Serialize>(types: &Types, value: &T, nesting: Nesting) -> Hashed {
    Print { types: Some(types), ..Print::new(Of::Copy, nesting) }.start(value)
}

#[derive(Clone, Copy, PartialEq)]
enum Of {
    Same,
    Copy,
    Original { in_arc: bool },
}

#[derive(Clone, Copy)]
struct Print<'a> {
    of: Of,
    nesting: Nesting,
    types: Option<&'a Types>,
    /// Where the name goes that this very part gives itself, if that is wanted.
    name: Option<&'a Cell<&'static str>>,
}

impl<'a> Print<'a> {
    fn new(of: Of, nesting: Nesting) -> Self {
        Self { of, nesting, types: None, name: None }
    }

    fn start<T: Serialize>(self, value: &T) -> Hashed {
        let mut caps = Vec::new();
        let print = table::lend(&mut caps, || self.part(self.nesting, value))?;
        Ok(caps.iter().filter(|_| self.of == Of::Same).fold(print, |sum, cap| hash((sum, cap.handle()))))
    }

    #[inline]
    fn part<T: Serialize + ?Sized>(self, nesting: Nesting, value: &T) -> Hashed {
        let of = match self.of {
            Of::Original { in_arc } => Of::Original { in_arc: sharing::check(type_name::<T>(), in_arc)? },
            other => other,
        };
        let name = self.types.filter(|types| types.is_pointer(value)).map(|_| Cell::new(""));
        let print = value.serialize(Print { of, nesting, types: self.types, name: name.as_ref() })?;
        name.map_or(Ok(()), |name| sharing::check_pointer(type_name::<T>(), name.get()))?;
        Ok(self.types.and_then(|types| types.variant(value)).map_or(print, |variant| hash((variant, print))))
    }

    #[inline]
    fn named(self, name: &'static str) -> &'static str {
        self.name.into_iter().for_each(|cell| cell.set(name));
        name
    }

    #[inline]
    fn parts(self, label: impl Hash, is_collection: bool) -> Result<Parts<'a>, Fault> {
        let is_ordered = !is_collection || self.of == Of::Same;
        Ok(Parts { print: self, is_ordered, sum: hash(label), key: 0 })
    }
}

macro_rules! scalars {
    ($($method:ident($ty:ty) $(.$bits:ident())?;)*) => {$(
        #[inline]
        fn $method(self, value: $ty) -> Hashed {
            Ok(hash((stringify!($ty), value$(.$bits())?)))
        }
    )*};
}

impl<'a> ser::Serializer for Print<'a> {
    type Ok = u64;
    type Error = Fault;
    type SerializeSeq = Parts<'a>;
    type SerializeTuple = Parts<'a>;
    type SerializeTupleStruct = Parts<'a>;
    type SerializeTupleVariant = Parts<'a>;
    type SerializeMap = Parts<'a>;
    type SerializeStruct = Parts<'a>;
    type SerializeStructVariant = Parts<'a>;

    scalars! {
        serialize_bool(bool);
        serialize_u8(u8);
        serialize_u16(u16);
        serialize_u32(u32);
        serialize_u64(u64);
        serialize_u128(u128);
        serialize_i8(i8);
        serialize_i16(i16);
        serialize_i32(i32);
        serialize_i64(i64);
        serialize_i128(i128);
        serialize_f32(f32).to_bits();
        serialize_f64(f64).to_bits();
        serialize_char(char);
        serialize_str(&str);
        serialize_bytes(&[u8]);
    }

    fn serialize_none(self) -> Hashed {
        Ok(hash("none"))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Hashed {
        Ok(hash(("some", self.part(self.nesting.wrapped()?, value)?)))
    }

    fn serialize_unit(self) -> Hashed {
        Ok(hash("unit"))
    }

    fn serialize_unit_struct(self, name: &'static str) -> Hashed {
        Ok(hash(self.named(name)))
    }

    fn serialize_unit_variant(self, name: &'static str, _: u32, variant: &'static str) -> Hashed {
        Ok(hash((self.named(name), variant)))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Hashed {
        if self.named(name) != EXTENSION {
            return Ok(hash((name, self.part(self.nesting.wrapped()?, value)?)));
        }
        // A reference is written as its number among the others, which a copy may have in another order.
        let parts = self.part(Nesting::up_to(1), value)?;
        Ok(hash((name, (!table::is_reference::<T>()).then_some(parts))))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> Hashed {
        Ok(hash((self.named(name), variant, self.part(self.nesting.within(false)?, value)?)))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Parts<'a>, Fault> {
        self.parts("list", true)
    }

    fn serialize_tuple(self, _: usize) -> Result<Parts<'a>, Fault> {
        self.parts("tuple", false)
    }

    fn serialize_tuple_struct(self, name: &'static str, _: usize) -> Result<Parts<'a>, Fault> {
        self.parts(self.named(name), false)
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Parts<'a>, Fault> {
        self.parts((self.named(name), variant), false)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Parts<'a>, Fault> {
        self.parts("map", true)
    }

    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Parts<'a>, Fault> {
        self.parts(self.named(name), false)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Parts<'a>, Fault> {
        self.parts((self.named(name), variant), false)
    }
}

struct Parts<'a> {
    print: Print<'a>,
    is_ordered: bool,
    sum: u64,
    /// Of the map's entry that is half done.
    key: u64,
}

impl Parts<'_> {
    #[inline]
    fn inner<T: Serialize + ?Sized>(&self, value: &T) -> Hashed {
        self.print.part(self.print.nesting.within(false)?, value)
    }

    #[inline]
    fn add<T: Serialize + ?Sized>(&mut self, key: impl Hash, value: &T) -> Result<(), Fault> {
        let part = self.inner(value)?;
        self.sum = if self.is_ordered {
            hash((self.sum, key, part))
        } else {
            self.sum.wrapping_add(hash((key, part)))
        };
        Ok(())
    }
}

macro_rules! parts {
    ($($kind:ident::$method:ident($($name:ident)?);)*) => {$(
        impl ser::$kind for Parts<'_> {
            type Ok = u64;
            type Error = Fault;

            #[inline]
            fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($name: &'static str,)?
                value: &T,
            ) -> Result<(), Fault> {
                self.add(($($name,)?), value)
            }

            fn end(self) -> Hashed {
                Ok(self.sum)
            }
        }
    )*};
}

parts! {
    SerializeSeq::serialize_element();
    SerializeTuple::serialize_element();
    SerializeTupleStruct::serialize_field();
    SerializeTupleVariant::serialize_field();
    SerializeStruct::serialize_field(name);
    SerializeStructVariant::serialize_field(name);
}

impl ser::SerializeMap for Parts<'_> {
    type Ok = u64;
    type Error = Fault;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Fault> {
        self.inner(key).map(|key| self.key = key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
        self.add(self.key, value)
    }

    fn end(self) -> Hashed {
        Ok(self.sum)
    }
}
