#!/usr/bin/env python3
"""3.1172. persistence.md: "Repeat with the same ticket and arguments, with maps and sets in any order." P11: repeats get
the first call's result.

Steps: a keyed method takes another crate's struct, as `#[data(serde)]`, which has a set. It is repeated with that set in
another order, as a `HashSet` or a Python `set` is after its client restarts.
Expected: the first call's result.
Got: `Invalid`, a kind which says that the call did not run, though it has.
CONTROL=1: the set is a parameter of its own.
"""
from rig import *


def test() -> str | None:
    alice = Node().account("alice")
    method, wrap = ("label", "%s") if CONTROL else ("label_serde", '{"labels":%s}')
    first = ok("call", alice, method, "key", wrap % '["a","b","c"]')
    assert ok("call", alice, method, "key", wrap % '["a","b","c"]') == first
    second = run("call", alice, method, "key", wrap % '["c","b","a"]')
    return None if second.stdout.strip() == first else f"the repeat got: {second.stderr.strip()}"


main(test)
