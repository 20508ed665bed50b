# 5.27 The rest of a value that had failed was read as its neighbours

**Found by** a model fixing [5.26](5.26-catch-all.md).

**How it showed.** A lenient field swallowed the error for a variant that it did not know, `Guest(5)`. The next field then got the 5, in a call as in a saved record.

**Cause.** The decoder stopped wherever the error was.

**Fix.** Each list, map and variant that fails passes over what is left of itself (`codec/decoder.rs`). Going back to the value's start and skipping it whole was rejected: a bad message would be read once for each of its 128 levels.

**Cost.** A message that is refused is scanned to its end.

**Test.** `fidelity/lenient.rs`: `a_value_that_fails_is_not_read_as_its_neighbours`.
