// Starts desks, each in a process of its own, and connects to them. See docs/ocapn.md.

import '@endo/init';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { makeClient, swissnumFromBytes } from '@endo/ocapn';
import { makeWebSocketNetLayer } from '@endo/ocapn/netlayer/ws';

const quiet = { log() {}, info() {}, error: console.error };

// When a withdrawal overtakes its deposit, Endo never removes the waiter, and so keeps the gift for ever.
class GiftTable extends Map {
  get(key) {
    const value = super.get(key);
    if (key.startsWith('pending:')) this.delete(key);
    return value;
  }
}

const children = [];
process.on('exit', () => children.forEach(child => child.kill()));

export async function startClient() {
  const client = makeClient({ logger: quiet, giftTable: new GiftTable() });
  const { location } = await client.registerNetlayer((handlers, logger) =>
    makeWebSocketNetLayer({ handlers, logger }),
  );
  return { client, location };
}

export function open(client, link) {
  const { host, pathname, searchParams } = new URL(link);
  const [designator, transport] = host.split('.');
  const location = harden({ type: 'ocapn-peer', designator, transport, hints: Object.fromEntries(searchParams) });
  const swiss = swissnumFromBytes(new TextEncoder().encode(decodeURIComponent(pathname.slice('/s/'.length))));
  return client.enlivenSturdyRef(client.makeSturdyRef(location, swiss));
}

/** `kind` is 'endo' or 'grano'. The path of the ocapn_desk example is this program's first argument. */
export async function spawnDesk(kind) {
  const endo = [process.execPath, '--expose-gc', fileURLToPath(new URL('desk.mjs', import.meta.url))];
  const [program, ...args] = kind === 'endo' ? endo : [process.argv[2]];
  const child = spawn(program, args, { stdio: ['ignore', 'pipe', 'inherit'] });
  children.push(child);
  const [link] = await once(createInterface({ input: child.stdout }), 'line');
  return link;
}

export async function startDesk(client, kind) {
  return open(client, await spawnDesk(kind));
}
