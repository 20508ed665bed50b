"""A keeper that had no room for the files that it missed catches up once they are deleted."""

from rig import CONTROL, bug, call, fleet, grano, must, shell, soon, start_all

nodes = home, keeper, _ = fleet(start=False)
shell(f"cp -a {keeper.folder} copy; mount -t tmpfs -o size=100m none {keeper.folder}")
shell(f"cp -a copy/. {keeper.folder}; truncate -s {20 if CONTROL else 120}M film")
start_all(nodes)
files = home.make("share", "files")
keeper.stop()
must(grano("upload", files, "film", "film"))
keeper.start()
soon(lambda: keeper.is_ready() or "more room" in keeper.log())
must(call(files, "remove", "film"))
if not soon(keeper.is_ready):
    bug(f"40 s after the file was deleted, the keeper says {keeper.readyz()}")
