# 8.15 Writes stop while a node's first keepers copy its ledger

**Found by** a model testing the operator's tools.

**How it showed.** A node with 800 MB was given keepers. No write ended for 11 s on a fast disk, while `/readyz` said 200. With 150 ms syncs, and bug 8.14, writes failed for over two minutes.

**Cause,** by reading. The keepers join as voters, so no write has a majority until one has the whole copy.

**Open.** No fix has been tried. They could copy as learners first, which the rules for a member's start do not provide for.

**Test.** The expected failure `joining_keepers_stop_writes.py`.
