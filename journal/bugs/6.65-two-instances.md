# 6.65: two instances of one object live at once

**Found by** a model reading the manual for faults that the README did not list.

**How it shows.** A restored object's `&self` method waits for ever. Its tenant moves away and back, and the next open makes a second instance.

**Cause.** `make_way` tries for 5 s to drop the last instance, and then goes on. It does not wait at all for one that the program holds.

**It is open.** A running method is never stopped, and it borrows its instance. So the only cure is to refuse the open, and one long poll would then close the object's tickets until the node restarts.
Its expected failure is `grano-known-issues/examples/case/cases/two_instances_at_once.rs`.
