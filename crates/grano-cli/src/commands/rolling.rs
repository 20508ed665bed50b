//! `grano fleet restart`: each node in turn, while the other members of its ledgers are ready to stand in.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use grano::Ref;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::{AdminAccess, survey};
use crate::admin::{Admin, Hindrance};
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
    let (mut last, mut due): (VecDeque<_>, VecDeque<_>) =
        due.into_iter().partition(|node| node.key == own && !node.was.is_unfit);
    // Their partners can restart only once they are ready again.
    due.make_contiguous().sort_by_key(|node| !node.was.is_unfit);

    let style =
        ProgressStyle::with_template("{bar:30} {pos}/{len} {msg} ({eta} left)").expect("a valid template");
    let bar = ProgressBar::new(count as u64).with_style(style).with_finish(ProgressFinish::AndClear);
    let roller = Roller { access, admin: admin.clone().into(), patience: options.patience };
    while due.len() + last.len() > 0 {
        // The first tries the program out. The operator's own goes last, since the others are watched through it.
        let most = if tally.restarted.is_empty() || due.front().is_some_and(|it| it.was.is_unfit) {
            1
        } else {
            options.at_once.get()
        };
        let wave = if due.is_empty() {
            Vec::from_iter(last.pop_front())
        } else {
            roller.next_wave(&mut due, most).await?
        };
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
        if let Some(why) = self.begin(node).await? {
            return Ok(Some(why));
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

    /// Returns why the node cannot be spared, if it has not begun to restart.
    async fn begin(&self, node: &Due) -> Outcome<Option<String>> {
        let end = Instant::now() + FOR_PARTNERS;
        loop {
            match self.look_at(std::slice::from_ref(&node.key)).await?.pop() {
                Some(NodeReport { summary: Some(_), .. }) => {}
                Some(NodeReport { silence, .. }) => {
                    return Ok(Some(format!("it is not ready: {}", silence.unwrap_or_default())));
                }
                None => return Ok(Some("it has left the fleet".into())),
            }
            let asking = self.admin.lock().await.restart_node(&node.key, &node.was.run);
            match asking.await {
                Ok(Ok(Some(Hindrance { may_pass: true, .. }))) if Instant::now() < end => {}
                Ok(Ok(Some(Hindrance { why, .. }))) => return Ok(Some(why)),
                Ok(Err(refusal @ Failure { exit: Exit::Failed, .. })) => return Err(refusal),
                // Without an answer it may have restarted all the same.
                _ => return Ok(None),
            }
            // Unevenly, so that two commands do not keep hindering each other.
            let [extra] = crate::secrets::random();
            tokio::time::sleep(LOOK_AGAIN + Duration::from_millis(extra.into())).await;
        }
    }

    /// Takes the first nodes that share no ledger now, which may have changed since the beginning.
    async fn next_wave(&self, due: &mut VecDeque<Due>, most: usize) -> Outcome<Vec<Due>> {
        let mut picked = VecDeque::from(next_wave(due, most));
        let mut reports = self.look_at(&Vec::from_iter(picked.iter().map(|it| it.key.clone()))).await?;
        for node in &mut picked {
            if let Some(now) =
                reports.iter_mut().find(|it| it.key == node.key).and_then(|it| it.summary.take())
            {
                node.was.partners = now.partners;
            }
        }
        let wave = next_wave(&mut picked, most);
        picked.into_iter().rev().for_each(|node| due.push_front(node));
        Ok(wave)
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
