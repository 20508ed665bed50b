# 14.7: a client's stream did not notice that its reader had gone

**Found by** a model testing the clients and connectors.

**How it showed.** A reader's signal did not end her wait. After she had released the stream, its generator took the next job from a queue, and the next reader never got it.

**Cause.** `next` waited only for its item, and nothing cancelled that wait.

**Fix.** A maker keeps one pull, which outlasts a caller who has gone. When it is freed, it cancels the pull and closes or drops the source.

That at first failed a reader who had only her call left: the core freed an object while a call on it was unanswered. Each such call now keeps its object.

**What stays.** JavaScript cannot close a generator that is awaiting, so such a one still takes its next item. A `ReadableStream`, a Node stream and `events.on` are closed at once.

**Tests.** `test_a_reader_who_has_gone_takes_no_item`, and in `uploads.test.ts` "a wait can be given up, and its item is kept" and "a source is closed while it waits".

**The rest is open.** Its expected failure is `grano-known-issues/scripts/client_generator_eats_item.py`.
