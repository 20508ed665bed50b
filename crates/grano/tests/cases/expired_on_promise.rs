//! A call that has timed out on a promise takes no room from later calls.

use std::time::Duration;

use grano::testing::give;
use grano::{CallOptions, ErrorKind, Promise, Ref, Resolver, Result};

use crate::support::{case, site};

struct Store;

#[grano::object]
impl Store {
    pub fn put(&self, _part: &[u8]) {}
}

/// Makes one call at a time while the store is not there yet, each with a deadline. Then the store appears.
async fn retry_until_it_appears(
    store: &Ref<Store>,
    resolver: Resolver<Store>,
    real: Ref<Store>,
) -> Result<()> {
    let (options, part) = (CallOptions::new().timeout(Duration::from_millis(10)), vec![7; 1 << 20]);
    for tries in 0..300 {
        let error = options.apply(|| store.put(&part)).await.unwrap_err();
        assert!(
            matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::Cancelled),
            "with no call waiting, and {tries} that have timed out, the next got {error:?}"
        );
    }
    let last = store.put(&part);
    resolver.resolve(Ok(real));
    last.await
}

#[test]
fn at_a_promise_of_the_callers_own() {
    case(async {
        let (_c, carol) = site().await?;
        let (store, resolver) = Promise::pending();
        retry_until_it_appears(&store, resolver, carol.host(Store)).await
    });
}

#[test]
fn at_a_promise_from_another_node() {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let (store, resolver) = Promise::pending();
        retry_until_it_appears(&give(&carol, &store, &alice).await?, resolver, carol.host(Store)).await
    });
}
