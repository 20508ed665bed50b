# 2.34 A ticket that was minted while its home was alone named no keeper

**Found by** a model testing the operator's tools.

**How it showed.** A home was forced on alone, and minted a ticket. Its keepers joined again, and the ticket failed whenever the home was down. So did a ticket from before the node had keepers.

**Cause.** A ticket named the ledger's members of the moment.

**Fix.** While the home is alone, a ticket also names its configured keepers.

**Test.** `grano/tests/durable/keepers.rs`, `a_ticket_minted_by_a_home_that_is_forced_on_alone_opens_at_a_keeper_later`.

**What cannot change.** A ticket from before any keeper was configured names only the home. A drained home refers it to the keeper that serves, but nothing can while the home is down. Mint it again.
