// A stream owns its source from the first item, or it fails.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { EventEmitter, on, once } from 'node:events';
import { createServer, get } from 'node:http';
import type { AddressInfo } from 'node:net';
import { createInterface } from 'node:readline';
import { PassThrough, Readable } from 'node:stream';
import { buffer } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import {
  Cancelled,
  cancel,
  connect,
  Failed,
  GranoError,
  type Items,
  items,
  release,
  revocable,
  type Stream,
} from 'grano';
import { startCluster } from './cluster.js';
import { fails, latch } from './scenario.js';

const LINES = ['one\n', 'two\n', 'three\n'].map((line) => Buffer.from(line));

function* lines(): Generator<Buffer> {
  yield* LINES;
}

test('sources', { timeout: 200_000 }, async (all) => {
  const soon = { timeout: 20_000 };
  await using site = await startCluster();
  await using me = await connect();
  const desk = me.open(site.carol);

  await all.test('one that a stream has read fails another', soon, async () => {
    const makers: (() => Items<unknown>)[] = [
      lines,
      () => LINES.values(),
      () => Readable.from(LINES),
      () => createInterface(Readable.from(LINES)),
    ];
    for (const make of makers)
      for (const reads of [1, 4]) {
        const source = make();
        const first = me.stream(source);
        for (let read = 0; read < reads; read++) await first.next(read);
        await fails(me.stream(source).next(), Failed, 'open it anew');
        assert.equal((await first.next(Math.min(reads, 3)))?.length, reads === 1 ? 1 : undefined);
      }
  });

  await all.test('so does one that anybody else has read', soon, async () => {
    const web = new Blob(LINES).stream();
    const reader = web.getReader();
    await reader.read();
    reader.releaseLock();
    await fails(me.stream(web).next(), Failed, 'open it anew');

    const child = execFile('seq', ['1000'], { encoding: 'buffer' });
    await once(child, 'close');
    const output = child.stdout as Readable;
    async function* around() {
      yield* output;
    }
    for (const source of [around, output]) await fails(desk.join(me.stream(source)), Failed, 'open it anew');
  });

  await all.test('and one that has flowed to another listener in its own generator', soon, async () => {
    for (const isLate of [false, true]) {
      const counted = me.stream(async function* () {
        const source = Readable.from(LINES).on('data', () => {});
        if (isLate) await once(source, 'end');
        yield* source;
      });
      if (isLate) await fails(desk.join(counted), Failed, 'open it anew');
      else assert.equal(String(Buffer.from((await desk.join(counted)) as Uint8Array)), LINES.join(''));
    }
  });

  await all.test('a connection that serves several requests is none', soon, async () => {
    const server = createServer((_, response) => response.end('a')).listen(0, '127.0.0.1');
    await once(server, 'listening');
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    async function* page() {
      yield* (await once(get(url), 'response'))[0];
    }
    try {
      for (let count = 0; count < 3; count++) assert.deepEqual([...(await desk.join(me.stream(page)))], [97]);
    } finally {
      server.close().closeAllConnections();
    }
  });

  await all.test('a stream that was never read does not close what another reads', soon, async () => {
    const bell = new EventEmitter();
    const rings = on(bell, 'ring');
    const [unread, read] = [me.stream(rings), me.stream(rings)];
    bell.emit('ring', 1);
    await read.next();
    release(unread);
    await desk.echo(0);
    bell.emit('ring', 2);
    assert.deepEqual(await read.next(1), [[2]]);
  });

  await all.test('a repeated upload is whole, or fails', soon, async () => {
    using kept = me.keepOpen(site.carol);
    const upload = async (reads: number, open: () => Items<Uint8Array>) => {
      let isFirst = true;
      const store = async (stream: Stream<Uint8Array>) => {
        if (!isFirst) return buffer(items(stream));
        isFirst = false;
        for (let read = 0; read < reads; read++) await stream.next(read);
        throw new Error('a fault');
      };
      await desk.put('share', me.host({ store }));
      const share = await desk.take('share');
      return kept.retry<Uint8Array>(async (desk) => {
        await desk.put('share', share);
        return (await desk.take('share')).store(me.stream(open()));
      });
    };
    for (const reads of [1, 4]) {
      assert(Buffer.concat(LINES).equals(await upload(reads, lines)));
      const left = [...LINES];
      function* hidden() {
        while (left.length > 0) yield left.shift() as Buffer;
      }
      await fails(upload(reads, hidden), Failed, 'does not begin as');
    }
  });

  const readers: Record<string, (stream: Stream<unknown>, asked: Promise<void>) => Promise<void>> = {
    async 'is revoked'(stream, asked) {
      const [shared, revoker] = revocable(stream);
      shared.next().catch(() => {});
      await asked;
      await revoker.revoke();
    },
    async 'lets go'(stream) {
      const reader = await desk.reader(stream);
      await reader.give_up();
      await reader.close();
    },
    async 'fails the call'(stream, asked) {
      const read = async (stream: Stream<unknown>) => {
        stream.next().catch(() => {});
        await asked;
        throw new Error('a fault');
      };
      await fails(me.host({ read }).read(stream), Failed, 'a fault');
    },
    async 'gives up a wait, and is killed'(stream) {
      await using site = await startCluster();
      const reader = await me.open(site.carol).reader(stream);
      await reader.give_up();
      await site.cause('kill');
      await fails(reader.read(), GranoError as never);
    },
  };
  for (const [how, leave] of Object.entries(readers))
    await all.test(`one stops once its reader ${how}`, { timeout: 60_000 }, async () => {
      const [[asked, pull], [closed, cancel]] = [latch(), latch()];
      using stream = me.stream(new ReadableStream({ pull: () => pull(), cancel }, { highWaterMark: 0 }));
      await leave(stream, asked);
      // A broken session keeps what it held for 30 s.
      await Promise.race([
        closed,
        setTimeout(15_000, null, { ref: false }).then(() => assert.fail('it waits')),
      ]);
    });

  await all.test('an item that was taken and never given is logged', soon, async ({ mock }) => {
    const [jobs, [logged, log]] = [new PassThrough({ objectMode: true }), latch<string>()];
    mock.method(console, 'error', log);
    const stream = me.stream(jobs);
    const first = stream.next();
    await desk.echo(0);
    cancel(first);
    await fails(first, Cancelled);
    jobs.write('job');
    await desk.echo(0);
    release(stream);
    assert.match(await logged, /that item is lost/);
  });
});
