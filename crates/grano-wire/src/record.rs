//! A quicker way to the same bytes, for the records that every message has.
//!
//! Going through serde took a tenth of a call. Here a record's fields are read and written in line, and whatever is
//! rare is left to postcard. The tests compare the two.

use serde_bytes::ByteArray;

use crate::batch::{Acknowledgement, Batch, Packet};
use crate::certificate::{Certificate, Redemption};
use crate::codec::{Bytes, Malformed, UNREADABLE, put};
use crate::frame::{
    After, Asked, Barrier, Behalf, Body, CallOptions, Content, Deadline, Descriptor, ExportId, Frame,
    GuardId, ObjectId, Pair, Shutting, Target, TraceContext,
};
use crate::gate::{Crossing, Marks, Note};
use crate::keys::{Beacon, PublicKey};
use crate::payload::buffer;
use crate::pen::Pen;
use crate::time::Time;

/// What [`put`], [`decode`](crate::decode) and [`each`](crate::each) do, without serde.
pub trait Record<'a>: Sized {
    /// Writes it.
    fn write(&self, out: &mut Pen<'_>);

    /// Appends it.
    #[inline(always)]
    fn put(&self, out: &mut Vec<u8>) {
        Pen::append(
            out,
            #[inline(always)]
            |pen| self.write(pen),
        );
    }

    /// Takes one from the front of `input`.
    fn take(input: &mut &'a [u8]) -> Option<Self>;

    /// The same, where there must be one.
    #[inline(always)]
    fn next(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        // A copy stays in registers.
        let mut rest = *input;
        let record = Self::take(&mut rest).ok_or(UNREADABLE);
        *input = rest;
        record
    }

    /// As bytes.
    fn encode(&self) -> Vec<u8> {
        let mut out = buffer(0);
        self.put(&mut out);
        out
    }

    /// Reads one that fills `bytes`.
    #[inline]
    fn decode(mut bytes: &'a [u8]) -> Result<Self, Malformed> {
        Self::take(&mut bytes).filter(|_| bytes.is_empty()).ok_or(UNREADABLE)
    }

    /// Reads those that follow one another. It ends after an error.
    #[inline]
    fn each(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<Self, Malformed>> {
        std::iter::from_fn(move || {
            (!bytes.is_empty()).then(|| Self::next(&mut bytes).inspect_err(|_| bytes = &[]))
        })
    }
}

#[inline(always)]
pub fn put_rare(record: &impl serde::Serialize, out: &mut Pen<'_>) {
    #[cold]
    #[inline(never)]
    fn put_cold(record: &impl serde::Serialize, out: &mut Vec<u8>) {
        put(record, out);
    }
    out.lend(|out| put_cold(record, out));
}

#[cold]
pub fn take_rare<'a, T: serde::Deserialize<'a>>(input: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(input).ok()
}

/// One line for each type: how `$it` is written to `$out`, and how one is read from `$input`.
#[macro_export]
macro_rules! records {
    ($it:ident, $out:ident, $input:ident; $($type:ty: $put:expr, $take:expr;)*) => {$(
        impl<'a> $crate::Record<'a> for $type {
            #[inline(always)]
            fn write(&self, $out: &mut $crate::Pen<'_>) {
                let $it = self;
                $put
            }

            #[inline(always)]
            fn take($input: &mut &'a [u8]) -> Option<Self> {
                $take
            }
        }
    )*};
}

/// Each struct's fields, in order. `as` names a fixed-width integer.
#[macro_export]
macro_rules! structs {
    ($($name:ident$(<$life:lifetime>)? { $($field:ident $(as $fixed:ty)?),* })*) => {
        $crate::records! { it, out, input; $(
            $name$(<$life>)?:
                { $($crate::structs!(@put it.$field, out $(, $fixed)?);)* },
                Some($name { $($field: $crate::structs!(@take input $(, $fixed)?)),* });
        )*}
    };
    (@put $value:expr, $out:ident) => { $value.write($out) };
    (@put $value:expr, $out:ident, $fixed:ty) => { $out.extend_from_slice(&$value.to_le_bytes()) };
    (@take $input:ident) => { Record::take($input)? };
    (@take $input:ident, $fixed:ty) => { <$fixed>::from_le_bytes($crate::record::take_array($input)?) };
}

/// Each enum's common variants, with their tags.
#[macro_export]
macro_rules! enums {
    ($($name:ident$(<$life:lifetime>)? {
        $($tag:literal $variant:ident $({ $($field:ident),* })? $(($only:ident))?,)*
    })*) => {
        $crate::records! { it, out, input; $(
            $name$(<$life>)?:
                match it {
                    $($name::$variant $({ $($field),* })? $(($only))? => {
                        out.push($tag);
                        $($($field.write(out);)*)? $($only.write(out);)?
                    })*
                    #[allow(unreachable_patterns)]
                    rare => $crate::record::put_rare(rare, out),
                },
                match **input {
                    $([$tag, ref rest @ ..] => {
                        *input = rest;
                        $($(let $field = Record::take(input)?;)*)? $(let $only = Record::take(input)?;)?
                        Some($name::$variant $({ $($field),* })? $(($only))?)
                    })*
                    _ => $crate::record::take_rare(input).map(|(record, rest)| (*input = rest, record).1),
                };
        )*}
    };
}

#[inline(always)]
pub fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*array)
}

/// It may have no more than `BITS` bits.
#[inline(always)]
fn take_varint<const BITS: u32>(input: &mut &[u8]) -> Option<u64> {
    let (number, rest) = match **input {
        [low @ ..0x80, ref rest @ ..] => (u64::from(low), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
        _ => take_long_varint::<BITS>(input).map(|(number, len)| (number, &input[len..]))?,
    };
    *input = rest;
    Some(number)
}

/// Returns its length too.
#[inline(never)]
fn take_long_varint<const BITS: u32>(input: &[u8]) -> Option<(u64, usize)> {
    let mut number = 0;
    for index in 0..BITS.div_ceil(7) {
        let (byte, shift) = (u64::from(*input.get(index as usize)?), 7 * index);
        number |= (byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift + 7 <= BITS || byte >> (BITS - shift) == 0)
                .then_some((number, index as usize + 1));
        }
    }
    None
}

records! { it, out, input;
    u8: out.push(*it), take_array(input).map(|[byte]| byte);
    bool: out.push(u8::from(*it)), u8::take(input).filter(|&byte| byte <= 1).map(|byte| byte == 1);
    u16: out.push_varint(u64::from(*it)), take_varint::<16>(input).map(|number| number as u16);
    u32: out.push_varint(u64::from(*it)), take_varint::<32>(input).map(|number| number as u32);
    u64: out.push_varint(*it), take_varint::<64>(input);
    Bytes<'a>:
        {
            out.push_varint(it.len() as u64);
            if !it.is_empty() {
                out.extend_from_slice(it);
            }
        },
        {
            let len = usize::try_from(u64::take(input)?).ok()?;
            input.split_at_checked(len).map(|(bytes, rest)| (*input = rest, bytes.into()).1)
        };
    &'a str: Bytes::from(it.as_bytes()).write(out), str::from_utf8(Bytes::take(input)?).ok();
    ByteArray<64>: Bytes::from(&it[..]).write(out), Some(ByteArray::new(Bytes::take(input)?[..].try_into().ok()?));
    PublicKey: Bytes::from(&it.0[..]).write(out), Bytes::take(input)?[..].try_into().ok().map(PublicKey);
    [u8; 4]: out.extend_from_slice(it), take_array(input);
    Beacon: out.extend_from_slice(&it.0), take_array(input).map(Beacon);
    Time: it.0.write(out), u64::take(input).map(Time);
    GuardId: it.0.write(out), u64::take(input).map(GuardId);
    ExportId: it.0.write(out), u64::take(input).map(ExportId);
    ObjectId: out.extend_from_slice(&it.0.to_le_bytes()), take_array(input).map(u64::from_le_bytes).map(ObjectId);
    Note: put_rare(it, out), take_rare(input).map(|(note, rest)| (*input = rest, note).1);
    Marks<'a>: put_rare(it, out), take_rare(input).map(|(marks, rest)| (*input = rest, marks).1);
    TraceContext: put_rare(it, out), take_rare(input).map(|(trace, rest)| (*input = rest, trace).1);
}

impl<'a, T: Record<'a>> Record<'a> for Option<T> {
    #[inline(always)]
    fn write(&self, out: &mut Pen<'_>) {
        self.is_some().write(out);
        if let Some(record) = self {
            record.write(out);
        }
    }

    #[inline(always)]
    fn take(input: &mut &'a [u8]) -> Option<Self> {
        if bool::take(input)? { T::take(input).map(Some) } else { Some(None) }
    }
}

/// Most calls have no options.
const NO_OPTIONS: [u8; 5] = [0; 5];

impl<'a> Record<'a> for CallOptions {
    #[inline(always)]
    fn write(&self, out: &mut Pen<'_>) {
        #[inline(never)]
        fn put_each(
            CallOptions { deadline, trace, is_for_share, behalf, guard }: &CallOptions,
            out: &mut Vec<u8>,
        ) {
            Pen::append(out, |out| {
                deadline.write(out);
                trace.write(out);
                is_for_share.write(out);
                behalf.write(out);
                guard.write(out);
            });
        }
        if self.are_none() { out.extend_from_slice(&NO_OPTIONS) } else { out.lend(|out| put_each(self, out)) }
    }

    #[inline(always)]
    fn take(input: &mut &'a [u8]) -> Option<Self> {
        #[inline(never)]
        fn take_each(mut input: &[u8]) -> Option<(CallOptions, &[u8])> {
            let rest = &mut input;
            let options = CallOptions {
                deadline: Record::take(rest)?,
                trace: Record::take(rest)?,
                is_for_share: Record::take(rest)?,
                behalf: Record::take(rest)?,
                guard: Record::take(rest)?,
            };
            Some((options, input))
        }
        let options;
        (options, *input) = match input.strip_prefix(&NO_OPTIONS) {
            Some(rest) => (CallOptions::default(), rest),
            None => take_each(input)?,
        };
        Some(options)
    }
}

structs! {
    Pair { from, to }
    Asked { pipelined }
    Deadline { at, is_on_hosts_clock, is_binding }
    Content<'a> { references, body }
    Barrier { after, number }
    Certificate<'a> { link as u128, export, object, barrier, recipient, gift as u64, expiry, is_shut, crossing }
    Redemption<'a> { certificate, signature, path }
    Acknowledgement<'a> { through, beyond, digest as u64 }
    Batch<'a> {
        number, history as u64, earlier, acknowledgement, prompt, stamp, echo, renews_after, certificates, signature,
        frames, ordered
    }
}

impl<'a> Frame<'a> {
    /// Takes the next frame in place of this one. The arms are alike, but each is compiled for its own kind, so that the
    /// fields of a message or a reply go straight to their places.
    #[inline(always)]
    pub fn read_over(&mut self, input: &mut &'a [u8]) -> Result<(), Malformed> {
        #[inline(never)]
        fn read_other<'a>(frame: &mut Frame<'a>, mut input: &'a [u8]) -> Result<&'a [u8], Malformed> {
            *frame = Frame::next(&mut input)?;
            Ok(input)
        }
        match **input {
            [0, ..] => *self = Frame::next(input)?,
            [1, ..] => *self = Frame::next(input)?,
            _ => *input = read_other(self, input)?,
        }
        Ok(())
    }
}

enums! {
    Packet<'a> { 0 Batch(batch), }
    Frame<'a> {
        0 Call { session, number, after, target, asked, options, content },
        1 Return { question, adopted, content },
        4 Finish { question },
        7 Release { export, count },
    }
    After { 0 Nothing, 1 Batch(number), 2 Through(number), }
    Shutting { 0 Nothing, }
    Target { 0 Export(export), 1 Answer(question), 2 Redeem, }
    Body<'a> { 0 Inline(bytes), 1 Uploaded(upload), }
    Descriptor<'a> {
        0 SenderHosted { session, export, object, note },
        2 ThirdPartyHosted { certificate, node, hints, host, marks, beacon },
        6 FollowingHosted { session, export, object, note, name, shuts, is_gated, spares_followers },
    }
    Crossing<'a> { 0 None, }
    Behalf { 0 Own, 4 Method, }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;
    use crate::codec::encode;

    /// Both ways must agree on the bytes, and on what is left of them after any one is changed or cut off.
    macro_rules! assert_same {
        ($type:ident: $record:expr) => {{
            let bytes = encode(&$record);
            assert_eq!($record.encode(), bytes);
            for place in 0..bytes.len() {
                assert_read_alike::<$type<'_>>(&bytes[..place]);
                for byte in 0..=255 {
                    let altered = [&bytes[..place], &[byte], &bytes[place + 1..]].concat();
                    assert_read_alike::<$type<'_>>(&altered);
                }
            }
        }};
    }

    fn assert_read_alike<'a, T: Record<'a> + serde::Deserialize<'a> + PartialEq + Debug>(bytes: &'a [u8]) {
        let mut rest = bytes;
        assert_eq!(T::take(&mut rest).map(|record| (record, rest)), take_rare(bytes), "{bytes:x?}");
    }

    #[test]
    fn numbers_of_every_length_are_what_postcard_makes_of_them() {
        for number in (0..64).flat_map(|bit| [1 << bit, u64::MAX >> bit, 0x9e37_79b9_7f4a_7c15 >> bit]) {
            assert_eq!(number.encode(), encode(&number));
            for (after, byte) in [0, 9].into_iter().flat_map(|after| [(after, 0), (after, 0xff)]) {
                let bytes = [encode(&number), vec![byte; after]].concat();
                let padded =
                    [bytes.iter().map(|byte| byte | 0x80).take(4).collect(), vec![0; after]].concat();
                for bytes in [bytes, padded] {
                    assert_read_alike::<u16>(&bytes);
                    assert_read_alike::<u32>(&bytes);
                    assert_read_alike::<u64>(&bytes);
                }
            }
        }
    }

    const KEY: PublicKey = PublicKey([7; 32]);
    const NOTE: Option<Note> = Some(Note { guard: Vec::new(), inherited: Vec::new(), seal: [9; 16] });
    const SESSION: Pair = Pair { from: u32::MAX, to: 128 };

    #[test]
    fn frames_are_what_postcard_makes_of_them() {
        let trace = Some(TraceContext { trace_id: [1; 16], parent_id: [2; 8], flags: 1 });
        let (references, export) = (b"abc"[..].into(), ExportId(1 << 32 | 5));
        for (number, after, target, body) in [
            (0, After::Nothing, Target::Export(export), Body::Inline([3; 130][..].into())),
            (127, After::Batch(300), Target::Answer(4), Body::Inline(Default::default())),
            (u64::MAX, After::Through(1), Target::Redeem, Body::Uploaded(200)),
        ] {
            let (content, asked) = (Content { references, body }, Some(Asked { pipelined: number == 0 }));
            let options = CallOptions {
                deadline: Some(Deadline { at: Time(number), is_on_hosts_clock: true, is_binding: false }),
                behalf: if number > 0 { Behalf::Party(7.into()) } else { Behalf::Own },
                trace: trace.filter(|_| number > 0),
                is_for_share: number > 0,
                guard: (number > 0).then_some(GuardId(number)),
            };
            assert_same!(Frame: Frame::Call { session: SESSION, number, after, target, asked, options, content });
            for behalf in [Behalf::Own, Behalf::Method] {
                let options = CallOptions { behalf, ..CallOptions::default() };
                assert_same!(Frame: Frame::Call { session: SESSION, number, after, target, asked, options, content });
            }
            assert_same!(Frame: Frame::Return { question: number, adopted: true, content });
        }
        for frame in [Frame::Finish { question: 9 }, Frame::Release { export, count: 2 }, Frame::Leaving] {
            assert_same!(Frame: frame);
        }
    }

    #[test]
    fn so_are_references_certificates_and_batches() {
        let (export, object, some) = (ExportId(3), ObjectId(4), b"\x01\x02"[..].into());
        let (barrier, signature) = (Barrier { after: After::Batch(1), number: 2 }, Some([5; 64].into()));
        for (note, crossing) in [(None, Crossing::None), (NOTE, Crossing::Back)] {
            assert_same!(Descriptor: Descriptor::SenderHosted { session: SESSION, export, object, note: note.clone() });
            assert_same!(Descriptor: Descriptor::ThirdPartyHosted { certificate: 1, node: KEY, hints: "a:1", host: PublicKey([8; 32]), marks: Marks::new(note.clone(), &[]), beacon: note.as_ref().map(|_| Beacon([2; 32])) });
            assert_same!(Descriptor: Descriptor::FollowingHosted { session: SESSION, export, object, note: note.clone(), name: ObjectId(9), is_gated: true, shuts: Shutting::All, spares_followers: false });
            assert_same!(Certificate: Certificate { link: 1, export, object, barrier, recipient: KEY, gift: 6, expiry: Time(7), is_shut: true, crossing: crossing.clone() });
        }
        assert_same!(Redemption: Redemption { certificate: some, signature, path: b"p"[..].into() });
        assert_same!(Packet: Packet::Batch(Batch {
                   number: 1,
                   history: 2,
        earlier: b"earlier."[..].into(),
                   acknowledgement: Acknowledgement { through: 3, beyond: some, digest: 4 },
                   prompt: true,
                   stamp: Time(5),
                   echo: Time(6),
                   renews_after: Some(7),
                   certificates: b"c"[..].into(),
                   signature,
                   frames: b"f"[..].into(),
                   ordered: b"o"[..].into(),
               }));
    }
}
