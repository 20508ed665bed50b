//! An async method passes on nothing that a panic has undone, also if it looks into its channel only later.

use grano::testing::Network;
use grano::{Fallible, Node, Result, This, Unsaved};
use tokio::sync::watch;

use crate::stage::{check, pause};

#[derive(Default, grano::Data)]
struct Meter {
    level: u32,
    #[trace(skip)]
    news: Unsaved<watch::Sender<u32>>,
}

#[grano::object]
impl Meter {
    pub fn set_and_panic(&mut self) {
        self.news.send_replace(101);
        panic!("as asked");
    }

    pub async fn sample(this: &This<Self>) -> Result<()> {
        let news = this.read(|meter| meter.news.subscribe()).await?;
        pause(2_000).await;
        this.update(|meter| meter.level = *news.borrow()).await
    }

    pub fn level(&self) -> u32 {
        self.level
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Meter>()).await?;
    let carol = node.peer("carol").await?;
    let meter = carol.create("it", Meter::default()).await?;
    let sampling = meter.sample();
    pause(1_000).await;
    assert!(meter.set_and_panic().await.is_err());
    let _ = sampling.await;
    check!(meter.level().await? == 0, "the undone level was passed on, and saved");
    Ok(())
}
