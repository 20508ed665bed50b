#!/usr/bin/env python3
"""3.1171. P13: a keyed call "with other arguments is `Invalid`". 5.920: only maps and sets may be in any order.

Steps: a keyed method takes a route as a `VecDeque`, or a `LinkedList`. One key is used for a > b > c, and then for c > b > a.
Expected: the second call is `Invalid`.
Got: it succeeds with the first one's result, and does not run.
CONTROL=1: the method takes a `Vec`.
"""
from rig import *


def test() -> str | None:
    alice, wrong = Node().account("alice"), []
    for method in ["route_vec"] if CONTROL else ["route_queue", "route_linked"]:
        call(alice, method, method, '["a","b","c"]')
        second = run("call", alice, method, method, '["c","b","a"]')
        print(method, second.returncode, second.stdout, second.stderr)
        if second.returncode == 0:
            wrong.append(f"{method}(c, b, a) returned {second.stdout.strip()}")
        else:
            assert "other arguments" in second.stderr
    return "; ".join(wrong)


main(test)
