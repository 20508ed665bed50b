//! A bag finds a value that it holds, also when the reference in it has only just been handed on.

use grano::testing::{Network, give};
use grano::{Fallible, Trace, Value};

use crate::stage::check;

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
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let doc = give(&carol, &carol.host(Doc), &alice).await?;
    let bag = give(&bob, &bob.host(Bag::default()), &alice).await?;
    bag.add(Value::of(&doc)?).await?;
    let found = bag.has(Value::of(&doc)?).await;
    check!(matches!(found, Ok(true)), "the bag's answer is {found:?}");
    Ok(())
}
