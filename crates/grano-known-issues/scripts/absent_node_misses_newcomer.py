"""A node that was down while another joined the fleet hears of it once it is back."""

from rig import CONTROL, bug, fleet, new_address, soon

first, _, _, absent = fleet(4)
newcomer = new_address()
if not CONTROL:
    absent.kill()
added = first.run("fleet", "add", "site/node4", "-a", newcomer)
assert newcomer in first.text("fleet.toml"), added.said
if not CONTROL:
    absent.start().wait_ready()
if not soon(lambda: newcomer in absent.text("fleet.toml"), 15):
    bug("the node that was down has not heard of the newcomer")
