# 2.831: an admin command can fail just as its node starts (open)

**Found by** a model that ran a fleet from the manual, on a machine that was short of cores.

**How it showed.** A command that came just after a node's start failed with "the peer is not on that node". It is not traced.
