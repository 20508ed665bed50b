//! Writes a serde value as MessagePack.

use std::any::type_name;

use rmp::Marker;
use serde::ser::{self, Serialize};

use super::head::{BIG_INTEGER, EXTENSION, Head, REFERENCE, SOME};
use super::outline::{Form, Outline};
use super::{Fault, Nesting, Spelling};

type Done = Result<(), Fault>;

pub struct Encoder<'a> {
    out: &'a mut Vec<u8>,
    spelling: Spelling,
    nesting: Nesting,
    outline: Option<&'a mut Outline>,
}

impl<'a> Encoder<'a> {
    #[inline]
    pub(crate) fn new(out: &'a mut Vec<u8>, spelling: Spelling, nesting: Nesting) -> Self {
        Self { out, spelling, nesting, outline: None }
    }

    #[cfg(feature = "ledger")]
    pub(crate) fn outlined(self, outline: &'a mut Outline) -> Self {
        Self { outline: Some(outline), ..self }
    }

    #[inline(always)]
    fn within(&mut self, nesting: Nesting) -> Encoder<'_> {
        Encoder { out: self.out, spelling: self.spelling, nesting, outline: self.outline.as_deref_mut() }
    }

    #[inline(always)]
    fn put(&mut self, head: Head<'_>) -> Done {
        head.write(self.out);
        Ok(())
    }

    #[inline]
    fn nested<T: Serialize + ?Sized>(&mut self, nesting: Nesting, value: &T) -> Done {
        value.serialize(&mut self.within(nesting))
    }

    /// Starts the map of one entry that names an enum's variant.
    #[inline]
    fn variant(&mut self, name: &str) -> Result<Nesting, Fault> {
        self.outline.as_mut().map(|outline| outline.open(Form::Map));
        Head::Map(1).write(self.out);
        Head::Text(name.as_bytes()).write(self.out);
        self.nesting.within(false)
    }

    #[inline]
    fn open<const IS_MAP: bool>(
        &mut self,
        nesting: Nesting,
        length: Option<usize>,
        form: impl FnOnce() -> Form,
    ) -> Result<Items<'_, IS_MAP>, Fault> {
        let (start, promised) = (self.out.len(), length.unwrap_or(0));
        Items::<IS_MAP>::head(promised).write(self.out);
        let container = self.outline.as_mut().map_or(0, |outline| outline.open(form()));
        Ok(Items { encoder: self.within(nesting), container, start, promised, count: 0 })
    }

    fn big_integer(&mut self, sign: u8, digits: [u8; 16]) -> Done {
        self.put(Head::Extension(BIG_INTEGER, &[&[sign], &digits[..]].concat()))
    }

    /// Wraps what was written from `start` on, if it could be taken for `None` or for such a wrapper.
    #[cold]
    fn mark_some(&mut self, start: usize) {
        if let Ok(Head::Nil | Head::Extension(SOME, _)) = Head::read(&mut &self.out[start..]) {
            let inner = self.out.split_off(start);
            Head::Extension(SOME, &inner).write(self.out);
        }
    }

    /// Writes `parts` as the pair that it is, then moves the data behind an extension's head.
    #[inline]
    fn extension<T: Serialize + ?Sized>(&mut self, parts: &T) -> Done {
        let start = self.out.len();
        parts.serialize(&mut Encoder::new(self.out, self.spelling, Nesting::up_to(1)))?;
        // A reference: an array of 0 and a byte string of four.
        if let [0x92, 0, 0xc4, 4, a, b, c, d] = self.out[start..] {
            self.out.truncate(start);
            return self.put(Head::Extension(REFERENCE, &[a, b, c, d]));
        }
        let pair = self.out.split_off(start);
        let pair = &mut &pair[..];
        self.put(match (Head::read(pair)?, Head::read(pair)?, Head::read(pair)?) {
            (Head::List(2), Head::Unsigned(kind), Head::Bytes(data)) => Head::Extension(kind as i8, data),
            (Head::List(2), Head::Signed(kind), Head::Bytes(data)) => Head::Extension(kind as i8, data),
            _ => return Err(Fault::new("an extension is a type and bytes")),
        })
    }
}

macro_rules! scalars {
    ($($method:ident($ty:ty) => $head:ident;)*) => {$(
        #[inline]
        fn $method(self, value: $ty) -> Done {
            self.put(Head::$head(value.into()))
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Encoder<'_> {
    type Ok = ();
    type Error = Fault;
    type SerializeSeq = Items<'a, false>;
    type SerializeTuple = Items<'a, false>;
    type SerializeTupleStruct = Items<'a, false>;
    type SerializeTupleVariant = Items<'a, false>;
    type SerializeMap = Items<'a, true>;
    type SerializeStruct = Items<'a, true>;
    type SerializeStructVariant = Items<'a, true>;

    #[inline]
    fn is_human_readable(&self) -> bool {
        self.spelling == Spelling::Readable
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

    fn serialize_u128(self, value: u128) -> Done {
        match value.try_into() {
            Ok(small) => self.put(Head::Unsigned(small)),
            Err(_) => self.big_integer(0, value.to_be_bytes()),
        }
    }

    fn serialize_i128(self, value: i128) -> Done {
        match (value.try_into(), value.try_into()) {
            (Ok(positive), _) => self.serialize_u128(positive),
            (_, Ok(small)) => self.put(Head::Signed(small)),
            _ => self.big_integer(0xff, value.to_be_bytes()),
        }
    }

    fn serialize_char(self, value: char) -> Done {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Done {
        self.put(Head::Text(text.as_bytes()))
    }

    #[inline]
    fn serialize_none(self) -> Done {
        self.put(Head::Nil)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        let (start, next) =
            (self.out.len(), self.outline.as_ref().map_or(0, |outline| outline.containers.len()));
        self.nested(self.nesting.wrapped()?, value)?;
        if let Some(container) = self.outline.as_mut().and_then(|outline| outline.containers.get_mut(next)) {
            container.is_optional = true;
        }
        // A wrapper has one of these heads: its length is 1, or else a multiple of 3, or over 255.
        let first = self.out.get(start).copied().map(Marker::from_u8);
        if let Some(Marker::Null | Marker::FixExt1 | Marker::Ext8 | Marker::Ext16) = first {
            self.mark_some(start);
        }
        Ok(())
    }

    #[inline]
    fn serialize_unit(self) -> Done {
        self.put(Head::Nil)
    }

    #[inline]
    fn serialize_unit_struct(self, _: &'static str) -> Done {
        self.put(Head::Nil)
    }

    #[inline]
    fn serialize_unit_variant(self, _: &'static str, _: u32, name: &'static str) -> Done {
        self.serialize_str(name)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Done {
        if name == EXTENSION { self.extension(value) } else { self.nested(self.nesting.wrapped()?, value) }
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        value: &T,
    ) -> Done {
        let nesting = self.variant(name)?;
        self.nested(nesting, value)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Items<'a, false>, Fault> {
        self.open(self.nesting, length, || Form::Set)
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Done {
        let mut items = items.into_iter();
        let mut list =
            self.open::<false>(self.nesting, Some(items.size_hint().0), Form::of_collection::<I>)?;
        items.try_for_each(|item| list.item(&item))?;
        list.close()
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, entries: I) -> Done {
        let mut entries = entries.into_iter();
        let mut map = self.open::<true>(self.nesting, Some(entries.size_hint().0), || Form::Map)?;
        entries.try_for_each(|(key, value)| map.inner(&key).and_then(|()| map.item(&value)))?;
        map.close()
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Items<'a, false>, Fault> {
        self.open(self.nesting, Some(length), || Form::Tuple)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &'static str, length: usize) -> Result<Items<'a, false>, Fault> {
        self.open(self.nesting, Some(length), || Form::Tuple)
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        length: usize,
    ) -> Result<Items<'a, false>, Fault> {
        let nesting = self.variant(name)?;
        self.open(nesting, Some(length), || Form::Tuple)
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Items<'a, true>, Fault> {
        self.open(self.nesting, length, || Form::OpenStruct)
    }

    #[inline]
    fn serialize_struct(self, name: &'static str, length: usize) -> Result<Items<'a, true>, Fault> {
        let mut fields = self.open(self.nesting, Some(length), || Form::Struct)?;
        fields.name_struct(name);
        Ok(fields)
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        length: usize,
    ) -> Result<Items<'a, true>, Fault> {
        let nesting = self.variant(name)?;
        let mut fields = self.open(nesting, Some(length), || Form::Struct)?;
        fields.name_struct(name);
        Ok(fields)
    }
}

/// An array or a map that is being written.
pub struct Items<'a, const IS_MAP: bool> {
    encoder: Encoder<'a>,
    /// Its index in the outline, if there is one.
    container: usize,
    start: usize,
    promised: usize,
    count: usize,
}

impl<const IS_MAP: bool> Items<'_, IS_MAP> {
    #[inline(always)]
    fn head(length: usize) -> Head<'static> {
        if IS_MAP { Head::Map(length) } else { Head::List(length) }
    }

    #[inline(always)]
    fn inner<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.encoder.nested(self.encoder.nesting.within(false)?, value)
    }

    #[inline(always)]
    fn item<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.count += 1;
        let start = self.encoder.out.len();
        self.inner(value)?;
        if IS_MAP && let Some(outline) = &mut self.encoder.outline {
            outline.value(self.container, self.count == 1, type_name::<T>(), &self.encoder.out[start..]);
        }
        Ok(())
    }

    #[inline(always)]
    fn name(&mut self, name: &str) {
        self.encoder.outline.iter_mut().for_each(|outline| outline.name(self.container, name));
    }

    #[inline(always)]
    fn name_struct(&mut self, name: &'static str) {
        self.name(name);
        self.encoder.outline.iter_mut().for_each(|outline| outline.containers[self.container].name = name);
    }

    #[inline(always)]
    fn close(self) -> Done {
        if self.count == self.promised {
            Ok(())
        } else {
            Self::correct(self.encoder.out, self.start, self.count)
        }
    }

    /// The length was not known at the start, or was given wrongly.
    fn correct(out: &mut Vec<u8>, start: usize, count: usize) -> Done {
        let mut items = &out[start..];
        Head::read(&mut items)?;
        let (old, mut head) = (start..out.len() - items.len(), Vec::with_capacity(5));
        Self::head(count).write(&mut head);
        out.splice(old, head);
        Ok(())
    }
}

macro_rules! items {
    ($($kind:ident<$is_map:literal>::$method:ident($($name:ident)?);)*) => {$(
        impl ser::$kind for Items<'_, $is_map> {
            type Ok = ();
            type Error = Fault;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Done {
                $(Head::Text($name.as_bytes()).write(self.encoder.out); self.name($name);)?
                self.item(value)
            }

            $(
                #[inline]
                fn skip_field(&mut self, $name: &'static str) -> Done {
                    self.encoder.outline.iter_mut().for_each(|outline| outline.skip(self.container, $name));
                    Ok(())
                }
            )?

            #[inline]
            fn end(self) -> Done {
                self.close()
            }
        }
    )*};
}

items! {
    SerializeSeq<false>::serialize_element();
    SerializeTuple<false>::serialize_element();
    SerializeTupleStruct<false>::serialize_field();
    SerializeTupleVariant<false>::serialize_field();
    SerializeStruct<true>::serialize_field(name);
    SerializeStructVariant<true>::serialize_field(name);
}

impl ser::SerializeMap for Items<'_, true> {
    type Ok = ();
    type Error = Fault;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        self.inner(key)
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.item(value)
    }

    #[inline]
    fn end(self) -> Done {
        self.close()
    }
}
