"""A copy of a stopped node's folder, started elsewhere to look at it, does not speak to the fleet as that node."""

import shutil

from rig import CONTROL, Node, bug, fleet, new_address, shell, soon

home, *keepers = fleet()
home.stop()
shutil.copytree(home.folder, "copy")
copy, address = Node("copy"), new_address()
copy.set(listen=address, advertise=None, metrics=new_address(), dial="nobody" if CONTROL else None)
rule = f"udp sport {address.split(':')[1]} udp dport {keepers[0].port} counter"
shell(f"nft 'table inet seen {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'")
copy.start()
if soon(lambda: "packets 0 " not in shell("nft list table inet seen"), 10):
    bug("the copy dialled a real keeper")
assert copy.process.poll() is None, copy.log()
