use grano::Data;
use grano::glue::data::serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Data)]
struct Percent(u8); //~ mark the type `#[data(serde)]`

impl<'de> Deserialize<'de> for Percent {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        u8::deserialize(from).map(|number| Self(number.min(100)))
    }
}

#[derive(Data)]
struct Password<'a>(&'a str); //~ would not run

impl Serialize for Password<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str("hidden")
    }
}

#[derive(Data)]
struct Short<T>(Vec<T>); //~ would not run

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Short<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(|items| Self(items.into_iter().take(10).collect()))
    }
}

#[derive(Data)]
struct Sorted<T>(Vec<T>); //~ MarkItDataSerde

impl<'de, T: Deserialize<'de> + Ord> Deserialize<'de> for Sorted<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        std::collections::BTreeSet::deserialize(from).map(|items| Self(Vec::from_iter(items)))
    }
}

#[derive(Data)]
struct Secret<const N: usize>([u8; N]); //~ MarkItDataSerde

impl Serialize for Secret<32> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str("hidden")
    }
}

#[derive(Data)]
#[data(ignore_serde)]
struct ShownAsText(u8);

impl Serialize for ShownAsText {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&self.0)
    }
}

#[derive(Data)] //~ and not both
#[data(serde, ignore_serde)]
struct Undecided(u8);
