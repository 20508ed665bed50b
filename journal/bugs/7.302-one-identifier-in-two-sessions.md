# 7.302: a forged handle released a real import

**Found by** CI at 8139e123 and 5cbe3f1b. `without_fresh_ids` makes real nodes reuse their exports' identifiers, and expects the checker to notice. One node ended instead, because an import lost more handles than it had.

**A wrong guess.** A link recorded the imports that follow a move by their identifiers alone, so one that was used in two sessions would mix their handles. They are now recorded by session too, but the test failed again.

**The cause.** The benchmark forges handles with identifiers that have been released, and nothing counts those handles. They used to match no row, since rows were found by their object too. Since the import table went by identifier alone, dropping one released whatever had been given that number again.
No program forges a handle, and no sound host reuses a number.

**The fix.** The benchmark never drops a forged handle. The comments on `probe::forge` still say that one matches no row, which now holds only if its identifier is not in use in that session.
