# 14.14: `me.stream` swallowed a Node stream's early error

**Found by** a model trying to break the clients' fixes.

**How it showed.** A source emitted an error before the first read. The upload succeeded, and stored an empty file.

**Cause.** The idle listener of 14.3's fix forgot the error. Only `destroy(error)` leaves one in the stream.

**Fix.** The listener keeps it, and each read fails with it.

**Test.** "So is its error", in `uploads.test.ts`.
