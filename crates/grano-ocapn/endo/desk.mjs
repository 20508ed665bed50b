// The Endo counterpart of examples/ocapn_desk.rs. Prints its sturdy reference.

import { startClient } from './parties.mjs';
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { E } from '@endo/eventual-send';
import { Far } from '@endo/marshal';
import { swissnumFromBytes as toByteArray, swissnumToBytes as fromByteArray } from '@endo/ocapn';

let documents = 0n;
const census = new FinalizationRegistry(() => (documents -= 1n));

function makeDoc(lines) {
  const doc = Far('Doc', {
    append: line => void lines.push(line),
    read: () => harden([...lines]),
    fork: () => makeDoc([...lines]),
  });
  documents += 1n;
  census.register(doc);
  return doc;
}

const desk = Far('Desk', {
  create: () => makeDoc([]),
  order: host => E(host).create(),
  async review(doc) {
    await E(doc).append('Approved.');
    return E(doc).read();
  },
  async share(carol, bob) {
    const doc = await E(carol).create();
    await E(doc).append('Draft.');
    return E(bob).review(doc);
  },
  // Endo releases a reference only once the JavaScript collector has found it.
  documents() {
    gc();
    return documents;
  },
  echo: data => data,
  async time_echo(other, callers, millis) {
    const start = performance.now();
    let calls = 0;
    const caller = async (_, id) => {
      while (performance.now() - start < millis) {
        const text = `${id}`.padStart(32) + `${calls}`.padStart(32);
        const echo = await E(other).echo(toByteArray(new TextEncoder().encode(text)));
        assert.equal(new TextDecoder().decode(fromByteArray(echo)), text);
        calls += 1;
      }
    };
    await Promise.all(Array.from({ length: Number(callers) }, caller));
    return (1000 * calls) / (performance.now() - start);
  },
});

const { client, location } = await startClient();
const swiss = randomUUID();
client.registerSturdyRef(swiss, desk);
console.log(`ocapn://${location.designator}.websocket/s/${swiss}?${new URLSearchParams(location.hints)}`);
