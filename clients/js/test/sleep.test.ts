import assert from 'node:assert/strict';
import { test } from 'node:test';
import { broken, connect, NotDelivered } from 'grano';
import { grano, startCluster } from './cluster.js';
import { type Desk, fails } from './scenario.js';

test('a client that has slept delivers nothing late, though its steady clock stood still', async () => {
  await using site = await startCluster();
  await using me = await connect();
  let rings = 0;
  const desk = await me.open<Desk>(site.alice);
  await desk.put('bell', me.host({ ring: () => ++rings }));

  const steady = performance.now.bind(performance);
  const asleep = steady();
  // The call waits in the client's socket until its sender has given up.
  assert.match(grano('call', site.alice, 'ask_drawer', 'bell', 'ring'), /OutcomeUnknown/);
  const slept = steady() - asleep;
  performance.now = () => steady() - slept;

  await broken(desk);
  await fails(desk.echo(1), NotDelivered);
  assert.equal(await me.keepOpen<Desk>(site.alice).get().echo(2), 2);
  assert.equal(rings, 0);
});
