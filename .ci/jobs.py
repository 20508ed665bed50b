"""The jobs of `.ci/run`. Each one's output is in `target/ci/`."""

import os
import sys
from pathlib import Path

from scheduler import Job, Scheduler, with_needs

CORES = len(os.sched_getaffinity(0))
EXAMPLES, BUILT = "crates/grano-cli/examples", "target/debug/examples"

# Other features are built in another folder. In the suite's they would wait for its lock, and then replace
# the command that it runs and the library against which it compiles misused macros.
FEATURES = "cargo test --locked --target-dir target/features"
WITHOUT_RULES = f"{FEATURES} -p grano-cli --features sabotage --test sabotage"
WITHOUT_LEDGER = f"{FEATURES} -p grano --no-default-features --lib"

# The two simulators share a folder, so the first is copied before the second replaces it.
SIMULATOR = "--locked --release --target-dir target/simulator -p grano-sim"
RACES = f"{SIMULATOR} --features sabotage"

# An audit's deadlines hold if it has eight cores, which .config/nextest.toml sets aside.
AUDIT = "GRANO_AUDIT_DEADLINES=1" if CORES >= 8 else ""


def shared(name: str, *commands: str, needs: tuple[str, ...] = (), nice: int = 10) -> Job:
    """One that does not go by the clock."""
    return Job(name, "\n".join(commands), needs, nice=nice)


def timed(name: str, command: str, *needs: str, cores: int) -> Job:
    """One that runs real nodes in real time."""
    return Job(name, command, needs, cores, is_offline=True)


JOBS = [
    # The longest tests wait for this, so the other builds give way to it.
    shared(
        "build-tests",
        ".ci/test --no-run",
        # With --workspace the features are the suite's, so nothing is built twice.
        "cargo build --workspace --locked --example={workspace,workspace-next,guestbook,desk}",
        nice=0,
    ),
    shared("build-clients", ".ci/clients build", nice=5),
    # It ends on one core. With --workspace it has the features with which its limits were counted.
    shared("build-dist", "cargo build --locked --profile dist --workspace --bin grano-instructions", nice=5),
    shared("build-release", "cargo build --release --locked"),
    shared(
        "build-features",
        f"{FEATURES} -p grano-ledger --lib --features sabotage sabotage",
        f"{WITHOUT_LEDGER} --no-run",
        f"{WITHOUT_RULES} --no-run",
        nice=5,
    ),
    shared(
        "build-simulator",
        f"cargo build {SIMULATOR} --example simulate",
        "cp --remove-destination target/simulator/release/examples/simulate target/simulator/simulate",
        nice=5,
    ),
    shared("simulate", "target/simulator/simulate --seeds 20000", needs=("build-simulator",)),
    shared(
        "simulate-races",
        f"cargo build {RACES} --examples --test threads --test shares",
        f"cargo run {RACES} --example sabotage",
        f"cargo run {RACES} --example simulate -- --threads --seeds 4000",
        f"cargo test {RACES} --test threads",
        f"cargo test {RACES} --test shares each_rule_is_needed",
        needs=("build-simulator",),
        nice=5,
    ),
    shared("lint", ".ci/lint", nice=5),
    shared("fresh-crate", ".ci/fresh-crate"),
    shared("fuzz", ".ci/fuzz"),
    # These get cores in this order, so the longest are first.
    timed("test", f"{AUDIT} .ci/test", "build-tests", cores=16),
    # It installs its tools, and then gives each test a network of its own.
    Job("known-issues", ".ci/known-issues", ("build-tests", "build-clients"), cores=8),
    timed("clients", ".ci/clients test", "build-tests", "build-clients", cores=8),
    timed("trial", f"{EXAMPLES}/workspace/trial.py {BUILT}/workspace{{,-next}}", "build-tests", cores=4),
    timed("tour", f"{EXAMPLES}/workspace/tour.sh {BUILT}/workspace", "build-tests", cores=4),
    timed("guestbook", f"{EXAMPLES}/guestbook/check.sh {BUILT}/guestbook", "build-tests", cores=2),
    timed("without-ledger", WITHOUT_LEDGER, "build-features", cores=4),
    timed("demo", "cargo run --release -- demo", "build-release", cores=8),
    timed("instructions", "target/dist/grano-instructions", "build-dist", cores=4),
    timed("scheduler", "python3 -B .ci/scheduler_test.py", cores=2),
    # It runs thirteen clusters of fifteen nodes at once.
    timed("without-rules", WITHOUT_RULES, "build-features", cores=32),
]

if __name__ == "__main__":
    chosen = with_needs(JOBS, sys.argv[1:]) if sys.argv[1:] else JOBS
    sys.exit(0 if Scheduler(chosen, Path("target/ci")).run() else 1)
