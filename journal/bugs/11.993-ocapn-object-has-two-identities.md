# 11.993: one object has two positions in an OCapN session

**Found by** a model testing OCapN with roles and proxies.

**How it showed.** With one ticket, a client took one document from a folder and from its subfolder. The two were not `===`.

**Cause.** References share a position only if they have the same past, which says who handed them out. The past lets a folder take its own document back without the ticket's gate.

**Fix.** A reference can have several pasts, and a membrane picks the one that it knows. A session that exports an object of its own node again, behind the same gates, joins the two and keeps the position. Leaving the past out of the comparison would have kept only the first giver's. A document that was then put back into the subfolder would have ended with its editor's ticket, which is 6.925 again.

**Test.** `grano-ocapn/tests/identities.rs`.

**Cost.** A joined reference does not follow a move. If a foreign peer has it saved, only its first giver takes it back, and others borrow it. The seventeenth giver's gets a new position.

**Left.** For another node's object each past is a separate import, whose gates only its host knows. To join two by their identity alone would put references with different shares at one position, and revoking one would cut both or neither. The host would have to say which of its exports differ only in their notes, and send all those notes with a hand-off.
A facet keeps its forwards in order by their reference's path, which joining would change.
