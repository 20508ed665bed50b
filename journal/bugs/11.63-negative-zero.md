# 11.63: OCapN changed a negative zero

**Found by** a model testing the clients and connectors, which saw it once.

**How it showed.** -0.0 arrived as 0.0, though a value must arrive unchanged or be refused.

**Cause.** It was changed on purpose, since Endo disconnects on one.

**Fix.** It fails its one call, like the text that Endo misreads. We first only documented it, which is no fix. The cost: a program that may compute one must add 0.0 before it sends.

**Test.** `an_unreadable_result_breaks_only_its_call` and its twin for arguments.
