"""An upload within its quota ends no node, also if a keeper's disk is smaller than the home's."""

from rig import CONTROL, bug, fleet, grano, shell, soon, start_all

nodes = fleet(start=False)
home, keeper, _ = nodes
shell(f"""cp -a {keeper.folder} copy
    mount -t tmpfs -o size=150m none {keeper.folder}
    cp -a copy/. {keeper.folder}
    head -c {1 if CONTROL else 200}M /dev/urandom >film""")
start_all(nodes)
print(grano("upload", home.make("share", "files"), "film", "film").said)
if soon(keeper.has_ended, 30):
    bug(f"the keeper has ended: {keeper.log().splitlines()[-1]}")
