// Every lost message and failed call reaches the program or its log.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import {
  type Any,
  broken,
  type Client,
  call,
  cancel,
  connect,
  expiresIn,
  Failed,
  flush,
  GranoError,
  Invalid,
  narrow,
  oneway,
  type Ref,
  revocable,
} from 'grano';
import { startCluster } from './cluster.js';
import { fails } from './scenario.js';

const hostLog = (me: Client) =>
  me.host({
    append(_line: number) {},
    fail() {
      throw new Error('a bad sector');
    },
  }) as unknown as Ref<Any>;

const count = ({ lost }: GranoError) => lost.notStarted + lost.unconfirmed;

test('a close logs the losses of a reference that is still held', async ({ mock }) => {
  for (const isTold of [true, false]) {
    const warn = mock.method(console, 'warn', () => {});
    const me = await connect();
    const [shared, revoker] = revocable(hostLog(me));
    for (const line of [1, 2, 3]) oneway(shared).append(line);
    await revoker.revoke();
    await (isTold ? broken(shared) : hostLog(me).append(0));
    await me.close();
    assert.equal(
      warn.mock.calls.some((it) => /3 one-way messages/.test(`${it.arguments}`)),
      !isTold,
    );
    assert(shared);
  }
});

test('a reply that has failed counts its messages, and can be narrowed', async () => {
  await using me = await connect();
  const [reply, unused] = [hostLog(me).fail(), hostLog(me).fail()];
  for (let line = 0; line < 5; line++) oneway<Any>(reply).append(line);
  for (const it of [reply, unused]) await fails(it, Failed);
  assert.deepEqual([await flush(reply).catch(count), count(await broken(reply))], [5, 5]);
  for (const limited of [narrow<Any>(unused, 'viewer'), expiresIn<Any>(unused, 60_000)])
    await assert.rejects(limited.append(1), /a bad sector/);
});

test('a failed call that nobody awaits is logged', { timeout: 60_000 }, async ({ mock }) => {
  const lines: string[] = [];
  mock.method(console, 'error', (...words: string[]) => lines.push(words.join(' ')));
  const me = await connect();
  const log = hostLog(me);
  log.fail();
  while (lines.length === 0) await setTimeout(50).then(() => gc?.());
  assert.match(lines.splice(0).join(), /nobody awaited.*"fail".*a bad sector/);

  const [held, late, piped] = [log.append(1, 2), log.fail(), call(log.fail(), 'append', 1)];
  cancel(log.fail());
  await log.append(1);
  for (const reply of [late, piped]) await assert.rejects(reply, GranoError);
  await me.close();
  assert.match(lines.join(), /^grano: a call that nobody awaited has failed: "append"[^,]*, not 2"$/);
  assert(held);
});

test('nothing runs after its kept ticket was closed', async () => {
  await using site = await startCluster();
  await using me = await connect();
  const kept = me.keepOpen(site.plan);
  const replies = [kept.retry((doc) => doc.append('late')), kept.get().append('late')];
  kept.close();
  await Promise.all(replies.map((reply) => fails(reply, Invalid, 'no longer kept')));
  assert.equal(await me.open(site.plan).read(), '');
});
