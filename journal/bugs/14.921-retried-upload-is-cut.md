# 14.921: a retried upload stored only a file's tail, and succeeded

**Found by** a model testing the clients and connectors.

**How it showed.** `retry` made a new stream of one open source. After a move, the share held 1 MB of 2.6.

**Cause.** A source was marked only once it had been closed or had failed, and not when it was half read or had ended.

**Fix.** A stream claims its source at the first read, and a repeated upload must begin as it did before. See `../streams-own-their-sources.md`, which also has the cost.

**Tests.** `sources.test.ts` and `test_sources.py`.

## A loop of the program's own (open)

If the program repeats by itself, and wraps its half-read source in a new generator, the upload still succeeds with a tail. **No library can fix that.** Take two programs whose first upload of a path fails after 1 MB. One then passes a new generator over the old file. The other passes a new generator over a new file, whose bytes happen to be that tail, or are any others: its user has saved again.
grano calls `next` on a generator that it has never seen, and gets bytes that differ from the first try's, in both. It must store the second program's, or a failed upload would close its path to new contents. `retry` can refuse only because it knows that its tries are meant to be one upload.

| Option | Why not |
|---|---|
| Remember each failed upload, and refuse the next of that call if it begins otherwise | If that is forgotten after one refusal, the loop's next try stores a shorter tail. If not, the path takes no new contents. A time limit has both faults. |
| Refuse only if the two generators also share a file | JavaScript shows no closure. Python does, but not an offset, a descriptor or a socket's buffer. |

`client_upload_lacks_its_start.py` is the expected failure.
