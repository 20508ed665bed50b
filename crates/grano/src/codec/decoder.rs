//! Reads a serde value from MessagePack.
//!
//! A value that fails is passed over whole, since a lenient type may go on to the next.

use std::any::type_name;
use std::cell::RefCell;

use bumpalo::Bump;
use rmp::Marker;
use serde::de::value::{BorrowedBytesDeserializer, SeqAccessDeserializer, SeqDeserializer};
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use super::fault::STAND_IN;
use super::head::{BIG_INTEGER, EXTENSION, Head, SOME};
use super::survey::Survey;
use super::types::is_dynamic;
use super::{Fault, Nesting, Spelling};

#[derive(Clone)]
pub struct Decoder<'de> {
    input: &'de [u8],
    spelling: Spelling,
    nesting: Nesting,
    survey: Option<&'de RefCell<Survey>>,
    /// Where a list of numbers is put for a type that can only borrow bytes.
    spare: Option<&'de Bump>,
    /// About what the items that it has read take in memory, besides their text and bytes, and the most that they may.
    taken: usize,
    limit: usize,
    /// How many numbers that are too large for an `f32` it has read with no type, and which of them it replaces.
    wide_numbers: u32,
    replaced: Option<u32>,
}

/// One byte of a message can become dozens, so a message's own limit is no bound.
const MAX_DECODED: usize = 4 * grano_vat::wire::MAX_MESSAGE;

impl<'de> Decoder<'de> {
    #[inline]
    pub(crate) fn new(input: &'de [u8], spelling: Spelling, nesting: Nesting) -> Self {
        let (taken, limit, wide_numbers) = (0, usize::MAX, 0);
        Self {
            input,
            spelling,
            nesting,
            survey: None,
            spare: None,
            taken,
            limit,
            wide_numbers,
            replaced: None,
        }
    }

    /// For what another peer has sent. Saved state has no such limit, since it must always load.
    #[inline]
    pub(crate) fn for_message(input: &'de [u8], nesting: Nesting) -> Self {
        Self { limit: MAX_DECODED, ..Self::new(input, Spelling::Readable, nesting) }
    }

    fn is_message(&self) -> bool {
        self.limit == MAX_DECODED
    }

    #[inline]
    pub(crate) fn taken(&self) -> usize {
        self.taken
    }

    pub(super) fn left(&self) -> usize {
        self.input.len()
    }

    #[inline]
    pub(super) fn wide_numbers(&self) -> u32 {
        self.wide_numbers
    }

    pub(super) fn with_stand_in_for(self, wide_number: u32) -> Self {
        Self { replaced: Some(wide_number), ..self }
    }

    /// The next value of a message, if it is a number that would be infinite as an `f32`.
    #[inline(always)]
    fn wide_number(&self) -> Option<f64> {
        if self.marker() == Some(Marker::F64)
            && self.is_message()
            && let Ok(Head::F64(number)) = Head::read(&mut { self.input })
        {
            return (number.is_finite() && (number as f32).is_infinite()).then_some(number);
        }
        None
    }

    #[inline(always)]
    fn take_room(&mut self, bytes: usize) -> Result<(), Fault> {
        self.taken = self.taken.saturating_add(bytes);
        if self.taken > self.limit { Err(too_large()) } else { Ok(()) }
    }

    #[inline]
    pub(crate) fn with_spare(self, spare: &'de Bump) -> Self {
        Self { spare: Some(spare), ..self }
    }

    pub(crate) fn surveyed(self, survey: &'de RefCell<Survey>) -> Self {
        Self { survey: Some(survey), ..self }
    }

    #[inline(always)]
    fn note(&self, note: impl FnOnce(&mut Survey, &[u8])) {
        if let Some(survey) = self.survey {
            note(&mut survey.borrow_mut(), self.input);
        }
    }

    /// Reads a field or an item.
    #[inline(always)]
    fn part<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Fault> {
        let start = self.input.as_ptr().addr();
        let value = seed.deserialize(&mut *self);
        self.note(|survey, _| survey.part(start, value.as_ref().ok()));
        value
    }

    #[inline(always)]
    fn nested<T>(&mut self, nesting: Nesting, read: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.nesting, nesting);
        let value = read(self);
        self.nesting = outer;
        value
    }

    #[inline(always)]
    fn items<T>(
        &mut self,
        head: Head<'_>,
        read: impl FnOnce(&mut Items<'_, 'de>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let parts = head.parts();
        let nesting = self.nesting.within(parts == 0).inspect_err(|_| self.skip(parts))?;
        self.nested(nesting, |decoder| {
            let mut items = Items { decoder, left: parts };
            let value = read(&mut items);
            if items.left == 0 {
                return value;
            }
            items.decoder.skip(items.left);
            value.and_then(|_| Err(too_many(head, items.left)))
        })
    }

    fn skip(&mut self, values: usize) {
        Head::skip(&mut self.input, values);
    }

    /// Gives the visitor whatever comes next. The other ways in try the likely case, then fall back on this.
    #[inline(never)]
    fn any<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value, Fault> {
        match Head::read(&mut self.input)? {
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
                let mut nested =
                    Self { input: inner, nesting: self.nesting.wrapped()?, spare: None, ..*self };
                let value = visitor.visit_some(&mut nested)?;
                (self.taken, self.wide_numbers) = (nested.taken, nested.wide_numbers);
                Ok(value)
            }
            Head::Extension(BIG_INTEGER, digits) => big_integer(digits, visitor),
            Head::Extension(kind, data) => extension(kind, data, visitor),
        }
    }

    /// Takes the next head if `accept` makes something of it.
    #[inline(always)]
    fn take<T>(&mut self, accept: impl FnOnce(Head<'de>) -> Option<T>) -> Result<Option<T>, Fault> {
        let mut rest = self.input;
        Ok(accept(Head::read(&mut rest)?).inspect(|_| self.input = rest))
    }

    #[inline(always)]
    fn marker(&self) -> Option<Marker> {
        self.input.first().copied().map(Marker::from_u8)
    }

    /// Version 0.1.0 wrote every 128-bit integer as its 16 bytes.
    fn sixteen_bytes(&mut self) -> Result<Option<[u8; 16]>, Fault> {
        self.take(|head| if let Head::Bytes(bytes) = head { bytes.try_into().ok() } else { None })
    }
}

#[cold]
fn too_large() -> Fault {
    Fault::new(format_args!("it has so many items that it would take over {MAX_DECODED} bytes of memory"))
}

#[cold]
fn too_many(head: Head<'_>, left: usize) -> Fault {
    let (count, left) =
        if let Head::Map(pairs) = head { (pairs, left.div_ceil(2)) } else { (head.parts(), left) };
    Fault::new(format_args!("there are {count} items, and only {} fit", count - left))
}

#[inline]
fn extension<'de, V: Visitor<'de>>(kind: i8, data: &'de [u8], visitor: V) -> Result<V::Value, Fault> {
    let parts = ExtensionParts { kind: Some(kind), data: Some(data) };
    visitor.visit_newtype_struct(SeqAccessDeserializer::new(parts))
}

fn big_integer<'de, V: Visitor<'de>>(digits: &'de [u8], visitor: V) -> Result<V::Value, Fault> {
    let sign = if digits.first().is_some_and(|first| *first >= 0x80) { 0xff } else { 0 };
    let (high, low) = digits.split_at(digits.len().saturating_sub(16));
    let mut bytes = [sign; 16];
    bytes[16 - low.len()..].copy_from_slice(low);
    let fits = high.iter().all(|byte| *byte == sign);
    match i128::from_be_bytes(bytes) {
        number if fits && sign == 0 => visitor.visit_u128(number as u128),
        number if fits && number < 0 => visitor.visit_i128(number),
        // Only a `Value` holds more.
        _ => extension(BIG_INTEGER, digits, visitor)
            .map_err(|_| Fault::new("the integer does not fit in 128 bits")),
    }
}

macro_rules! as_they_come {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
            self.any(visitor)
        }
    )*};
}

macro_rules! integers {
    ($($method:ident => $visit:ident;)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
            let number = self.take(|head| match head {
                Head::Unsigned(number) => number.try_into().ok(),
                Head::Signed(number) => number.try_into().ok(),
                _ => None,
            });
            match number? {
                Some(number) => visitor.$visit(number),
                None => self.any(visitor),
            }
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Fault;

    #[inline]
    fn is_human_readable(&self) -> bool {
        self.spelling == Spelling::Readable
    }

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        self.note(|survey, input| survey.buffered.push(input.as_ptr().addr()));
        if self.wide_number().is_some() && !is_dynamic::<V::Value>() {
            self.wide_numbers += 1;
            if self.replaced == Some(self.wide_numbers - 1) {
                self.skip(1);
                return visitor.visit_char(STAND_IN);
            }
        }
        self.any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        self.note(|survey, input| survey.ignored.push(input.as_ptr().addr()));
        self.any(visitor)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Fault> {
        self.note(|survey, input| survey.fields(input, name, fields));
        self.any(visitor)
    }

    as_they_come! {
        deserialize_bool deserialize_f64 deserialize_char deserialize_str deserialize_string
        deserialize_byte_buf deserialize_unit deserialize_map deserialize_identifier
    }

    integers! {
        deserialize_u8 => visit_u8;
        deserialize_u16 => visit_u16;
        deserialize_u32 => visit_u32;
        deserialize_u64 => visit_u64;
        deserialize_i8 => visit_i8;
        deserialize_i16 => visit_i16;
        deserialize_i32 => visit_i32;
        deserialize_i64 => visit_i64;
    }

    /// Saved state must always load, and keeps the digits that it has no room for.
    #[inline]
    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        if let Some(number) = self.wide_number() {
            self.skip(1);
            return Err(Fault::new(format_args!("{number:e} does not fit in an f32")));
        }
        self.any(visitor)
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        match self.sixteen_bytes()? {
            Some(bytes) => visitor.visit_u128(u128::from_be_bytes(bytes)),
            None => self.any(visitor),
        }
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        match self.sixteen_bytes()? {
            Some(bytes) => visitor.visit_i128(i128::from_be_bytes(bytes)),
            None => self.any(visitor),
        }
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        match self.marker() {
            Some(Marker::Null) => {
                self.input = &self.input[1..];
                visitor.visit_none()
            }
            Some(Marker::FixExt1 | Marker::Ext8 | Marker::Ext16) if is_some(self.input) => self.any(visitor),
            _ => self.nested(self.nesting.wrapped()?, |decoder| visitor.visit_some(decoder)),
        }
    }

    /// Version 0.1.0 wrote one as an empty array.
    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Fault> {
        match self.take(|head| (head == Head::List(0)).then_some(()))? {
            Some(()) => visitor.visit_unit(),
            None => self.any(visitor),
        }
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Fault> {
        if name == EXTENSION {
            return match Head::read(&mut { self.input })? {
                Head::Extension(..) => self.any(visitor),
                _ => {
                    self.skip(1);
                    Err(Fault::new("found plain data"))
                }
            };
        }
        let start = self.input.as_ptr().addr();
        let opens = self.survey.is_some_and(|survey| survey.borrow().opens_newtypes)
            && type_name::<V>().contains("::__Visitor");
        let value = self.nested(self.nesting.wrapped()?, |decoder| match opens {
            true => visitor.visit_seq(&mut Items { decoder, left: 1 }),
            false => visitor.visit_newtype_struct(decoder),
        });
        self.note(|survey, _| survey.newtype(start));
        value
    }

    /// A list of numbers will do for a byte string. It is what a caller sends for a `&[u8]` inside another type.
    #[inline]
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        match (self.spare, self.marker()) {
            (Some(spare), Some(Marker::FixArray(_) | Marker::Array16 | Marker::Array32)) => {
                visitor.visit_borrowed_bytes(spare.alloc_slice_copy(&Vec::<u8>::deserialize(self)?))
            }
            _ => self.any(visitor),
        }
    }

    /// A byte string will do for a list of numbers.
    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        if let Some(Marker::Bin8 | Marker::Bin16 | Marker::Bin32) = self.marker()
            && let Head::Bytes(bytes) = Head::read(&mut self.input)?
        {
            let mut items = ByteItems { decoder: self, bytes: SeqDeserializer::new(bytes.iter().copied()) };
            let value = visitor.visit_seq(&mut items)?;
            return items.bytes.end().map(|()| value);
        }
        self.any(visitor)
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Fault> {
        self.deserialize_seq(visitor)
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value, Fault> {
        self.deserialize_seq(visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Fault> {
        let has_content = self.take(|head| (head == Head::Map(1)).then_some(()))?.is_some();
        self.note(|survey, input| survey.variant(input, variants));
        self.nested(self.nesting.within(!has_content)?, |decoder| {
            visitor.visit_enum(Variant { decoder, has_content })
        })
    }
}

#[cold]
fn is_some(mut input: &[u8]) -> bool {
    matches!(Head::read(&mut input), Ok(Head::Extension(SOME, _)))
}

struct Items<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    /// A map's keys and values count apart.
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Fault;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Fault> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.decoder.take_room(size_of::<T::Value>())?;
        self.decoder.part(seed).map(Some)
    }

    /// The count is the sender's word, but each item takes at least a byte.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.decoder.input.len()))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Fault;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Fault> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Fault> {
        self.left = self.left.saturating_sub(1);
        self.decoder.take_room(size_of::<V::Value>())?;
        self.decoder.part(seed)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self).map(|parts| parts / 2)
    }
}

/// A byte string that is read as a list.
struct ByteItems<'a, 'de, I> {
    decoder: &'a mut Decoder<'de>,
    bytes: SeqDeserializer<I, Fault>,
}

impl<'de, I: Iterator<Item = u8>> de::SeqAccess<'de> for ByteItems<'_, 'de, I> {
    type Error = Fault;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Fault> {
        self.decoder.take_room(size_of::<T::Value>())?;
        self.bytes.next_element_seed(seed)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(&self.bytes)
    }
}

/// A variant's name alone, or a map from the name to its content.
struct Variant<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    has_content: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    #[inline]
    fn content(self) -> Result<&'a mut Decoder<'de>, Fault> {
        if self.has_content { Ok(self.decoder) } else { Err(Fault::new("the variant lacks its content")) }
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Fault;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Fault> {
        let name = seed.deserialize(&mut *self.decoder);
        Ok((name.inspect_err(|_| self.decoder.skip(self.has_content.into()))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Fault;

    #[inline]
    fn unit_variant(self) -> Result<(), Fault> {
        if self.has_content { <()>::deserialize(self.decoder) } else { Ok(()) }
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Fault> {
        self.content()?.part(seed)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Fault> {
        self.content()?.deserialize_seq(visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Fault> {
        self.content()?.deserialize_struct("", fields, visitor)
    }
}

/// An extension as the pair of its type and its data.
struct ExtensionParts<'de> {
    kind: Option<i8>,
    data: Option<&'de [u8]>,
}

impl<'de> de::SeqAccess<'de> for ExtensionParts<'de> {
    type Error = Fault;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Fault> {
        if let Some(kind) = self.kind.take() {
            return seed.deserialize(kind.into_deserializer()).map(Some);
        }
        self.data.take().map(|data| seed.deserialize(BorrowedBytesDeserializer::new(data))).transpose()
    }
}
