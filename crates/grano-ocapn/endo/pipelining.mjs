// Has grano call results that have yet to come. Counts round trips, then checks order wherever they lead.

import { spawnDesk, startClient, startDesk } from './parties.mjs';
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { E } from '@endo/eventual-send';

const ROUND_TRIP = 400;
const CHAIN = 10n;
const LINES = 200n;
const STREAMS = 25;

/** The same link, through a relay on loopback that delays everything. */
async function slow(link) {
  const address = new URL(link);
  const { port } = new URL(address.searchParams.get('url'));
  const relay = createServer(near => {
    const far = connect(port, '127.0.0.1');
    for (const [from, to] of [[near, far], [far, near]]) {
      from.on('data', bytes => setTimeout(() => to.write(bytes), ROUND_TRIP / 2)).on('error', () => {});
    }
  });
  await once(relay.listen(0, '127.0.0.1'), 'listening');
  address.searchParams.set('url', `ws://127.0.0.1:${relay.address().port}`);
  return address.href;
}

const { client } = await startClient();
const kinds = ['grano', 'endo'];
for (const kind of kinds) {
  const [caller, link] = await Promise.all([startDesk(client, 'grano'), spawnDesk(kind).then(slow)]);
  await E(caller).chain(link, 0n); // Connects.
  const start = performance.now();
  assert.deepEqual(await E(caller).chain(link, CHAIN), ['End.']);
  const trips = Math.round((performance.now() - start) / ROUND_TRIP);
  console.log(`a chain of ${CHAIN + 4n} calls to ${kind}: ${trips} round trip(s)`);
  assert.equal(trips, 1);
}

const expected = Array.from({ length: Number(LINES) }, (_, line) => `${line}`);
for (const kind of kinds) {
  const [caller, middle] = await Promise.all([startDesk(client, 'grano'), startDesk(client, kind)]);
  const hosts = { 'the peer itself': middle, 'the caller': caller };
  for (const third of kinds) hosts[`a third party, ${third}`] = await startDesk(client, third);
  for (const [name, host] of Object.entries(hosts)) {
    for (let stream = 0; stream < STREAMS; stream += 1) {
      assert.deepEqual(await E(caller).stream(middle, host, LINES), expected);
    }
    console.log(`through ${kind}, to ${name}: ${STREAMS} streams in order`);
  }
}
process.exit();
