# 10.37: a million cold opens end in `Overloaded`

**Found by** a model that opened a million saved objects after a restart, 256 at a time. The node refused them once it had 4.3 GB of memory.

**It is open, and not traced.** Each open object takes 4.7 kB, and none is unloaded while it is held.
