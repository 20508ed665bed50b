//! `grano fleet rebalance`: look at every node, move some tenants, and look again.
//!
//! It holds no lock and saves nothing. Each step is an ordinary move, which its source makes only if it has the tenant.

mod plan;

use std::collections::{BTreeMap, HashSet};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use grano::Ref;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use self::plan::{Move, Why};
use super::survey;
use crate::admin::{Admin, NodeLoad};
use crate::args::Rebalance;
use crate::failure::{Exit, Failure, Outcome};
use crate::monitor::{Load, TenantLoad};
use crate::output::{Output, cell, progress, table};

const MOST_ROUNDS: usize = 8;
/// The nodes in one reply.
const PAGE: usize = 50;
/// So many nodes give tenants up together, each one at a time.
const SOURCES_AT_ONCE: usize = 8;

#[derive(Default, Serialize)]
struct Report {
    dry_run: bool,
    /// No node that took part could be given a tenant.
    all_wait: bool,
    /// How many more moves the last plan would have had with `--break-references`.
    spared: usize,
    moves: Vec<MoveRow>,
    nodes: Vec<NodeRow>,
}

#[derive(Serialize)]
struct MoveRow {
    tenant: String,
    key: String,
    from: String,
    to: String,
    why: Why,
    /// Why it did not move.
    error: Option<String>,
}

#[derive(Serialize)]
struct NodeRow {
    address: String,
    before: Option<Reading>,
    after: Option<Reading>,
    /// Why it took no part at the end.
    left_out: Option<String>,
}

#[derive(Serialize)]
struct Reading {
    tenants: u64,
    wait_ms: f64,
}

async fn look(admin: &Ref<Admin>, options: &Rebalance) -> Outcome<Vec<NodeLoad>> {
    let keys = survey::keys(admin).await?;
    let pages = keys.chunks(PAGE).map(async |keys| admin.loads(keys.to_vec(), options.watch).await?);
    Ok(progress("Watching the nodes' waits", try_join_all(pages)).await?.concat())
}

pub(super) async fn run(admin: &Ref<Admin>, options: Rebalance, output: Output) -> Outcome {
    let first = look(admin, &options).await?;
    let (mut report, mut last) = (Report { dry_run: options.dry_run, ..Report::default() }, first.clone());
    for _ in 0..MOST_ROUNDS {
        let (nodes, loads): (Vec<_>, Vec<_>) = last
            .iter()
            .filter_map(|node| Some((node, node.load.as_ref().filter(|it| it.trouble.is_none())?)))
            .unzip();
        report.all_wait = loads.iter().all(|load| load.wait_s > options.long_wait.as_secs_f64());
        // No tenant is paused twice.
        let tried = HashSet::<_>::from_iter(report.moves.iter().map(|it| it.key.clone()));
        let plan = |may_break: bool| {
            let may_move = |it: &TenantLoad| !tried.contains(&it.key) && (may_break || !it.would_break);
            plan::plan(&loads, options.long_wait.as_secs_f64(), may_move)
        };
        let moves = plan(options.break_references);
        report.spared = plan(true).len().saturating_sub(moves.len());
        if moves.is_empty() || options.dry_run {
            report.moves.extend(moves.iter().map(|it| row(it, &nodes, None)));
            break;
        }
        report.moves.extend(carry_out(admin, &moves, &nodes, &loads).await.map_err(partly)?);
        last = look(admin, &options).await.map_err(partly)?;
    }
    let reading = |node: &NodeLoad| {
        node.load.as_ref().map(|load| Reading { tenants: load.tenants, wait_ms: load.wait_s * 1e3 })
    };
    report.nodes.extend(last.iter().map(|node| NodeRow {
        address: node.address.clone(),
        before: first.iter().find(|it| it.key == node.key).and_then(reading),
        after: reading(node).filter(|_| !options.dry_run),
        left_out: node.silence.clone().or_else(|| node.load.as_ref()?.trouble.clone()),
    }));
    output.show(&report, describe)?;
    match report.moves.iter().filter(|it| it.error.is_some()).count() {
        0 => Ok(()),
        failed => {
            Err(Failure::new(Exit::Failed, format!("moves that failed: {failed}. It is safe to repeat this")))
        }
    }
}

fn partly(why: Failure) -> Failure {
    why.for_started().context("some tenants may have moved, and it is safe to repeat this")
}

fn row(it: &Move, nodes: &[&NodeLoad], error: Option<String>) -> MoveRow {
    let [from, to] = [it.from, it.to].map(|node| nodes[node].address.clone());
    MoveRow { tenant: it.tenant.name.clone(), key: it.tenant.key.clone(), from, to, why: it.why, error }
}

async fn carry_out(
    admin: &Ref<Admin>,
    moves: &[Move<'_>],
    nodes: &[&NodeLoad],
    loads: &[&Load],
) -> Outcome<Vec<MoveRow>> {
    let style = ProgressStyle::with_template("Moving tenants {bar:30} {pos}/{len} ({elapsed})");
    let bar = ProgressBar::new(moves.len() as u64).with_style(style.expect("a valid template"));
    let bar = bar.with_finish(ProgressFinish::AndClear);
    let mut by_source = BTreeMap::<_, Vec<_>>::new();
    moves.iter().for_each(|it| by_source.entry(it.from).or_default().push(it));
    let from_one_node = async |moves: Vec<&Move>| {
        let mut rows = Vec::new();
        for it in moves {
            let full_at = (it.why == Why::Relieve).then_some(loads[it.from].work);
            let asking = admin.send_tenant(&nodes[it.from].key, &it.tenant.key, &nodes[it.to].key, full_at);
            let outcome = asking.await?;
            bar.inc(1);
            match outcome {
                Ok(true) => rows.push(row(it, nodes, None)),
                // Somebody else has moved or removed it, so the rest of this plan is out of date too.
                Ok(false) => break,
                Err(failure) => {
                    rows.push(row(it, nodes, Some(failure.message)));
                    // One of the two nodes may be down.
                    if matches!(failure.exit, Exit::NotDelivered | Exit::OutcomeUnknown) {
                        break;
                    }
                }
            }
        }
        Outcome::Ok(rows)
    };
    stream::iter(by_source.into_values().map(from_one_node))
        .buffer_unordered(SOURCES_AT_ONCE)
        .try_concat()
        .await
}

fn describe(Report { dry_run, all_wait, spared, moves, nodes }: &Report) -> String {
    let move_row = |it: &MoveRow| {
        let why = match (&it.error, it.why) {
            (Some(error), _) => format!("FAILED: {error}"),
            (None, Why::Relieve) => "its messages wait".into(),
            (None, Why::Fill) => "to fill that node".into(),
        };
        [it.tenant.clone(), it.from.clone(), it.to.clone(), why]
    };
    let node_row = |node: &NodeRow| {
        let column = |show: fn(&Reading) -> String| {
            Vec::from_iter([&node.before, &node.after].into_iter().flatten().map(show)).join(" -> ")
        };
        let (tenants, wait) =
            (column(|it| it.tenants.to_string()), column(|it| format!("{:.1}ms", it.wait_ms)));
        let note = node.left_out.as_ref().map_or(String::new(), |why| format!("LEFT OUT: {}", cell(why)));
        [node.address.clone(), tenants, wait, note]
    };
    let mut text = table(["NODE", "TENANTS", "WAIT", ""], nodes.iter().map(node_row));
    if !moves.is_empty() {
        text = table(["TENANT", "FROM", "TO", "WHY"], moves.iter().map(move_row)) + "\n" + &text;
    }
    if *spared > 0 {
        text += &format!(
            "Moves left out, since references would break: {spared}. `--break-references` makes them.\n"
        );
    }
    text + &match moves.iter().filter(|it| it.error.is_none()).count() {
        _ if moves.is_empty() && *all_wait => {
            "No move would help, since no node's wait is under --long-wait.".into()
        }
        _ if moves.is_empty() && *spared == 0 => "No move would help.".into(),
        count if *dry_run => format!("Nothing was moved. It would begin with these moves: {count}."),
        0 => "Nothing was moved.".into(),
        count => format!("Tenants moved: {count}. Back their new homes up."),
    }
}
