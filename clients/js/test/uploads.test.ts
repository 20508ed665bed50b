import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { connect, Failed, items, type Stream } from 'grano';
import { startCluster } from './cluster.js';
import { fails } from './scenario.js';

test('streams that a client makes', async (all) => {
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
    await fails(stream.next(), Failed, 'a bad sector');
    await fails(desk.join(me.stream([new Date() as never])), Failed, 'cannot be sent');
  });

  await all.test('a second reader fails', async () => {
    const stream = me.stream([Uint8Array.of(1), Uint8Array.of(2)]);
    await Promise.all([stream.next(0), fails(stream.next(0), Failed, 'another reader')]);
    await fails(desk.join(stream), Failed, 'another reader');
  });

  await all.test('a stream that is let go closes what makes its items', async () => {
    await new Promise<void>((cancel, reject) => {
      const endless = items(me.stream(new ReadableStream({ pull: (queue) => queue.enqueue(1), cancel })));
      endless.next().then(() => endless.return(), reject);
    });
  });
});
