# 14.3: `me.stream(child.stdout)` uploaded an empty file

**Found by** two models, one testing against public reports and one testing the clients.

**How it showed.** The upload succeeded with 0 bytes. A missing file's error ended the process, and 50 refused uploads left 50 files open.

**Cause.** A wrapping generator did not touch its source until the first read, a round trip later, and closing it unstarted did nothing.

**Fix.** `sources.ts` takes the iterator at once, listens to a Node stream at once, and closes the source itself, also when the client closes. Pulling the first item early was suggested, but an unread stream would then eat a job.

Closing unread sources opens a hole of its own: a program that tries again with the same source would get a clean, empty end. So an unstarted generator is left alone, and any other source that grano has closed fails a second stream.

**A program's own generator** around `child.stdout` still starts late. We first thought that nothing could see that. But Node tells of each child on a diagnostics channel.
`discards.ts` notes an output that nobody read before its child's exit. If a stream's source begins to read it after Node has discarded some, that throws, so the upload fails and the old file stays.

| Option | Why not |
|---|---|
| Start each async generator at once | An unread stream would eat a job, and a generator that yields a title first would still be late. |
| Keep children's output while any generator is unread | Nothing says whose it is. An unrelated child's `close` would wait for a stranger to read a stream. |

It misses a child that was started before grano was imported. The cost is a listener on each child.

**Tests.** In `uploads.test.ts`: "what a source gives before it is read is kept", "so is its error", and "a source is closed unread, and never passes for an empty one".
For the generator, "a child's output that Node has discarded never passes for an empty one".

**The rest is open.** A tester found that a `ReadableStream` around the output was not checked, which it now is. But `readline` drops lines until its iterator is taken, and Node tells nobody. Its expected failure is `client_generator_starts_late.py`.

**Narrowed.** `me.stream` now refuses an async generator object, and takes its function (see 14.7). The refusal says to open the source inside it, where nothing can be dropped.
A function that reads a `readline` from outside still loses lines in silence, and the expected failure now does that. The test is "an async generator is given as a function, which opens its own source".

**Closed.** "Node tells nobody" was too quick: a `readline` emits each line, and `emit` returns whether anybody heard it. No channel tells of the interface, so `discards.ts` wraps `emit` in its class. One that has dropped a line then fails any stream that begins to listen, as a child's output does.
Asking `input.readableDidRead` instead would refuse a program that has read a header first. The cost is a patch to a class of Node's, which changes nothing for readers that feed no stream.
A generator inside `Readable.from` is started by Node at once, so what it misses it would miss without grano. The test is "nor does a `readline` that has dropped lines pass for a whole one".

**Reopened** by a model testing the suspects: a child from before the import, one from `execFile`, and one with a `data` listener still gave an empty file. The watch on children is gone. Any Node stream that has been read fails the stream that begins to listen to it, as `../streams-own-their-sources.md` says. The test is "so does one that anybody else has read" in `sources.test.ts`.
