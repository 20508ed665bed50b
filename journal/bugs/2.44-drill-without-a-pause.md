# 2.44 The manual's drill failed when it was run as a script

**Found by** a model testing the operator's tools.

**How it showed.** The command after `grano node &` exited with 74, since the node had yet to write its admin file.

**Cause and fix.** The drill did not wait for the node. It now does.

**Test.** `the_manuals_drill_runs_as_it_is_written`, in `grano-cli/tests/cli/copies.rs`, runs the manual's own text.

## Leads that came with it, and are no bugs

| Lead | What was found |
|---|---|
| `ticket revoke` at a drained home exits with 69 | It does, and truly: the ticket went on working, and the message names the keeper to ask. |
| A replaced keeper stays in `keeps_for` | That list is of the ledgers that this node keeps, and the lost node's tenants may be served here. The manual now says so. |
| A node that only keeps for others needs `restore --empty` after losing its disk | It had the only copy of its own ledger, and cannot know that it was empty. The manual now says so. |
| The simulation of disasters failed at seed 648 | It no longer does. Seeds 60 to 699 all pass. |
