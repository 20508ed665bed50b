//! A number that is too large for an `f32` is refused, also in a tagged type behind many that fit in an `f64`.

use grano::{Fallible, Value};
use serde::{Deserialize, Serialize};

use crate::stage::{check, is_control};

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Shape<T> {
    Circle { bounds: Vec<f64>, radius: T },
}

pub async fn run() -> Fallible<()> {
    let bounds = vec![f64::MAX; if is_control() { 15 } else { 16 }];
    if let Ok(Shape::Circle { radius, .. }) =
        Value::of(&Shape::Circle { bounds, radius: 1e300 })?.to::<Shape<f32>>()
    {
        check!(radius.is_finite(), "1e300 arrived as {radius}");
    }
    Ok(())
}
