"""A node that was down during another's retirement hears of it."""

from rig import bug, lone_homes, soon

_, absent, leaving = lone_homes()
absent.stop()
said = leaving.run("fleet", "retire", leaving.key).said
assert "has retired" in said, said
leaving.kill()
absent.start().wait_ready()
if not soon(lambda: leaving.key not in absent.text("fleet.toml"), 25):
    bug("the node that was down still lists the retired one")
