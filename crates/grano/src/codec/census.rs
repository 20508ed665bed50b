//! Finds a part of a value that has another variant in its copy.
//!
//! A type has one shape, unless it is an enum. So each shape of each type is counted, up in the value and down in the
//! copy, and a type that has lost one shape and gained another has changed its variant. The order of items plays no
//! part. Nor does what a type does to its own values on purpose, such as trimming text or skipping a field.

use std::any::type_name;
use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use serde::ser::{self, Serialize};

use super::types::{Types, is_dynamic};
use super::{Fault, table};

/// A hash of what a part first says to a serializer, without its values.
type Shape = Result<u64, Fault>;

pub struct Census {
    types: Types,
    /// By type and question, how many more times each answer was given in the value than in the copy.
    counts: HashMap<(&'static str, u64), HashMap<u64, i64>>,
    /// The same for each key of a type with a flattened part, and with no key for the type itself.
    keys: HashMap<(&'static str, Option<u64>), i64>,
    step: i64,
}

impl Census {
    pub fn of_copy(types: Types, copy: &impl Serialize) -> Result<Self, Fault> {
        let mut census = Self { types, counts: HashMap::default(), keys: HashMap::default(), step: -1 };
        table::lend(&mut Vec::new(), || census.part(copy))?;
        // A key that has turned into another key is not in the copy.
        for (&(name, variant), read) in &census.types.read {
            let count =
                census.counts.entry((name, hash(DISCRIMINANT))).or_default().entry(variant).or_default();
            *count = (*count).min(-read);
        }
        Ok(census)
    }

    /// The name of a type that has another variant in the original.
    pub fn changed<T: Serialize + ?Sized>(mut self, original: &T) -> Result<Option<&'static str>, Fault> {
        self.step = 1;
        table::lend(&mut Vec::new(), || self.part(original))?;
        let has_moved =
            |counts: &HashMap<_, i64>| counts.values().any(|it| *it < 0) && counts.values().any(|it| *it > 0);
        let moved = self.counts.iter().filter(|(_, counts)| has_moved(counts)).map(|((name, _), _)| *name);
        // A flattened variant shows only in its keys. A default may add one, and a filter may take all.
        let lost =
            self.keys.iter().filter(|((name, _), count)| **count > 0 && self.keys[&(*name, None)] == 0);
        Ok(moved.chain(lost.map(|((name, _), _)| *name)).min())
    }

    fn part<T: Serialize + ?Sized>(&mut self, value: &T) -> Shape {
        if is_dynamic::<T>() {
            return Ok(0);
        }
        let name = name::<T>();
        let shape =
            value.serialize(Part { census: self, name, shape: 0, place: 0, has_keys: false, read: None })?;
        self.count(name, "shape", shape);
        if let Some(variant) = self.types.variant(value) {
            self.count(name, DISCRIMINANT, variant);
        }
        Ok(shape)
    }

    fn count(&mut self, name: &'static str, question: impl Hash, answer: u64) {
        *self.counts.entry((name, hash(question))).or_default().entry(answer).or_default() += self.step;
    }
}

const OPTION: &str = "option";
const DISCRIMINANT: &str = "discriminant";

/// The original may borrow what the copy owns.
fn name<T: ?Sized>() -> &'static str {
    type_name::<T>().trim_start_matches('&')
}

fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

struct Part<'a> {
    census: &'a mut Census,
    name: &'static str,
    shape: u64,
    /// Tells its next item or value from the others.
    place: u64,
    /// It is a struct with a flattened field.
    has_keys: bool,
    /// For a struct, the name under which its fields may be listed.
    read: Option<&'static str>,
}

impl Part<'_> {
    fn open(self, shape: impl Hash) -> Result<Self, Fault> {
        Ok(Self { shape: hash(&shape), place: hash(shape), ..self })
    }

    fn count_key(&mut self, key: Option<u64>) {
        if self.has_keys {
            *self.census.keys.entry((self.name, key)).or_default() += self.census.step;
        }
    }

    /// A field of another type is another variant's.
    fn field<T: Serialize + ?Sized>(&mut self, place: impl Hash, value: &T) -> Shape {
        self.census.count(self.name, (self.place, place), hash(name::<T>()));
        self.census.part(value)
    }

    fn wrap<T: Serialize + ?Sized>(mut self, shape: &str, variant: &str, value: &T) -> Shape {
        self.field(variant, value).map(|_| hash(shape))
    }

    fn item<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
        self.place = self.place.wrapping_add(1);
        self.field((), value).map(drop)
    }

    fn named<T: Serialize + ?Sized>(&mut self, field: &str, value: &T) -> Result<(), Fault> {
        self.field(field, value).map(drop)
    }
}

macro_rules! scalars {
    ($($method:ident($ty:ty))*) => {$(
        fn $method(self, _: $ty) -> Shape {
            Ok(hash(stringify!($ty)))
        }
    )*};
}

impl ser::Serializer for Part<'_> {
    type Ok = u64;
    type Error = Fault;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    scalars! {
        serialize_bool(bool) serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
        serialize_u128(u128) serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_i128(i128) serialize_f32(f32) serialize_f64(f64) serialize_char(char) serialize_str(&str)
        serialize_bytes(&[u8])
    }

    fn serialize_none(self) -> Shape {
        Ok(hash(OPTION))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Shape {
        self.wrap(OPTION, OPTION, value)
    }

    fn serialize_unit(self) -> Shape {
        self.serialize_unit_struct("()")
    }

    fn serialize_unit_struct(self, name: &'static str) -> Shape {
        Ok(hash(name))
    }

    /// An enum that names its variants is read by those names, so they all count as one shape.
    fn serialize_unit_variant(self, name: &'static str, _: u32, _: &'static str) -> Shape {
        Ok(hash(name))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Shape {
        self.wrap(name, name, value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> Shape {
        self.wrap(name, variant, value)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Shape {
        // A name without a path is a primitive's, and there may be millions of those.
        if name::<I::Item>().contains("::") {
            items.into_iter().try_for_each(|item| self.census.part(&item).map(drop))?;
        }
        Ok(hash(("list", name::<I::Item>())))
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, entries: I) -> Shape {
        for (key, value) in entries {
            self.census.part(&key)?;
            self.census.part(&value)?;
        }
        Ok(hash((name::<K>(), name::<V>())))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Fault> {
        self.open("list")
    }

    fn serialize_tuple(self, length: usize) -> Result<Self, Fault> {
        self.open(length)
    }

    fn serialize_tuple_struct(self, name: &'static str, _: usize) -> Result<Self, Fault> {
        self.open(name)
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Fault> {
        Ok(Self { shape: hash(name), ..self.open(variant)? })
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Self, Fault> {
        let mut map = Self { has_keys: length.is_none(), ..self };
        map.count_key(None);
        map.open("map")
    }

    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Self, Fault> {
        Self { read: Some(name), ..self }.open(name)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        length: usize,
    ) -> Result<Self, Fault> {
        self.serialize_tuple_variant(name, index, variant, length)
    }
}

macro_rules! parts {
    ($($kind:ident { $($methods:tt)* })*) => {$(
        impl ser::$kind for Part<'_> {
            type Ok = u64;
            type Error = Fault;

            $($methods)*

            fn end(self) -> Shape {
                Ok(self.shape)
            }
        }
    )*};
}

parts! {
    SerializeSeq {
        fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
            self.named("", value)
        }
    }
    SerializeTuple {
        fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
            self.item(value)
        }
    }
    SerializeTupleStruct {
        fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
            self.item(value)
        }
    }
    SerializeTupleVariant {
        fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
            self.item(value)
        }
    }
    SerializeStructVariant {
        fn serialize_field<T: Serialize + ?Sized>(&mut self, field: &'static str, value: &T) -> Result<(), Fault> {
            self.named(field, value)
        }
    }
    SerializeStruct {
        fn serialize_field<T: Serialize + ?Sized>(&mut self, field: &'static str, value: &T) -> Result<(), Fault> {
            self.skip_field(field)?;
            // A `skip_deserializing` field is dropped on purpose.
            let read = self.read.and_then(|name| self.census.types.fields.get(name));
            if read.is_none_or(|fields| fields.contains(&field)) { self.named(field, value) } else { Ok(()) }
        }

        fn skip_field(&mut self, field: &'static str) -> Result<(), Fault> {
            self.shape = hash((self.shape, field));
            Ok(())
        }
    }
    SerializeMap {
        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Fault> {
            if self.has_keys {
                let mut payload = grano_vat::Payload::default();
                super::encode_with(key, &mut payload, super::Spelling::Readable, super::Nesting::VALUE).map_err(Fault::new)?;
                self.place = hash(payload.bytes);
            }
            self.census.part(key).map(drop)
        }

        fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Fault> {
            self.count_key(Some(self.place));
            self.field((), value).map(drop)
        }
    }
}
