//! `grano fleet restart`: each node in turn, while the other members of its ledgers are ready to stand in.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use grano::Ref;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::{AdminAccess, survey};
use crate::admin::Admin;
use crate::args::Rolling;
use crate::failure::{Exit, Failure, Outcome};
use crate::monitor::{NodeReport, Summary};
use crate::output::{Output, cell, progress, short};

const LOOK_AGAIN: Duration = Duration::from_millis(250);
/// A node's partners take a moment to be back in step after their own restart.
const FOR_PARTNERS: Duration = Duration::from_secs(15);

#[derive(Default, Serialize)]
struct Tally {
    restarted: Vec<String>,
    left_out: Vec<LeftOut>,
}

#[derive(Serialize)]
struct LeftOut {
    node: String,
    why: String,
}

/// A node that is to restart, as it was at the beginning.
struct Due {
    key: String,
    address: String,
    was: Summary,
}

struct Roller<'a> {
    access: &'a AdminAccess<'a>,
    /// It breaks when that node restarts itself.
    admin: tokio::sync::Mutex<Ref<Admin>>,
    patience: Duration,
}

pub(super) async fn restart(
    admin: &Ref<Admin>,
    access: &AdminAccess<'_>,
    options: Rolling,
    output: Output,
) -> Outcome {
    let (began, mut tally) = (Instant::now(), Tally::default());
    let keys = match &options.nodes[..] {
        [] => survey::keys(admin).await?,
        names => admin.fleet_keys(names.to_vec()).await??,
    };
    let mut due = VecDeque::new();
    for node in progress("Asking the fleet", survey::reports(admin, &keys, false)).await? {
        match node {
            NodeReport { summary: Some(was), .. } if was.uptime_s < options.older_than.as_secs_f64() => {}
            NodeReport { key, address, summary: Some(was), .. } => due.push_back(Due { key, address, was }),
            NodeReport { key, silence, .. } => {
                tally.left_out.push(LeftOut { node: key, why: silence.unwrap_or_default() })
            }
        }
    }
    let (own, count) = (access.node()?, due.len());
    let (mut last, mut due): (VecDeque<_>, VecDeque<_>) = due.into_iter().partition(|node| node.key == own);

    let style =
        ProgressStyle::with_template("{bar:30} {pos}/{len} {msg} ({eta} left)").expect("a valid template");
    let bar = ProgressBar::new(count as u64).with_style(style).with_finish(ProgressFinish::AndClear);
    let roller = Roller { access, admin: admin.clone().into(), patience: options.patience };
    while due.len() + last.len() > 0 {
        // The first tries the program out. The operator's own goes last, since the others are watched through it.
        let most = if tally.restarted.is_empty() { 1 } else { options.at_once.get() };
        let wave = if due.is_empty() { Vec::from_iter(last.pop_front()) } else { next_wave(&mut due, most) };
        bar.set_message(cell(&wave[0].address));
        let mut failures = Vec::new();
        for (node, outcome) in wave.iter().zip(join_all(wave.iter().map(|node| roller.roll(node))).await) {
            match outcome {
                Ok(None) => tally.restarted.push(node.key.clone()),
                Ok(Some(why)) => tally.left_out.push(LeftOut { node: node.key.clone(), why }),
                Err(failure) => failures.push(format!(
                    "{} at {}: {}",
                    short(&node.key),
                    node.address,
                    cell(&failure.message)
                )),
            }
        }
        if !failures.is_empty() {
            let (restarted, left, failures) =
                (tally.restarted.len(), due.len() + last.len(), failures.join("\n  "));
            let message = format!(
                "stopped after {restarted} nodes, with {left} untouched:\n  {failures}\n{}",
                going_on(began)
            );
            return Err(Failure::new(Exit::Failed, message));
        }
        bar.inc(wave.len() as u64);
    }
    drop(bar);
    output.show(&tally, |tally| format!("Restarted {} nodes.", tally.restarted.len()))?;
    if tally.left_out.is_empty() {
        return Ok(());
    }
    let lines = String::from_iter(
        tally.left_out.iter().map(|it| format!("  {}: {}\n", short(&it.node), cell(&it.why))),
    );
    Err(Failure::new(Exit::Failed, format!("these nodes were left as they are:\n{lines}{}", going_on(began))))
}

fn going_on(began: Instant) -> String {
    let minutes = began.elapsed().as_secs() / 60 + 1;
    format!(
        "To go on, repeat the command with --older-than the time since this one began, which is now under {minutes}m"
    )
}

/// Takes the first nodes that share no ledger.
fn next_wave(due: &mut VecDeque<Due>, most: usize) -> Vec<Due> {
    let mut wave = Vec::<Due>::new();
    while wave.len() < most {
        let is_apart = |node: &Due| {
            wave.iter().all(|other| {
                !other.was.partners.contains(&node.key) && !node.was.partners.contains(&other.key)
            })
        };
        let Some(node) = due.iter().position(is_apart).and_then(|place| due.remove(place)) else { break };
        wave.push(node);
    }
    wave
}

impl Roller<'_> {
    /// Returns why not, if it leaves the node alone. An error stops the rest.
    async fn roll(&self, node: &Due) -> Outcome<Option<String>> {
        if let Some(why) = self.hindrance(node).await? {
            return Ok(Some(why));
        }
        let asking = self.admin.lock().await.restart_node(&node.key, &node.was.run);
        // Without an answer it may have restarted all the same.
        if let Ok(Err(refusal @ Failure { exit: Exit::Failed, .. })) = asking.await {
            return Err(refusal);
        }
        let mut why = "it has not answered".to_owned();
        let returning = async {
            loop {
                why = match self.look_at(std::slice::from_ref(&node.key)).await.as_deref() {
                    Ok([NodeReport { summary: Some(now), .. }]) if now.run == node.was.run => {
                        "it has not stopped".into()
                    }
                    Ok([now]) => now.trouble()?.to_owned(),
                    Ok(_) => "it has left the fleet".into(),
                    Err(failure) => failure.message.clone(),
                };
                tokio::time::sleep(LOOK_AGAIN).await;
            }
        };
        let late = |why| {
            Failure::new(Exit::Failed, format_args!("it is not ready again after {:?}: {why}", self.patience))
        };
        tokio::time::timeout(self.patience, returning).await.map_err(|_| late(why))
    }

    /// Why the node cannot be spared.
    async fn hindrance(&self, node: &Due) -> Outcome<Option<String>> {
        let (keys, end) = (
            [&node.was.partners[..], std::slice::from_ref(&node.key)].concat(),
            Instant::now() + FOR_PARTNERS,
        );
        loop {
            let nodes = self.look_at(&keys).await?;
            if let Some(stranger) = keys.iter().find(|key| nodes.iter().all(|it| it.key != **key)) {
                return Ok(Some(format!(
                    "{} is not in the fleet, so nobody can say if it is ready",
                    short(stranger)
                )));
            }
            let not_ready = nodes.iter().find_map(|other| {
                let why = other.trouble()?;
                Some(match other.key == node.key {
                    true => format!("it is not ready: {why}"),
                    false => {
                        format!("it shares a ledger with {}, which is not ready: {why}", short(&other.key))
                    }
                })
            });
            // One that has forgotten a ledger, or is cut off from it, may take itself for ready.
            let behind = nodes.iter().find_map(|leader| {
                let absent = leader.summary.as_ref()?.absent.iter().find(|key| keys.contains(key))?;
                Some(format!("{} lacks the writes of {}", short(absent), short(&leader.key)))
            });
            let why = not_ready.or(behind);
            if why.is_none() || Instant::now() >= end || nodes.iter().any(|it| it.summary.is_none()) {
                return Ok(why);
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        }
    }

    async fn look_at(&self, keys: &[String]) -> Outcome<Vec<NodeReport>> {
        let admin = self.admin.lock().await.clone();
        if let Ok(nodes) = survey::reports(&admin, keys, false).await {
            return Ok(nodes);
        }
        let admin = self.access.connect().await?;
        self.admin.lock().await.clone_from(&admin);
        survey::reports(&admin, keys, false).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wave_has_two_members_of_one_ledger() {
        // In a ring, each node shares ledgers with the two on either side.
        let node = |number: usize| {
            let partners = [1, 2, 8, 9].map(|step| ((number + step) % 10).to_string()).into();
            Due {
                key: number.to_string(),
                address: String::new(),
                was: Summary { partners, ..Default::default() },
            }
        };
        let mut due = VecDeque::from_iter((0..10).map(node));
        let waves = [(); 4].map(|()| String::from_iter(next_wave(&mut due, 4).into_iter().map(|it| it.key)));
        assert_eq!((waves, due.len()), (["036", "147", "258", "9"].map(String::from), 0));
    }
}
