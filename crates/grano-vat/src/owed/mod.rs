//! The books that a drain reads, which messages and turns keep as they go.

mod age;
mod callbacks;
mod scope;
mod token;

pub(crate) use self::age::keeping_age;
pub(crate) use self::callbacks::{Callbacks, Given, count_down};
pub(crate) use self::scope::{Extent, LONGEST_CHAIN, PATIENCE, Scope, Step, Streak};
pub(crate) use self::token::{Account, Cause, Feed, Promised, Reach, Rounds, Token, Tokens};
