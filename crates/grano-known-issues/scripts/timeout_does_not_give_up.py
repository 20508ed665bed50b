"""`grano call --timeout 2s` ends after about 2 s, also in the middle of an upload."""

import os
import time
from pathlib import Path

from rig import CONTROL, bug, call, lone, shell

share = lone().make("share", "files")
Path("file").write_bytes(os.urandom(1000 if CONTROL else 4_000_000))
shell("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 2mbit burst 16k latency 100ms")
began = time.monotonic()
done = call(share, "--timeout", "2s", "put", "file", "@file")
if (took := time.monotonic() - began) > 8:
    bug(f"it gave up after {took:.0f} s: {done.said}")
