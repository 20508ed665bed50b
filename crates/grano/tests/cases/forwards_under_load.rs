//! On real threads, forwards keep their order through parking and hand-offs, and none starts after a revocation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::give;
use grano::{Bytes, Forward, Node, Peer, Ref, Result, Trace};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::support::{case, site, start};

/// The next number of each series, or `None` once one has come out of turn.
type Series = Arc<Mutex<BTreeMap<usize, Option<usize>>>>;

#[derive(Trace)]
struct Doc(#[trace(skip)] Series);

#[grano::object]
impl Doc {
    pub async fn append(&mut self, series: usize, number: usize, _line: Bytes) {
        {
            let mut all = self.0.lock();
            let next = all.entry(series).or_insert(Some(0));
            *next = next.filter(|&next| next == number).map(|next| next + 1);
        }
        if number % 50 == 7 {
            sleep(Duration::from_millis(3)).await;
        }
    }
}

#[derive(Trace)]
struct Role(Ref<Doc>);

#[grano::object]
impl Role {
    pub fn append(&self, series: usize, number: usize) -> Forward<()> {
        let length = [0, 20, 100_000, 0, 3000, 0, 400_000][(series + number) % 7];
        self.0.forward().append(series, number, Bytes::from(vec![0; length]))
    }
}

const BURST: usize = 40;

/// Each holder sends a burst and hands the role to the next, who goes on with the series.
async fn relay(carol: &Peer, own: &Ref<Role>, holders: &[Peer], series: usize, seen: &Series) -> Result<()> {
    let (mut role, revoker) = own.revocable()?;
    let mut giver = carol;
    for (turn, holder) in holders.iter().cycle().skip(series).take(6).enumerate() {
        (role, giver) = (give(giver, &role, holder).await?, holder);
        (turn * BURST..(turn + 1) * BURST).try_for_each(|number| role.oneway().append(series, number))?;
    }
    role.append(series, 6 * BURST).await?;
    assert_eq!(seen.lock()[&series], Some(6 * BURST + 1), "series {series} has a gap, or is out of order");

    let calls: Vec<_> = (6 * BURST + 1..9 * BURST).map(|number| role.append(series, number)).collect();
    sleep(Duration::from_millis(5 * series as u64)).await;
    revoker.revoke().await;
    let at_revocation = seen.lock()[&series];
    for call in calls {
        let _ = call.await;
    }
    own.append(series + 100, 0usize).await?;
    assert!(at_revocation.is_some(), "series {series} is out of order");
    assert_eq!(seen.lock()[&series], at_revocation, "a forward of series {series} started late");
    Ok(())
}

#[test]
fn forwards_keep_their_order_and_end_with_a_revocation() {
    case(async {
        let (node, (_far, far), (_other, other)) =
            (start(Node::builder()).await?, site().await?, site().await?);
        let (carol, (_daves, dave)) = (node.transient_peer(), site().await?);
        let holders = [far.clone(), node.transient_peer(), other, far, carol.clone()];
        for host in [carol.clone(), node.transient_peer(), dave] {
            let seen = Series::default();
            let own = carol.host(Role(give(&host, &host.host(Doc(seen.clone())), &carol).await?));
            try_join_all((0..8).map(|series| relay(&carol, &own, &holders, series, &seen))).await?;
        }
        Ok(())
    });
}
