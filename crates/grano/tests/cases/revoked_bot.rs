//! A revoked call that waits at a busy object fails then, so revoking a bot frees a document that was waiting for it.

use std::time::Duration;

use grano::{Node, Ref, Result};
use tokio::time::{sleep, timeout};

use crate::support::{case, offer, secs, site, start};

#[derive(Default)]
struct Doc(usize);

#[grano::object]
impl Doc {
    pub fn lines(&self) -> usize {
        self.0
    }

    pub fn append(&mut self) {
        self.0 += 1;
    }

    pub async fn ask(&self, bot: Ref<Bot>) -> Result<()> {
        bot.review(grano::this::<Doc>()).await
    }
}

struct Bot;

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<()> {
        doc.append().await
    }
}

// The bot's `append` waits for `ask`, which waits for the bot. After the revocation that `append` can never start.
#[test]
fn the_owner_can_read_again_after_revoking() {
    case(async {
        let node = start(Node::builder().temporary()).await?;
        let (carol, (_alices, alice), (_bobs, bob)) =
            (node.peer("carol").await?, site().await?, site().await?);
        let doc = carol.host(Doc::default());
        let grant = carol.mint_for(&doc, "doc").await?;
        let bot = offer(&bob, Bot, &alice).await?;

        let _asked = alice.open::<Doc>(grant.ticket()).ask(&bot);
        sleep(Duration::from_millis(500)).await;
        carol.revoke(grant.id()).await?;

        assert_eq!(timeout(secs(15), doc.lines()).await.expect("the document is still stuck")?, 0);
        Ok(())
    });
}
