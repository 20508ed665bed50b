# 14.12: a second try with a Python generator stored an empty file

**Found by** a model testing the fixes of the clients' streams and loops.

**How it showed.** After a node's restart, the retry succeeded with 0 bytes.

**Cause.** The fix of 14.7 cancels a freed stream's pull, which finishes the generator. The next stream believed its end. That hole had been closed only in JavaScript.

**Fix.** A generator that a cancellation or an error has finished fails any later stream.

**Test.** `test_a_generator_that_was_cancelled_never_passes_for_an_empty_one`.
