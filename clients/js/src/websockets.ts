// Datagrams in a browser, one in each message. A socket opens when there is something to send.
import type { Network, Receive } from './engine.js';
import type { Place } from './seam.js';

/** Datagrams beyond these are dropped, as by a router. The second is for a socket that has yet to open. */
const MAX_QUEUED_BYTES = 1 << 20;
const MAX_EARLY = 4;
/** A link is never so quiet. The socket is unused, or is dead though the browser has not noticed. */
const SILENT_MS = 8000;

interface Path {
  socket: WebSocket;
  early: Uint8Array<ArrayBuffer>[];
  heardAt: number;
}

export class WebSockets implements Network {
  readonly #paths = new Map<string, Path>();
  readonly #tidying = setInterval(() => this.#closeSilentSince(performance.now() - SILENT_MS), 1000);

  constructor(readonly receive: Receive) {}

  /** The port is that of no address, since the URL says it all. */
  async resolve(hint: string): Promise<Place[]> {
    const url = new URL(/^wss?:\/\//.test(hint) ? hint : `ws://${hint}`);
    const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
    if (url.protocol === 'ws:' && globalThis.origin?.startsWith('https:') && !isLoopback) {
      throw new Error('a page that is served over HTTPS needs the node to advertise a wss:// URL');
    }
    return [[url.href, 0]];
  }

  send(to: Place, datagram: Uint8Array<ArrayBuffer>): void {
    const known = this.#paths.get(to[0]);
    const path = known && known.socket.readyState <= WebSocket.OPEN ? known : this.#open(to);
    if (path?.socket.readyState === WebSocket.CONNECTING)
      path.early = [...path.early, datagram].slice(-MAX_EARLY);
    else if (path?.socket.readyState === WebSocket.OPEN && path.socket.bufferedAmount < MAX_QUEUED_BYTES)
      path.socket.send(datagram);
  }

  #open(to: Place): Path | undefined {
    let socket: WebSocket;
    try {
      socket = new WebSocket(to[0]);
    } catch {
      // The browser forbids it, which to the core is a node that does not answer.
      return undefined;
    }
    const path: Path = { socket, early: [], heardAt: performance.now() };
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => {
      for (const datagram of path.early.splice(0)) socket.send(datagram);
    };
    socket.onmessage = ({ data }) => {
      path.heardAt = performance.now();
      if (data instanceof ArrayBuffer) this.receive(to, new Uint8Array(data));
    };
    this.#paths.set(to[0], path);
    return path;
  }

  #closeSilentSince(time: number): void {
    for (const [url, { socket, heardAt }] of this.#paths) {
      if (heardAt < time) {
        socket.close();
        this.#paths.delete(url);
      }
    }
  }

  close(): void {
    clearInterval(this.#tidying);
    this.#closeSilentSince(Number.POSITIVE_INFINITY);
  }
}
