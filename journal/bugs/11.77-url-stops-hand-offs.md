# 11.77: a proxy's URL stops hand-offs within a private fleet

**Found by** a model that put ten nodes behind nginx. Up to five are all seeds, so a small trial works.

**Cause.** `scope_of_node` counts the URL as a public address, and a public node dials private ones only for its keepers and seeds.

**It is open.** The addresses in the fleet file should be exempt too. Ignoring the URL would let strangers aim the node at its private network.
