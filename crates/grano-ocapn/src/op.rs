//! CapTP's operations. Every dialect is accepted as input; [`Dialect`] chooses the output.

use crate::{
    Dialect, Locator,
    keys::{KeyPair, PublicKey, Signature},
    syrup::Syrup,
};

const VERSION: &str = "1.0";
const MAX_LOCATION: usize = 1024;
pub(crate) const IMPORT_OBJECT: &str = "desc:import-object";
pub(crate) const IMPORT_PROMISE: &str = "desc:import-promise";
pub(crate) const EXPORT: &str = "desc:export";
pub(crate) const ANSWER: &str = "desc:answer";

/// An export, import or answer number, which means something in one session only.
pub(crate) type Position = u64;
/// Each side's bootstrap object. It is never released.
pub(crate) const BOOTSTRAP: Position = 0;

pub(crate) fn descriptor(label: &'static str, position: Position) -> Syrup {
    Syrup::record(label, [Syrup::int(position)])
}

pub(crate) fn position(value: &Syrup, label: &str) -> Option<Position> {
    value.fields::<1>(label)?[0].as_u64()
}

/// Something that the recipient of an operation holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    Export(Position),
    Answer(Position),
}

impl Target {
    pub fn from_syrup(value: &Syrup) -> Option<Self> {
        position(value, EXPORT).map(Self::Export).or_else(|| position(value, ANSWER).map(Self::Answer))
    }

    pub fn to_syrup(self) -> Syrup {
        match self {
            Self::Export(position) => descriptor(EXPORT, position),
            Self::Answer(position) => descriptor(ANSWER, position),
        }
    }
}

/// The part of a value that `op:get`, `op:index` or `op:untag` asks for.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Selector {
    Field(String),
    Index(u64),
    Tag(String),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Hello {
    pub version: String,
    pub key: PublicKey,
    /// As it was signed, which is also how certificates must repeat it.
    pub location: Syrup,
    pub signature: Signature,
}

impl Hello {
    pub fn new(key: &KeyPair, locator: &Locator) -> Self {
        let location = locator.to_syrup();
        let signature = key.sign(&Syrup::record("my-location", [location.clone()]));
        Self { version: VERSION.into(), key: key.public(), location, signature }
    }

    /// The location that the sender claims. Its signature is by a throwaway key, so it proves no ownership.
    pub fn check(&self) -> Result<Locator, &'static str> {
        if self.version != VERSION {
            return Err("only CapTP version 1.0 is spoken here");
        }
        if !self.key.has_signed(&Syrup::record("my-location", [self.location.clone()]), &self.signature) {
            return Err("the location's signature is wrong");
        }
        // Every certificate for one of its objects repeats it.
        if self.location.to_bytes().len() > MAX_LOCATION {
            return Err("the location is too long");
        }
        Locator::from_syrup(&self.location).ok_or("the location is malformed")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Op {
    Hello(Box<Hello>),
    Abort(String),
    Deliver {
        to: Target,
        args: Vec<Syrup>,
        answer: Option<Position>,
        resolver: Option<Position>,
    },
    Listen {
        to: Target,
        resolver: Position,
    },
    Select {
        from: Target,
        selector: Selector,
        answer: Position,
    },
    /// Exports, each with how many of its sends are given up.
    GcExports(Vec<(Position, u64)>),
    GcAnswers(Vec<Position>),
}

/// A field that may be `false` instead. The outer `None` means malformed.
fn optional<T>(value: &Syrup, parse: impl Fn(&Syrup) -> Option<T>) -> Option<Option<T>> {
    if *value == Syrup::Bool(false) { Some(None) } else { parse(value).map(Some) }
}

fn resolver(value: &Syrup) -> Option<Position> {
    position(value, IMPORT_OBJECT).or_else(|| position(value, IMPORT_PROMISE))
}

/// Older peers release one position at a time, without the list.
fn numbers(value: &Syrup) -> Option<Vec<u64>> {
    value.as_list().unwrap_or(std::slice::from_ref(value)).iter().map(Syrup::as_u64).collect()
}

fn number_list(numbers: impl IntoIterator<Item = u64>) -> Syrup {
    Syrup::List(numbers.into_iter().map(Syrup::int).collect())
}

impl Op {
    pub fn from_syrup(message: Syrup) -> Option<Self> {
        let Syrup::Record(label, mut fields) = message else { return None };
        let select = |from: &Syrup, selector, answer: &Syrup| {
            Some(Self::Select { from: Target::from_syrup(from)?, selector, answer: answer.as_u64()? })
        };
        Some(match (label.as_symbol()?, &mut fields[..]) {
            ("op:deliver", [to, Syrup::List(args), answer, resolve_me]) => Self::Deliver {
                to: Target::from_syrup(to)?,
                args: std::mem::take(args),
                answer: optional(answer, Syrup::as_u64)?,
                resolver: optional(resolve_me, resolver)?,
            },
            ("op:deliver-only", [to, Syrup::List(args)]) => {
                let (to, args) = (Target::from_syrup(to)?, std::mem::take(args));
                Self::Deliver { to, args, answer: None, resolver: None }
            }
            ("op:listen", [to, resolve_me] | [to, resolve_me, Syrup::Bool(_)]) => {
                Self::Listen { to: Target::from_syrup(to)?, resolver: resolver(resolve_me)? }
            }
            ("op:get", [from, name, answer]) => select(from, Selector::Field(name.as_str()?.into()), answer)?,
            ("op:index", [from, index, answer]) => select(from, Selector::Index(index.as_u64()?), answer)?,
            ("op:untag", [from, tag, answer]) => select(from, Selector::Tag(tag.as_str()?.into()), answer)?,
            ("op:gc-exports" | "op:gc-export", [positions, deltas]) => {
                let (positions, deltas) = (numbers(positions)?, numbers(deltas)?);
                (positions.len() == deltas.len()).then_some(())?;
                Self::GcExports(positions.into_iter().zip(deltas).collect())
            }
            ("op:gc-answers" | "op:gc-answer", [positions]) => Self::GcAnswers(numbers(positions)?),
            ("op:abort", [reason]) => {
                Self::Abort(reason.as_str().or(reason.as_symbol()).unwrap_or("").into())
            }
            ("op:start-session", [version, key, location, signature]) => Self::Hello(Box::new(Hello {
                version: version.as_str()?.into(),
                key: PublicKey::from_syrup(key)?,
                location: location.clone(),
                signature: Signature::from_syrup(signature)?,
            })),
            _ => return None,
        })
    }

    pub fn into_syrup(self, dialect: Dialect) -> Syrup {
        let legacy = dialect == Dialect::Legacy;
        match self {
            Self::Hello(hello) => Syrup::record(
                "op:start-session",
                [
                    Syrup::String(hello.version),
                    hello.key.to_syrup(),
                    hello.location,
                    hello.signature.to_syrup(),
                ],
            ),
            Self::Abort(reason) => Syrup::record("op:abort", [Syrup::String(reason)]),
            Self::Deliver { to, args, answer: None, resolver: None } if legacy => {
                Syrup::record("op:deliver-only", [to.to_syrup(), Syrup::List(args)])
            }
            Self::Deliver { to, args, answer, resolver } => {
                let answer = answer.map_or(Syrup::Bool(false), Syrup::int);
                let resolver = resolver.map_or(Syrup::Bool(false), |at| descriptor(IMPORT_OBJECT, at));
                Syrup::record("op:deliver", [to.to_syrup(), Syrup::List(args), answer, resolver])
            }
            // The last field declines news of a promise that has only resolved to another promise.
            Self::Listen { to, resolver } => Syrup::record(
                "op:listen",
                [to.to_syrup(), descriptor(IMPORT_OBJECT, resolver), Syrup::Bool(false)],
            ),
            Self::Select { from, selector, answer } => {
                let (label, selector) = match selector {
                    Selector::Field(name) => ("op:get", Syrup::String(name)),
                    Selector::Index(index) => ("op:index", Syrup::int(index)),
                    Selector::Tag(tag) => ("op:untag", Syrup::String(tag)),
                };
                Syrup::record(label, [from.to_syrup(), selector, Syrup::int(answer)])
            }
            Self::GcExports(releases) => Syrup::record(
                if legacy { "op:gc-export" } else { "op:gc-exports" },
                [number_list(releases.iter().map(|r| r.0)), number_list(releases.iter().map(|r| r.1))],
            ),
            Self::GcAnswers(positions) => {
                Syrup::record(if legacy { "op:gc-answer" } else { "op:gc-answers" }, [number_list(positions)])
            }
        }
    }
}
