# 4.73: a move that gave up had ended a loop

**Found by** a model reading the journal, against the manual's word that such a move "loses nothing".

**How it showed.** An object sent itself a one-way message every 0.1 s. Its tenant's move gave up for a neighbour's slow promise, and the loop had stopped for good.

**Cause.** Loops were ended by the drain's age alone, whatever else was in its way.

**Fix.** A move ends them only once it waits for nobody but tenants that have a loop, or get work from one. A stop always cuts, so it ends them as before.
No rule can foresee what comes in the way after that. The method's send then fails, so it hears.

**Test.** `a_move_that_gives_up_for_another_tenant_ends_no_loop` in `durable/bystanders.rs`.
