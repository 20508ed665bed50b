"""`grano call` takes a word as text, also if the parameter's type is an alias of `String`."""

from rig import CONTROL, PROBE, bug, call, lone

done = call(lone(program=PROBE).mint("probe", "0"), "greet", '"42"' if CONTROL else "42")
if done.returncode == 65:
    bug(f"the text 42 was read as JSON: {done.said}")
assert done.said == "Hello, 42", done.said
