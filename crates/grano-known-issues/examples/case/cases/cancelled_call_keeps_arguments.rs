//! An object is freed within 60 s, also if it was last the argument of a cancelled call on a pending promise.

use std::sync::Arc;

use grano::testing::Network;
use grano::{CallOptions, Fallible, Promise, Ref};

use crate::stage::{check, eventually, is_control, secs};

struct File {
    _resource: Arc<()>,
}

#[grano::object]
impl File {
    pub fn compare(&self, _other: Option<Ref<File>>) {}
}

pub async fn run() -> Fallible<()> {
    let (network, resource) = (Network::new(), Arc::new(()));
    let carol = network.peer().await;
    let (promise, _resolver) = Promise::<File>::pending();
    let (target, file) = (promise.into_ref(), carol.host(File { _resource: resource.clone() }));
    let calling = carol.spawn(async move {
        let call = CallOptions::new().timeout(secs(1)).apply(|| target.compare(Some(file)));
        assert!(call.await.is_err());
        if is_control() {
            drop(target.compare(None));
        }
        (target,)
    });
    let _target = calling.await?;
    let is_freed = eventually(secs(70), || Arc::strong_count(&resource) == 1).await;
    check!(is_freed, "70 s after the call was given up, its argument is still there");
    Ok(())
}
