# 14.920: after a break, an upload succeeded without its first item

**Found by** a model testing the clients and connectors.

**How it showed.** A node was killed while a stream waited on a queue. The second try stored jobs 2 to 5, and nothing was logged.

**Cause.** A maker kept its pull until it was freed, and a broken session keeps its exports for 32 s. In JavaScript the program's own handle kept it until it was collected, too.

**Fix.** A stream that has been read stops its source when its waiting reader goes for any reason but a cancellation, or when a call that passed it fails. When a reader on another node cancels, the program's own reference is dropped, so the stream lasts only while she holds it, and her session is watched until she asks again. An item that was taken and never given is logged, in both languages.

**Tests.** "One stops once its reader …" and "an item that was taken and never given is logged", in `sources.test.ts` and `test_sources.py`.

**Cost.** A stream that has been read cannot be read on after the call that passed it has failed.
