//! An expiry ends a post as a ticket's does, whoever set it.

use grano::Result;
use tokio::time::sleep;

use crate::MINUTE;
use crate::ring::{CAROL, DAVE, Ring};

/// Returns Dave's edits and Carol's refunds, once he has been away from before her post until after ten minutes.
async fn outcome(mut ring: Ring, order: impl AsyncFnOnce() -> Result<()>) -> Result<(u32, u32)> {
    ring.stop_node(DAVE).await;
    order().await?;
    sleep(MINUTE * 7).await;
    ring.stop_node(CAROL).await;
    ring.start_node(CAROL).await?;
    sleep(MINUTE * 8).await;
    ring.start_node(DAVE).await?;
    sleep(MINUTE * 10).await;
    let failed = ring.owner(CAROL).await?.failed_posts(None, 9).await?;
    assert!(failed.is_empty(), "{failed:?}");
    Ok((ring.book(DAVE).await?.read().await?.0, ring.book(CAROL).await?.read().await?.1))
}

#[tokio::test(start_paused = true)]
async fn a_post_that_is_due_but_not_delivered_by_its_callers_expiry_is_refunded() -> Result<()> {
    for (is_tickets, minutes, expected) in [(true, 10, (0, 1)), (false, 60, (1, 0)), (false, 10, (0, 1))] {
        let ring = Ring::start(false).await?;
        ring.book(CAROL).await?.link(ring.book(DAVE).await?, true).await?;
        let hers = match is_tickets {
            true => ring.open(&ring.ticket(CAROL, |it| it.expires_in(MINUTE * minutes)).await?),
            false => ring.book(CAROL).await?.expires_in(MINUTE * minutes),
        };
        let outcome = outcome(ring, async || hers.order(Some(5)).await).await?;
        assert_eq!(outcome, expected, "{is_tickets} {minutes}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_post_on_a_saved_reference_that_expires_first_is_refunded() -> Result<()> {
    for is_tickets in [true, false] {
        let ring = Ring::start(false).await?;
        let daves = match is_tickets {
            true => ring.open(&ring.ticket(DAVE, |it| it.expires_in(MINUTE * 10)).await?),
            false => ring.book(DAVE).await?.expires_in(MINUTE * 10),
        };
        let carols = ring.book(CAROL).await?;
        carols.link(daves, true).await?;
        assert_eq!(outcome(ring, async || carols.order(None).await).await?, (0, 1), "{is_tickets}");
    }
    Ok(())
}
