//! A giver who has not heard of a refusal holds up nobody who has nothing to do with her.

use grano::testing::{Network, give};
use grano::{Any, Fallible, Ref};
use tokio::time::Instant;

use crate::stage::{check, is_control, offer, pause, secs};

struct Doc;

#[grano::object]
impl Doc {
    pub fn write(&mut self) {}
}

struct Bot;

#[grano::object]
impl Bot {
    pub fn keep(&self, _doc: Ref<Doc>) {}
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, bob) = (network.peer().await, network.peer().await);
    let (carol, dave) = (network.peer().await, network.peer().await);
    let doc = carol.host(Doc);
    let (alices, daves) = (give(&carol, &doc, &alice).await?, give(&carol, &doc, &dave).await?);
    let bot = offer(&bob, Bot, &alice).await?;

    network.mute(&carol, &alice);
    let _refused = (!is_control()).then(|| alices.clone().cast::<Any>().call("nothing", &[]));
    alices.oneway().write()?;
    bot.keep(&alices).await?;
    pause(100).await;
    let began = Instant::now();
    daves.write().await?;
    check!(began.elapsed() < secs(2), "a bystander waited for {:?}", began.elapsed());
    Ok(())
}
