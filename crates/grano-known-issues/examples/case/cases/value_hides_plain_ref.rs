//! A reference in saved state outlasts a restart, or is refused, also inside a `Value`.

use grano::testing::Network;
use grano::{Data, Fallible, Node, Ref, Value};

use crate::stage::check;

#[derive(Data)]
struct Drawer(Value);

#[grano::object]
impl Drawer {
    pub fn look(&self) -> Value {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = || network.node(Node::builder().data_dir("data").saved::<Drawer>());
    let node = start().await?;
    let carol = node.peer("carol").await?;
    let inner: Ref<Drawer> = carol.create("inner", Drawer(Value::Null)).await?;
    if carol.create("outer", Drawer(Value::Ref(inner.cast()))).await.is_err() {
        return Ok(());
    }
    node.shutdown().await;

    let node = start().await?;
    let outer: Ref<Drawer> = node.peer("carol").await?.load("outer").await?;
    let Value::Ref(inner) = outer.look().await? else { return Err("the value has changed".into()) };
    let looked = inner.cast::<Drawer>().look().await;
    check!(looked.is_ok(), "the reference was saved, and came back broken");
    Ok(())
}
