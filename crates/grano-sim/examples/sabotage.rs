//! Takes each protocol rule out in turn, and fails unless random seeds notice.

use std::process::ExitCode;

use grano_vat::rules::{self, Rule};

const SEEDS: u64 = 50_000;

fn main() -> ExitCode {
    let mut missed = 0;
    for &rule in Rule::ALL {
        let without_rule = |seed| {
            rules::remove(Some(rule));
            grano_sim::run_seed(seed, false).or_else(|failure| {
                rules::remove(None);
                // Such a seed says nothing about the rule.
                let Err(anyway) = grano_sim::run_seed(seed, false) else { return Err(failure) };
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
