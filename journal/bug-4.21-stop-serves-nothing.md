# 4.21 A stop under load served nothing for 40 s (open)

**Found by** a model running the full audit on three busy cores, with seed 701. A model testing the core saw the like once, beside a slow local open.

**How it showed.** Fifteen holders heard of a node's stop only after 40 s. The audit allows 25 s.

**Cause.** Not traced. The stop used all of its first step, probably because its program went on sending on promises while one node was cut off. The fix of [4.13](bug-4.13-recipient-overtakes-in-a-move.md) has not been ruled out.

**Fix.** None has been tried.

**Test.** None yet. It has not been repeated outside that run.
