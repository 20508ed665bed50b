"""A spare takes a dead keeper's place, also if it was rebuilt from a copy of its folder."""

from rig import CONTROL, bug, fleet, soon, start_all

nodes = fleet(5, start=False)
home, _, keeper, spare, _ = nodes
home.set(spares=[spare], spare_after="5s")
safe_copy = spare.text("grano.toml")
start_all(nodes)
assert soon(lambda: spare.text("grano.toml") != safe_copy)
spare.lose_disk()
if not CONTROL:
    (spare.folder / "grano.toml").write_text(safe_copy)
spare.start().wait_ready()
keeper.kill()
if not soon(lambda: "a spare has taken the place" in home.log(), 60):
    bug("the spare has not stood in for 60 s")
