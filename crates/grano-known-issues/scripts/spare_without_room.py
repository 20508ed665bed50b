"""A spare that has room stands in for a dead keeper, also if an earlier one has none."""

from rig import CONTROL, bug, fleet, grano, must, shell, soon, start_all

nodes = home, keeper, _, small, large = fleet(5, start=False)
shell(f"cp -a {small.folder} copy; mount -t tmpfs -o size=100m none {small.folder}")
shell(f"cp -a copy/. {small.folder}; truncate -s {20 if CONTROL else 120}M film")
home.set(spares=[small, large], spare_after="10s")
start_all(nodes)
must(grano("upload", home.make("share", "files"), "film", "film"))
keeper.kill()
assert soon(lambda: "a spare has taken the place" in home.log(), 170)
if "more room" in small.log() and not soon(small.is_ready, 5):
    bug("the spare that is said to stand in has no room for its copy")
