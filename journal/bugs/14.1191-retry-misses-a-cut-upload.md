# 14.1191: JavaScript's `retry` misses three kinds of cut upload

**Found by** a model testing clients and saved access, as it tried the fix of 14.921.

**How it showed.** Each program opened its source outside the attempt, against the manual, and was killed in its first try. The second stored a tail or nothing.

| The source | Why its beginning is not compared |
|---|---|
| A file piped to gzip | The pipe had drained it before the first try took an item. |
| Chunks that are strings | A live feed of text is rightly different in each try. |
| Sent on another reference | A page has no context that follows an `await`, so a call is tied to its `retry` by its reference. |

**It is open.** This would be the fifth patch in one place, and [each guess](../streams-own-their-sources.md) has left another case, or refused a sound upload ([11.1190](11.1190-retry-compares-another-upload.md)).
The one sound rule is that `retry` repeats no attempt that has made a stream, unless the program says that it opens its sources inside. That changes every program that uploads, and was not built.
