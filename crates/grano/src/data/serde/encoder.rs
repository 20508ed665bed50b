//! Writes a serde value as MessagePack.

use serde::ser::{self, Serialize};

use super::MAX_WRAPPERS;
use crate::data::{Data, Fault, Head, Result, Writer};

pub struct Encoder<'a> {
    out: &'a mut Vec<u8>,
    is_compact: bool,
    /// How many more lists and maps, and how many more `Some`s and newtypes, it may go into.
    levels: u32,
    wrappers: u32,
}

impl<'a> Encoder<'a> {
    #[inline]
    pub(crate) fn new(out: &'a mut Vec<u8>, is_compact: bool, levels: u32) -> Self {
        Self { out, is_compact, levels, wrappers: MAX_WRAPPERS }
    }

    #[inline]
    fn put(&mut self, head: Head<'_>) -> Result<()> {
        head.write(self.out);
        Ok(())
    }

    #[inline]
    fn within(&mut self, levels: u32, wrappers: u32) -> Result<Encoder<'_>> {
        match (self.levels.checked_sub(levels), self.wrappers.checked_sub(wrappers)) {
            (Some(levels), Some(wrappers)) => Ok(Encoder { out: self.out, levels, wrappers, ..*self }),
            _ => Err(Fault::too_deep()),
        }
    }

    /// Starts the map of one entry that names an enum's variant.
    fn variant(&mut self, name: &str) -> Result<Encoder<'_>> {
        self.put(Head::Map(1))?;
        self.put(Head::Text(name.as_bytes()))?;
        self.within(1, 0)
    }

    #[inline]
    fn open(self, head: fn(usize) -> Head<'static>, length: Option<usize>) -> Items<'a> {
        let (start, promised) = (self.out.len(), length.unwrap_or(0));
        head(promised).write(self.out);
        Items { encoder: self, head, start, promised, count: 0 }
    }

    fn wide_integer(&mut self, number: impl Data) -> Result<()> {
        crate::data::encode(&number).map(|payload| self.out.extend(payload.bytes)).map_err(Fault::new)
    }
}

macro_rules! scalars {
    ($($method:ident($ty:ty) => $head:ident;)*) => {$(
        #[inline]
        fn $method(self, value: $ty) -> Result<()> {
            self.put(Head::$head(value.into()))
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Encoder<'_> {
    type Ok = ();
    type Error = Fault;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeMap = Items<'a>;
    type SerializeStruct = Items<'a>;
    type SerializeStructVariant = Items<'a>;

    fn is_human_readable(&self) -> bool {
        !self.is_compact
    }

    scalars! {
        serialize_bool(bool) => Bool;
        serialize_u8(u8) => Unsigned;
        serialize_u16(u16) => Unsigned;
        serialize_u32(u32) => Unsigned;
        serialize_u64(u64) => Unsigned;
        serialize_i8(i8) => Signed;
        serialize_i16(i16) => Signed;
        serialize_i32(i32) => Signed;
        serialize_i64(i64) => Signed;
        serialize_f32(f32) => F32;
        serialize_f64(f64) => F64;
        serialize_bytes(&[u8]) => Bytes;
    }

    fn serialize_u128(self, value: u128) -> Result<()> {
        self.wide_integer(value)
    }

    fn serialize_i128(self, value: i128) -> Result<()> {
        self.wide_integer(value)
    }

    fn serialize_char(self, value: char) -> Result<()> {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, text: &str) -> Result<()> {
        self.put(Head::Text(text.as_bytes()))
    }

    fn serialize_none(self) -> Result<()> {
        self.put(Head::Nil)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        let start = self.out.len();
        value.serialize(&mut self.within(0, 1)?)?;
        Writer::mark_some(self.out, start);
        Ok(())
    }

    fn serialize_unit(self) -> Result<()> {
        self.put(Head::Nil)
    }

    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        self.put(Head::Nil)
    }

    fn serialize_unit_variant(self, _: &str, _: u32, name: &str) -> Result<()> {
        self.serialize_str(name)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(&mut self.within(0, 1)?)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        name: &str,
        value: &T,
    ) -> Result<()> {
        value.serialize(&mut self.variant(name)?)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Items<'a>> {
        Ok(self.within(0, 0)?.open(Head::List, length))
    }

    fn serialize_tuple(self, length: usize) -> Result<Items<'a>> {
        self.serialize_seq(Some(length))
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Items<'a>> {
        self.serialize_seq(Some(length))
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, name: &str, length: usize) -> Result<Items<'a>> {
        Ok(self.variant(name)?.open(Head::List, Some(length)))
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Items<'a>> {
        Ok(self.within(0, 0)?.open(Head::Map, length))
    }

    #[inline]
    fn serialize_struct(self, _: &str, length: usize) -> Result<Items<'a>> {
        self.serialize_map(Some(length))
    }

    fn serialize_struct_variant(self, _: &str, _: u32, name: &str, length: usize) -> Result<Items<'a>> {
        Ok(self.variant(name)?.open(Head::Map, Some(length)))
    }
}

/// A list or a map that is being written.
pub struct Items<'a> {
    encoder: Encoder<'a>,
    head: fn(usize) -> Head<'static>,
    start: usize,
    promised: usize,
    count: usize,
}

impl Items<'_> {
    #[inline]
    fn item<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.count += 1;
        value.serialize(&mut self.encoder.within(1, 0)?)
    }

    /// Corrects the length, if that was not known at the start or was given wrongly.
    fn close(self) -> Result<()> {
        if self.count != self.promised {
            let (out, mut old, mut new) = (self.encoder.out, Vec::new(), Vec::new());
            (self.head)(self.promised).write(&mut old);
            (self.head)(self.count).write(&mut new);
            out.splice(self.start..self.start + old.len(), new);
        }
        Ok(())
    }
}

macro_rules! items {
    ($($kind:ident::$method:ident($($name:ident)?);)*) => {$(
        impl ser::$kind for Items<'_> {
            type Ok = ();
            type Error = Fault;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Result<()> {
                $(self.encoder.put(Head::Text($name.as_bytes()))?;)?
                self.item(value)
            }

            fn end(self) -> Result<()> {
                self.close()
            }
        }
    )*};
}

items! {
    SerializeSeq::serialize_element();
    SerializeTuple::serialize_element();
    SerializeTupleStruct::serialize_field();
    SerializeTupleVariant::serialize_field();
    SerializeStruct::serialize_field(name);
    SerializeStructVariant::serialize_field(name);
}

impl ser::SerializeMap for Items<'_> {
    type Ok = ();
    type Error = Fault;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        key.serialize(&mut self.encoder.within(1, 0)?)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.item(value)
    }

    fn end(self) -> Result<()> {
        self.close()
    }
}
