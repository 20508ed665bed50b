//! One share's whole life, played step by step before the first fault. The random load has all of this too, but
//! only by chance.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::client::{self, Counter, Pass};
use super::handle::{Handle, log_answer};
use super::objects::Cell;
use super::{Phase, Spec, identity};
use crate::record::{Origin, Stay};

/// Three different nodes. The sharer's lends its gates: see `client::may_lend`.
const SHARER: usize = 0;
const HOLDER: usize = 1;
const THIRD: usize = 2;
/// For so long the sharer uses what it is handed, and a poll waits. The revocation comes as that begins.
const LENGTH: Duration = Duration::from_secs(8);

pub async fn run(spec: &Spec) -> Result<()> {
    if spec.process.node == HOLDER && spec.process.life == 0 {
        spec.folder.reached(Phase::Load).await;
        play().await.context("the staged share failed")?;
        spec.folder.enter(Phase::Staged)?;
    }
    Ok(())
}

async fn play() -> Result<()> {
    let (sharer, third) = (counter(SHARER).await?, counter(THIRD).await?);
    let pass = membrane(&sharer).await?;
    let open = |ticket: &_, origin| {
        Handle::obtain(pass.authority.clone(), origin, Stay::Settled, || {
            client::me().open::<Cell>(ticket).into_ref()
        })
    };
    open(&pass.ticket.with_random_secret(), Origin::Forged).try_once();
    let mut share = open(&pass.ticket, Origin::Opened);
    let stamp = share.stamp(true);
    log_answer(stamp, share.cell.botch(stamp).await);
    share.trade(1 << 20, 1 << 20);

    let mut fetch = || share.fetch_from(third.tenant, third.ticket.clone()).context("it cannot fetch");
    let (fetched, mut polled) = (fetch()?, fetch()?);
    let mut taken = [fetched, share.fork(), share.give_away()];
    let (mut listener, mut document) = (client::make(&third), share.fork());
    for handle in taken.iter_mut().chain([&mut listener, &mut document]) {
        peek(handle).await;
    }
    share.hand(listener.give_as(share.authority.passed_in(&listener.authority, false)), false, LENGTH);
    share.hand(document.give_as(document.authority.moved_back()), false, LENGTH);
    let stamp = polled.stamp(true);
    polled.cell.poll_later(stamp, LENGTH).on_reply(move |seen| log_answer(stamp, seen));
    // Their answers show that all the messages before them have started.
    peek(&mut share).await;
    peek(&mut polled).await;

    sharer.desk.revoke(pass.ticket.grant_id(), pass.authority.grant()).await?;
    for handle in &mut taken {
        peek(handle).await;
    }
    identity::meet(client::make(&third)).await;
    Ok(())
}

/// Waits until the load has opened that node's desk too, by which it knows the tenant's home.
async fn counter(node: usize) -> Result<Counter> {
    let (tenant, _) = client::spec().folder.read_desk(node, 0).context("every node is ready")?;
    loop {
        match client::any_counter().filter(|it| it.tenant == tenant) {
            Some(counter) => return Ok(counter),
            None => sleep(Duration::from_millis(5)).await,
        }
    }
}

/// A new ticket whose revocation ends what came out of it. One in five is only a first contact.
async fn membrane(sharer: &Counter) -> Result<Pass> {
    loop {
        let pass = sharer.desk.create(None).await?;
        if !pass.authority.membranes().is_empty() {
            return Ok(pass);
        }
    }
}

async fn peek(handle: &mut Handle) {
    let stamp = handle.stamp(true);
    log_answer(stamp, handle.cell.peek(stamp).await);
}
