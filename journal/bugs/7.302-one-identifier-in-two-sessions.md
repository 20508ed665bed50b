# 7.302: a forged handle released a real import

**Found by** CI at 8139e123 and 5cbe3f1b. `without_fresh_ids` makes real nodes reuse their exports' identifiers, and expects the checker to notice. One node ended instead, because an import lost more handles than it had.

**A wrong guess.** A link recorded the imports that follow a move by their identifiers alone, so one that was used in two sessions would mix their handles. They are now recorded by session too, but the test failed again.

**The cause.** The benchmark forges handles with identifiers that have been released, and nothing counts those handles. They used to match no row, since rows were found by their object too. Since the import table went by identifier alone, dropping one released whatever had been given that number again.
No program forges a handle, and no sound host reuses a number.

**The fix.** At first the benchmark leaked its forged handles, which left the audit and the simulator exposed. A forged handle is now marked as such, and its drop releases nothing. The mark is among a handle's rare extras, so no other grows.
The test is `dropping_a_forged_handle_releases_no_real_import_of_its_number`.
