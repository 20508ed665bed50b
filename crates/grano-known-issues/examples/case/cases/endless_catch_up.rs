//! A home that comes back on an empty disk catches up and serves again, although its peers go on writing.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use grano::{Fallible, Node};
use tokio::task::JoinSet;

use crate::stage::{check, eventually, is_control, member, members, secs, site};

const TICKETS: usize = 1_000_000;
const SAVES_PER_S: u32 = 20;
const SAVE_BYTES: usize = 512 << 10;

static SAVES: AtomicUsize = AtomicUsize::new(0);

struct Doc;

#[grano::object]
impl Doc {}

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Draft(String);

#[grano::object]
impl Draft {
    pub fn replace(&mut self, text: String) {
        self.0 = text;
    }
}

// While the copy is made the leader compacts its log, so the entries that follow the copy are gone when it ends.
pub async fn run() -> Fallible<()> {
    let builder = || Node::builder().restore(|_| Ok(Doc)).saved::<Draft>();
    let (home, _keepers) = members(builder).await?;
    let carol = home.peer("carol").await?;
    let draft = carol.create("draft", Draft::default()).await?;
    let ticket = carol.mint_for(&draft, "draft").await?.into_ticket();
    let mut minters = JoinSet::new();
    for minter in 0..1000 {
        let carol = carol.clone();
        minters.spawn(async move {
            for doc in (minter..TICKETS).step_by(1000) {
                carol.mint::<Doc>(&doc.to_string()).await.expect("a mint failed");
            }
        });
    }
    minters.join_all().await;
    home.shutdown().await;
    drop((draft, carol, home));
    std::fs::remove_dir_all("member0")?;

    let (_a, alice) = site().await?;
    tokio::spawn(async move {
        let mut ticks = tokio::time::interval(secs(1) / SAVES_PER_S);
        for letter in ('a'..='z').cycle() {
            ticks.tick().await;
            let text = letter.to_string().repeat(if is_control() { 1 } else { SAVE_BYTES });
            SAVES.fetch_add(alice.open::<Draft>(&ticket).replace(text).await.is_ok().into(), Relaxed);
        }
    });
    assert!(eventually(secs(20), || SAVES.load(Relaxed) > 0).await, "no keeper took over");

    let home = member(0, builder()).await?;
    let is_back = eventually(secs(60), || home.ledger_status().iter().any(|it| it.is_serving)).await;
    check!(is_back, "the home has not caught up in 60 s, with {} saves", SAVES.load(Relaxed));
    Ok(())
}
