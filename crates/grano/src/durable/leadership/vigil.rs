//! A keeper keeps a [vigil](grano_runtime::Vigil) over each of its homes, to learn at once that its process has ended.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use grano_runtime::{Vigil, VigilOutcome};
use grano_vat::{Contact, SecretKey, Vat};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::durable::fleet::Directory;
use crate::tickets::follow::answers;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Keeps one vigil over a node.
pub(crate) type Vigils = Arc<dyn Fn(Contact) -> BoxFuture<'static, VigilOutcome> + Send + Sync>;

pub(crate) fn vigils_over_tcp(key: SecretKey) -> Vigils {
    Arc::new(move |node| {
        let (done, outcome) = oneshot::channel();
        let vigil = Vigil::keep(key.clone(), node, |outcome| _ = done.send(outcome));
        Box::pin(async move {
            let _until_now = vigil;
            outcome.await.unwrap_or(VigilOutcome::Impossible)
        })
    })
}

/// Returns when the process of `home` has ended.
pub(super) async fn end_of(home: Contact, core: Arc<Vat>, directory: Arc<Directory>, vigils: Vigils) {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        if !answers(&core, &home) {
            pause = FIRST_PAUSE;
            continue;
        }
        pause = match vigils(directory.to_dial(home.clone())).await {
            VigilOutcome::Ended => return,
            VigilOutcome::Over => FIRST_PAUSE,
            VigilOutcome::Impossible => LONGEST_PAUSE.min(2 * pause),
        };
    }
}
