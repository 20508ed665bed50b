# 7.11 Line numbers shifted, and `TraceContext` took too much

**Found by** a model testing the clients, and by reading.

**Line numbers.** After an `append` with a line break in it, later numbers did not match the lines of `read`, since each append counted as one line. Such text is now refused.
Splitting it would let one call make millions of rows. A document that already holds such a line keeps it. `a_document_is_described_written_and_read_after_a_crash` shows the refusal.

**`TraceContext`** took upper-case digits, which a `traceparent` may not have. `a_traceparent_comes_back_as_written` now tries them.
