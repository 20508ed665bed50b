//! CapTP's operations. Every dialect is accepted as input; [`Dialect`] chooses the output.

use crate::{
    Dialect, Locator,
    keys::{KeyPair, PublicKey, Signature},
    syrup::Syrup,
};

const VERSION: &str = "1.0";
/// Only the draft's hello names it.
const CRYPTO: &str = "Ed25519_SHA256";
/// The draft's listen modes: what a resolver wants to hear of.
const SHORTENING: u64 = 1;
const SETTLING: u64 = 2;
const EITHER: u64 = 3;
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
    pub crypto: String,
    pub key: PublicKey,
    /// As it was signed, which is also how certificates must repeat it.
    pub location: Syrup,
    pub signature: Signature,
}

impl Hello {
    pub fn new(key: &KeyPair, locator: &Locator) -> Self {
        let location = locator.to_syrup();
        let signature = key.sign(&Syrup::record("my-location", [location.clone()]));
        Self { version: VERSION.into(), crypto: CRYPTO.into(), key: key.public(), location, signature }
    }

    fn into_syrup(self) -> Syrup {
        let (version, crypto) = (Syrup::String(self.version), Syrup::String(self.crypto));
        let (key, signature) = (self.key.to_syrup(), self.signature.to_syrup());
        match self.key.dialect() {
            Dialect::Current => Syrup::record("op:start-session", [version, key, self.location, signature]),
            Dialect::Draft => {
                Syrup::record("op:start-session", [version, crypto, key, self.location, signature])
            }
        }
    }

    /// The location that the sender claims. Its signature is by a throwaway key, so it proves no ownership.
    pub fn check(&self) -> Result<Locator, &'static str> {
        if self.version != VERSION {
            return Err("only CapTP version 1.0 is spoken here");
        }
        if self.crypto != CRYPTO {
            return Err("only the crypto version Ed25519_SHA256 is spoken here");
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
    /// A delivery or a listen whose resolver only wants to hear that its promise has moved to another peer. None here
    /// does, since messages on it are passed on.
    Unheeded {
        resolver: Position,
        to: Target,
        /// The arguments and the answer, if it is a delivery.
        call: Option<(Vec<Syrup>, Option<Position>)>,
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
            ("op:deliver", [to, Syrup::List(args), answer, resolve_me, mode]) => {
                let (to, args) = (Target::from_syrup(to)?, std::mem::take(args));
                let (answer, resolver) = (optional(answer, Syrup::as_u64)?, resolver(resolve_me)?);
                match mode.as_u64()? {
                    SHORTENING => Self::Unheeded { resolver, to, call: Some((args, answer)) },
                    EITHER => Self::Deliver { to, args, answer, resolver: Some(resolver) },
                    _ => return None,
                }
            }
            ("op:deliver-only", [to, Syrup::List(args)]) => {
                let (to, args) = (Target::from_syrup(to)?, std::mem::take(args));
                Self::Deliver { to, args, answer: None, resolver: None }
            }
            ("op:listen", [to, resolve_me] | [to, resolve_me, Syrup::Bool(_)]) => {
                Self::Listen { to: Target::from_syrup(to)?, resolver: resolver(resolve_me)? }
            }
            ("op:listen", [to, resolve_me, mode]) => {
                let (to, resolver) = (Target::from_syrup(to)?, resolver(resolve_me)?);
                match mode.as_u64()? {
                    SHORTENING => Self::Unheeded { resolver, to, call: None },
                    SETTLING | EITHER => Self::Listen { to, resolver },
                    _ => return None,
                }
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
            ("op:start-session", [version, crypto @ .., key, location, signature]) => {
                let key = PublicKey::from_syrup(key)?;
                let crypto = match (key.dialect(), &*crypto) {
                    (Dialect::Current, []) => CRYPTO,
                    (Dialect::Draft, [crypto]) => crypto.as_str()?,
                    _ => return None,
                };
                Self::Hello(Box::new(Hello {
                    version: version.as_str()?.into(),
                    crypto: crypto.into(),
                    key,
                    location: location.clone(),
                    signature: Signature::from_syrup(signature)?,
                }))
            }
            _ => return None,
        })
    }

    pub fn into_syrup(self, dialect: Dialect) -> Syrup {
        let is_draft = dialect == Dialect::Draft;
        let or_false = |field: Option<Syrup>| field.unwrap_or(Syrup::Bool(false));
        let with_mode = |mode: u64, resolver, to: Target, call: Option<(Vec<Syrup>, Option<Position>)>| {
            let (to, resolver, mode) = (to.to_syrup(), descriptor(IMPORT_OBJECT, resolver), Syrup::int(mode));
            let Some((args, answer)) = call else { return Syrup::record("op:listen", [to, resolver, mode]) };
            Syrup::record(
                "op:deliver",
                [to, Syrup::List(args), or_false(answer.map(Syrup::int)), resolver, mode],
            )
        };
        match self {
            Self::Hello(hello) => hello.into_syrup(),
            Self::Abort(reason) => Syrup::record("op:abort", [Syrup::String(reason)]),
            Self::Deliver { to, args, answer: None, resolver: None } if is_draft => {
                Syrup::record("op:deliver-only", [to.to_syrup(), Syrup::List(args)])
            }
            Self::Deliver { to, args, answer, resolver: Some(resolver) } if is_draft => {
                with_mode(EITHER, resolver, to, Some((args, answer)))
            }
            Self::Listen { to, resolver } if is_draft => with_mode(EITHER, resolver, to, None),
            Self::Unheeded { resolver, to, call } => with_mode(SHORTENING, resolver, to, call),
            Self::Deliver { to, args, answer, resolver } => {
                let answer = or_false(answer.map(Syrup::int));
                let resolver = or_false(resolver.map(|at| descriptor(IMPORT_OBJECT, at)));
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
                "op:gc-exports",
                [number_list(releases.iter().map(|r| r.0)), number_list(releases.iter().map(|r| r.1))],
            ),
            Self::GcAnswers(positions) => Syrup::record("op:gc-answers", [number_list(positions)]),
        }
    }
}
