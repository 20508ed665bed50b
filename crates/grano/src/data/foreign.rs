//! Well-known types that have a form of their own. Another crate's is behind a feature of its name.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::ops::{Bound, Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use grano_vat::{ErrorKind, PublicKey, Role, TraceContext};

use super::serde::{With, trusted};
use super::shape::Shape;
use super::{Data, Fault, Read, Reader, Result, Writer};
use crate::Tracer;

trusted! {
    IpAddr: "ip", TEXT;
    Ipv4Addr: "ipv4", TEXT;
    Ipv6Addr: "ipv6", TEXT;
    SocketAddrV4: "socket v4", TEXT;
    PathBuf: "path", TEXT;
    Duration: "duration", MAP;
    SystemTime: "time", MAP;
    ErrorKind: "error kind", TEXT;
    PublicKey: "public key", BYTES;
    Role: "role", TEXT;
    TraceContext: "trace context", MAP;
}

/// Their text has no room for some values, such as an offset with seconds in it.
macro_rules! checked {
    ($($ty:ty: $form:literal, $heads:ident;)*) => {$(
        impl Data for $ty {
            const SHAPE: &'static Shape = &Shape::new($form, super::shape::$heads, &[]);
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                With::own().write(this, to)
            }
        }

        impl<'de> Read<'de> for $ty {
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                serde::Deserialize::deserialize(super::serde::Decoder::new(from))
            }
        }
    )*};
}

checked! {
    SocketAddr: "socket", TEXT;
    SocketAddrV6: "socket v6", TEXT;
}

#[cfg(feature = "uuid")]
trusted!(uuid::Uuid: "uuid", TEXT;);

#[cfg(feature = "chrono")]
checked! {
    chrono::DateTime<chrono::Utc>: "date and time", TEXT;
    chrono::DateTime<chrono::FixedOffset>: "date, time and offset", TEXT;
    chrono::NaiveDate: "date", TEXT;
    chrono::NaiveDateTime: "local date and time", TEXT;
    chrono::NaiveTime: "time of day", TEXT;
}

impl Data for Path {
    const SHAPE: &'static Shape = PathBuf::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        to.name(this.to_str().ok_or_else(|| Fault::new("the path is not UTF-8"))?)
    }
}

#[derive(crate::Data)]
struct Ends<T> {
    start: T,
    end: T,
}

#[derive(crate::Data)]
enum End<T> {
    Unbounded,
    Included(T),
    Excluded(T),
}

/// Each is written as one of the two types above.
macro_rules! ranges {
    ($($ty:ident as $form:ident, |$it:ident| $written:expr, |$read:pat_param| $made:expr $(, $check:ident)?;)*) => {$(
        impl<T: Data> Data for $ty<T> {
            const SHAPE: &'static Shape = $form::<T>::SHAPE;
            fn refuse_plain_refs<Saved>() {
                T::refuse_plain_refs::<Saved>();
            }
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                $($check(this)?;)?
                let $it = this;
                Data::write(&$written, to)
            }
            fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
                let $it = this;
                Data::show_references(&$written, tracer);
            }
        }

        impl<'de, T: Read<'de>> Read<'de> for $ty<T> {
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                $form::read(from).map(|$read| $made)
            }
        }
    )*};
}

/// One that has been iterated to its end keeps that in a private flag, which only its bound shows and nothing can set.
fn check_unspent<T>(range: &RangeInclusive<T>) -> Result<()> {
    match std::ops::RangeBounds::end_bound(range) {
        Bound::Excluded(_) => Err(Fault::new(
            "a `start..=end` that has given its last item would give it again: use `start..end`",
        )),
        _ => Ok(()),
    }
}

ranges! {
    Range as Ends, |it| Ends { start: &it.start, end: &it.end }, |Ends { start, end }| start..end;
    RangeInclusive as Ends, |it| Ends { start: it.start(), end: it.end() }, |Ends { start, end }| start..=end, check_unspent;
    Bound as End,
    |it| match it {
        Bound::Unbounded => End::Unbounded,
        Bound::Included(end) => End::Included(end),
        Bound::Excluded(end) => End::Excluded(end),
    },
    |end| match end {
        End::Unbounded => Bound::Unbounded,
        End::Included(end) => Bound::Included(end),
        End::Excluded(end) => Bound::Excluded(end),
    };
}
