#!/usr/bin/env python3
"""Builds grano and its peers, runs them side by side, and prints grano's ratio to each peer's best setting."""
import argparse, json, os, statistics, subprocess, sys
from typing import Callable, NamedTuple

import run


class Comparison(NamedTuple):
    unit: str
    figure: Callable[[dict], float]
    best: Callable  # max or min
    cases: str


def rate(cases):
    return Comparison("per s", lambda r: r["per_s"], max, cases)


MAIN_JOB = """grano:main:10 erlang:main:10 erlang:main:10:DELAY_SEND=true
              erlang:main:10:DELAY_SEND=true:SCHEDULERS=2"""
COMPARISONS = {
    "call": rate("""grano:call:64 grano:call:1024 erlang:call:64:DELAY_SEND=true erlang:call:1024:DELAY_SEND=true
                    capnp-rs:call:64:COALESCE=2 capnp-rs:call:1024:COALESCE=4 capnp-cpp:call:64 capnp-cpp:call:1024
                    ractor:call:64 ractor:call:1024 capnweb:call:64 capnweb:call:1024 endo:call:1024
                    endo-fast:call:1024"""),
    "oneway": rate("grano:oneway:8 erlang:oneway:8 erlang:oneway:8:DELAY_SEND=true"),
    "share": rate("""grano:share:64 grano:share:1024 erlang:share:64:DELAY_SEND=true erlang:share:1024:DELAY_SEND=true
                     capnp-rs:share:64:COALESCE=2 capnp-rs:share:1024:COALESCE=4"""),
    "create": rate("""grano:create:64 grano:create:1024 capnp-rs:create_pipelined:64:COALESCE=2
                      capnp-rs:create_pipelined:1024:COALESCE=4 capnp-rs:create:1024:COALESCE=4"""),
    "one-call": Comparison("µs, median", lambda r: r["p50_us"], min,
                           "grano:call:1 tcp:call:1 erlang:call:1 capnp-rs:call:1 capnp-cpp:call:1 ractor:call:1"),
    "hold": Comparison("bytes, both ends", lambda r: r["host_bytes"] + r["client_bytes"], min,
                       "grano:hold:1000000 capnp-rs:hold:1000000:COALESCE=2 capnp-rs-glibc:hold:1000000:COALESCE=2"),
    "sessions": Comparison("bytes, larger end", lambda r: max(r["host_bytes"], r["client_bytes"]), min,
                           "grano:sessions:100000 capnp-rs-glibc:conns:2000:BUF=0"),
    "main-cores": Comparison("cores", lambda r: r["cores"], min, MAIN_JOB),
    "main-p99": Comparison("ms, share p99", lambda r: r["p99_ms"], min, MAIN_JOB),
}


def measure(names, passes, log):
    cases = dict.fromkeys(case for name in names for case in COMPARISONS[name].cases.split())
    for _ in range(passes):  # whole passes, so that a case's runs are minutes apart
        for case in cases:
            line = json.dumps(run.once(case))
            print(line, file=log, flush=True)
            print(line, file=sys.stderr)


def print_table(names, results):
    print("| Comparison | System and best setting | Median (range) | Unit | grano's ratio |\n|---|---|---|---|---|")
    for name in names:
        unit, figure, best, cases = COMPARISONS[name]
        systems = {}
        for case in cases.split():
            if figures := [figure(r) for r in results if r["case"] == case]:
                systems.setdefault(case.split(":")[0], []).append((statistics.median(figures), figures, case))
        for settings in systems.values():
            median, figures, case = best(settings)
            ratio = f"{best(systems['grano'])[0] / median:.2f}x" if "grano" in systems else ""
            middle, low, high = (f"{x:,.0f}" if x >= 100 else f"{x:.2f}" for x in (median, min(figures), max(figures)))
            print(f"| {name} | `{case}` | {middle} ({low}-{high}) | {unit} | {ratio} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"default: all of {', '.join(COMPARISONS)}")
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--no-build", action="store_true", help="use what $WORK and $GRANO already hold")
    parser.add_argument("--table", metavar="FILE", help="only print the table of an earlier results.jsonl")
    args = parser.parse_args()
    if unknown := set(args.names) - set(COMPARISONS):
        parser.error(f"no comparison is called {', '.join(sorted(unknown))}")
    names = args.names or list(COMPARISONS)
    work = os.environ["WORK"] = os.path.abspath(os.environ.get("WORK", f"{run.ROOT}/target/peers"))
    path = args.table or f"{work}/results.jsonl"
    if not args.table:
        if not args.no_build:
            subprocess.run(["cargo", "build", "--profile", "dist"], cwd=run.ROOT, check=True)
            subprocess.run([f"{run.ROOT}/peers/build.sh"], check=True)
        with open(path, "w") as log:
            measure(names, args.passes, log)
    with open(path) as log:
        print_table(names, [json.loads(line) for line in log])


if __name__ == "__main__":
    main()
