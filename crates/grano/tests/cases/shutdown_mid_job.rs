//! An orderly shutdown lets a short method that has started finish, and saves what it did.

use std::time::Duration;

use crate::support::{case, offer, site, start};
use grano::{ErrorKind, Node, Ref, Result, This};
use tokio::time::sleep;

struct Doc(u32);

#[grano::object]
impl Doc {
    pub fn stamp(&mut self) {
        self.0 += 1;
    }

    pub fn stamps(&self) -> u32 {
        self.0
    }
}

#[derive(grano::Data)]
struct Bot {
    done: u32,
}

#[grano::object]
impl Bot {
    pub async fn review(this: &This<Self>, doc: Ref<Doc>) -> Result<()> {
        doc.stamp().await?;
        sleep(Duration::from_millis(300)).await;
        this.update(|bot| bot.done += 1).await
    }

    pub fn skip(&mut self) {
        self.done += 1;
    }

    pub fn done(&self) -> u32 {
        self.done
    }
}

// A bot's node is restarted for an upgrade, 300 ms before the end of a job that has already changed a document.
#[test]
fn a_job_that_has_started_is_finished() {
    case(async {
        let folder = tempfile::tempdir().unwrap();
        let builder = || Node::builder().data_dir(folder.path()).saved::<Bot>();
        let host = start(builder()).await?;
        let (address, bob) = (host.local_addr(), host.peer("bob").await?);
        bob.create("bot", Bot { done: 0 }).await?;
        let grant = bob.mint::<Bot>("bot").first_contact().outright().await?;
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let doc = offer(&carol, Doc(0), &alice).await?;

        let job = alice.open::<Bot>(grant.ticket()).await?.review(&doc);
        while doc.stamps().await? == 0 {}
        host.shutdown().await;
        let outcome = job.await;
        drop((host, bob));

        let _host = builder().listen(address).await?;
        let done = alice.open::<Bot>(grant.ticket()).done().await?;
        assert!(
            outcome.is_ok() && done == 1,
            "the document is stamped, the bot has saved {done} jobs, and its caller got {outcome:?}"
        );
        Ok(())
    });
}

#[test]
fn the_sends_behind_it_run_and_are_saved() {
    case(async {
        let folder = tempfile::tempdir()?;
        let bobs_node = || start(Node::builder().data_dir(folder.path()).saved::<Bot>());
        let host = bobs_node().await?;
        let bob = host.peer("bob").await?;
        let bot = bob.create("bot", Bot { done: 0 }).await?;
        bot.oneway().review(bob.host(Doc(0)))?;
        (0..100).try_for_each(|_| bot.oneway().skip())?;
        host.shutdown().await;

        let host = bobs_node().await?;
        assert_eq!(host.peer("bob").await?.load::<Bot>("bot").await?.done().await?, 101);
        Ok(())
    });
}

// The node never has a quiet moment. Each job is either finished or not begun.
#[test]
fn a_stream_of_jobs_is_cut_between_two() {
    case(async {
        let ((_a, alice), (host, bob)) = (site().await?, site().await?);
        let (bot, doc) = (offer(&bob, Bot { done: 0 }, &alice).await?, alice.host(Doc(0)));
        let jobs: Vec<_> = (0..100).map(|_| bot.review(&doc)).collect();
        while doc.stamps().await? == 0 {}
        host.shutdown().await;

        let mut done = 0;
        for job in jobs {
            match job.await {
                Ok(()) => done += 1,
                Err(error) => assert_eq!(error.kind(), ErrorKind::NotDelivered),
            }
        }
        assert_eq!(doc.stamps().await?, done);
        Ok(())
    });
}
