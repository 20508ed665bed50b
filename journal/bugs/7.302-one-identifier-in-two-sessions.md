# 7.302: an identifier that was used in two sessions upset a holder's counts

**Found by** CI at 8139e123. `without_fresh_ids` makes real nodes reuse their exports' identifiers, and expects the checker to notice. One node ended instead, because an import's count of handles fell below zero.

**The cause,** by reading. A link recorded the imports that follow a move by their identifiers alone. With one identifier in two sessions, one record counted the handles of both, and a move took them all from one row.
No sound host reuses an identifier, and none did in that run but by the removed rule. It showed once saved types followed by default.

**The fix** records them by session and identifier, as the import table does. The failure was a matter of chance, and has no staged test.
