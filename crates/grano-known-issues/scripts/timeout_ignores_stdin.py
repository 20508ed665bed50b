"""`grano call --timeout 1s` ends after about a second, also while it waits for its standard input."""

import time

from rig import CONTROL, GRANO, bug, run

began = time.monotonic()
run("bash", "-c", f'"$0" call - read --timeout 1s < <(sleep {0 if CONTROL else 10} 2>&-)', GRANO)
if (took := time.monotonic() - began) > 8:
    bug(f"it gave up after {took:.0f} s")
