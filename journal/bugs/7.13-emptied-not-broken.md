# 7.13: one-way sends vanished on a reference to an emptied object

**Found by** a model testing restored objects and deletion.

**How it showed.** A holder passed a restored object back to itself, and the host kept that reference. After the ledger had moved away and back, sends on it returned `Ok` and were lost, and it never broke.

**Cause.** The next instance empties the last, on the ground that all references to it have broken. But this one had come back with no gate at all, since a restored object had none of its own.

**Fix.** The shared object itself is now [only borrowed](6.3-holder-takes-a-gate-off.md), and every restored object has [a gate](6.21-idle-facet-outlives-deletion.md) that ends with the leadership. So the program that showed this now fails at its first use of the kept reference, with an error that names `Ref::while_shared`.

**Test.** `no_reference_to_an_emptied_instance_takes_messages`, in `crates/grano/tests/durable/instances.rs`.
