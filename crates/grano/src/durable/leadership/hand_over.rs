//! A planned move of a ledger: a drain, a hand-back, or the end of a stop.

use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use grano_ledger::Notice;
use grano_vat::{Drain, Error, ErrorKind, Progress, PublicKey, Result, TICK};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Unfinished;
use crate::durable::leadership::group::Group;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::moves::passes::send_off;
use crate::tickets::requests::request;
use crate::wait::finish;

/// From a keeper to the home: why its hand-back has been put off.
pub(in crate::durable) const PUT_OFF: &str = "put_off";
const REMIND_EVERY: Duration = Duration::from_secs(1);
/// How many tenants a reason names.
const MOST_NAMED: usize = 8;

/// Why the keeper that serves a ledger has put its hand-back off, and when it last said so.
#[derive(Default)]
pub(in crate::durable) struct PutOff(Mutex<Option<(String, Instant)>>);

impl PutOff {
    fn set(&self, why: String) {
        *self.0.lock() = Some((why, Instant::now()));
    }

    pub fn reason(&self) -> Option<String> {
        self.0.lock().clone().filter(|(_, said)| said.elapsed() < 3 * REMIND_EVERY).map(|(why, _)| why)
    }
}

/// Returns once the term's work has ended for a planned hand-over.
pub(in crate::durable) async fn prepare(group: &Group, term: &LeaderTerm, mut notice: Notice) {
    let why = Mutex::new(None);
    tokio::select! {
        () = finish_work(group, term, &mut notice, &why) => {}
        () = remind_home(group, &why) => {}
    }
    term.close_loans().await;
}

/// Tries as often as it takes. `why` is present while a hand-back is put off.
async fn finish_work(group: &Group, term: &LeaderTerm, notice: &mut Notice, why: &Mutex<Option<String>>) {
    let (ledger, mut earlier) = (&group.services.ledger, None::<Drain>);
    loop {
        // Another try is of no use until that work is done, but a drain or a stop gives notice regardless.
        if let Some(earlier) = &mut earlier {
            tokio::select! {
                () = notice.given() => {}
                () = async { while !earlier.behind().is_empty() { sleep(TICK).await } } => notice.resume(),
            }
        }
        notice.given().await;
        tracing::info!(home = %group.home, "this node is trying to pass a ledger on");
        let is_drain = ledger.is_draining();
        let is_undone = || is_drain && !ledger.is_draining();
        let fixed = tokio::select! {
            biased;
            // Nothing starts after a stop's cut, whoever comes, and a departure may wait long for its destination.
            () = group.services.core.until_work_stopped() => None,
            fixed = term.fix_tenants() => fixed,
        };
        let peers = group.peers();
        let tenants: Vec<_> = peers.iter().map(|peer| peer.raw().clone()).collect();
        let mut drain = group.services.core.begin_move(term.tenure.clone(), &tenants);
        earlier.take().inspect(|earlier| drain.follow(earlier));
        let progress = match is_undone() {
            true => Progress::Working,
            false => finish(&mut drain, |drain| is_undone() && !drain.has_cut()).await,
        };
        match progress {
            Progress::Done => {
                fixed.into_iter().for_each(|it| term.keep_tenants_fixed(it));
                // A keeper's peers end with its term. A home's stay.
                if !group.is_own() {
                    join_all(tenants.iter().map(|peer| peer.recall_far_calls())).await;
                }
                group.services.retire_instances(&term.tenure, &group.peer_keys()).await;
                return send_off(term, &peers, &mut drain).await;
            }
            Progress::GaveUp => {
                *why.lock() = Some(give_up(group, &mut drain)).filter(|_| !group.is_own());
                notice.put_off();
                earlier = Some(drain);
            }
            // The drain has been undone.
            Progress::Working => {
                notice.put_off();
                notice.resume();
            }
        }
    }
}

pub(in crate::durable) fn why_given_up(group: &Group, drain: &mut Drain) -> String {
    let behind = drain.behind().into_iter().take(MOST_NAMED).map(|it| Unfinished::from(it).to_string());
    let (behind, grace) = (behind.collect::<Vec<_>>().join(", "), group.services.core.config().grace);
    let nodes = drain.awaited_nodes().into_iter().take(MOST_NAMED);
    let nodes: Vec<_> = nodes
        .map(|it| format!("; node {it} has not said that it has sent all that it has accepted"))
        .collect();
    format!("one-way messages were not done within the grace of {grace:?}: {behind}{}", nodes.concat())
}

/// Ends the node's drain, if there is one, and returns why.
fn give_up(group: &Group, drain: &mut Drain) -> String {
    let why = why_given_up(group, drain);
    tracing::warn!(home = %group.home, "the ledger stays here for now, since {why}");
    if group.services.ledger.is_draining() {
        // Before the notice is declined, or the ledger would give it again.
        group.services.ledger.undrain();
        group.services.failed_drains.send_replace(why.clone());
    }
    why
}

/// The home may restart meanwhile, so it is told again and again. It never returns.
async fn remind_home(group: &Group, why: &Mutex<Option<String>>) {
    let Some(node) = group.services.core.peer(&group.services.key).filter(|_| !group.is_own()) else {
        return pending().await;
    };
    loop {
        sleep(REMIND_EVERY).await;
        let Some(why) = why.lock().clone() else { continue };
        let ledgers = group.services.ledger.status().into_iter().flat_map(|status| status.members);
        if let Some(home) = ledgers.map(crate::durable::contact).find(|member| member.key == group.home) {
            // One that is lost is followed by the next.
            drop(node.root_of(&home, home.key).call(request(PUT_OFF, &[why.as_bytes()])));
        }
        group.put_off.set(why);
    }
}

/// At the home.
pub(in crate::durable) fn hear_put_off(own: &Group, from: Option<PublicKey>, why: &[u8]) -> Result<()> {
    if own.stand_in().is_none_or(|keeper| Some(keeper.key) != from) {
        return Err(Error::new(ErrorKind::Refused, "only the keeper that serves may put a hand-back off"));
    }
    own.put_off.set(String::from_utf8_lossy(why).into_owned());
    Ok(())
}
