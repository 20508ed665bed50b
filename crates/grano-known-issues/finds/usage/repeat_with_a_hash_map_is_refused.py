"""The very same keyed call, repeated, is refused as having other arguments.

Promise (persistence.md): "For 30 days, a repeat gets that result and runs nothing. Repeat with the same ticket and
arguments." A facet "takes its caller's key as a CallKey too".
Steps: `order_for(till, key, items: HashMap)` passes its key and items on to a till's `#[once] order`. The same command line
is given six times, with no fault.
Expected: each gets the first one's result.
Got: the order has run, and its repeats fail with "this key has been used for another method or other arguments". The
receipt hashes the map in the order of its iteration, which Rust draws afresh for each HashMap.
CONTROL=1: the map has one item.
"""

from rig import *


def main():
    with Site(program("usage_manual")).up() as s:
        till, desk = s.make(0, "shop", "till", "till"), s.make(0, "shop", "till", "desk")
        items = json.dumps(dict(tea=3) if CONTROL else dict(bread=2, cake=4, jam=1, milk=1, tea=3))
        answers = [call(s, desk, "order_for", "till", "receipt-4711", items) for _ in range(6)]
        for r in answers:
            say(r.returncode, (r.stdout + r.stderr).strip())
        if answers[0].returncode or call(s, till, "count").stdout.strip() != "1":
            raise Trouble("it did not run once")
        if refused := sum(r.stdout != answers[0].stdout for r in answers[1:]):
            return f"the order ran, and {refused} of its 5 identical repeats were refused"


verdict(main)
