// Datagrams in Node, on one socket for each family of addresses.
import { createSocket, type Socket, type SocketType } from 'node:dgram';
import { lookup } from 'node:dns/promises';
import type { Network, Receive } from './engine.js';
import type { Place } from './seam.js';

/** The system gives as much of this as its limits allow. */
const BUFFER_BYTES = 2 << 20;

export class Udp implements Network {
  readonly #sockets = new Map<SocketType, Socket>();

  constructor(readonly receive: Receive) {}

  async resolve(hint: string): Promise<Place[]> {
    if (hint.includes('://')) return [];
    const { hostname, port } = new URL(`udp://${hint}`);
    const found = await lookup(hostname.replace(/^\[|\]$/g, ''), { all: true });
    return found.map(({ address }) => [address, Number(port)]);
  }

  send([host, port]: Place, datagram: Uint8Array): void {
    const type = host.includes(':') ? 'udp6' : 'udp4';
    (this.#sockets.get(type) ?? this.#open(type)).send(datagram, port, host);
  }

  #open(type: SocketType): Socket {
    const socket = createSocket({ type, recvBufferSize: BUFFER_BYTES });
    socket.on('message', (datagram, { address, port }) => this.receive([address, port], datagram));
    // The core finds that out as it does any loss.
    socket.on('error', () => {});
    this.#sockets.set(type, socket);
    return socket;
  }

  afterPass(work: () => void): void {
    setImmediate(work);
  }

  close(): void {
    // The last datagrams have yet to leave.
    for (const socket of this.#sockets.values()) setImmediate(() => socket.close());
  }
}
