# 2.483: a rebuilt keeper left a ledger with two copies, and the fleet looked well

**Found by** a model that rebuilt a node from the folder that `init` had written, after a retirement had given it another ledger. That ledger stayed at two copies, and `fleet status` called every node ready.

**Cause.** A home asked its keepers only until they had joined. And a node's readiness covers only the ledgers that it knows of, which was all that `fleet status` and `fleet restart` went by. A restart of either other member would have stopped that ledger.

**Fix.** Every 10 s a serving home asks each keeper of its fleet that has no current copy, as it already did its spares. A node's summary names such members, `fleet status` shows one, and `fleet restart` leaves their partners alone.
Calling the home "not ready" was the other option. One dead node would then keep two more from restarting.

**Left.** A rebuilt node's own `keepers` stays old. Its ledger goes on if that names one of today's.

**Tests.** `a_keeper_that_is_rebuilt_from_an_old_folder_gets_its_ledger_again`, and `a_keeper_that_is_ready_without_a_ledger_is_named_and_stops_the_restart_of_the_others`.
