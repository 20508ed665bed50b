//! What the macros' output calls for a method that has a `#[once]` parameter.

use grano_vat::{Error, ErrorKind, Payload};

use super::keyed::{FirstCall, Unrun};
use super::prints::Draft;
use crate::glue::{Answer, ByteString, failed};
use crate::{CallKey, Data, Result, data};

pub struct FirstAnswer(Answer, FirstCall);

impl Answer {
    /// `None` if the call has been answered without its method.
    pub fn once(self, key: &CallKey, print: Draft) -> Option<FirstAnswer> {
        let why = "a call with a key carries only data, since a repeat's references could not be compared";
        let print = print.finish(key).ok_or_else(|| Unrun::Refused(Error::new(ErrorKind::Invalid, why)));
        match print.and_then(|print| FirstCall::check(key, &print, self.responder.wants_reply())) {
            Ok(call) => return Some(FirstAnswer(self, call)),
            Err(Unrun::Repeat(result)) => self.give(result),
            Err(Unrun::Refused(why)) => {
                grano_vat::refuse_start(&why);
                self.refuse(why);
            }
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
