//! One value as the ledger holds it: an object's state, or a row with its key.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use grano_vat::{Cap, Error, ErrorKind, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::graft::Added;
use super::names::Names;
use super::session::Session;
use super::steady::Steady;
use super::tree::Tree;
use super::unknown::Unknown;
use super::{fingerprint, parked, renamed, salvage, session, tree};
use crate::codec::census::Census;
use crate::codec::outline::Outline;
use crate::codec::survey::Survey;
use crate::codec::types::Types;
use crate::codec::{self, Decoder, Encoder, Fault, MAX_DEPTH, Nesting, Spelling, table};
use crate::durable::records::{self, Encoded, unreadable};

/// Starts a value in the readable spelling. No MessagePack value starts so, which keeps version 0.1.0 from
/// loading it, and then erasing the fields that it does not know.
const READABLE: u8 = 0xc1;

/// How long a value whose numbers differ from its copy's is watched for a clock, before it is refused.
const MOST_LOOKS: usize = 256;
const MOST_BYTES_LOOKED_AT: usize = 4 << 20;

/// How deeply an object's records may nest. Version 0.1.0 saved any depth, and what it saved can stay as deep.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Depth(u32);

impl Depth {
    pub const USUAL: Self = Self(MAX_DEPTH as u32);

    pub fn nesting(self) -> Nesting {
        Nesting::up_to(self.0)
    }

    /// Runs work that recurs this deeply.
    pub fn with_stack<R>(self, work: impl FnOnce() -> R) -> R {
        const BYTES_PER_LEVEL: usize = 16 << 10;
        if self == Self::USUAL { work() } else { stacker::grow(self.0 as usize * BYTES_PER_LEVEL, work) }
    }

    pub(super) fn are_alike(self, value: &impl Serialize, copy: &impl Serialize) -> bool {
        let print = fingerprint::comparable(value, self.nesting());
        // A value that is written differently each time, such as an age, does not even print as itself.
        print.is_ok_and(|print| self.prints_as(copy, print) || !self.prints_as(value, print))
    }

    fn prints_as(self, value: &impl Serialize, print: u64) -> bool {
        fingerprint::comparable(value, self.nesting()).is_ok_and(|it| it == print)
    }
}

#[derive(Clone)]
pub struct Record {
    pub bytes: Bytes,
    pub spelling: Spelling,
    pub depth: Depth,
    pub references: u32,
    pub(super) names: Names,
    /// Empty unless the bytes are as this program has just encoded them.
    pub(super) outline: Arc<Outline>,
    /// Where its [`caught`](super::caught) parts start, once they have been found.
    pub(super) caught: Vec<usize>,
}

/// What a saved reference loads as.
pub(super) fn broken() -> Cap {
    let why = "this reference was saved in an object's state, where only tickets last";
    Cap::broken(Error::new(ErrorKind::NotDelivered, why))
}

/// What was made of a record.
pub struct Read<T> {
    pub value: T,
    /// The value as this program encodes it.
    pub known: Record,
    pub unknown: Option<Unknown>,
    pub added: Added,
}

impl Record {
    pub fn encode(value: &impl Serialize, spelling: Spelling, depth: Depth) -> Result<(Self, Vec<Cap>)> {
        let (mut bytes, mut caps, mut outline) = (Vec::new(), Vec::new(), Outline::default());
        let encoder = &mut Encoder::new(&mut bytes, spelling, depth.nesting()).outlined(&mut outline);
        table::lend(&mut caps, || value.serialize(encoder)).map_err(|fault| codec::not_encoded(&fault))?;
        let (references, names) = (caps.len() as u32, Names::default());
        let (bytes, outline) = (bytes.into(), outline.into());
        Ok((Self { bytes, spelling, depth, references, names, outline, caught: Vec::new() }, caps))
    }

    pub fn from_ledger(Encoded { references, bytes }: Encoded) -> Result<Self> {
        let (spelling, bytes) = match bytes.first() {
            Some(&READABLE) => (Spelling::Readable, bytes.slice(1..)),
            _ => (Spelling::Compact, bytes),
        };
        let mut rest = &bytes[..];
        let depth = Depth(tree::depth(&mut rest).map_err(unreadable)?).max(Depth::USUAL);
        let names = if rest.is_empty() { Names::default() } else { records::from_bytes(rest)? };
        let bytes = bytes.slice(..bytes.len() - rest.len());
        Ok(Self { bytes, spelling, depth, references, names, outline: Arc::default(), caught: Vec::new() })
    }

    pub fn for_ledger(&self) -> Encoded {
        let start: &[u8] = if self.spelling == Spelling::Readable { &[READABLE] } else { &[] };
        let end = if self.names == Names::default() { Vec::new() } else { records::to_bytes(&self.names) };
        Encoded { references: self.references, bytes: [start, &self.bytes, &end].concat().into() }
    }

    pub fn with_bytes(&self, bytes: Vec<u8>) -> Self {
        Self {
            bytes: bytes.into(),
            names: self.names.clone(),
            outline: Arc::default(),
            caught: Vec::new(),
            ..*self
        }
    }

    pub(super) fn tree(&self) -> Tree<'_> {
        let mut tree = Tree::parse(&self.bytes, &self.outline.containers);
        self.caught.iter().for_each(|start| tree.mark_caught(tree.address() + start));
        tree
    }

    /// Its references are the `live` ones, or broken where those run out.
    pub fn decode<T: DeserializeOwned>(&self, live: &[Cap]) -> Result<T> {
        self.survey(live).map(|(value, _)| value)
    }

    /// The same, with what the type made of its parts.
    pub(super) fn survey<T: DeserializeOwned>(&self, live: &[Cap]) -> Result<(T, Survey)> {
        self.survey_with(Survey::default(), live)
    }

    fn survey_with<T: DeserializeOwned>(&self, survey: Survey, live: &[Cap]) -> Result<(T, Survey)> {
        let caps = live.iter().cloned().chain(std::iter::repeat_with(broken));
        let (mut caps, survey) = (caps.take(self.references as usize).collect(), RefCell::new(survey));
        let decoder = &mut Decoder::new(&self.bytes, self.spelling, self.depth.nesting()).surveyed(&survey);
        let (value, faults) = Fault::count(|| codec::decode_with(decoder, &mut caps));
        let mut survey = Survey { faults, ..survey.into_inner() };
        survey.part(self.bytes.as_ptr().addr(), value.as_ref().ok());
        Ok((value?, survey))
    }

    /// Decodes it, and finds what a `T` has no place for.
    pub fn read<T: Serialize + DeserializeOwned>(mut self, live: &[Cap]) -> Result<Read<T>> {
        self.depth.with_stack(|| {
            self = parked::restore::<T>(&self);
            let (value, survey) = self.survey(live).or_else(|error| {
                let is_doubled = error.message().contains(renamed::SYMPTOM);
                let mended =
                    if is_doubled { renamed::attempt::<T>(&self) } else { salvage::attempt::<T>(&self) };
                self = mended.ok_or(error)?;
                self.survey(live)
            })?;
            let (known, _) = Self::encode(&value, self.spelling, self.depth)?;
            session::with(|session| {
                if let Some(Session::Loading(loading)) = session {
                    loading.has_state = true;
                }
            });
            let (unknown, added) = Unknown::find(&self, survey, &known, &value);
            Ok(Read { value, known, unknown, added })
        })
    }

    /// Whether it loads as this value, with the same rows in its tables.
    pub(super) fn loads_as<T: Serialize + DeserializeOwned>(&self, value: &T) -> bool {
        let copy = self.decode::<T>(&[]);
        copy.is_ok_and(|copy| session::with(|_| self.depth.are_alike(value, &copy)))
    }

    /// Loads a copy from this record, which is about to be saved, and refuses if that is not `value` again.
    ///
    /// `known` is `value` as it was encoded, and `loaded` is called as soon as the copy exists.
    pub fn check<T: Serialize + DeserializeOwned>(
        &mut self,
        value: &impl Serialize,
        known: &Self,
        loaded: impl FnOnce(),
    ) -> Result<T> {
        let failed = |fault: Fault| Error::failed(fault.to_string());
        let original = fingerprint::comparable_and_unshared(value, self.depth.nesting()).map_err(failed)?;
        let restored = parked::restore::<T>(self);
        let copy = restored.survey::<T>(&[]);
        loaded();
        let (copy, survey) =
            copy.map_err(|error| Error::failed(format!("it would not load again: {}", error.message())))?;
        let differs_only_in_time = || -> Result<bool> {
            // `known` has only the id of a table, where these have a hash of its rows.
            let again = || Self::encode(value, known.spelling, self.depth).map(|(record, _)| record);
            let (second, copy) = (again()?, Self::encode(&copy, known.spelling, self.depth)?.0);
            let steady = Steady::of(&[known, &second], &again()?);
            Ok(steady.is_roughly_kept_in(&copy) && (!steady.is_all() || second.is_ever_different(again)?))
        };
        let is_copy = fingerprint::comparable(&copy, self.depth.nesting()).map_err(failed)? == original;
        if !is_copy && !differs_only_in_time()? {
            return Err(Error::failed(format!(
                "it would load as another value: `Deserialize` does not undo `Serialize` somewhere in `{}`",
                std::any::type_name::<T>()
            )));
        }
        let opened =
            || restored.survey_with::<T>(Survey { opens_newtypes: true, ..Survey::default() }, &[]).ok();
        self.names = Names::of(&restored, known, &survey).map_err(failed)?;
        let opened = survey.has_buffered_newtype.then(opened).flatten();
        let types = opened.map_or(survey.types, |(_, survey)| survey.types);
        if !types.is_empty() || !is_copy {
            self.check_types(types, value, &copy, !is_copy).map_err(failed)?;
        }
        Ok(copy)
    }

    /// Whether the value that this encodes is ever written differently. The difference of two clocks can come out the
    /// same dozens of times in a row.
    fn is_ever_different(&self, again: impl Fn() -> Result<Self>) -> Result<bool> {
        let rows = session::with(|session| match session {
            Some(Session::Trial(trial)) => trial.rows.values().flatten().map(|row| row.bytes.len()).sum(),
            _ => 0,
        });
        for _ in 0..MOST_LOOKS.min(MOST_BYTES_LOOKED_AT / (self.bytes.len() + rows).max(1)) {
            let next = again()?;
            if next.bytes != self.bytes {
                return Ok(!Steady::of(&[self], &next).is_all());
            }
        }
        Ok(false)
    }

    /// Compares them again, with what the copy's load has shown of their types.
    fn check_types<T: Serialize>(
        &self,
        types: Types,
        value: &impl Serialize,
        copy: &T,
        has_ticked: bool,
    ) -> Result<(), Fault> {
        let print = || fingerprint::comparable_with(&types, value, self.depth.nesting());
        let original = print()?;
        if fingerprint::comparable_with(&types, copy, self.depth.nesting())? == original
            || (has_ticked || print()? != original) && Census::of_copy(types, copy)?.changed(value)?.is_none()
        {
            return Ok(());
        }
        Err(Fault::new(format_args!(
            "it would load as another value: an untagged enum in `{}` has an earlier variant that looks the same",
            std::any::type_name::<T>()
        )))
    }
}
