//! `grano call --timeout`.

use std::time::Duration;

use grano::{Node, Result};
use tokio::sync::mpsc;

use crate::site::Site;

#[derive(grano::Trace)]
struct Oven(#[trace(skip)] mpsc::UnboundedSender<&'static str>);

#[grano::object]
impl Oven {
    pub async fn bake(&self) {
        grano::caller_gone().await;
        self.0.send("abandoned").unwrap();
        std::future::pending().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_call_tells_its_method() -> Result<()> {
    let (events, mut heard) = mpsc::unbounded_channel();
    let builder = Node::builder().threads(2).temporary().restore(move |_: &str| Ok(Oven(events.clone())));
    let node = builder.listen("127.0.0.1:0").await?;
    let ticket = node.peer("carol").await?.mint::<Oven>("only").await?.ticket().to_string();
    let line = format!("call {ticket} bake --timeout 2s");
    tokio::task::block_in_place(|| Site::empty().run(&line)).fails(76, "no answer within 2s");
    assert_eq!(tokio::time::timeout(Duration::from_secs(30), heard.recv()).await, Ok(Some("abandoned")));
    Ok(())
}
