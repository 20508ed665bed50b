//! A call that has timed out no longer uses up its caller's quota.

use grano::{CallOptions, ErrorKind, Node, Quotas};
use tokio::time::{Instant, sleep};

use crate::support::{case, offer, secs, site, site_with};

struct Backend;

#[grano::object]
impl Backend {
    /// Waits for a database that hangs.
    pub async fn query(&self) {
        sleep(secs(3600)).await
    }

    pub fn ping(&self) {}
}

// Alice may have 200 calls waiting. She makes 200 to a host that hangs, and each times out.
// She waits for nothing now, so within 15 s she can call another node again.
#[test]
fn calls_that_timed_out_do_not_keep_a_caller_from_other_nodes() {
    case(async {
        let quotas = Quotas { questions: 200, ..Quotas::default() };
        let (_a, alice) = site_with(Node::builder().quotas(quotas)).await?;
        let ((_c, carol), (_d, dave)) = (site().await?, site().await?);
        let (hung, healthy) = (offer(&carol, Backend, &alice).await?, offer(&dave, Backend, &alice).await?);

        let options = CallOptions::new().timeout(secs(2));
        for call in options.apply(|| (0..200).map(|_| hung.query()).collect::<Vec<_>>()) {
            assert!(matches!(call.await.unwrap_err().kind(), ErrorKind::TimedOut | ErrorKind::Cancelled));
        }

        let deadline = Instant::now() + secs(15);
        while let Err(error) = healthy.ping().await {
            assert!(
                Instant::now() < deadline,
                "15 s after her last call timed out, Alice still gets {error:?}"
            );
            sleep(secs(1) / 4).await;
        }
        Ok(())
    });
}
