# 11.993: one object has two positions in an OCapN session

**Found by** a model testing OCapN with roles and proxies.

**How it showed.** With one ticket, a client took one document from a folder and from its subfolder. The two were not `===`.

**Cause.** References share a position only if they have the same past, which says who handed them out. The past lets a folder take its own document back without the ticket's gate.

**It is open.** Leaving the past out of the comparison gives one position, but with the first giver's past. A document that is then put back into the subfolder ends with the editor's ticket, and its owner loses her link, which is 6.925 again. That is worse than this bug.

A fix needs a reference with several pasts, of which the membrane picks the one whose giver is the call's target. The session cannot pick: the target may be a promise or a facet, and for another node's object each past is a separate import.
