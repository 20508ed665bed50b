"""A node whose log can no longer be written goes on serving, or exits."""

import subprocess
import time

from rig import CONTROL, Node, bug, call, must

node = Node("node").start(stderr=subprocess.PIPE).wait_ready()
plan = node.make("document", "plan")
must(call(plan, "append", "first"))
if not CONTROL:
    node.process.stderr.close()
call(plan, "--timeout", "5s", "read")
time.sleep(15)
if call(plan, "--timeout", "10s", "read").returncode and node.process.poll() is None:
    bug(f"the process lives and serves nobody, and /readyz says {node.readyz()}")
