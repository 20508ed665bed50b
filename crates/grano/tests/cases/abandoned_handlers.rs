//! Work on an answer ends once nobody is left to hear it.

use std::sync::Arc;

use crate::support::{case, eventually, offer, secs, site, site_with};
use grano::testing::give;
use grano::{Node, Quotas, Reply};
use tokio::time::{Instant, sleep};

/// Each poll that is still waiting holds a clone of `token`.
#[derive(Default)]
struct Feed {
    token: Arc<()>,
}

#[grano::object]
impl Feed {
    /// A long poll on a feed where nothing happens.
    pub fn next(&self) -> Reply<()> {
        let token = self.token.clone();
        Reply::later(async move {
            let _token = token;
            sleep(secs(3600)).await;
            Ok(())
        })
    }

    pub async fn title(&self) -> String {
        "news".into()
    }

    pub fn ping(&self) {}
}

// A client starts 100 long polls, and then its node shuts down.
// The host drops their `Reply::later` futures within 25 s, which is more than two leases.
#[test]
fn late_answers_are_dropped_when_the_caller_leaves() {
    case(async {
        let ((client, alice), (_c, carol)) = (site().await?, site().await?);
        let token = Arc::new(());
        let hosted = carol.host(Feed { token: token.clone() });
        let polls = || Arc::strong_count(&token) - 2;

        let feed = give(&carol, &hosted, &alice).await?;
        let _replies: Vec<_> = (0..100).map(|_| feed.next()).collect();
        feed.ping().await?;
        assert_eq!(polls(), 100);
        client.shutdown().await;

        let ended = eventually(secs(25), || polls() == 0).await;
        assert!(ended, "{} of 100 polls still ran 25 s after their caller left", polls());
        Ok(())
    });
}

// Ten clients in turn start 20 long polls and leave, at a host with a quota of 100 running methods.
// A new client is served within 25 s.
#[test]
fn callers_that_left_do_not_use_up_the_quota() {
    case(async {
        let quotas = Quotas { running_methods: 100, ..Quotas::default() };
        let (_c, carol) = site_with(Node::builder().quotas(quotas)).await?;
        for _ in 0..10 {
            let (client, visitor) = site().await?;
            let feed = offer(&carol, Feed::default(), &visitor).await?;
            let _replies: Vec<_> = (0..20).map(|_| feed.next()).collect();
            let _ = feed.ping().await;
            client.shutdown().await;
        }

        let (_a, alice) = site().await?;
        let feed = offer(&carol, Feed::default(), &alice).await?;
        let deadline = Instant::now() + secs(25);
        while let Err(error) = feed.title().await {
            assert!(
                Instant::now() < deadline,
                "25 s after the others left, a new client still gets {error:?}"
            );
            sleep(secs(1) / 4).await;
        }
        Ok(())
    });
}
