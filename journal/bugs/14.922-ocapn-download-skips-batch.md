# 14.922: over OCapN a download skipped a batch, and ended cleanly

**Found by** a model testing the clients and connectors.

**How it showed.** With 500 downloads and a slow reader, a third of them lacked 512 KiB or 1 MiB.

**Cause.** The session replaced a large result by an error after the source had counted it, and cut a stream only if its batch could not be converted.

**Fix.** Any `next` that fails and may have run cuts its stream. The session also counts the items that it has sent, and gives that count to a `next` that has none, so the source itself refuses to skip.

**Test.** `a_batch_that_is_dropped_for_a_slow_reader_ends_its_stream`, and `a_read_with_no_count_is_given_one`.
