//! Values that serde writes.

use std::collections::BTreeMap;
use std::fmt::Debug;

use grano::testing::Network;
use grano::{Any, Data, ErrorKind, Result, Serde, Value};
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::variants::{arrival, arrives};

/// Another crate's type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "i64")]
struct Money(i64);

impl TryFrom<i64> for Money {
    type Error = &'static str;

    fn try_from(cents: i64) -> Result<Self, &'static str> {
        if cents < 0 { Err("it is negative") } else { Ok(Self(cents)) }
    }
}

#[tokio::test(start_paused = true)]
async fn a_field_a_parameter_and_a_result_can_each_be_left_to_serde() -> Result<()> {
    #[derive(Debug, Data)]
    struct Line<T> {
        #[data(serde)]
        price: T,
        #[data(serde)]
        rebate: Option<Money>,
    }
    struct Till;
    #[grano::object]
    impl Till {
        pub fn total(
            &self,
            line: Line<Money>,
            #[data(serde)] fees: &[Money],
            #[data(serde)] tip: Option<Money>,
        ) -> Serde<Money> {
            Serde(Money([line.price].iter().chain(fees).chain(&tip).map(|it| it.0).sum()))
        }
    }
    let network = Network::new();
    let till = network.peer().await.host(Till);
    let line = Line { price: Money(1), rebate: None };
    assert_eq!(till.total(&line, vec![Money(2)], Some(Money(4))).await?.0, Money(7));
    let refused = till.oneway().total(&line, vec![Money(-2)], None).unwrap_err();
    assert!(
        refused.kind() == ErrorKind::Invalid && refused.message().contains("it is negative"),
        "{refused}"
    );

    // A caller may leave out an `Option`, and the host runs the type's own check.
    let till = till.cast::<Any>();
    let priced = |price: i32| [Value::Map(vec![("price".into(), price.into())]), Value::List(Vec::new())];
    assert_eq!(till.call("total", &priced(5)).await?.to::<i64>()?, 5);
    assert_eq!(till.call("total", &priced(-5)).await.unwrap_err().kind(), ErrorKind::Invalid);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_value_that_its_own_code_would_alter_is_refused() -> Result<()> {
    #[derive(Debug, Data)]
    struct Form {
        #[serde(deserialize_with = "trimmed")]
        name: String,
    }
    fn trimmed<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        Ok(String::deserialize(from)?.trim().into())
    }
    arrives(|| Form { name: "Ann".into() }).await?;
    assert_eq!(arrival(|| Form { name: " Ann".into() }).await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_list_may_pass_over_the_items_that_it_cannot_read() -> Result<()> {
    #[derive(Debug, PartialEq, Data)]
    struct Order {
        #[serde(deserialize_with = "readable_items")]
        amounts: Vec<u32>,
    }
    fn readable_items<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u32>, D::Error> {
        struct Lenient;
        impl<'de> Visitor<'de> for Lenient {
            type Value = Vec<u32>;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("a list")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<u32>, A::Error> {
                Ok(std::iter::from_fn(|| items.next_element().transpose()).flatten().collect())
            }
        }
        from.deserialize_seq(Lenient)
    }
    arrives(|| Order { amounts: vec![3, 4] }).await?;
    let mixed = serde_json::json!({ "amounts": [3, "many", [5], 4] });
    assert_eq!(Value::of(&mixed)?.to(), Ok(Order { amounts: vec![3, 4] }));
    Ok(())
}

#[test]
fn a_value_that_fails_is_not_read_as_its_neighbours() -> Result<()> {
    #[derive(Debug, PartialEq, Serialize)]
    struct Lenient<T>(Option<T>);
    impl<'de, T: Deserialize<'de>> Deserialize<'de> for Lenient<T> {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            Ok(Self(T::deserialize(from).ok()))
        }
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Role {
        Reader,
    }
    fn next<T: Debug + PartialEq + Serialize + DeserializeOwned>(first: impl Data) -> Result<u8> {
        let (Serde(first), next): (Serde<Lenient<T>>, u8) = Value::of(&(first, 1))?.to()?;
        assert!(first.0.is_none());
        Ok(next)
    }
    assert_eq!(next::<Role>(BTreeMap::from([("Guest", 5)]))?, 1);
    assert_eq!(next::<Vec<u8>>([300, 5, 6])?, 1);
    assert_eq!(next::<(u8,)>([4, 5, 6])?, 1);
    assert_eq!(next::<BTreeMap<u8, u8>>(BTreeMap::from([(300, 5), (301, 6)]))?, 1);
    assert_eq!(next::<u8>(Value::symbol("five"))?, 1);
    assert_eq!(next::<f32>(1e300)?, 1);
    Ok(())
}

#[test]
fn a_length_that_was_announced_wrongly_is_put_right() -> Result<()> {
    fn miscounted<const N: usize, S: Serializer>(items: &[u8], to: S) -> Result<S::Ok, S::Error> {
        let mut list = to.serialize_seq(Some(N))?;
        items.iter().try_for_each(|item| list.serialize_element(item))?;
        list.end()
    }
    #[derive(Data)]
    struct Lists(
        #[serde(serialize_with = "miscounted::<0, _>")] Vec<u8>,
        #[serde(serialize_with = "miscounted::<19, _>")] Vec<u8>,
        #[serde(serialize_with = "miscounted::<21, _>")] Vec<u8>,
        #[serde(serialize_with = "miscounted::<70_000, _>")] Vec<u8>,
    );
    let items = || Vec::from_iter(0..20);
    assert_eq!(Value::of(&Lists(items(), items(), items(), items()))?.to(), Ok(vec![items(); 4]));
    Ok(())
}

#[test]
fn serde_buffers_a_message_only_where_the_program_has_said_so() -> Result<()> {
    use serde_json::json;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Chain(Option<Box<Chain>>);
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Link {
        chain: Chain,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Wrapped { chain: Chain },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type", content = "chain")]
    enum Adjacent {
        Wrapped(Chain),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged<T> {
        Only(T),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        link: Link,
    }
    #[derive(Debug, PartialEq, Serialize)]
    struct Lenient(Option<Untagged<u8>>);
    impl<'de> Deserialize<'de> for Lenient {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            Ok(Self(Deserialize::deserialize(from).ok()))
        }
    }

    let bad = Value::Map(vec![("chain".into(), 1.into()), ("type".into(), "Wrapped".into())]);
    let pair = Value::of(&json!([1, 2]))?;
    for outcome in [
        bad.to::<Serde<Tagged>>().map(drop),
        bad.to::<Serde<Adjacent>>().map(drop),
        bad.to::<Serde<Untagged<Link>>>().map(drop),
        bad.to::<Serde<Flattened>>().map(drop),
        pair.to::<Serde<(Lenient, u8)>>().map(drop),
        pair.to::<Serde<(grano::Buffered<Untagged<u8>>, Untagged<u8>)>>().map(drop),
    ] {
        assert!(outcome.unwrap_err().message().contains("`grano::Buffered`"));
    }
    let Serde((first, second)) = pair.to::<Serde<(grano::Buffered<Untagged<u8>>, u8)>>()?;
    assert_eq!((first.0, second), (Untagged::Only(1), 2));
    Ok(())
}
