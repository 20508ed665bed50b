//! How a [`Value`] is written and read.

use bytes::Bytes;
use num_bigint::BigInt;

use crate::data::head::{BIG_INTEGER, ERROR, Head, REFERENCE, SOME, STURDY, SYMBOL, TAG, inside_some};
use crate::data::shape::{ANY, Shape};
use crate::data::{Data, Fault, Read, Reader, Result, Writer};
use crate::{Ref, Sturdy, Trace, Tracer, Value};

impl Data for Value {
    const SHAPE: &'static Shape = &Shape::new("value", ANY, &[]);

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        match this {
            Self::Null => to.put(Head::Nil),
            Self::Some(value) if matches!(**value, Self::Null | Self::Some(_)) => {
                to.deeper(true, |to| Data::write(&Some(value), to))
            }
            Self::Some(_) => Err(Fault::new("`Value::Some` holds only `Null` or another `Some`")),
            Self::Bool(truth) => Data::write(truth, to),
            Self::Int(number) => Data::write(number, to),
            Self::BigInt(number) if i128::try_from(number).is_ok() => {
                Err(Fault::new("`Value::BigInt` holds only what does not fit in `Value::Int`"))
            }
            Self::BigInt(number) => to.put(Head::Extension(BIG_INTEGER, &number.to_signed_bytes_be())),
            Self::Float(number) => Data::write(number, to),
            Self::Text(text) => Data::write(text, to),
            Self::Bytes(bytes) => Data::write(bytes, to),
            Self::List(items) => Data::write(items, to),
            Self::Map(pairs) => to.within(Head::Map(pairs.len()), |to| {
                pairs
                    .iter()
                    .try_for_each(|(key, value)| Data::write(key, to).and_then(|()| Data::write(value, to)))
            }),
            Self::Ref(reference) => crate::data::refuse_hidden_ref(reference.as_cap(), to)
                .and_then(|()| Data::write(reference, to)),
            Self::Symbol(name) => to.put(Head::Extension(SYMBOL, name.as_bytes())),
            // As a map, so that it counts against the limit on nesting.
            Self::Tagged(tag, value) => to.within(Head::Map(1), |to| {
                to.put(Head::Extension(TAG, tag.as_bytes())).and_then(|()| Data::write(value, to))
            }),
            Self::Error(text) => to.put(Head::Extension(ERROR, text.as_bytes())),
            Self::Sturdy(Sturdy(bytes)) => to.put(Head::Extension(STURDY, bytes)),
        }
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        this.trace(tracer);
    }
}

impl<'de> Read<'de> for Value {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        let start = from.input;
        let text = |bytes| str::from_utf8(bytes).map(String::from).map_err(Fault::new);
        Ok(match from.head()? {
            Head::Nil => Self::Null,
            Head::Bool(truth) => truth.into(),
            Head::Unsigned(number) => number.into(),
            Head::Signed(number) => number.into(),
            Head::F32(number) => Self::Float(number.into()),
            Head::F64(number) => number.into(),
            Head::Text(bytes) => text(bytes)?.into(),
            Head::Bytes(bytes) => Bytes::copy_from_slice(bytes).into(),
            Head::List(_) => again(from, start, Vec::read).map(Self::List)?,
            Head::Map(1) if let Head::Extension(TAG, tag) = from.peek()? => {
                from.head()?;
                Self::Tagged(text(tag)?, from.within(1, Box::read)?)
            }
            Head::Map(_) => Self::Map(again(from, start, Reader::entries)?.0),
            Head::Extension(REFERENCE, _) => Self::Ref(again(from, start, Ref::read)?),
            Head::Extension(SOME, inner) => {
                inside_some(inner)?;
                Self::Some(from.at(inner, |from| from.within(1, Box::read))?)
            }
            Head::Extension(SYMBOL, name) => Self::Symbol(text(name)?),
            Head::Extension(BIG_INTEGER, digits) => Self::int(BigInt::from_signed_bytes_be(digits)),
            Head::Extension(ERROR, why) => Self::Error(text(why)?),
            Head::Extension(STURDY, bytes) => Self::Sturdy(Sturdy(Bytes::copy_from_slice(bytes))),
            Head::Extension(kind, _) => {
                return Err(Fault::new(format_args!("unknown extension type {kind}")));
            }
        })
    }
}

/// Reads a value whose head has been seen.
fn again<'de, T>(
    from: &mut Reader<'de>,
    start: &'de [u8],
    read: impl FnOnce(&mut Reader<'de>) -> Result<T>,
) -> Result<T> {
    from.input = start;
    read(from)
}
