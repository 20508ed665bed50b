// Asks grano for values with awkward names in them. Each must arrive unchanged, or fail only its own call.

import { startClient, startDesk } from './parties.mjs';
import { setTimeout as sleep } from 'node:timers/promises';
import { E } from '@endo/eventual-send';

const names = [
  ...Object.getOwnPropertyNames(Object.prototype),
  ...['', 'then', 'length', 'toJSON', '10', '\0', '\uffff', '\u{1f600}', '\ufeff', '\ufeffa', 'a\ufeff'],
  ...['@a', '@@', '@@a', '@@iterator', '@@@@a', '\ufeff@@a'],
];
const isIntact = {
  key: (value, name) => Object.hasOwn(value, name) && value[name] === 1n,
  symbol: (value, name) => Symbol.keyFor(value) === name,
  tag: (value, name) => value[Symbol.toStringTag] === name,
  string: (value, name) => value === name,
};

const { client } = await startClient();
const newShaper = async () => E(await startDesk(client, 'grano')).shaper();
let shaper = await newShaper();
const counts = {};
for (const shape of Object.keys(isIntact)) {
  for (const name of names) {
    const call = E(shaper)(shape, encodeURIComponent(name)).then(
      value => (isIntact[shape](value, name) ? 'intact' : 'CHANGED'),
      error => (error.message.includes('cannot go over OCapN') ? 'refused' : 'BROKEN'),
    );
    const outcome = await Promise.race([call, sleep(2000, 'HUNG')]);
    counts[outcome] = (counts[outcome] ?? 0) + 1;
    if (outcome !== 'intact') console.log(`${shape} ${encodeURIComponent(name)}: ${outcome}`);
    if (outcome !== 'intact' && outcome !== 'refused') {
      process.exitCode = 1;
      shaper = await newShaper();
    }
  }
}
console.log(counts);
process.exit();
