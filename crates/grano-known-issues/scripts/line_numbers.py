"""A document's `append` returns the number of its line, also after text with a line break in it."""

from rig import CONTROL, bug, call, lone, must

plan = lone().make("document", "plan")
call(plan, "append", "one, two" if CONTROL else "one\ntwo")
number = int(must(call(plan, "append", "mine")))
lines = must(call(plan, "read")).splitlines()
if lines[number - 1] != "mine":
    bug(f"`append mine` returned {number}, and the lines are {lines}")
