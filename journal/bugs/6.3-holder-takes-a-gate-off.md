# 6.3: a holder took a gate off

**Found by** a model reviewing held gates, with short programs.

**How it showed.** Alice had a shared folder mount a ticket for a public box, put a document in that box, and fetched it bare by the ticket. It worked after her revocation. And a node that posed under the sharer's key had a host take the sharer's gate off.

**Cause.** A reference that came back through a share was restored at any object that counted as "inside" it, and a mounted box counted. That was the fourth leak of its kind: a move and a theft are the same steps. The host's record of a crossing named the giver's key, but not its node.

**Fix.** Only the very object that handed a reference out gets it back as it was. Any other object of the sharer borrows it until the call ends, unless it says `Ref::while_shared`. The record names the giver's node. [borrowing.md](../borrowing.md) has the options that were weighed.

**Cost.** A move between two folders by `take` and `put` no longer works, and fails with `Invalid`. It needs a method that takes names.

**Tests.** `crates/grano/tests/cases/mounted_ticket.rs`, `tests/sharing/borrowing.rs`, and `a_gate_is_not_taken_off_under_a_borrowed_key` in `grano-vat/tests/strangers/notes.rs`. The heists now mount tickets and pose as the sharer.
