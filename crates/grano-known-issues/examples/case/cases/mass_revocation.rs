//! Half a million revocations at once take their turn, and a neighbour's writes succeed meanwhile.

use futures_util::future::{join_all, try_join_all};
use grano::{Fallible, Node, Ref};
use tokio::task::JoinSet;

use crate::stage::{check, is_control, member, members, offer, pause, site};

#[derive(Default, serde::Serialize, serde::Deserialize, grano::Trace)]
struct Doc {
    text: String,
    link: Option<Ref<Doc>>,
}

#[grano::object]
impl Doc {
    pub fn replace(&mut self, text: String) {
        self.text = text;
    }

    pub fn link(&self) -> Option<&Ref<Doc>> {
        self.link.as_ref()
    }
}

pub async fn run() -> Fallible<()> {
    let builder = || Node::builder().saved::<Doc>();
    let ((home, _keepers), (_a, alice), (_e, erin)) = (members(builder).await?, site().await?, site().await?);
    let carol = home.peer("carol").await?;
    let link = Some(offer(&erin, Doc::default(), &carol).await?);
    carol.create("shared", Doc { link, ..Doc::default() }).await?;
    let mut grants = Vec::new();
    for _ in 0..500 {
        let mints = (0..1000).map(|_| carol.mint::<Doc>("shared").into_future());
        grants.extend(try_join_all(mints).await?.iter().map(|grant| grant.id()));
    }
    // Erin's node now holds a gate, so after a restart revocations wait out the ledger's first 18.4 s.
    let shared = alice.open::<Doc>(carol.mint::<Doc>("shared").await?.ticket());
    shared.link().await?.ok_or("no link")?.link().await?;
    home.shutdown().await;
    drop((carol, home));

    let home = member(0, builder()).await?;
    let (carol, dave) = (home.peer("carol").await?, home.peer("dave").await?);
    let plan = dave.create("plan", Doc::default()).await?;
    let mut users = JoinSet::new();
    for user in 1..=20 {
        let plan = plan.clone();
        users.spawn(async move {
            for round in 0.. {
                let written = plan.replace(format!("{user:500}{round:500}")).await;
                check!(written.is_ok(), "a neighbour's write failed: {written:?}");
                pause(100 * user).await;
            }
        });
    }
    for some in grants.chunks(if is_control() { 1000 } else { grants.len() }) {
        join_all(some.iter().map(|grant| carol.revoke(*grant))).await;
    }
    pause(1000).await;
    users.shutdown().await;
    Ok(())
}
