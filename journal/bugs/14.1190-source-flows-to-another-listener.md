# 14.1190: an upload lost what had flowed to another listener

**Found by** a model testing clients and saved access, as it tried the fix of 14.3.

**How it showed.** With no fault, a JavaScript generator opened a file, piped it to a hash, yielded a title and then the file. The upload succeeded with 6 of 500,006 bytes.

**Cause.** A Node stream was checked only at the first listener that a stream's source added. The hash's was that first one.

**Fix.** A later listener is spared the check only while all that was given was asked for by `read`. What is pushed to one listener is lost to a later one, whoever added them.

**Test.** "and one that has flowed to another listener in its own generator", in `sources.test.ts`.

**Cost.** A generator that takes one line with `once`, and then iterates, now fails. It could lose lines before.

**A lead.** A page has no such hook, so a web stream that was read, and is behind a generator, is not seen.
