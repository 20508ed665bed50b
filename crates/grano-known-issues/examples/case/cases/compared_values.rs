//! Two values that hold one object are never said to differ.

use grano::{Fallible, Trace, Value};

use crate::stage::{check, offer, pause, site};

struct Doc;

#[grano::object]
impl Doc {}

#[derive(Default, Trace)]
struct Bag(Vec<Value>);

#[grano::object]
impl Bag {
    pub fn add(&mut self, value: Value) {
        self.0.push(value);
    }

    pub fn has(&self, value: Value) -> bool {
        self.0.contains(&value)
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_b, bob), (_c, carol)) = (site().await?, site().await?, site().await?);
    let (doc, bag) = (offer(&carol, Doc, &alice).await?, offer(&bob, Bag::default(), &alice).await?);
    bag.add(Value::of(&doc)?).await?;
    pause(500).await;
    for _ in 0..20 {
        check!(bag.has(Value::of(&doc)?).await?, "the bag does not find what it holds");
    }
    Ok(())
}
