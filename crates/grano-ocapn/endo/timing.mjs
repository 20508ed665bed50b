// Times 64-byte echo calls between two processes, in every mix of grano and Endo.

import { startClient, startDesk } from './parties.mjs';
import { E } from '@endo/eventual-send';

const kinds = ['grano', 'endo'];
const { client } = await startClient();
const rates = new Map();

for (let pass = 0; pass < 3; pass += 1) {
  for (const [from, to] of kinds.flatMap(a => kinds.map(b => [a, b]))) {
    const [caller, host] = await Promise.all([startDesk(client, from), startDesk(client, to)]);
    await E(caller).time_echo(host, 8n, 2000n);
    for (const callers of [1n, 64n]) {
      const name = `${from} calls ${to}, ${callers} in flight`;
      rates.set(name, [...(rates.get(name) ?? []), Math.round(await E(caller).time_echo(host, callers, 2000n))]);
    }
  }
}
for (const [name, runs] of rates) console.log(`${name}: ${runs.sort((a, b) => a - b).join(' / ')} calls/s`);
process.exit();
