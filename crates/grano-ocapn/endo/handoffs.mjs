// Hands documents between three processes, in every mix of grano and Endo, and checks that all are freed.

import { startClient, startDesk } from './parties.mjs';
import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { E } from '@endo/eventual-send';
import { Far } from '@endo/marshal';

const HANDOFFS = 100;
const kinds = ['grano', 'endo'];
const { client } = await startClient();

for (const mix of kinds.flatMap(a => kinds.flatMap(b => kinds.map(c => [a, b, c])))) {
  if (!mix.includes('grano')) continue;
  const desks = await Promise.all(mix.map(kind => startDesk(client, kind)));
  const [gifter, receiver, exporter] = desks;
  const shares = Array.from({ length: HANDOFFS }, () => E(gifter).share(exporter, receiver));
  for (const lines of await Promise.all(shares)) assert.deepEqual(lines, ['Draft.', 'Approved.']);

  // This script, the gifter and the receiver: a relayed call would leave the receiver out.
  if (mix[2] === 'grano') assert.equal((await E(exporter).stats()).sessions, 3n);
  if (mix[1] === 'grano') assert.equal((await E(receiver).stats()).sessions, 3n);

  const start = performance.now();
  while ((await Promise.all(desks.map(desk => E(desk).documents()))).some(count => count > 0n)) {
    assert(performance.now() - start < 60_000, 'the documents were not freed');
    await sleep(50);
  }
  const millis = Math.round(performance.now() - start);
  console.log(`gifter ${mix[0]}, receiver ${mix[1]}, exporter ${mix[2]}: ${HANDOFFS} hand-offs, freed in ${millis} ms`);
}

// The exporter has called grano before, so grano must dial it again under its alias.
const [gifter, receiver] = await Promise.all([startDesk(client, 'endo'), startDesk(client, 'grano')]);
const exporter = Far('Desk', { create: () => Far('Doc', { append() {}, read: () => harden(['Mine.']) }) });
assert.deepEqual(await E(gifter).share(exporter, receiver), ['Mine.']);
console.log('an exporter that was already connected: passed');
process.exit();
