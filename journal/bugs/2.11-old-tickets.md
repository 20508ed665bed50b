# Older tickets failed whenever a new keeper served

**Found by** a model testing the operator's tools.

**How it showed.** After `keeper replace`, a drain took the older tickets down half of the time.

**Cause.** A ticket names the members of its minting, and one that did not serve gave no referral.

**Fix.** An opener asks such a member who serves, and tries that node too. It follows only the ticket's own nodes, which see the secret anyway.

**Test.** `grano/tests/durable/keepers.rs`, `a_ticket_finds_a_keeper_that_came_after_it`.
