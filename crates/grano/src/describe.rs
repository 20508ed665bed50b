//! What an object says about its own methods.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Data;

/// The method that every object answers with its [`Description`]. No Rust method can have this name.
pub(crate) const METHOD: &str = "$describe";

/// An object's methods, from [`Ref::describe`](crate::Ref::describe). Types are given as Rust source.
///
/// The text comes from the object's host. `Display` escapes any control characters in it.
#[derive(Clone, Debug, PartialEq, Eq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Description {
    /// The name of the type or trait.
    pub name: String,
    /// The doc comment on its `impl` block or trait.
    pub doc: String,
    /// The callable methods, in source order.
    pub methods: Vec<MethodDescription>,
}

/// One method in a [`Description`].
#[derive(Clone, Debug, PartialEq, Eq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct MethodDescription {
    /// The name to call.
    pub name: String,
    /// Its doc comment.
    pub doc: String,
    /// Its parameters, in order.
    pub params: Vec<ParamDescription>,
    /// The type that a successful call gives.
    pub returns: String,
}

/// One parameter in a [`MethodDescription`].
#[derive(Clone, Debug, PartialEq, Eq, Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct ParamDescription {
    /// Its name.
    pub name: String,
    /// Its type. An alias of `String`, `Bytes` or `Ticket` is given as that.
    pub ty: String,
}

/// The signature: `append(line: String) -> u64`.
impl fmt::Display for MethodDescription {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let params: Vec<_> =
            self.params.iter().map(|param| format!("{}: {}", param.name, param.ty)).collect();
        write!(f, "{}({})", self.name.escape_debug(), params.join(", ").escape_debug())?;
        if self.returns == "()" { Ok(()) } else { write!(f, " -> {}", self.returns.escape_debug()) }
    }
}

/// The name, then one signature on each line.
impl fmt::Display for Description {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.name.escape_debug())?;
        self.methods.iter().try_for_each(|method| write!(f, "\n  {method}"))
    }
}
