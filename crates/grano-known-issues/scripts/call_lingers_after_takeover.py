"""`grano call` exits once it has printed its answer, also if a keeper gave that for a dead home."""

import subprocess
import time

from rig import CONTROL, GRANO, bug, call, fleet, must

home, *_ = fleet()
plan = home.make("document", "plan")
if not CONTROL:
    home.kill()
must(call(plan, "append", "first"))
with subprocess.Popen([GRANO, "call", plan, "append", "second"], stdout=subprocess.PIPE) as command:
    assert command.stdout and command.stdout.readline().strip() == b"2"
    answered = time.monotonic()
if (late := time.monotonic() - answered) > 1:
    bug(f"it exited {late:.1f} s after its answer")
