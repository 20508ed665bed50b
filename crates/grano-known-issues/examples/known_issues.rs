//! Runs the expected failures. `.ci/known-issues` first builds the programs that they need.

use std::cmp::Reverse;
use std::num::NonZero;
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use grano_known_issues::list::{self, Kind, Test};
use grano_known_issues::sandbox::{Outcome, Sandbox};

/// One run that shows a bug proves that it is open, so a strict test that a busy machine upset may run again.
const STRICT_TRIES: usize = 3;

/// Runs the expected failure of each known issue, and fails if a strict one no longer shows its bug.
#[derive(Parser)]
struct Options {
    /// The issues to run, such as 13.5 [default: all but the heavy ones]
    ids: Vec<String>,
    /// Tests at once [default: one for every two cores]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
}

type Named<'a> = (&'a str, &'a Test);

fn main() -> Result<()> {
    let (options, issues) = (Options::parse(), list::read()?);
    for id in &options.ids {
        ensure!(issues.iter().any(|issue| issue.id == *id), "{id} is not a known issue");
    }
    let mut tests = Vec::new();
    for issue in issues.iter().filter(|issue| options.ids.is_empty() || options.ids.contains(&issue.id)) {
        match &issue.test {
            Ok(test) if test.kind == Kind::Heavy && options.ids.is_empty() => {
                println!("{:6} needs the whole machine: name it to run it", issue.id);
            }
            Ok(test) => tests.push((&*issue.id, test)),
            Err(why) => println!("{:6} has no test: {why}", issue.id),
        }
    }
    tests.sort_by_key(|(_, test)| Reverse(test.seconds));

    let program = std::env::current_exe()?;
    let sandbox = Sandbox { built: program.ancestors().nth(2).context("not in a target folder")?.into() };
    // Most tests start several nodes, and CI runs its other real-time tests beside them.
    let jobs = options.jobs.map_or(thread::available_parallelism()?.get().div_ceil(2), NonZero::get);
    let (mut strict, races): (Vec<_>, Vec<_>) =
        not_shown(&sandbox, &tests, jobs)?.into_iter().partition(|(_, test)| test.kind == Kind::Strict);
    for _ in 1..STRICT_TRIES {
        strict = not_shown(&sandbox, &strict, jobs)?;
    }

    for (id, test) in &strict {
        let log = std::fs::read(sandbox.log(test))?;
        println!("\n{id} was to say `BUG: {}`, and said:\n{}", test.reason, String::from_utf8_lossy(&log));
    }
    let ids = |tests: &[Named]| tests.iter().map(|(id, _)| format!(" {id}")).collect::<String>();
    println!("{} of {} tests showed their bug.", tests.len() - strict.len() - races.len(), tests.len());
    if !races.is_empty() {
        println!("Races that did not show this time:{}", ids(&races));
    }
    ensure!(strict.is_empty(), "no longer shown:{}. Remove what is fixed, and mend the rest", ids(&strict));
    Ok(())
}

/// Runs each test once, in order, and returns those that did not show their bug.
fn not_shown<'a>(sandbox: &Sandbox, tests: &[Named<'a>], jobs: usize) -> Result<Vec<Named<'a>>> {
    let queue = Mutex::new(tests.iter());
    let next = || queue.lock().unwrap().next();
    let work = || {
        let mut missed = Vec::new();
        while let Some(&(id, test)) = next() {
            let began = Instant::now();
            let outcome = sandbox.run(test)?;
            println!("{id:6} {:8} {:3} s  {}", format!("{outcome:?}"), began.elapsed().as_secs(), test.file);
            if outcome != Outcome::Shown {
                missed.push((id, test));
            }
        }
        Ok(missed)
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        let missed = workers.into_iter().map(|worker| worker.join().unwrap());
        Ok(missed.collect::<Result<Vec<_>>>()?.concat())
    })
}
