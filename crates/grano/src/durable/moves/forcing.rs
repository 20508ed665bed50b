//! Serving a whole copy without its source's word, on the operator's.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, PublicKey, Result};

use super::lines::{covers_copy, moves_after_restore};
use super::rows::{self, Ready, Tail};
use super::traces::{self, Traces};
use super::{Offer, Step};
use crate::durable::leadership::group::Groups;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::{Durable, PATIENCE};

/// Why a copy is not served.
enum Refusal {
    Keep(String),
    Drop(String),
}

impl Durable {
    pub async fn force_arrival(&self, name: &str) -> Result<bool> {
        let forcing = force(self.groups.clone(), self.own.serving().await?, rows::ready_key(name));
        // Each round of questions may wait for a lost source.
        self.services.finish_within(2 * PATIENCE, forcing).await
    }
}

async fn force(groups: Arc<Groups>, term: Arc<LeaderTerm>, key: Vec<u8>) -> Result<bool> {
    let (own, _forcing) = (&groups.own, term.moves.forcing.write().await);
    let Some(Ready { attempt, tail: Tail { mut offer, .. }, aside }) = term.read(&key)? else {
        return Ok(false);
    };
    // The program may have changed while the copy waited.
    let tried = offer.take_outdated(own, &term).await?.try_on(own, &term, &attempt.tenant).await?;
    let traces =
        traces::gather(&groups, &offer, aside.is_none().then_some(offer.source.nodes[0].key)).await?;
    let refusal = refusal(own.home, &offer, &traces);
    if refusal.is_none() {
        traces::undo_removals(&groups, &offer, &traces).await?;
    }
    attempt.reach(Step::ForceAllowed).await;
    let _deciding = term.moves.deciding.lock().await;
    let Some(mut copy) = term.read::<Ready>(&key)?.filter(|it| it.attempt == attempt) else {
        return Ok(false);
    };
    let why = match refusal {
        Some(Refusal::Keep(why)) => why,
        Some(Refusal::Drop(why)) => {
            term.write_regardless(copy.dropping())?.await?;
            format!("{why}, so the copy here has been dropped")
        }
        None => {
            let _arrival = term.begin_arrival()?;
            let known = traces.values().map(|it| it.moves).fold(copy.tail.arrival.moves, u64::max);
            copy.tail.arrival.moves = moves_after_restore(known);
            return tried.settle_in(own, &term, attempt, copy.tail).await.map(|_| true);
        }
    };
    Err(Error::new(ErrorKind::Invalid, why))
}

fn refusal(own: PublicKey, offer: &Offer, traces: &Traces) -> Option<Refusal> {
    let name = &offer.name;
    if let Some((rival, _)) = traces.iter().find(|(node, it)| it.is_forced && **node != own) {
        let why = format!("node {rival} may be forcing its own copy of {name:?}: force only one");
        return Some(Refusal::Keep(why));
    }
    // A tenant that is being removed is both for a moment.
    let homes = traces.iter().filter(|(_, it)| it.is_home && !it.is_removed);
    if let Some((&home, trace)) = homes.max_by_key(|(_, it)| it.moves) {
        return Some(if home == offer.source.nodes[0].key && trace.moves + 1 == offer.moves {
            Refusal::Keep(format!("node {home} has {name:?}, and will say how the move has ended"))
        } else {
            Refusal::Drop(format!("node {home} has {name:?}"))
        });
    }
    if let Some(home) = traces::destination(traces).filter(|it| *it != own) {
        return Some(Refusal::Keep(format!("{name:?} is moving to node {home}: wait until it has arrived")));
    }
    let (node, _) =
        traces.iter().find(|(_, it)| it.removals.iter().any(|&at| covers_copy(at, offer.moves)))?;
    Some(Refusal::Drop(format!("node {node} says that {name:?} has since been removed")))
}
