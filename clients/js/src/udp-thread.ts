// Holds a client's sockets, one for each family of addresses. Unlike a socket, its port can be read at any moment.
import { createSocket, type Socket, type SocketType } from 'node:dgram';
import { lookup } from 'node:dns/promises';
import { type MessagePort, workerData } from 'node:worker_threads';
import type { Found } from './seam.js';

export type Datagram = [host: string, port: number, bytes: Uint8Array];
export type Lookup = { id: number; hint: string };
export type LookedUp = { id: number; found: Found };

export interface Shared {
  /** It carries datagrams and lookups both ways. The thread ends once it is closed. */
  port: MessagePort;
  /** How many messages wait there for the client, and how many bytes. */
  unread: Int32Array;
}

/** The system gives as much of this as its limits allow, and as much may wait at the port. */
const BUFFER_BYTES = 2 << 20;
const MAX_UNREAD = 4096;

const { port: client, unread } = workerData as Shared;
const sockets = new Map<SocketType, Socket>();

function open(type: SocketType): Socket {
  const socket = createSocket({ type, recvBufferSize: BUFFER_BYTES });
  socket.on('message', (bytes, { address, port }) => {
    if (Atomics.load(unread, 0) >= MAX_UNREAD || Atomics.load(unread, 1) >= BUFFER_BYTES) return;
    Atomics.add(unread, 0, 1);
    Atomics.add(unread, 1, bytes.length);
    client.postMessage([address, port, bytes] satisfies Datagram);
  });
  // The core finds that out as it does any loss.
  socket.on('error', () => {});
  sockets.set(type, socket);
  return socket;
}

async function find(hint: string): Promise<Found> {
  if (hint.includes('://')) return { Ok: [] };
  try {
    const { hostname, port } = new URL(`udp://${hint}`);
    const found = await lookup(hostname.replace(/^\[|\]$/g, ''), { all: true });
    return { Ok: found.map(({ address }) => [address, Number(port)]) };
  } catch (error) {
    return { Err: (error as Error).message };
  }
}

async function answer({ id, hint }: Lookup): Promise<void> {
  const found = await find(hint);
  Atomics.add(unread, 0, 1);
  client.postMessage({ id, found } satisfies LookedUp);
}

client.on('message', (message: Datagram | Lookup) => {
  if (!Array.isArray(message)) return void answer(message);
  const [host, port, bytes] = message;
  const type = host.includes(':') ? 'udp6' : 'udp4';
  (sockets.get(type) ?? open(type)).send(bytes, port, host);
});

client.on('close', () => {
  // The last datagrams have yet to leave.
  for (const socket of sockets.values()) setImmediate(() => socket.close());
});
