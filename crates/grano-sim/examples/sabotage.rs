//! Takes each protocol rule out in turn, and fails unless random seeds notice.

use std::process::ExitCode;

use grano_sim::{Failure, Summary};
use grano_vat::rules::{self, Rule};

const SEEDS: u64 = 50_000;

/// Random worlds seldom or never need these. `tests/threads` stages a race for each, and takes it out there.
const STAGED: [Rule; 27] = [
    // Random worlds do, but some then wait for an object that a held-up thread is in.
    Rule::ClaimObjects,
    Rule::LastCheck,
    Rule::MergeLanes,
    Rule::ExpiryAtSpending,
    Rule::OneExport,
    Rule::OpenMailFirst,
    Rule::PauseHoldsObject,
    Rule::AwaitClearedTurns,
    Rule::RemovalAwaitsTurns,
    Rule::NeighboursGoOn,
    Rule::UndecidedIsInexact,
    // These four are in grano-vat's `tests/threads/owners.rs`. `GRANO_REMOVE_RULE` takes one out there.
    Rule::EmptyTrayFirst,
    Rule::ShutEmptiesTray,
    Rule::SettleBehindTray,
    Rule::WithdrawClearance,
    // These two are in `tests/races`.
    Rule::GoodbyeAwaitsWords,
    Rule::ReplyFollowsLoss,
    // These need a ledger, and are in grano's `tests/durable/following/sabotage.rs`.
    Rule::FinishUnderBarrier,
    Rule::FinishBehindNeighbour,
    Rule::OweUnfinished,
    Rule::EndMethodsAtCut,
    Rule::FixedTenants,
    Rule::RefuseLateHandOff,
    Rule::HandOffAwaitsMove,
    Rule::InterruptBeforeMoved,
    Rule::WordsBeforeMoved,
    Rule::PassWorksOnce,
];

/// These are needed where threads are held up.
const FOR_THREADS: [Rule; 4] =
    [Rule::KeepPlace, Rule::OneHold, Rule::SumEveryWorker, Rule::QueueBehindBacklog];

/// These are needed where holders keep a visitor's gates.
const FOR_VISITORS: [Rule; 5] = [
    Rule::OwnGateIsClaimed,
    Rule::OnlyMakerProves,
    Rule::NameClaimsAsStandIns,
    Rule::PartsKeepClaims,
    Rule::NotesKeepClaims,
];

fn run(rule: Rule, seed: u64) -> Result<Summary, Failure> {
    if FOR_THREADS.contains(&rule) {
        grano_sim::run_threads_seed(seed, false)
    } else if FOR_VISITORS.contains(&rule) {
        grano_sim::run_visitor_seed(seed, false)
    } else {
        grano_sim::run_seed(seed, false)
    }
}

fn main() -> ExitCode {
    let mut missed = 0;
    for &rule in Rule::ALL.iter().filter(|rule| !STAGED.contains(rule)) {
        let without_rule = |seed| {
            rules::remove(Some(rule));
            run(rule, seed).or_else(|failure| {
                rules::remove(None);
                // Such a seed says nothing about the rule.
                let Err(anyway) = run(rule, seed) else { return Err(failure) };
                println!("with every rule in place, {anyway}");
                Ok(Default::default())
            })
        };
        match grano_sim::search(0..SEEDS, without_rule) {
            Err(failure) => println!(
                "{:22} caught by seed {:<6} {}",
                format!("{rule:?}"),
                failure.seed,
                failure.violations[0]
            ),
            Ok(_) => {
                println!("{rule:?} was NOT caught by any of {SEEDS} seeds");
                missed += 1;
            }
        }
    }
    ExitCode::from(missed)
}
