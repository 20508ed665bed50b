//! A deadline holds, also if the runtime in which the call was made has been dropped.

use grano::{CallOptions, Fallible};
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::stage::{check, offer, secs, site};

struct Oven;

#[grano::object]
impl Oven {
    pub async fn bake(&self) {
        sleep(secs(3600)).await
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let (oven, other) =
        (offer(&carol, Oven, &alice).await?, Builder::new_current_thread().enable_all().build()?);
    let call = move || other.block_on(async { [CallOptions::new().timeout(secs(1)).apply(|| oven.bake())] });
    let [reply] = std::thread::spawn(call).join().unwrap();
    check!(timeout(secs(5), reply).await.is_ok(), "a call with a deadline of 1 s had not ended after 5 s");
    Ok(())
}
