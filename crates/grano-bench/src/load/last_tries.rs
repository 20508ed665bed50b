//! Trying every token at the end of a run.

use std::collections::{BTreeMap, HashMap};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use grano::{Error, Result};
use tokio::time::{Instant, timeout_at};

use super::Run;
use super::repair::RETRY;
use super::tokens::{Standing, Token, is_refusal};
use crate::check::{Count, Promise};
use crate::clock::Nanos;

/// How many of one node's tokens are tried at once.
const WINDOW: usize = 512;

#[derive(Debug)]
enum Outcome {
    Worked,
    Refused(Error),
    Unanswered,
    Untried,
}

/// Each node has a window of its own, so one that stalls keeps no other's tokens from being tried.
async fn try_each<'a, T: 'a, F: Future<Output = Result<()>>>(
    tokens: impl Iterator<Item = &'a T>,
    node_of: impl Fn(&T) -> usize,
    deadline: Instant,
    answer: impl Fn(&'a T) -> F,
) -> Vec<(&'a T, Outcome)> {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    tokens.for_each(|token| by_node.entry(node_of(token)).or_default().push(token));
    let try_one = async |token| {
        if Instant::now() >= deadline {
            return (token, Outcome::Untried);
        }
        match timeout_at(deadline, answer(token)).await {
            Ok(Ok(())) => (token, Outcome::Worked),
            Ok(Err(refusal)) => (token, Outcome::Refused(refusal)),
            Err(_) => (token, Outcome::Unanswered),
        }
    };
    let try_all = |tokens| stream::iter(tokens).map(&try_one).buffer_unordered(WINDOW).collect::<Vec<_>>();
    join_all(by_node.into_values().map(try_all)).await.into_iter().flatten().collect()
}

/// What an outcome counts as, if anything. A token stood as `before` when it was tried, and as `after` afterwards.
fn verdict(outcome: &Outcome, (before, after): (Standing, Standing), is_away: bool) -> Option<Count> {
    match (outcome, before) {
        (Outcome::Untried, _) if !is_away => Some(Count::TicketsUntried),
        (Outcome::Worked, Standing::Revoked) => Some(Count::TicketsRevived),
        (Outcome::Worked, _) | (_, Standing::Revoked) => None,
        // Its revoke was still queued when the list was read.
        (Outcome::Refused(_), _) => (after == Standing::Listed).then_some(Count::TicketsRefused),
        // Silence from a host that is still cut off is no wrong answer.
        _ if is_away => Some(Count::TicketsAway),
        _ => Some(Count::TicketsUnanswered),
    }
}

impl Run {
    /// Tries every token on the lists of `node`'s peers, until `deadline` if their hosts are away.
    pub(super) async fn try_all_tokens(&'static self, node: usize, deadline: Nanos) {
        let read = || self.must("reading the token log", self.tokens.read(node)).unwrap_or_default();
        let mut tokens = read();
        tokens.retain(|(_, standing)| {
            match standing {
                Standing::Uncertain => self.records.count(Count::TicketsUncertain),
                Standing::Revived => self.records.count(Count::TicketsRevived),
                Standing::Listed | Standing::Revoked => return true,
            }
            false
        });
        let outcomes = try_each(
            tokens.iter(),
            |(token, _)| self.plan.workload.node_of(token.host),
            self.clock.instant(deadline).into(),
            |(token, standing)| self.await_answer(token, *standing == Standing::Revoked),
        );
        let outcomes = outcomes.await;
        let has_doubts = outcomes.iter().any(|it| matches!(it, ((_, Standing::Listed), Outcome::Refused(_))));
        let latest = if has_doubts { read() } else { Vec::new() };
        let latest: HashMap<_, _> =
            latest.iter().map(|(it, standing)| (it.ticket.grant_id(), *standing)).collect();

        let mut unanswered = BTreeMap::<_, usize>::new();
        for ((token, before), outcome) in outcomes {
            let (grant, host) = (token.ticket.grant_id(), token.host);
            if !matches!(outcome, Outcome::Untried) {
                self.records.count(Count::TicketsTried);
            }
            let standings = (*before, *latest.get(&grant).unwrap_or(before));
            let is_away = self.plan.schedule.excuses(&[host], deadline, deadline);
            let Some(count) = verdict(&outcome, standings, is_away) else { continue };
            self.records.count(count);
            match outcome {
                Outcome::Refused(error) => self.records.violation(Promise::P5, || {
                    format!("grant {grant} of peer {host} is refused at the end: {error}")
                }),
                Outcome::Unanswered => *unanswered.entry(self.plan.workload.node_of(host)).or_default() += 1,
                _ => {}
            }
        }
        for (host_node, tickets) in unanswered {
            tracing::warn!(host_node, tickets, "tickets had no answer by the end of the drain");
        }
    }

    /// Tries until the token works or is refused.
    async fn await_answer(&'static self, token: &Token, is_revoked: bool) -> Result<()> {
        loop {
            match self.open_and_call(&self.harness.peer, token, is_revoked).await {
                Err(error) if !is_refusal(&error) => self.sleep(RETRY).await,
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::Standing::*;
    use super::*;

    #[tokio::test]
    async fn a_stalled_node_keeps_only_its_own_tokens_from_being_tried() {
        // Each token is its node's number, and the stalled node's come first.
        let tokens = [vec![0; 3 * WINDOW], vec![1; 3 * WINDOW]].concat();
        let answer = async |&node: &usize| if node == 0 { std::future::pending().await } else { Ok(()) };
        let deadline = Instant::now() + Duration::from_secs(2);
        let outcomes = try_each(tokens.iter(), |&node| node, deadline, answer).await;
        let count =
            |is_meant: fn(&(&usize, Outcome)) -> bool| outcomes.iter().filter(|it| is_meant(it)).count();
        assert_eq!(count(|it| matches!(it, (1, Outcome::Worked))), 3 * WINDOW);
        assert_eq!(count(|it| matches!(it, (0, Outcome::Unanswered))), WINDOW);
        assert_eq!(count(|it| matches!(it, (0, Outcome::Untried))), 2 * WINDOW);
    }

    #[test]
    fn a_refusal_is_a_loss_unless_a_revoke_came_between_even_if_the_host_is_away() {
        let refused = Outcome::Refused(Error::failed("no"));
        for is_away in [false, true] {
            assert!(matches!(verdict(&refused, (Listed, Listed), is_away), Some(Count::TicketsRefused)));
            assert!(verdict(&refused, (Listed, Uncertain), is_away).is_none());
            assert!(verdict(&refused, (Listed, Revoked), is_away).is_none());
        }
    }

    #[test]
    fn only_a_fault_excuses_silence() {
        let of = |outcome, standing, is_away| verdict(&outcome, (standing, standing), is_away);
        assert!(matches!(of(Outcome::Unanswered, Listed, false), Some(Count::TicketsUnanswered)));
        assert!(matches!(of(Outcome::Untried, Listed, false), Some(Count::TicketsUntried)));
        assert!(matches!(of(Outcome::Untried, Revoked, false), Some(Count::TicketsUntried)));
        assert!(matches!(of(Outcome::Unanswered, Listed, true), Some(Count::TicketsAway)));
    }
}
