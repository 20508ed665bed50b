# After a force the keepers never joined again

**Found by** a model testing the operator's tools.

**How it showed.** The home ran alone and said ready, and one lost disk then lost everything.

**Cause.** It took only keepers with no log, which a node in a ring cannot be without losing its own ledger. It also went by the `keepers` of its start, though one had been replaced.

**Fix.** A keeper of the earlier history gives way, and is then added. A replacement changes the running node's keepers. Keepers that have not joined count in `grano_ledger_members_unreachable`, and `status` names them. `/readyz` stays 200, since the node serves and its operator must go on to reopen grants.

**Test.** `grano-ledger/src/sim/histories.rs`, `keepers_that_were_forced_out_join_again_with_their_backups_or_their_own_disks` and `a_forced_home_takes_back_the_keeper_that_replaced_another`.
