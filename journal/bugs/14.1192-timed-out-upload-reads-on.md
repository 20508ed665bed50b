# 14.1192: an upload that had timed out read its file beside the next try

**Found by** a model testing clients and saved access, as it tried the fix of 14.921.

**How it showed.** A Python program rewound one file in each try of `retry`. The first try timed out in an outage, and ran after it. A mixture of chunks replaced the good file.

**Cause.** A failed call closed its streams only if they had been read, so that they could be passed again. But a call that has timed out may still read.

**Fix.** Only an error that says that the call did not run spares a stream, in both clients.

**Tests.** `test_a_call_that_was_given_up_cannot_read_its_source_later`, and its like in `uploads.test.ts`.

**Cost.** A stream that was made outside `retry` fails the next try after any fault that may have let its call run. The manual already says to make it inside.
