//! State that a task shares through an `Arc` is refused or saved, also behind `#[serde(flatten)]`.

use std::sync::{Arc, Mutex};

use grano::{Fallible, Node};
use serde::{Deserialize, Serialize};

use crate::stage::{check, is_control, pause};

#[derive(Default, Serialize, Deserialize)]
struct Reading {
    units: u64,
}

#[derive(Serialize, Deserialize)]
struct Meter {
    number: u32,
    #[serde(flatten)]
    reading: Arc<Mutex<Reading>>,
}

#[grano::object]
impl Meter {
    pub fn read(&self) -> u64 {
        self.reading.lock().unwrap().units
    }
}

pub async fn run() -> Fallible<()> {
    let start = || Node::builder().data_dir("data").saved::<Meter>().start();
    let (node, shared) = (start().await?, Arc::<Mutex<Reading>>::default());
    let Ok(meter) =
        node.peer("carol").await?.create("meter", Meter { number: 1, reading: shared.clone() }).await
    else {
        return Ok(());
    };
    shared.lock().unwrap().units = 7;
    if is_control() {
        meter.read().await?;
    }
    pause(1000).await;
    node.shutdown().await;

    let node = start().await?;
    let read = node.peer("carol").await?.load::<Meter>("meter").await?.read().await?;
    check!(read == 7, "after a clean restart the meter reads {read}, and not 7");
    Ok(())
}
