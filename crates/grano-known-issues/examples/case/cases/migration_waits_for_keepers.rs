//! With `takeover` off, an object can be read while both keepers are down, also if its type has gained a field.

use grano::{Fallible, Node, Savable};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::stage::{check, is_control, members, secs};

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Door {
        pub number: u32,
    }

    #[grano::object]
    impl Door {}
}

#[derive(Serialize, Deserialize)]
struct Door {
    number: u32,
    #[serde(default = "std::process::id")]
    serial: u32,
}

#[grano::object]
impl Door {
    pub fn number(&self) -> u32 {
        self.number
    }
}

async fn start<T: Savable>() -> grano::Result<(Node, [Node; 2])> {
    members(|| Node::builder().takeover(false).saved::<T>()).await
}

pub async fn run() -> Fallible<()> {
    let (home, keepers) = start::<old::Door>().await?;
    home.peer("carol").await?.create("it", old::Door { number: 7 }).await?;
    tokio::join!(home.close(), keepers[0].close(), keepers[1].close());

    let (home, keepers) = start::<Door>().await?;
    let carol = home.peer("carol").await?;
    if is_control() {
        carol.load::<Door>("it").await?.number().await?;
    }
    tokio::join!(keepers[0].close(), keepers[1].close());
    let read = timeout(secs(10), async { carol.load::<Door>("it").await?.number().await }).await;
    check!(matches!(read, Ok(Ok(7))), "a read waited for the keepers: {read:?}");
    Ok(())
}
