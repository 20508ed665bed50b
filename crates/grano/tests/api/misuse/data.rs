use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use grano::{Any, Data, Ref};

struct Plain;

#[derive(Data)]
struct Parts {
    plain: Vec<Plain>, //~ add `#[derive(grano::Data)]`
    lock: Arc<Mutex<u8>>, //~ change the value in a `&mut self` method
    foreign: std::ffi::CString, //~ mark the field or the parameter `#[data(serde)]`
    #[data(serde)]
    hidden: Mutex<u8>, //~ keep them outside what `#[data(serde)]` or `with` covers
}

#[derive(Data)]
#[serde(untagged)]
enum Twins {
    Credit(u64),
    Debit(u64), //~ `Debit` could come back as `Credit`: give the enum a tag
}

#[derive(Data)]
#[serde(untagged)]
enum Longer {
    Note { text: String },
    Signed { text: String, by: String }, //~ `Signed` could come back as `Note`
}

#[derive(Data)]
struct Author {
    by: String,
}

#[derive(Data)] //~ two fields, or a field and a tag, have one name: rename one
struct Post {
    by: u8,
    #[serde(flatten)]
    author: Author,
}

#[derive(Data)]
struct Open {
    #[serde(flatten)]
    more: BTreeMap<String, u8>, //~ derive `PartialEq` and `Debug` for the outer type
}

#[derive(Data)]
#[serde(try_from = "String")]
struct Email(String); //~ grano cannot check a conversion: derive `PartialEq` and `Debug`, and mark the type

#[derive(Data)]
struct Chain(Option<Box<Chain>>); //~ only a wrapper of itself

#[derive(Data)]
struct Sparse {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tags: Vec<u8>, //~ add `#[serde(default)]`
}

#[derive(Data)]
struct Watched {
    #[serde(skip)]
    watchers: Arc<Mutex<Vec<Ref<Any>>>>, //~ mark the field `#[trace(skip)]`
}

#[derive(Data)]
struct Rest;

#[derive(Data)]
struct Nap {
    rest: Rest, //~ rename your type
}

fn write_down(doc: Ref<Any>, value: grano::Value) {
    fn by_serde(_: impl grano::glue::data::serde::Serialize) {}
    by_serde(doc); //~ derive `grano::Data` in place of `Serialize`
    by_serde(vec![value]); //~ derive `grano::Data` in place of `Serialize`
}

fn compare(one: grano::Value, all: Vec<grano::Value>) -> bool {
    one == all[0] //~ use `one.same(&other).await?`
        || all.contains(&one) //~ use `one.same(&other).await?`
}

#[derive(Data)]
struct Marked {
    #[data(version = 2)] //~ the only option here is `#[data(serde)]`
    number: u8,
}
