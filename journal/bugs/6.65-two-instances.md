# 6.65: two instances of one object live at once

**Found by** a model reading the manual for faults that the README did not list.

**How it shows.** A restored object's `&self` method waits for ever. Its tenant moves away and back, and the next open makes a second instance.

**Cause.** `make_way` tries for 5 s to drop the last instance, and then goes on. It does not wait at all for one that the program holds.

**Fix.** An open waits for an instance from before a move or a takeover, and fails at its usual time limit. That alone would let one long poll close the object's tickets until a restart, since it may be waiting for that very instance.
So after 5 s the `&self` calls are dropped where they wait. Their references have broken by then. One-way messages and `&mut self` methods still finish.

**Cost.** Such a call can end between two steps, as at a stop. The object cannot be opened at that node while an old one-way or `&mut self` method runs.

**Still open.** An object that the program minted in hand, and holds through a takeover. Its own reference has no gate, and must go on working. Waiting would close the tickets for as long as the program holds it,
and serving it again would show a state from before the takeover. Neither was built.
A facet that is replaced within one term stays open too. The same fix was tried there, but a method that deletes its facet's object waits for the next instance itself, and lost its answer.

**Test.** `a_long_poll_keeps_no_instance_beside_the_next_when_its_tenant_comes_back`.
