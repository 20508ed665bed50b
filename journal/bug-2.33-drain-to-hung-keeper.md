# 2.33 A drain picks a keeper whose disk hangs

**Found by** a model testing the operator's tools.

**How it showed.** With one keeper's disk hung and the ledger idle, `drain` failed and tickets were down for 25 s. With 800 ms syncs on every node, each of seven drains failed, yet moved the tenants away and back.

**Cause,** by reading. An idle keeper has no write by which to notice its disk, so it offers to serve. The drain gives up after 2 s, though the hand-over goes on.

**Open.** No fix has been tried. A keeper could prove its disk with a sync before it is picked, and the drain could wait for a hand-over that has begun.

**Test.** The expected failure `drain_to_hung_keeper.py`.
