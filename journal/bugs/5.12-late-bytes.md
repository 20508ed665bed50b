# 5.12 Bytes in a late answer became a list

**Found by** a model testing the clients.

**How it showed.** For a method that returns `Reply<Vec<u8>>`, `grano call` printed a list of numbers, and not the bytes.

**Cause.** The macro makes a byte string of a `Vec<u8>` result, but `Reply::later` and `Reply::now` encode theirs themselves.

**Fix.** Both write a `Vec<u8>` as a byte string. Typed callers read either form.

**Test.** `fidelity/calls.rs`: `bytes_in_a_late_answer_are_one_byte_string`.
