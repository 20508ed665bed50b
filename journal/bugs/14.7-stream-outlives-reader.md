# 14.7: a client's stream did not notice that its reader had gone

**Found by** a model testing the clients and connectors.

**How it showed.** A reader's signal did not end her wait. After she had released the stream, its generator took the next job from a queue, and the next reader never got it.

**Cause.** `next` waited only for its item, and nothing cancelled that wait.

**Fix.** A maker keeps one pull, which outlasts a caller who has gone. When it is freed, it cancels the pull and closes or drops the source.

That at first failed a reader who had only her call left: the core freed an object while a call on it was unanswered. Each such call now keeps its object.

**No fix is possible for a JavaScript generator that is awaiting.** A `ReadableStream`, a Node stream and `events.on` are closed at once.
In `yield await queue.take()`, the queue has promised its next job before the reader leaves. Only the queue can take that back, and grano never sees it or its promise.
grano has only the generator's `next`, `return` and `throw`, and the language queues all three until the `await` has ended. So the job leaves the queue whatever grano does, and has no reader.

| Option | Why not |
|---|---|
| Keep the item for a later stream of the same generator | Each reader gets a new generator, and the old one would never close. |
| `throw` at that `yield`, so that the program can put the job back | It helps only a program that is written for it, which could as well use a `ReadableStream`. One that catches errors and goes on would eat a second job. |
| Pull only when an item is ready | A generator cannot be asked that. |
| Refuse async generators | Most take nothing from anybody, as when they read a file. |

**Tests.** `test_a_reader_who_has_gone_takes_no_item`, and in `uploads.test.ts` "a wait can be given up, and its item is kept" and "a source is closed while it waits".

The expected failure is `grano-known-issues/scripts/client_generator_eats_item.py`.

**Narrowed.** The table missed an option: refuse the generator *object*, and take its *function*. grano can then pass it a signal, which reaches the queue that grano cannot see. The cost is a loud break for every such program, whose cure is to drop two brackets.
A generator that ignores its signal still takes an item, which is now logged as an error, for any source. The tests are "its signal ends its wait, so it takes no job for a reader who has left" and "an item that it takes all the same is logged".

**Narrowed again.** The item that such a generator takes now counts as part of its try. So an upload that `retry` repeats fails, where it would have succeeded without that item (`../streams-own-their-sources.md`). The item itself still cannot be put back.
