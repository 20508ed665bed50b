//! `ready()` waits only while the host is behind.
//!
//! Within one node, tenants send a short burst to a neighbour. One then sends 1 MiB, and awaits `ready()`.

use grano::{Bytes, Fallible};
use tokio::time::timeout;

use crate::forwards::Doc;
use crate::stage::{check, is_control, offer, secs, site};

pub async fn run() -> Fallible<()> {
    let ((node, carol), mut docs) = (site().await?, Vec::new());
    for _ in 0..500 {
        docs.push(offer(&carol, Doc, &node.transient_peer()).await?);
    }
    let file = Bytes::from(vec![0; if is_control() { 900_000 } else { 1 << 20 }]);
    for _ in 0..50 {
        docs.iter().try_for_each(|doc| doc.oneway().compute(20))?;
        docs[0].oneway().attach(file.clone())?;
        let is_woken = timeout(secs(20), docs[0].ready()).await.is_ok();
        check!(is_woken, "ready() has waited 20 s for an idle tenant");
    }
    Ok(())
}
