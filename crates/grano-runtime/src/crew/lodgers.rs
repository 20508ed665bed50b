//! The links of a crowd, which are dealt among the further workers as they come, and stay there.
//!
//! Each is too light to show in a load, and all may wake at once, as for one line of a document. So they are not
//! [balanced](super::balance), and no review visits them.

use std::collections::VecDeque;
use std::iter::from_fn;

use foldhash::HashMap;
use grano_vat::{LinkId, WorkerId};

/// One more worker joins for each so many.
const EACH: usize = 1024;
/// A link with more traffic than this, between two of its worker's looks or in the first worker's last few reviews, is
/// balanced as any other.
pub(super) const HEAVY_BETWEEN_LOOKS: u64 = 4 << 20;
pub(super) const HEAVY_LATELY: u64 = 32 << 10;

pub(super) struct Lodgers {
    homes: HashMap<LinkId, WorkerId>,
    /// How many each worker but the first has.
    counts: Vec<usize>,
    /// Those that have yet to leave the first.
    pub(super) arrivals: VecDeque<LinkId>,
}

impl Lodgers {
    pub(super) fn new(workers: usize) -> Self {
        Self { homes: HashMap::default(), counts: vec![0; workers - 1], arrivals: VecDeque::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.homes.len()
    }

    #[inline]
    pub(super) fn home(&self, link: LinkId) -> Option<WorkerId> {
        if self.homes.is_empty() { None } else { self.homes.get(&link).copied() }
    }

    /// The next that the first worker still has. One may be queued twice, or have been given to another by its load.
    pub(super) fn next_arrival(&mut self, is_balanced: impl Fn(LinkId) -> bool) -> Option<LinkId> {
        from_fn(|| self.arrivals.pop_front())
            .find(|link| !self.homes.contains_key(link) && !is_balanced(*link))
    }

    /// Where the next should go.
    pub(super) fn emptiest(&self) -> WorkerId {
        let open = self.counts.iter().take(1 + self.homes.len() / EACH);
        WorkerId((1..).zip(open).min_by_key(|it| it.1).expect("there is a further worker").0)
    }

    pub(super) fn add(&mut self, link: LinkId, worker: WorkerId) {
        self.homes.insert(link, worker);
        self.counts[usize::from(worker.0) - 1] += 1;
    }

    pub(super) fn remove(&mut self, link: LinkId) -> Option<WorkerId> {
        self.homes.remove(&link).inspect(|worker| self.counts[usize::from(worker.0) - 1] -= 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::support::{Node, echo};

    #[tokio::test]
    async fn a_link_that_has_left_the_first_worker_is_not_given_away_again() {
        let (alice, hosts, mut links) = (Node::start(), [(); 3].map(|()| Node::start()), Vec::new());
        for host in &hosts {
            let root = alice.reach(host);
            echo(&root, b"").await.unwrap();
            links.extend(grano_vat::probe::link_id(&root.settled().await.unwrap()));
        }
        let ([twice, balanced, last], mut lodgers) = (links.try_into().unwrap(), Lodgers::new(2));
        lodgers.arrivals.extend::<[LinkId; 4]>([twice, twice, balanced, last]);
        let mut given = Vec::new();
        while let Some(link) = lodgers.next_arrival(|link| link == balanced) {
            lodgers.add(link, lodgers.emptiest());
            given.push(link);
        }
        assert_eq!(given, [twice, last]);
    }
}
