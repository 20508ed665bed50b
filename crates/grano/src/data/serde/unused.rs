//! Stops a type from compiling if it derives `Data` beside serde's traits, and does not say which to use.
//!
//! No macro can tell a derived `Deserialize` from one that checks its input, and skipping that would go unnoticed.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

/// Its own functions hide those of [`Otherwise`] wherever their bounds hold.
pub struct Probe<T>(PhantomData<T>);

pub struct HasSerde;

impl<T: Serialize> Probe<T> {
    pub fn writing() -> HasSerde {
        HasSerde
    }
}

impl<'de, T: Deserialize<'de>> Probe<T> {
    pub fn reading() -> HasSerde {
        HasSerde
    }
}

pub trait Otherwise {
    fn writing() {}
    fn reading() {}
}

impl<T> Otherwise for Probe<T> {}

#[diagnostic::on_unimplemented(
    message = "this type has a `Serialize` or a `Deserialize`, which `#[derive(Data)]` would not run",
    label = "say whether grano should run them",
    note = "if both are serde's own derives, remove them, or mark the type `#[data(ignore_serde)]`",
    note = "if either is written by hand or by another macro, mark the type `#[data(serde)]`"
)]
pub trait LacksSerde {}

impl LacksSerde for ((), ()) {}

pub fn require(_: impl LacksSerde) {}

/// No type has this. A conflict with an `impl` that needs it shows its name, and no other advice.
#[diagnostic::on_unimplemented(
    message = "this type has `Data`, and not serde's traits",
    note = "derive those too, and mark the type `#[data(ignore_serde)]`"
)]
pub trait MarkItDataSerdeOrDataIgnoreSerde<'a> {}
