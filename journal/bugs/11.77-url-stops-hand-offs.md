# 11.77: a proxy's URL stops hand-offs within a private fleet

**Found by** a model that put ten nodes behind nginx. Up to five are all seeds, so a small trial works.

**Cause.** `scope_of_node` counts the URL as a public address, and a public node dials private ones only for its keepers and seeds.

**Fix.** The addresses of the fleet's nodes are exempt too, as soon as the node learns its fleet. Ignoring the URL would have let strangers aim the node at its private network.

**Test.** `a_node_of_the_fleet_passes_both_the_limit_and_the_dial_policy`.
