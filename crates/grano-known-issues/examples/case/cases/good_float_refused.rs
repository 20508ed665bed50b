//! A wide number arrives in an untagged variant that reads it by hand, beside one with an `f32`.

use grano::{Fallible, Value};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::stage::{check, is_control};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Sample {
    Point {
        value: f32,
        unit: String,
    },
    Raw {
        #[serde(deserialize_with = "number")]
        value: f64,
    },
}

fn number<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    serde_json::Value::deserialize(from)?.as_f64().ok_or_else(|| D::Error::custom("not a number"))
}

pub async fn run() -> Fallible<()> {
    let sent = Sample::Raw { value: if is_control() { 1e30 } else { 1e300 } };
    let got = Value::of(&sent)?.to::<Sample>();
    check!(got.as_ref() == Ok(&sent), "it arrived as {got:?}");
    Ok(())
}
