import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { EventEmitter, on, once } from 'node:events';
import { createReadStream } from 'node:fs';
import { createInterface } from 'node:readline';
import { PassThrough, Readable } from 'node:stream';
import { ReadableStream as WebStream } from 'node:stream/web';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import {
  Cancelled,
  cancel,
  connect,
  Failed,
  Invalid,
  items,
  release,
  type Stream,
  TimedOut,
  withOptions,
} from 'grano';
import { startCluster } from './cluster.js';
import { fails, latch } from './scenario.js';

test('streams that a client makes', async (all) => {
  const soon = { timeout: 20_000 };
  await using site = await startCluster();
  await using me = await connect();
  const desk = me.open<{ join(chunks: Stream<Uint8Array>): Uint8Array }>(site.carol);

  await all.test('a node reads a file whole', async () => {
    const chunks = [1, 300_000, 70_000].map((size) => randomBytes(size));
    for (const file of [chunks, new Blob(chunks).stream()]) {
      assert(Buffer.concat(chunks).equals(await desk.join(me.stream(file))));
    }
  });

  await all.test('a failure never passes for the end', async () => {
    function* damaged() {
      yield Uint8Array.of(1);
      throw new Error('a bad sector');
    }
    const stream = me.stream(damaged());
    await fails(desk.join(stream), Failed, 'a bad sector');
    await fails(stream.next(1), Failed, 'a bad sector');
    await fails(desk.join(me.stream([new Date() as never])), Failed, 'cannot be sent');
  });

  await all.test('a call that was given up cannot read its source later', soon, async () => {
    let kept: Stream<number> | undefined;
    const slow = me.host({
      upload(chunks: Stream<number>) {
        kept = chunks;
        return new Promise<void>(() => {});
      },
    });
    await fails(withOptions(slow, { timeoutMs: 2000 }).upload(me.stream([1, 2])), TimedOut);
    assert(kept);
    await fails(kept.next(0), Failed, 'lost its reader');
  });

  await all.test('a second reader fails', async () => {
    const stream = me.stream([Uint8Array.of(1), Uint8Array.of(2)]);
    await Promise.all([stream.next(0), fails(stream.next(0), Invalid, 'another reader')]);
    await fails(desk.join(stream), Failed, 'another reader');
  });

  await all.test('so does one who has no count, and may have missed an answer', async () => {
    const stream = me.stream([1, 2]);
    await stream.next();
    await fails(stream.next(), Invalid, 'given up');
  });

  await all.test('what a source gives before it is read is kept', soon, async () => {
    const child = spawn('printf', ['a report']);
    const output = me.stream(child.stdout);
    await once(child, 'exit');
    await setTimeout(50);
    assert.equal(Buffer.from(await desk.join(output)).toString(), 'a report');

    const reading = createInterface(Readable.from(['one\ntwo\n']));
    const lines = me.stream(reading);
    await once(reading, 'close');
    assert.deepEqual(
      [await lines.next(), await lines.next(1), await lines.next(2)],
      [['one'], ['two'], null],
    );
  });

  await all.test("a child's output that Node has discarded never passes for an empty one", soon, async () => {
    async function* around(output: () => Readable) {
      yield Buffer.from('a title');
      yield* output();
    }
    const exited = async (text: string) => {
      const child = spawn('printf', [text]);
      await once(child, 'close');
      return child.stdout;
    };
    for (const wrap of [
      (output: Readable) => output,
      (output: Readable) => () => around(() => output),
      (output: Readable) => WebStream.from(output),
      (output: Readable) => () => around(() => output.pipe(new PassThrough())),
    ]) {
      await fails(desk.join(me.stream(wrap(await exited('a report')))), Failed, 'discarded');
      await desk.join(me.stream(wrap(await exited(''))));
    }
    assert.deepEqual(await (await exited('for no stream')).toArray(), []);
  });

  await all.test('nor does a `readline` that has dropped lines pass for a whole one', soon, async () => {
    const upload = async (early: string) => {
      const input = new PassThrough();
      const reading = createInterface({ input });
      input.write(early);
      await setTimeout(0);
      return desk.join(
        me.stream(async function* () {
          setImmediate(() => input.end('two\n'));
          for await (const line of reading) yield Buffer.from(line);
        }),
      );
    };
    await fails(upload('one\n'), Failed, 'dropped lines');
    assert.equal(Buffer.from(await upload('one, ')).toString(), 'one, two');
  });

  await all.test("a response's body is not left for Node to cancel", soon, async () => {
    const body = new Response('a report').body as ReadableStream<Uint8Array>;
    const stream = me.stream(body);
    // As `fetch` does once the response has been collected.
    if (!body.locked) await body.cancel();
    assert.equal(Buffer.from(await desk.join(stream)).toString(), 'a report');
  });

  await all.test('a stream that a method returns is closed when its reader leaves', soon, async () => {
    const [closed, cancel] = latch();
    const uncollected = me.stream(new ReadableStream({ cancel }));
    release(await me.host({ follow: () => uncollected }).follow());
    await closed;
    await fails(uncollected.next(), Invalid);
  });

  await all.test('so is its error', soon, async () => {
    const file = createReadStream('missing');
    const stream = me.stream(file);
    await new Promise<void>((resolve) => file.on('close', resolve));
    await fails(desk.join(stream), Failed, 'ENOENT');

    const parser = new PassThrough();
    const rows = me.stream(parser);
    parser.end().emit('error', new Error('a bad row'));
    await fails(desk.join(rows), Failed, 'a bad row');
  });

  await all.test('an item that cannot be sent is the final error', soon, async () => {
    for (const [item, words] of [
      [new Date(), 'Date'],
      [new Uint8Array(65 << 20), 'the limit is'],
    ] as const) {
      const [called, looped] = [me.stream([1, item, 3]), items(me.stream([1, item, 3]))];
      assert.deepEqual([await called.next(), (await looped.next()).value], [[1], 1]);
      for (const stream of [called, called, looped, looped]) await fails(stream.next(1), Failed, words);
    }
  });

  await all.test('a wait can be given up, and its item is kept', soon, async () => {
    const [job, add] = latch<string>();
    const [asked, ask] = latch();
    async function* jobs() {
      ask();
      yield await job;
    }
    const stream = me.stream(jobs);
    const first = stream.next(0);
    await asked;
    cancel(first);
    await fails(first, Cancelled);
    add('job');
    assert.deepEqual(await stream.next(0), ['job']);
  });

  await all.test('an async generator is given as a function, which opens its own source', soon, async () => {
    const input = new PassThrough();
    async function* lines() {
      yield* createInterface({ input });
    }
    assert.throws(() => me.stream(lines()), /async function\* \(signal\)/);
    const stream = me.stream(lines);
    input.write('one\n');
    await setTimeout(50);
    input.end('two\n');
    assert.deepEqual(
      [await stream.next(), await stream.next(1), await stream.next(2)],
      [['one'], ['two'], null],
    );
  });

  await all.test('its signal ends its wait, so it takes no job for a reader who has left', soon, async () => {
    const queue = new EventEmitter();
    const [[asked, ask], [left, leave]] = [latch(), latch()];
    const reading = items(
      me.stream(async function* (signal) {
        ask();
        yield await once(queue, 'job', { signal }).finally(leave);
      }),
    );
    const read = fails(reading.next(), Invalid, 'released');
    await asked;
    await Promise.all([left, reading.return(), read]);
    assert.equal(queue.listenerCount('job'), 0);
  });

  await all.test('an item that it takes all the same is logged', soon, async ({ mock }) => {
    const [[asked, ask], [logged, log]] = [latch(), latch<string>()];
    mock.method(console, 'error', log);
    const reading = items(
      me.stream(async function* (signal) {
        ask();
        await once(signal, 'abort');
        yield 'job';
      }),
    );
    const read = fails(reading.next(), Invalid, 'released');
    await asked;
    await Promise.all([reading.return(), read]);
    assert.match(await logged, /after its reader had left/);
  });

  await all.test('a source is closed while it waits', soon, async () => {
    const [[asked, pull], [closed, cancel]] = [latch<unknown>(), latch()];
    const reading = items(me.stream(new ReadableStream({ pull, cancel }, { highWaterMark: 0 })));
    const read = fails(reading.next(), Invalid, 'released');
    await asked;
    await Promise.all([reading.return(), read, closed]);
    await fails(reading.next(), Invalid, 'released');
  });

  await all.test('a source is closed unread, and never passes for an empty one', soon, async () => {
    const [cancelled, cancel] = latch();
    const [file, bell] = [createReadStream(process.execPath), new EventEmitter()];
    const sources: AsyncIterable<unknown>[] = [file, new ReadableStream({ cancel }), on(bell, 'ring')];
    for (const source of sources) release(me.stream(source));
    await Promise.all([once(file, 'close'), cancelled, once(bell, 'removeListener')]);
    for (const source of sources) {
      if (source instanceof ReadableStream) assert.throws(() => me.stream(source), /locked/);
      else await fails(me.stream(source).next(), Failed);
    }

    const other = await connect();
    const held = createReadStream(process.execPath);
    using _kept = other.stream(held);
    await Promise.all([once(held, 'close'), other.close()]);
  });

  await all.test('a generator that was not read serves for another try', soon, async () => {
    const chunks = (function* () {
      yield Uint8Array.of(1);
    })();
    release(me.stream(chunks));
    await desk.join(me.stream([]));
    assert.deepEqual(await desk.join(me.stream(chunks)), Uint8Array.of(1));
  });

  await all.test('a stream that is let go closes what makes its items', async () => {
    await new Promise<void>((cancel, reject) => {
      const endless = items(me.stream(new ReadableStream({ pull: (queue) => queue.enqueue(1), cancel })));
      endless.next().then(() => endless.return(), reject);
    });
  });
});
