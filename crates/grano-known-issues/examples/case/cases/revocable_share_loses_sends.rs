//! A tenant's move waits for the one-way messages to another's object that went out through her `revocable()` share.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::give;
use grano::{Fallible, Ref, Trace};
use grano_vat::untyped::AsCap;
use tokio::time::sleep;

use crate::ring::Ring;
use crate::stage::{check, is_control};

#[derive(Trace)]
struct Bell(#[trace(skip)] Arc<AtomicU32>);

#[grano::object]
impl Bell {
    pub fn ring(&self) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[derive(Trace)]
struct Tray(Ref<Bell>);

#[grano::object]
impl Tray {
    pub fn take(&self) -> Ref<Bell> {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let (ring, rings) = (Ring::start().await?, Arc::new(AtomicU32::new(0)));
    let (carol, dave) = (ring.nodes[0].peer("carol").await?, ring.nodes[0].transient_peer());
    let (alice, bell) = (ring.nodes[2].transient_peer(), dave.host(Bell(rings.clone())));
    let tray = carol.host(Tray(give(&dave, &bell, &carol).await?));
    let (lent, _revoker) = Ref::revocable(&tray)?;
    let shared = match is_control() {
        true => alice.open::<Tray>(carol.mint_for(&tray, "tray").outright().await?.ticket()).await?,
        false => give(&carol, &lent, &alice).await?,
    };
    let gated = shared.take().await?;

    let stuck = bell.as_cap().pause();
    gated.oneway().ring()?;
    let waking = async {
        sleep(Duration::from_secs(3)).await;
        drop(stuck);
        sleep(Duration::from_secs(3)).await;
    };
    tokio::join!(ring.nodes[0].move_peer(&carol, ring.nodes[1].key()), waking).0?;
    check!(rings.load(SeqCst) == 1, "the move succeeded, and the message never started");
    Ok(())
}
