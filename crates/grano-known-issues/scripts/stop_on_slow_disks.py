"""A ticket opens while its home stops, though every sync takes a second and a half."""

import signal
import time
from pathlib import Path

from rig import CONTROL, bug, call, ring, shell, start_all

Path("slow.c").write_text("""#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    if (!access("slow", F_OK)) usleep(1500000);
    return syscall(SYS_fdatasync, file);
}""")
shell("cc -shared -fPIC -o slow.so slow.c")
nodes = ring(start=False)
for node in nodes:
    node.prefix = ["env", f"LD_PRELOAD={Path('slow.so').absolute()}"]
start_all(nodes)
plan = nodes[0].make("document", "plan")
if not CONTROL:
    Path("slow").touch()
nodes[0].send(signal.SIGTERM)
end = time.monotonic() + 20
while time.monotonic() < end:
    read = call(plan, "read")
    if "cannot open" in read.said:
        bug(f"the ticket does not open: {read.said}")
