//! A number that is too large for an `f32`, in a tagged, untagged or flattened type.

use grano::testing::Network;
use grano::{Any, Buffered, Data, ErrorKind, OwnedData, Result, Value};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value as Json, json};

#[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
#[serde(tag = "type")]
#[data(ignore_serde)]
enum Shape {
    Circle { limit: f64, radius: f32 },
}

fn circle(limit: f64, radius: f64) -> Json {
    json!({ "type": "Circle", "limit": limit, "radius": radius })
}

fn read<T: OwnedData>(value: Json) -> Result<T> {
    Value::of(&value)?.to()
}

#[tokio::test]
async fn it_is_refused_in_a_tagged_argument() -> Result<()> {
    struct Canvas;
    #[grano::object]
    impl Canvas {
        pub fn draw(&self, _scale: Shape, shapes: Vec<Shape>) -> usize {
            shapes.len()
        }
    }
    let network = Network::new();
    let canvas = network.peer().await.host(Canvas).cast::<Any>();
    let good = circle(f64::MAX, 0.1);
    for (radius, outcome) in [(3e38, Ok(Ok(2))), (-1e300, Err(ErrorKind::Invalid))] {
        let arguments = [Value::of(&good)?, Value::of(&[&good, &circle(1e300, radius)])?];
        assert_eq!(
            canvas.call("draw", &arguments).await.map(|it| it.to()).map_err(|error| error.kind()),
            outcome
        );
    }
    Ok(())
}

#[test]
fn it_is_refused_behind_any_number_of_wide_numbers_that_fit() {
    let shapes =
        |radius| Json::from_iter(vec![circle(f64::MAX, 1.0); 5000].into_iter().chain([circle(1.0, radius)]));
    assert!(read::<Vec<Shape>>(shapes(1e30)).is_ok() && read::<Buffered<Vec<Shape>>>(shapes(1e30)).is_ok());
    assert!(
        read::<Vec<Shape>>(shapes(1e300)).is_err() && read::<Buffered<Vec<Shape>>>(shapes(1e300)).is_err()
    );
}

#[test]
fn it_is_refused_in_an_untagged_or_a_flattened_type() {
    #[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
    #[serde(untagged)]
    #[data(ignore_serde)]
    enum Width {
        Named(String),
        Points(f32),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pen {
        width: f32,
    }
    #[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
    #[data(serde, buffered)]
    struct Line {
        #[serde(flatten)]
        pen: Option<Pen>,
    }
    assert_eq!(read(json!(0.5)), Ok(Width::Points(0.5)));
    assert_eq!(read(json!(0.5)), Ok(Buffered(Width::Points(0.5))));
    assert!(read::<Width>(json!(1e300)).is_err() && read::<Buffered<Width>>(json!(1e300)).is_err());
    assert_eq!(read(json!({ "width": 0.5, "unknown": 1e300 })), Ok(Line { pen: Some(Pen { width: 0.5 }) }));
    assert!(read::<Line>(json!({ "width": 1e300 })).is_err());
}

#[test]
fn it_arrives_wherever_it_fits() {
    #[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
    #[data(serde, buffered)]
    #[serde(untagged)]
    enum Reading {
        Rough {
            value: f32,
            unit: String,
        },
        Exact {
            value: f64,
        },
        Strict {
            #[serde(deserialize_with = "unwrapped")]
            strict: f64,
        },
        Other(Json),
    }
    fn unwrapped<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
        Ok(f64::deserialize(from).unwrap())
    }
    assert_eq!(read(json!({ "value": 1e300 })), Ok(Reading::Exact { value: 1e300 }));
    assert_eq!(read(json!({ "strict": 1e300 })), Ok(Reading::Strict { strict: 1e300 }));
    assert_eq!(read(json!({ "other": 1e300 })), Ok(Reading::Other(json!({ "other": 1e300 }))));
    let many = read::<Vec<Shape>>(vec![circle(f64::MAX, 1.0); 10_000].into());
    assert_eq!(many.unwrap()[9_999], Shape::Circle { limit: f64::MAX, radius: 1.0 });
}

#[test]
fn it_arrives_in_a_later_variant_that_reads_numbers_by_hand() {
    #[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
    #[serde(untagged)]
    #[data(ignore_serde)]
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
        Json::deserialize(from)?.as_f64().ok_or_else(|| serde::de::Error::custom("not a number"))
    }
    let sent = || Sample::Raw { value: 1e300 };
    assert_eq!(Value::of(&sent()).and_then(|it| it.to()), Ok(sent()));
    assert_eq!(Value::of(&Buffered(sent())).and_then(|it| it.to()), Ok(Buffered(sent())));
}

#[test]
fn it_arrives_in_a_later_variant_as_a_json_number() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Sample {
        Point { value: f32, unit: String },
        Raw { value: serde_json::Number },
    }
    let value = serde_json::Number::from_f64(1e300).unwrap();
    assert_eq!(read(json!({ "value": 1e300 })), Ok(Buffered(Sample::Raw { value })));
}

#[test]
fn one_that_is_ignored_does_not_refuse_a_true_infinity() {
    let mut shape = Value::Map(vec![
        ("type".into(), "Circle".into()),
        ("limit".into(), 1.0.into()),
        ("radius".into(), f64::INFINITY.into()),
        ("unknown".into(), 1e300.into()),
    ]);
    assert_eq!(shape.to(), Ok(Buffered(Shape::Circle { limit: 1.0, radius: f32::INFINITY })));
    shape = Value::List(vec![shape, Value::of(&circle(1.0, 1e300)).unwrap()]);
    assert!(shape.to::<Buffered<Vec<Shape>>>().is_err());
}
