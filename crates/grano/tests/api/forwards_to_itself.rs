//! A facet's forward to itself is still its caller's message, so it waits behind none of her later ones.

use std::time::Duration;

use futures_util::future::try_join3;
use grano::testing::{Network, give};
use grano::{Forward, Ref, Result, Trace};
use tokio::time::timeout;

#[derive(Default, Trace)]
struct Folder {
    child: Option<Ref<Folder>>,
    starts: u32,
}

#[grano::object]
impl Folder {
    pub fn count(&mut self, _folder: Option<Ref<Folder>>) -> u32 {
        self.starts += 1;
        self.starts
    }

    pub fn count_itself(&self) -> Forward<u32> {
        grano::this::<Self>().forward().count(None::<Ref<Folder>>)
    }

    pub fn count_child(&self) -> Forward<u32> {
        self.child.as_ref().expect("it has one").forward().count(None::<Ref<Folder>>)
    }
}

#[tokio::test(start_paused = true)]
async fn it_starts_before_a_later_call_that_brings_the_facet() -> Result<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let folder = Folder { child: Some(carol.host(Folder::default())), starts: 0 };
    let folder = give(&carol, &carol.host(folder), &alice).await?;
    let all = try_join3(folder.count_itself(), folder.count_child(), folder.count(Some(folder.clone())));
    assert_eq!(timeout(Duration::from_secs(1), all).await.expect("all are answered")?, (1, 1, 2));
    Ok(())
}
