//! A number that is too large for an `f32` is refused, also in a tagged type.

use grano::{Fallible, Value};
use serde::{Deserialize, Serialize};

use crate::stage::check;

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Shape<T> {
    Circle { radius: T },
}

pub async fn run() -> Fallible<()> {
    if let Ok(Shape::Circle { radius }) = Value::of(&Shape::Circle { radius: 1e300 })?.to::<Shape<f32>>() {
        check!(radius.is_finite(), "1e300 arrived as {radius}");
    }
    Ok(())
}
