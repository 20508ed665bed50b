//! A call that has timed out on a promise takes no room from later calls.

use std::time::Duration;

use grano::{CallOptions, ErrorKind, Fallible, Promise};

use crate::stage::{check, site};

struct Store;

#[grano::object]
impl Store {
    pub fn put(&self, _part: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    let (_c, carol) = site().await?;
    let (store, resolver) = Promise::<Store>::pending();
    let (options, part) = (CallOptions::new().timeout(Duration::from_millis(10)), vec![7; 1 << 20]);
    for tries in 0..300 {
        let kind = options.apply(|| store.put(&part)).await.unwrap_err().kind();
        check!(kind != ErrorKind::Overloaded, "{tries} calls that had timed out got the next one refused");
    }
    resolver.resolve(Ok(carol.host(Store)));
    Ok(store.put(&part).await?)
}
