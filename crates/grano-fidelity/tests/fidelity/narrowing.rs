//! A number that is too large for an `f32`, in a part of a message that serde buffers.

use grano::testing::Network;
use grano::{Any, ErrorKind, Result, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value as Json, json};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Shape {
    Circle { limit: f64, radius: f32 },
}

fn circle(limit: f64, radius: f64) -> Json {
    json!({ "type": "Circle", "limit": limit, "radius": radius })
}

fn read<T: DeserializeOwned>(value: Json) -> Result<T> {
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
    for (radius, outcome) in [(3e38, Ok(Value::from(2))), (-1e300, Err(ErrorKind::Invalid))] {
        let arguments = [Value::of(&good)?, Value::of(&[&good, &circle(1e300, radius)])?];
        assert_eq!(canvas.call("draw", &arguments).await.map_err(|error| error.kind()), outcome);
    }
    Ok(())
}

#[test]
fn it_is_refused_in_an_untagged_or_a_flattened_type() {
    #[derive(Debug, PartialEq, Deserialize)]
    #[serde(untagged)]
    enum Width {
        Named(String),
        Points(f32),
    }
    #[derive(Debug, PartialEq, Deserialize)]
    struct Pen {
        width: f32,
    }
    #[derive(Debug, PartialEq, Deserialize)]
    struct Line {
        #[serde(flatten)]
        pen: Option<Pen>,
    }
    assert_eq!(read(json!(0.5)), Ok(Width::Points(0.5)));
    assert!(read::<Width>(json!(1e300)).is_err());
    assert_eq!(read(json!({ "width": 0.5, "unknown": 1e300 })), Ok(Line { pen: Some(Pen { width: 0.5 }) }));
    assert!(read::<Line>(json!({ "width": 1e300 })).is_err());
}

#[test]
fn it_arrives_wherever_it_fits() {
    #[derive(Debug, PartialEq, Deserialize)]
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
    #[derive(Debug, PartialEq, Deserialize)]
    #[serde(untagged)]
    enum Sample {
        Point { value: f32, unit: String },
        Raw { value: serde_json::Number },
    }
    let value = serde_json::Number::from_f64(1e300).unwrap();
    assert_eq!(read(json!({ "value": 1e300 })), Ok(Sample::Raw { value }));
}
