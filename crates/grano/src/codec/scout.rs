//! Finds the types that may have an untagged enum in them, without making a value of any but the standard types.
//!
//! It has the type read itself again and again, steers each try to another of its parts, and fails the try there.

use std::any::{TypeId, type_name};
use std::cell::RefCell;
use std::panic::catch_unwind;

use foldhash::{HashMap, HashSet};
use serde::de::value::StrDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};

use super::Fault;
use super::types::is_dynamic;

/// Whether a `T` has a part that is read with no type, or that cannot be reached. Each thread looks only once.
#[inline]
pub fn may_guess<T: DeserializeOwned>() -> bool {
    thread_local! {
        static KNOWN: RefCell<HashMap<TypeId, bool>> = RefCell::default();
    }
    let id = typeid::of::<T>();
    let known = KNOWN.try_with(|known| {
        let answer = known.borrow().get(&id).copied();
        answer.unwrap_or_else(|| {
            // A `Deserialize` that unwraps its errors cannot be asked, and must not end the program.
            let ask = || catch_unwind(|| explore(|scout| drop(T::deserialize(scout)))).unwrap_or(true);
            let answer = cfg!(panic = "abort") || ask();
            known.borrow_mut().insert(id, answer);
            answer
        })
    });
    // The thread is ending.
    known.unwrap_or(true)
}

#[cold]
fn explore(read: fn(&mut Scout)) -> bool {
    let mut scout = Scout::default();
    loop {
        scout.depth = 0;
        read(&mut scout);
        while scout.path.pop_if(|parts_left| *parts_left == 0).is_some() {}
        match scout.path.last_mut() {
            Some(part) if !scout.may_guess => *part -= 1,
            _ => return scout.may_guess,
        }
    }
}

#[derive(Default)]
struct Scout {
    /// Which part this try takes at each level. They are taken from the last to the first.
    path: Vec<usize>,
    depth: usize,
    /// The visitors that have been on a path, so that a recursive type ends.
    seen: HashSet<TypeId>,
    may_guess: bool,
}

impl Scout {
    /// Which of a visitor's parts to go into.
    fn choose<V>(&mut self, parts: usize) -> Result<usize, Fault> {
        if self.depth == self.path.len() && parts > 0 && self.seen.insert(typeid::of::<V>()) {
            self.path.push(parts - 1);
        }
        let part = self.path.get(self.depth).copied().ok_or_else(the_end)?;
        self.depth += 1;
        Ok(part)
    }

    fn give_up<T>(&mut self) -> Result<T, Fault> {
        self.may_guess = true;
        Err(the_end())
    }

    /// Makes a key or an item that stands before the part that is wanted.
    fn pass<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Fault> {
        let blank: &'static [u8] = match type_name::<S::Value>() {
            "alloc::string::String" => &[0xa0],
            "bool" => &[0xc2],
            name if !name.contains("::") => &[0],
            _ => return self.give_up(),
        };
        seed.deserialize(&mut super::Decoder::for_message(blank, super::Nesting::VALUE))
            .or_else(|_| self.give_up())
    }
}

fn the_end() -> Fault {
    Fault::new("there is nothing to read")
}

macro_rules! leaves {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Fault> {
            Err(the_end())
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Scout {
    type Error = Fault;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Fault> {
        if is_dynamic::<V::Value>() { Err(the_end()) } else { self.give_up() }
    }

    leaves! {
        deserialize_bool deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_u8
        deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_f32 deserialize_f64 deserialize_char
        deserialize_str deserialize_string deserialize_bytes deserialize_byte_buf deserialize_unit deserialize_identifier
        deserialize_ignored_any
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, _: V) -> Result<V::Value, Fault> {
        Err(the_end())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        self.choose::<V>(1)?;
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Fault> {
        self.choose::<V>(1)?;
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Fault> {
        // An array's items are all of one type.
        let length = if type_name::<V::Value>().starts_with('[') { length.min(1) } else { length };
        visitor.visit_seq(Items { before: self.choose::<V>(length)?, scout: self })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Fault> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        self.choose::<V>(1)?;
        visitor.visit_map(Entry { scout: self, name: None })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Fault> {
        let name = fields.get(self.choose::<V>(fields.len())?).copied();
        visitor.visit_map(Entry { scout: self, name })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Fault> {
        let name = variants.get(self.choose::<V>(variants.len())?).copied();
        visitor.visit_enum(Entry { scout: self, name })
    }
}

struct Items<'a> {
    scout: &'a mut Scout,
    /// How many stand before the one that is wanted.
    before: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Fault;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Fault> {
        let Some(before) = self.before.checked_sub(1) else { return visit(self.scout, seed) };
        self.before = before;
        self.scout.pass(seed).map(Some)
    }
}

/// Goes into a part. The try ends there, even if the part makes do with a default.
fn visit<'de, S: DeserializeSeed<'de>, T>(scout: &mut Scout, seed: S) -> Result<T, Fault> {
    seed.deserialize(scout).and(Err(the_end()))
}

/// A field or a variant, or with no name a map's entry.
struct Entry<'a> {
    scout: &'a mut Scout,
    name: Option<&'static str>,
}

impl Entry<'_> {
    fn key<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Fault> {
        match self.name {
            Some(name) => seed.deserialize(StrDeserializer::new(name)),
            None => self.scout.pass(seed),
        }
    }
}

impl<'de> de::MapAccess<'de> for Entry<'_> {
    type Error = Fault;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Fault> {
        self.key(seed).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Fault> {
        visit(self.scout, seed)
    }
}

impl<'de> de::EnumAccess<'de> for Entry<'_> {
    type Error = Fault;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<(S::Value, Self), Fault> {
        Ok((self.key(seed)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Entry<'_> {
    type Error = Fault;

    fn unit_variant(self) -> Result<(), Fault> {
        Err(the_end())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Fault> {
        visit(self.scout, seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Fault> {
        self.scout.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Fault> {
        self.scout.deserialize_struct("", fields, visitor)
    }
}
