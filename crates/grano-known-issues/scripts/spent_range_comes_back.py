"""A value is loaded as it was saved, also a `RangeInclusive` that has given its last item."""

from rig import CONTROL, PROBE, bug, call, lone, must

node = lone(PROBE)
account = node.make("account", "main")
must(call(account, "order_cheques", 101, 102))
cheques = [call(account, "next_cheque").said for _ in range(3)]
if not CONTROL:
    node.stop()
    node.start().wait_ready()
cheques.append(call(account, "next_cheque").said)
if cheques.count("102") > 1:
    bug(f"the range gave its last item twice: {cheques}")
