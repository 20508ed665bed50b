import assert from 'node:assert/strict';
import { test } from 'node:test';
import { broken, connect, expiresIn, Invalid, items, narrow, Revoked } from 'grano';
import { grano, startCluster } from './cluster.js';

interface Document {
  read(): string;
  append(line: string): number;
}

test('a ticket and a holder can both narrow', async () => {
  await using site = await startCluster();
  const run = (noun: string, verb: string, ...options: string[]) =>
    grano('-c', site.carolsFolder, noun, verb, 'carol', 'document', 'r', ...options).trim();
  run('object', 'create');
  const [whole, viewers] = [run('ticket', 'mint'), run('ticket', 'mint', '--role', 'viewer')];
  await using me = await connect();
  const doc = me.open<Document>(whole);
  await doc.append('hello');
  for (const viewer of [me.open<Document>(viewers), narrow(doc, 'viewer')]) {
    assert.match(await viewer.read(), /hello/);
    await assert.rejects(async () => viewer.append('mine'), /does not allow/);
  }
  using brief = expiresIn(doc, 200);
  assert((await broken(brief)) instanceof Revoked);
  await doc.append('still');
});

test('a hosted object has the roles that it is given', async () => {
  await using me = await connect();
  const note = { lines: () => me.stream(['one']), erase: () => null };
  const viewer = narrow(me.host(note, { roles: { viewer: ['lines'] } }), 'viewer');
  for await (const line of items(viewer.lines())) assert.equal(line, 'one');
  await assert.rejects(async () => viewer.erase(), /does not allow/);
  assert.throws(() => narrow(viewer, 'two words'), Invalid);
});
