//! What the macros' output calls for a method that has a `#[once]` parameter.

use grano_vat::{Error, ErrorKind, Payload};

use super::keyed::{FirstCall, hash};
use crate::data::Head;
use crate::glue::{Answer, ByteString, Request, failed};
use crate::{CallKey, Data, Result, data};

/// Tells a repeat from another call with the same key. A call that brings a reference has none.
pub struct Print(Option<[[u8; 24]; 3]>);

pub struct FirstAnswer(Answer, FirstCall);

impl Request {
    pub fn print(&self) -> Print {
        let Payload { bytes, caps } = &self.payload;
        Print(caps.is_empty().then(|| {
            let mut has_guests_key = false;
            let lasting = hash(&shortest(bytes, |[lasting, _]| {
                has_guests_key = true;
                lasting
            }));
            let former = if has_guests_key { hash(&shortest(bytes, |[_, former]| former)) } else { lasting };
            [lasting, former, hash(bytes)]
        }))
    }
}

/// One spelling for what each language writes in its own way. JavaScript cannot tell 2.0 from 2.
///
/// Trailing `None`s are left out, as a caller may. `choose` picks among a key's [spellings](CallKey::spellings).
fn shortest(mut message: &[u8], mut choose: impl FnMut([String; 2]) -> String) -> Vec<u8> {
    let number = |float: f64| match float as i64 {
        whole if whole.unsigned_abs() < 1 << 53 && (whole as f64).to_bits() == float.to_bits() => {
            Head::Signed(whole)
        }
        _ => Head::F64(float),
    };
    let (Ok(name), Ok(Head::List(_))) = (Head::read(&mut message), Head::read(&mut message)) else {
        return Vec::new();
    };
    // How many arguments have begun, and how many values the last one lacks.
    let (mut arguments, mut count, mut lacking) = (Vec::with_capacity(message.len()), 0, 0usize);
    let (mut kept, mut end) = (0, 0);
    while !message.is_empty()
        && let Ok(head) = Head::read(&mut message)
    {
        match head {
            Head::F32(float) => number(float.into()).write(&mut arguments),
            Head::F64(float) => number(float).write(&mut arguments),
            Head::Text(text) if let Some(spellings) = CallKey::spellings(text) => {
                Head::Text(choose(spellings).as_bytes()).write(&mut arguments)
            }
            other => other.write(&mut arguments),
        }
        count += usize::from(lacking == 0);
        if lacking > 0 || head != Head::Nil {
            (kept, end) = (count, arguments.len());
        }
        lacking = lacking.saturating_sub(1).saturating_add(match head {
            Head::List(items) => items,
            Head::Map(keys) => keys.saturating_mul(2),
            _ => 0,
        });
    }
    let mut out = Vec::new();
    [name, Head::List(kept)].into_iter().for_each(|head| head.write(&mut out));
    out.extend(&arguments[..end]);
    out
}

impl Answer {
    /// `None` if the call has been answered without its method.
    pub fn once(self, key: &CallKey, Print(print): Print) -> Option<FirstAnswer> {
        let why = "a call with a key carries only data, since a repeat's references could not be compared";
        let print = print.ok_or_else(|| Err(Error::new(ErrorKind::Invalid, why)));
        match print.and_then(|print| FirstCall::check(key, print, self.responder.wants_reply())) {
            Ok(call) => return Some(FirstAnswer(self, call)),
            Err(result) => self.give(result),
        }
        None
    }

    fn give(self, result: Result<Payload>) {
        match result {
            Ok(payload) => self.responder.answer(Ok(payload)),
            Err(error) => self.refuse(error),
        }
    }
}

impl FirstAnswer {
    pub fn value<T: Data + ?Sized>(self, value: &T) {
        self.give(data::encode(value).map_err(|error| failed(&error)));
    }

    pub fn bytes(self, bytes: &[u8]) {
        self.value(&ByteString(bytes.into()));
    }

    pub fn fail(self, error: impl Into<Box<dyn std::error::Error + Send + Sync>>) {
        self.give(Err(failed(&*error.into())));
    }

    fn give(self, result: Result<Payload>) {
        self.1.finish(&result);
        self.0.give(result);
    }
}
