"""A home that was put back to before it had keepers, and went on alone with a slow clock, keeps its writes."""

from pathlib import Path

from rig import CONTROL, Node, bug, call, lone, must, shell, soon, start_all

Path("late.c").write_text("""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 3600;
    return failed;
}""")
shell("cc -shared -fPIC -o late.so late.c")
home = lone()
plan = home.make("document", "plan")
home.stop()
# Links keep the seals' identity, as a snapshot does.
shell("cp -a node snapshot; ln -f node/admin.witness snapshot; ln -f node/data/ledger.seal snapshot/data")
home.start().wait_ready()
for _ in range(20):
    must(call(plan, "append", "rolled back"))
home.stop()
keepers = [Node(f"keeper{index}", keeps_for=[home]) for index in (1, 2)]
home.set(keepers=keepers)
start_all([home, *keepers])
assert soon(lambda: (home.folder / "data/ledger.kept").exists())
for _ in range(3):
    soon(lambda: call(plan, "append", "rolled back").returncode == 0)
for node in (home, *keepers):
    node.kill()

shell("rm -r node; mv snapshot node")
if not CONTROL:
    home.prefix = ["env", f"LD_PRELOAD={Path('late.so').absolute()}"]
home.start().wait_ready()
must(call(plan, "append", "confirmed"))
home.stop()
home.set(keepers=keepers)
for node in (home, *keepers):
    node.start()
assert soon(lambda: home.is_ready() or "different histories" in home.readyz()[1])
if home.is_ready() and "confirmed" not in must(call(plan, "read")):
    bug("the write that was confirmed alone is gone")
