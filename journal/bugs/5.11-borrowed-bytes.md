# 5.11 Bytes that a method borrowed inside another type never arrived

**Found by** a model testing the clients.

**How it showed.** A method with an `Option<&[u8]>` compiled, and each call with `Some` was `Invalid`. A one-way send vanished.

**Cause.** The caller sends an `Option<Vec<u8>>`, which is a list of numbers, and serde can borrow only a byte string.

**Fix.** The request has an arena, and the decoder copies such a list there. Sending `Bytes`, as the finder suggested, would
have changed what callers pass, and left out those that are already built or send JSON.

**Test.** `fidelity/calls.rs`: `bytes_that_a_method_borrows_inside_another_type_arrive`.
