//! JSON can be large, so it does not go through serde.

use serde_json::{Map, Number, Value};

use super::shape::{BOOL, FLOAT, INTEGER, LIST, MAP, NIL, Part, Shape, TEXT};
use super::{Data, Fault, Head, Read, Reader, Result, Writer};

impl Data for Value {
    const SHAPE: &'static Shape = &Shape::new("json", NIL | BOOL | INTEGER | FLOAT | TEXT | LIST | MAP, &[]);
    const HAS_BLANK: bool = true;

    fn is_blank(this: &Self) -> bool {
        this.is_null()
    }

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        match this {
            Self::Null => to.put(Head::Nil),
            Self::Bool(truth) => Data::write(truth, to),
            Self::Number(it) => {
                let whole = it.as_u64().map(Head::Unsigned).or(it.as_i64().map(Head::Signed));
                // With serde_json's `arbitrary_precision`, it may have more digits than a float.
                let float = || it.as_f64().filter(|&float| Number::from_f64(float).as_ref() == Some(it));
                to.put(
                    whole
                        .or_else(|| float().map(Head::F64))
                        .ok_or_else(|| Fault::new("the number does not fit in 64 bits"))?,
                )
            }
            Self::String(text) => Data::write(text, to),
            Self::Array(items) => Data::write(items, to),
            Self::Object(entries) => Data::write(entries, to),
        }
    }
}

impl<'de> Read<'de> for Value {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        Ok(match from.peek()? {
            Head::Nil => <()>::read(from)?.into(),
            Head::Bool(_) => bool::read(from)?.into(),
            Head::Unsigned(_) => u64::read(from)?.into(),
            Head::Signed(_) => i64::read(from)?.into(),
            Head::F32(_) | Head::F64(_) => Number::from_f64(f64::read(from)?).ok_or_else(not_finite)?.into(),
            Head::Text(_) => String::read(from)?.into(),
            Head::List(_) => Self::Array(Vec::read(from)?),
            Head::Map(_) => Map::read(from)?.into(),
            other => return Err(other.is_not("JSON")),
        })
    }
}

impl Data for Map<String, Value> {
    const SHAPE: &'static Shape =
        &Shape::new("map", MAP, &[Part::of::<String>("key"), Part::of::<Value>("value")]);
    const HAS_BLANK: bool = true;

    fn is_blank(this: &Self) -> bool {
        this.is_empty()
    }

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        to.within(Head::Map(this.len()), |to| {
            this.iter().try_for_each(|(key, value)| to.name(key).and_then(|()| Data::write(value, to)))
        })
    }
}

impl<'de> Read<'de> for Map<String, Value> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        let (all, count): (Self, _) = from.entries()?;
        from.check_count(count, all.len()).map(|()| all)
    }
}

fn not_finite() -> Fault {
    Fault::new("JSON holds only finite numbers")
}
