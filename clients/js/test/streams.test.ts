import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cancelled, connect, Failed, Invalid, items, Revoked, type Stream } from 'grano';
import { grano, startCluster } from './cluster.js';
import { fails } from './scenario.js';

interface Document {
  append(line: string): number;
  follow(after: number | string): Stream<[string, string]>;
}

test('streams', async (all) => {
  await using site = await startCluster();
  await using me = await connect();
  const plan = me.open<Document>(site.plan);

  await all.test('a loop gets every item, and releases the stream', async () => {
    const stream = await me.open<{ count(to: number): Stream<number> }>(site.carol).count(40_000);
    let count = 0;
    for await (const item of items(stream)) assert.equal(item satisfies number, count++);
    assert.equal(count, 40_000);
    await fails(stream.next(), Invalid, 'released');
  });

  await all.test('a second reader fails', async () => {
    const stream = await me.open<{ count(to: number): Stream<number> }>(site.carol).count(40_000);
    await stream.next();
    await fails(items(stream).next(), Invalid, 'another reader');
  });

  await all.test('a signal ends a wait', async () => {
    await fails(items(plan.follow(0), { signal: AbortSignal.timeout(300) }).next(), Cancelled);
  });

  await all.test('lines are pushed to a reader who does not ask', async () => {
    await using site = await startCluster();
    await using me = await connect();
    const plan = me.open<Document>(site.plan);
    const lines = items(plan.follow(0));
    const first = lines.next();
    const pause = () => new Promise((wake) => setTimeout(wake, 300));
    await pause();
    for (const line of ['a', 'b', 'c']) await plan.append(line);
    await pause();
    process.kill(site.carolsPid, 'SIGKILL');
    const heard = [await first, await lines.next(), await lines.next()];
    assert.equal(heard.map(({ value }) => value?.[1]).join(''), 'abc');
  });

  await all.test('a resuming reader never takes a failure for the end', async () => {
    using kept = me.keepOpen<Document>(site.plan);
    const lines = kept.resuming('7-00000000', (doc, after) => doc.follow(after));
    await fails(lines.next(), Invalid);
    await fails(lines.next(), Invalid);
  });

  await all.test('a resuming reader can be closed while she waits', { timeout: 10_000 }, async () => {
    using kept = me.keepOpen<Document>(site.plan);
    const lines = kept.resuming(0, (doc, after) => doc.follow(after));
    const first = fails(lines.next(), Invalid, 'released');
    await new Promise((wake) => setTimeout(wake, 300));
    await lines.return();
    await first;
  });

  await all.test('a retry outlasts a home that waits for its keepers', async () => {
    using kept = me.keepOpen<Document>(site.plan);
    let attempts = 0;
    const home = me.host({
      save() {
        if (++attempts < 4) throw new Failed('the ledger changed while it was being read');
        return attempts;
      },
    });
    assert.equal(await kept.retry(() => home.save()), 4);
  });

  await all.test('a reader hears lines until she is revoked', async () => {
    const lines = items(plan.follow(0));
    const first = lines.next();
    await plan.append('one');
    assert.match(String((await first).value), /^1-[0-9a-f]{8},one$/);
    const second = fails(lines.next(), Revoked);
    await plan.follow(0);
    grano('-c', site.carolsFolder, 'ticket', 'revoke', 'carol', site.plan);
    await second;
  });
});
