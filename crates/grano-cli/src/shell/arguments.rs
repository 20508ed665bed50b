//! Turns the words of a command line into a call's arguments, guided by the method's parameter types.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use grano::{Description, MethodDescription, ParamDescription, Peer, Value};
use indexmap::IndexMap;
use serde::Deserialize;
use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::{open, ticket};
use crate::failure::{Exit, Failure, Outcome};

/// The key of the JSON object that stands for bytes, in base64.
pub(super) const BYTES_KEY: &str = "$bytes";

/// How a parameter wants its word read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reading {
    Text,
    Bytes,
    Reference,
    /// The method wants the ticket itself, to open later.
    Ticket,
    Json,
}

#[derive(Debug, PartialEq)]
struct Parameter {
    reading: Reading,
    optional: bool,
}

impl Parameter {
    fn of(description: &ParamDescription) -> Self {
        let source = description.ty.replace(['&', ' '], "");
        let (outer, inner) = split_generic(&source);
        let optional = outer == "Option";
        let reading = match if optional { split_generic(inner) } else { (outer, inner) } {
            ("String" | "str" | "CallKey", _) => Reading::Text,
            ("Bytes" | "[u8]", _) | ("Vec", "u8") => Reading::Bytes,
            ("Ref" | "Promise", _) => Reading::Reference,
            ("Ticket", _) => Reading::Ticket,
            _ => Reading::Json,
        };
        Self { reading, optional }
    }
}

/// `a::B<C>` is `B` and `C`.
pub(super) fn split_generic(source: &str) -> (&str, &str) {
    let (path, inner) =
        source.strip_suffix('>').and_then(|open| open.split_once('<')).unwrap_or((source, ""));
    (path.rsplit("::").next().unwrap_or(path), inner)
}

pub(super) async fn convert(
    client: &Peer,
    object: &Description,
    method: &str,
    words: &[String],
) -> Outcome<Vec<Value>> {
    let method = find(object, method)?;
    let required =
        method.params.iter().rposition(|param| !Parameter::of(param).optional).map_or(0, |last| last + 1);
    if !(required..=method.params.len()).contains(&words.len()) {
        let hint = if words.len() > required { " Put quotes around text that has spaces." } else { "" };
        return Err(bad(format!("wrong number of arguments ({}) for {method}.{hint}", words.len())));
    }
    let mut arguments = Vec::new();
    for (param, word) in method.params.iter().zip(words) {
        let argument = read(client, Parameter::of(param), word).await;
        arguments
            .push(argument.map_err(|failure| failure.context(format_args!("argument `{}`", param.name)))?);
    }
    Ok(arguments)
}

fn find<'a>(object: &'a Description, name: &str) -> Outcome<&'a MethodDescription> {
    object.methods.iter().find(|method| method.name == name).ok_or_else(|| {
        let names: Vec<_> = object.methods.iter().map(|method| method.name.as_str()).collect();
        bad(format!("{} has no method `{name}`; it has {}", object.name, names.join(", ")))
    })
}

async fn read(client: &Peer, parameter: Parameter, word: &str) -> Outcome<Value> {
    let json = serde_json::from_str::<Json>(word);
    match (parameter.reading, json) {
        (_, Ok(Json::Null)) if parameter.optional => Ok(Value::Null),
        (Reading::Reference, _) => Ok(open(client, &ticket::read(word).await?).await?.into()),
        (Reading::Ticket, _) => Ok(Value::of(&ticket::read(word).await?)?),
        // Written into a document by a slip, a ticket would give its authority to every reader.
        (Reading::Text | Reading::Bytes, _) if ticket::is_within(word) => {
            Err(bad("a ticket is passed as a reference, and this parameter takes none".to_owned()))
        }
        (Reading::Text, Ok(Json::String(text))) => Ok(text.into()),
        (Reading::Text, _) => Ok(word.into()),
        (Reading::Bytes, Ok(Json::String(text))) => Ok(Value::Bytes(text.into())),
        (Reading::Bytes, Ok(json)) if json.get(BYTES_KEY).is_some() => from_json(client, word.trim()).await,
        (Reading::Bytes, _) => {
            let bytes = match word.strip_prefix('@') {
                Some(name) => ticket::read_input(name).await?,
                None => word.as_bytes().to_vec(),
            };
            Ok(Value::Bytes(bytes.into()))
        }
        (Reading::Json, Ok(_)) => from_json(client, word.trim()).await,
        (Reading::Json, Err(error)) if word.trim_start().starts_with(['{', '[', '"']) => {
            Err(bad(format!("not JSON: {error}")))
        }
        (Reading::Json, Err(_)) => from_text(client, word.to_owned()).await,
    }
}

/// It works from the source, since a parsed [`Json`] has rounded its numbers.
async fn from_json(client: &Peer, json: &str) -> Outcome<Value> {
    Ok(match json.bytes().next() {
        Some(b'n') => Value::Null,
        Some(b't' | b'f') => parse::<bool>(json)?.into(),
        Some(b'"') => from_text(client, parse(json)?).await?,
        Some(b'[') => {
            let mut list = Vec::new();
            for item in parse::<Vec<&RawValue>>(json)? {
                list.push(Box::pin(from_json(client, item.get())).await?);
            }
            list.into()
        }
        Some(b'{') => {
            let (fields, mut map) = (parse::<IndexMap<String, &RawValue>>(json)?, Vec::new());
            if let Some(text) = fields.get(BYTES_KEY).filter(|_| fields.len() == 1) {
                let bytes =
                    parse::<String>(text.get()).ok().and_then(|text| BASE64_STANDARD.decode(text).ok());
                let bytes = bytes.ok_or_else(|| bad(format!("`{BYTES_KEY}` is not base64 text")))?;
                return Ok(Value::Bytes(bytes.into()));
            }
            for (key, value) in fields {
                map.push((key.into(), Box::pin(from_json(client, value.get())).await?));
            }
            Value::Map(map)
        }
        _ => from_number(json).ok_or_else(|| bad(format!("the integer {json} does not fit in 128 bits")))?,
    })
}

fn from_number(digits: &str) -> Option<Value> {
    match digits.contains(['.', 'e', 'E']) || digits == "-0" {
        true => digits.parse().map(Value::Float).ok(),
        false => digits.parse().map(Value::Int).or_else(|_| digits.parse::<u128>().map(Value::int)).ok(),
    }
}

async fn from_text(client: &Peer, text: String) -> Outcome<Value> {
    let is_ticket = ticket::is_meant(&text) || ticket::is_link(&text);
    Ok(if is_ticket { open(client, &ticket::parse(&text)?).await?.into() } else { text.into() })
}

fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Outcome<T> {
    serde_json::from_str(json).map_err(|error| bad(format!("not JSON: {error}")))
}

fn bad(message: String) -> Failure {
    Failure::new(Exit::BadInput, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parameter_is_read_by_its_type_however_that_is_spelled() {
        let cases = [
            ("&str", Reading::Text, false),
            ("CallKey", Reading::Text, false),
            ("Option<String>", Reading::Text, true),
            ("&[u8]", Reading::Bytes, false),
            ("Option<Vec<u8>>", Reading::Bytes, true),
            ("grano::Ref<dyn a::Store>", Reading::Reference, false),
            ("Vec<Ref<Doc>>", Reading::Json, false),
            ("&grano::Ticket", Reading::Ticket, false),
        ];
        for (ty, reading, optional) in cases {
            let described = ParamDescription { name: "x".into(), ty: ty.into() };
            assert_eq!(Parameter::of(&described), Parameter { reading, optional }, "{ty}");
        }
    }
}
