//! Reads a serde value from MessagePack.
//!
//! A value that fails is passed over whole, since a lenient type may go on to the next.

use serde::de::value::SeqDeserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Visitor};

use super::{Buffering, MAX_WRAPPERS, buffered, is_too_wide};
use crate::data::head::{BIG_INTEGER, Head, SOME, big_integer, inside_some};
use crate::data::{Fault, Mode, Reader, Result};

/// Reads one value.
pub struct Decoder<'a, 'de> {
    from: &'a mut Reader<'de>,
    /// How many more `Some`s and newtypes it may pass.
    wrappers: u32,
}

impl<'a, 'de> Decoder<'a, 'de> {
    #[inline]
    pub(crate) fn new(from: &'a mut Reader<'de>) -> Self {
        Self { from, wrappers: MAX_WRAPPERS }
    }

    fn reborrow(&mut self) -> Decoder<'_, 'de> {
        Decoder { from: self.from, wrappers: self.wrappers }
    }

    fn wrapped(self) -> Result<Self> {
        Ok(Self { wrappers: self.wrappers.checked_sub(1).ok_or_else(Fault::too_deep)?, ..self })
    }

    fn skip(&mut self, values: usize) {
        if Head::skip(&mut self.from.input, values).is_err() {
            self.from.input = &[];
        }
    }

    fn items<T>(mut self, head: Head<'_>, read: impl FnOnce(&mut Items<'_, 'de>) -> Result<T>) -> Result<T> {
        let (wrappers, mut left) = (self.wrappers, head.parts());
        let value = self.from.within(left, |from| {
            let mut items = Items { decoder: Decoder { from, wrappers }, left };
            let value = read(&mut items);
            left = items.left;
            value
        });
        if left == 0 {
            return value;
        }
        self.skip(left);
        value.and_then(|_| Err(Fault::new("there are more items than fit")))
    }

    /// Takes the next head if `accept` makes something of it.
    fn take<T>(&mut self, accept: impl FnOnce(Head<'de>) -> Option<T>) -> Result<Option<T>> {
        let mut rest = self.from.input;
        Ok(accept(Head::read(&mut rest)?).inspect(|_| self.from.input = rest))
    }

    /// Version 0.1.0 wrote every 128-bit integer as its 16 bytes.
    fn sixteen_bytes(&mut self) -> Result<Option<[u8; 16]>> {
        self.take(|head| if let Head::Bytes(bytes) = head { bytes.try_into().ok() } else { None })
    }
}

impl<'de> Deserializer<'de> for Decoder<'_, 'de> {
    type Error = Fault;

    fn is_human_readable(&self) -> bool {
        !self.from.is_compact
    }

    #[inline(never)]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.from.mode == Mode::Call
            && self.from.buffering != Buffering::Allowed
            && buffered::is_buffer::<V>()
        {
            self.from.buffering = Buffering::Refused;
            return self.from.skip().and(Err(buffered::refusal()));
        }
        match self.from.head()? {
            Head::Nil => visitor.visit_unit(),
            Head::Bool(truth) => visitor.visit_bool(truth),
            Head::Unsigned(number) => visitor.visit_u64(number),
            Head::Signed(number) => visitor.visit_i64(number),
            Head::F32(number) => visitor.visit_f32(number),
            Head::F64(number) => visitor.visit_f64(number),
            Head::Text(text) => visitor.visit_borrowed_str(str::from_utf8(text).map_err(Fault::new)?),
            Head::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            head @ Head::List(_) => self.items(head, |items| visitor.visit_seq(items)),
            head @ Head::Map(_) => self.items(head, |pairs| visitor.visit_map(pairs)),
            Head::Extension(SOME, inner) => {
                inside_some(inner)?;
                let Self { from, wrappers } = self.wrapped()?;
                from.at(inner, |from| visitor.visit_some(Decoder { from, wrappers }))
            }
            Head::Extension(BIG_INTEGER, digits) => match (big_integer(digits), big_integer(digits)) {
                (Some(number), _) => visitor.visit_u128(number),
                (_, Some(number)) => visitor.visit_i128(number),
                _ => Err(Fault::new("the integer does not fit in 128 bits")),
            },
            other @ Head::Extension(..) => Err(other.is_not("plain data")),
        }
    }

    serde::forward_to_deserialize_any! {
        bool u8 u16 u32 u64 i8 i16 i32 i64 f64 char str string bytes byte_buf unit map identifier
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        self.from.survey.iter_mut().for_each(|it| _ = it.structs.insert(self.from.input.as_ptr().addr()));
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.from.survey.iter_mut().for_each(|it| _ = it.ignored.insert(self.from.input.as_ptr().addr()));
        self.from.skip().and_then(|_| visitor.visit_unit())
    }

    fn deserialize_f32<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        let is_call = self.from.mode == Mode::Call;
        match self.take(|head| (is_call && is_too_wide(head)).then_some(head))? {
            Some(Head::F64(number)) => Err(Fault::new(format_args!("{number:e} does not fit in an f32"))),
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_u128<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        match self.sixteen_bytes()? {
            Some(bytes) => visitor.visit_u128(u128::from_be_bytes(bytes)),
            None => self.deserialize_any(visitor),
        }
    }

    fn deserialize_i128<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        match self.sixteen_bytes()? {
            Some(bytes) => visitor.visit_i128(i128::from_be_bytes(bytes)),
            None => self.deserialize_any(visitor),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.from.peek()? {
            Head::Nil => self.from.head().and_then(|_| visitor.visit_none()),
            Head::Extension(SOME, _) => self.deserialize_any(visitor),
            _ => visitor.visit_some(self.wrapped()?),
        }
    }

    /// Version 0.1.0 wrote one as an empty array.
    fn deserialize_unit_struct<V: Visitor<'de>>(mut self, _: &str, visitor: V) -> Result<V::Value> {
        match self.take(|head| (head == Head::List(0)).then_some(()))? {
            Some(()) => visitor.visit_unit(),
            None => self.deserialize_any(visitor),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value> {
        let mut inner = self.wrapped()?;
        if name != buffered::NAME {
            return visitor.visit_newtype_struct(inner);
        }
        let outside = std::mem::replace(&mut inner.from.buffering, Buffering::Allowed);
        let value = visitor.visit_newtype_struct(inner.reborrow());
        inner.from.buffering = outside;
        value
    }

    /// A byte string will do for a list of numbers.
    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        #[cfg(feature = "ledger")]
        if self.from.mode == Mode::Call {
            crate::data::marks::note_list::<V::Value>(self.from.input);
        }
        let Some(bytes) = self.take(|head| if let Head::Bytes(bytes) = head { Some(bytes) } else { None })?
        else {
            return self.deserialize_any(visitor);
        };
        let mut items = ByteItems { from: self.from, bytes: SeqDeserializer::new(bytes.iter().copied()) };
        let value = visitor.visit_seq(&mut items)?;
        items.bytes.end().map(|()| value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(mut self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        let has_content = self.take(|head| (head == Head::Map(1)).then_some(()))?.is_some();
        let Self { from, wrappers } = self;
        from.within(has_content.into(), |from| {
            visitor.visit_enum(Variant { decoder: Decoder { from, wrappers }, has_content })
        })
    }
}

struct Items<'a, 'de> {
    decoder: Decoder<'a, 'de>,
    /// A map's keys and values count apart.
    left: usize,
}

impl<'de> Items<'_, 'de> {
    fn next<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        self.left = self.left.saturating_sub(1);
        self.decoder.from.take_room(1, size_of::<T::Value>()).inspect_err(|_| self.decoder.skip(1))?;
        seed.deserialize(self.decoder.reborrow())
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Fault;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        (self.left > 0).then(|| self.next(seed)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Fault;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        self.next(seed)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left / 2)
    }
}

/// A byte string that is read as a list.
struct ByteItems<'a, 'de, I> {
    from: &'a mut Reader<'de>,
    bytes: SeqDeserializer<I, Fault>,
}

impl<'de, I: Iterator<Item = u8>> de::SeqAccess<'de> for ByteItems<'_, 'de, I> {
    type Error = Fault;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let item = self.bytes.next_element_seed(seed)?;
        self.from.take_room(item.is_some().into(), size_of::<T::Value>()).map(|()| item)
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(&self.bytes)
    }
}

/// A variant's name alone, or a map from the name to its content.
struct Variant<'a, 'de> {
    decoder: Decoder<'a, 'de>,
    has_content: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    fn content(self) -> Result<Decoder<'a, 'de>> {
        if self.has_content { Ok(self.decoder) } else { Err(Fault::new("the variant lacks its content")) }
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Fault;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(mut self, seed: V) -> Result<(V::Value, Self)> {
        let name = seed.deserialize(self.decoder.reborrow());
        Ok((name.inspect_err(|_| self.decoder.skip(self.has_content.into()))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Fault;

    fn unit_variant(self) -> Result<()> {
        if self.has_content { <()>::deserialize(self.decoder) } else { Ok(()) }
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_seq(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_any(visitor)
    }
}
