//! Prints what a call returned.

use std::io::{self, IsTerminal};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use grano::{Ref, Stream, Value};
use grano_ocapn::SturdyRef;
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::json;

use super::arguments::BYTES_KEY;
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{self, Output};

pub(super) fn show(value: Value, output: Output) -> Outcome {
    let piped = !io::stdout().is_terminal();
    match &value {
        _ if output.json => output::print(&to_json(&value)),
        Value::Null => Ok(()),
        // A file or a program gets exactly what the object holds; only a terminal needs protecting.
        Value::Bytes(bytes) if piped => output::write(bytes),
        Value::Text(text) if piped => {
            output::write(text.as_bytes())?;
            output::write(if text.is_empty() || text.ends_with('\n') { b"" } else { b"\n" })
        }
        Value::Bytes(bytes) => output::print(&String::from_utf8_lossy(bytes)),
        Value::Text(text) => output::print(text),
        _ => output::print(&serde_json::to_string_pretty(&Shown(&value)).expect("its keys are text")),
    }
}

/// Text and bytes are shown as a result is, and anything else as a line of JSON.
pub(super) async fn show_each(mut items: Stream<Value>, output: Output) -> Outcome {
    // The method that made the stream has run, so no exit code may invite a repeat.
    let cut = |error: grano::Error| match Failure::from(error) {
        Failure { exit: Exit::NotDelivered, message } => Failure { exit: Exit::OutcomeUnknown, message },
        other => other,
    };
    while !output::reader_has_gone()
        && let Some(item) = items.next().await.map_err(cut)?
    {
        let json = output.json || !matches!(item, Value::Text(_) | Value::Bytes(_));
        match item {
            // An empty result prints nothing, but an empty item is a line.
            Value::Text(text) if !json && text.is_empty() => output::write(b"\n")?,
            item => show(item, Output { json })?,
        }
    }
    Ok(())
}

pub(crate) fn to_json(value: &Value) -> String {
    serde_json::to_string(&Shown(value)).expect("its keys are text")
}

/// It is written as it goes, since serde_json's own tree has no room for an integer beyond 64 bits.
struct Shown<'a>(&'a Value);

impl Serialize for Shown<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let leaf = match self.0 {
            Value::Int(value) => return out.serialize_i128(*value),
            Value::Some(value) => return out.collect_map([("$some", Shown(value))]),
            Value::List(items) => return out.collect_seq(items.iter().map(Shown)),
            Value::Map(pairs) => {
                let name = |key: &Value| match key {
                    Value::Text(text) => text.clone(),
                    other => to_json(other),
                };
                return out.collect_map(pairs.iter().map(|(key, value)| (name(key), Shown(value))));
            }
            Value::Tagged(tag, value) => {
                let mut map = out.serialize_map(Some(2))?;
                map.serialize_entry("$tag", tag)?;
                map.serialize_entry("value", &Shown(value))?;
                return map.end();
            }
            Value::Null => json!(null),
            Value::Bool(value) => json!(value),
            Value::BigInt(value) => json!({ "$int": value.to_string() }),
            Value::Float(value) if value.is_finite() => json!(value),
            Value::Float(value) => json!(value.to_string()),
            Value::Text(text) => json!(text),
            Value::Bytes(bytes) => json!({ BYTES_KEY: BASE64_STANDARD.encode(bytes) }),
            // It is released when the command ends, so all that can be shown is where it led.
            Value::Ref(reference) => {
                json!({ "$ref": { "host": Ref::host(reference).map(|key| key.to_string()) } })
            }
            Value::Symbol(name) => json!({ "$symbol": name }),
            Value::Error(text) => json!({ "$error": text }),
            Value::Sturdy(_) if let Some(link) = SturdyRef::from_value(self.0) => {
                json!({ "$ocapn": link.to_string() })
            }
            other => json!({ "$unknown": format!("{other:?}") }),
        };
        leaf.serialize(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_json_lacks_is_shown_under_a_marked_key() {
        let link = "ocapn://key.websocket/s/secret";
        let values = vec![
            Value::int(u128::MAX),
            Value::Tagged("set".into(), Value::symbol("red").into()),
            Value::Error("oops".into()),
            link.parse::<SturdyRef>().unwrap().into(),
        ];
        let expected = json!([
            { "$int": u128::MAX.to_string() },
            { "$tag": "set", "value": { "$symbol": "red" } },
            { "$error": "oops" },
            { "$ocapn": link },
        ]);
        assert_eq!(to_json(&values.into()), expected.to_string());
    }
}
