//! A keyed call is known again with its sets in any order, also those that serde buffers.

use std::collections::BTreeSet;

use grano::testing::Network;
use grano::{Any, Buffered, CallKey, Fallible, Node, Value};

use crate::stage::{check, is_control};

#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
enum Labels {
    Several(BTreeSet<u16>),
}

#[derive(grano::Data)]
struct Till(u64);

#[grano::object]
impl Till {
    pub fn label(&mut self, #[once] key: CallKey, _labels: Buffered<Labels>) {
        self.0 += 1;
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::seeded(1);
    let home = network.node(Node::builder().temporary().saved::<Till>()).await?;
    let (carol, alice) = (home.peer("carol").await?, network.peer().await);
    carol.create("till", Till(0)).await?;
    let till = alice.open::<Any>(carol.mint::<Till>("till").outright().await?.ticket()).await?;
    let label = |set: [_; 2]| till.call("label", &["key".into(), Value::List(set.map(Value::Int).into())]);
    label([1, 2]).await?;
    let repeat = label(if is_control() { [1, 2] } else { [2, 1] }).await;
    check!(repeat.is_ok(), "the repeat got {repeat:?}");
    Ok(())
}
