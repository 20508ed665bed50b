//! Tells a repeat from another call with the same key, by its values and not by how they are spelt.

use std::collections::HashSet;

use grano_vat::Payload;

use super::keyed::{Hash, hash};
use crate::CallKey;
use crate::data::Head;
use crate::data::marks::{Mark, Marks};
use crate::glue::Request;

/// A call whose arguments are being read. One that brings a reference has no print.
pub struct Draft(Option<(Vec<u8>, Marks)>);

impl Request {
    pub fn print(&self) -> Draft {
        let Payload { bytes, caps } = &self.payload;
        Draft(caps.is_empty().then(|| (bytes.clone(), Marks::take_in(bytes))))
    }
}

pub(super) struct Print {
    pub hash: Hash,
    message: Vec<u8>,
}

impl Draft {
    pub(super) fn finish(self, key: &CallKey) -> Option<Print> {
        let (message, marks) = self.0?;
        let (mut sets, mut keys) = (HashSet::new(), HashSet::new());
        for (place, mark) in marks.finish() {
            match mark {
                Mark::Set => sets.insert(place),
                Mark::Key(read) => read == key.as_str() && keys.insert(place),
            };
        }
        let spelling = Spelling { choose: |[lasting, _]| lasting, places: Some(Places { sets, keys }) };
        Some(Print { hash: hash(&spelling.of(&message)), message })
    }
}

impl Print {
    /// Receipts up to format 7 have maps and sets in the caller's order, and those before version 0.5.0 other spellings.
    pub fn matches(&self, first: &Hash) -> bool {
        let earlier: [fn([String; 2]) -> String; 2] = [|[lasting, _]| lasting, |[_, former]| former];
        let is_earlier = |choose| hash(&Spelling { choose, places: None }.of(&self.message)) == *first;
        self.hash == *first || earlier.into_iter().any(is_earlier) || hash(&self.message) == *first
    }
}

/// One spelling for what each language writes in its own way. JavaScript cannot tell 2.0 from 2.
///
/// Trailing `None`s are left out, as a caller may.
struct Spelling {
    /// Picks among a key's [spellings](CallKey::spellings).
    choose: fn([String; 2]) -> String,
    /// With these it sorts maps and sets, and leaves the call's own key out.
    places: Option<Places>,
}

/// Where in a message its method has read those.
struct Places {
    sets: HashSet<usize>,
    keys: HashSet<usize>,
}

/// A list or a map that has yet to end.
struct Open {
    lacking: usize,
    /// How many values each item has, and where in the output each value begins. `None` if its order matters.
    unordered: Option<(usize, Vec<usize>)>,
}

impl Open {
    fn close(self, out: &mut Vec<u8>) {
        let Some((width, mut starts)) = self.unordered else { return };
        starts.push(out.len());
        let mut items = Vec::from_iter(starts.windows(width + 1).step_by(width));
        // It is stable, since the last of two equal keys wins.
        items.sort_by_key(|item| &out[item[0]..item[1]]);
        let sorted = Vec::from_iter(items.iter().map(|item| &out[item[0]..item[width]])).concat();
        out.splice(starts[0].., sorted);
    }
}

impl Spelling {
    fn of(&self, message: &[u8]) -> Vec<u8> {
        let mut rest = message;
        let (Ok(name), Ok(Head::List(_))) = (Head::read(&mut rest), Head::read(&mut rest)) else {
            return Vec::new();
        };
        let (mut arguments, mut open) = (Vec::with_capacity(rest.len()), Vec::<Open>::new());
        let (mut count, mut kept, mut end) = (0, 0, 0);
        while let (place, false) = (message.len() - rest.len(), rest.is_empty())
            && let Ok(head) = Head::read(&mut rest)
        {
            let is_argument = open.is_empty();
            if let Some(Open { lacking, unordered }) = open.last_mut() {
                *lacking -= 1;
                unordered.iter_mut().for_each(|(_, starts)| starts.push(arguments.len()));
            }
            self.write(head, place, &mut arguments);
            count += usize::from(is_argument);
            if !is_argument || head != Head::Nil {
                (kept, end) = (count, arguments.len());
            }
            let (lacking, width) = match (head, &self.places) {
                (Head::List(items), places) => {
                    (items, places.as_ref().filter(|it| it.sets.contains(&place)).map(|_| 1))
                }
                (Head::Map(keys), places) => (keys.saturating_mul(2), places.as_ref().map(|_| 2)),
                _ => (0, None),
            };
            open.push(Open { lacking, unordered: width.map(|width| (width, Vec::new())) });
            while let Some(ended) = open.pop_if(|it| it.lacking == 0) {
                ended.close(&mut arguments);
            }
        }
        let mut out = Vec::new();
        [name, Head::List(kept)].into_iter().for_each(|head| head.write(&mut out));
        out.extend(&arguments[..end]);
        out
    }

    fn write(&self, head: Head<'_>, place: usize, out: &mut Vec<u8>) {
        let number = |float: f64| match float as i64 {
            whole if whole.unsigned_abs() < 1 << 53 && (whole as f64).to_bits() == float.to_bits() => {
                Head::Signed(whole)
            }
            _ => Head::F64(float),
        };
        match head {
            Head::F32(float) => number(float.into()).write(out),
            Head::F64(float) => number(float).write(out),
            Head::Text(_) if self.places.as_ref().is_some_and(|it| it.keys.contains(&place)) => {
                Head::Text(b"").write(out)
            }
            Head::Text(text) if let Some(spellings) = CallKey::spellings(text) => {
                Head::Text((self.choose)(spellings).as_bytes()).write(out)
            }
            other => other.write(out),
        }
    }
}
