// Datagrams in a browser, one in each message. A socket opens when there is something to send.
import type { Network, Receive } from './engine.js';
import { giveUp, isOpening, isOverdue, joinLine, longestHandshakeMs, makeWay } from './handshakes.js';
import type { Found, Place } from './seam.js';

/** Datagrams beyond these are dropped, as by a router. The second is for a socket that has yet to open. */
const MAX_QUEUED_BYTES = 1 << 20;
const MAX_EARLY = 4;
/**
 * A link has a heartbeat every 2.5 s. After an outage, TCP may put off its next try until the lease is over, so a
 * socket that is quieter than this gets a successor, which is dialled afresh for the same reason.
 */
const STALLED_MS = 3000;
const REDIAL_MS = 1500;
/** The socket is unused, or is dead though the browser has not noticed. Until then it may only be slow. */
const SILENT_MS = 8000;
const LEASE_MS = 10_000;
/** A pass of the event loop reads only some datagrams. So a slow one is followed by more while they come. */
const SLOW_PASS_MS = 10;
const READING_MS = 50;

/** How many datagrams have come, for all clients. */
let arrivals = 0;

interface Path {
  socket: WebSocket;
  early: Uint8Array<ArrayBuffer>[];
  openedAt: number;
  heardAt: number;
  /** Until then it counts as stalled whatever it brings, since only its output may be stuck. */
  doubtedUntil: number;
}

export class WebSockets implements Network {
  /** Each URL's sockets, oldest first. */
  readonly #paths = new Map<string, Path[]>();
  /** When each URL last brought a datagram, for a lease. */
  readonly #heardAt = new Map<string, number>();
  readonly #afterPass: (() => void)[] = [];
  readonly #passes = new MessageChannel();
  readonly #tidying = setInterval(() => this.#closeSilent(), 1000);

  constructor(readonly receive: Receive) {}

  resolve(hint: string, answer: (found: Found) => void): void {
    this.#placesOf(hint).then(
      (Ok) => answer({ Ok }),
      (error: Error) => answer({ Err: error.message }),
    );
  }

  /** The port is that of no address, since the URL says it all. */
  async #placesOf(hint: string): Promise<Place[]> {
    const url = new URL(/^wss?:\/\//.test(hint) ? hint : `ws://${hint}`);
    const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
    if (url.protocol === 'ws:' && globalThis.origin?.startsWith('https:') && !isLoopback) {
      throw new Error('a page that is served over HTTPS needs the node to advertise a wss:// URL');
    }
    return [[url.href, 0]];
  }

  send(to: Place, datagram: Uint8Array<ArrayBuffer>): void {
    const paths = this.#paths.get(to[0]) ?? [];
    const open = paths.findLast(({ socket }) => socket.readyState === WebSocket.OPEN);
    let opening = paths.find(({ socket }) => socket.readyState === WebSocket.CONNECTING);
    if (open) {
      if (open.socket.bufferedAmount < MAX_QUEUED_BYTES) open.socket.send(datagram);
      const now = performance.now();
      const works = (path: Path) =>
        path.socket.readyState === WebSocket.OPEN &&
        now - path.heardAt < STALLED_MS &&
        now > path.doubtedUntil;
      if (paths.some(works)) return;
      if (opening && now - opening.heardAt > Math.max(REDIAL_MS, longestHandshakeMs())) {
        opening.socket.close();
        opening = undefined;
      }
    }
    // A hidden tab tidies only once a minute.
    if (opening && isOverdue(opening.socket, performance.now() - opening.heardAt)) giveUp(opening.socket);
    makeWay();
    opening ??= this.#open(to);
    if (opening) opening.early = [...opening.early, datagram].slice(-MAX_EARLY);
  }

  unheard([url]: Place): void {
    const now = performance.now();
    for (const path of this.#paths.get(url) ?? []) {
      if (now - path.openedAt > STALLED_MS) path.doubtedUntil = now + REDIAL_MS;
    }
  }

  afterPass(work: () => void): void {
    const askedAt = performance.now();
    let [seen, readUntil] = [arrivals, 0];
    const passed = () => {
      const now = performance.now();
      if (now - askedAt > SLOW_PASS_MS) readUntil ||= now + READING_MS;
      if (seen === arrivals || now > readUntil) return work();
      seen = arrivals;
      this.#post(passed);
    };
    this.#post(passed);
  }

  #post(work: () => void): void {
    const { port1, port2 } = this.#passes;
    this.#afterPass.push(work);
    port1.onmessage = () => {
      // A port that has a listener is never collected.
      if (this.#afterPass.length === 1) port1.onmessage = null;
      this.#afterPass.shift()?.();
    };
    port2.postMessage(null);
  }

  #open(to: Place): Path | undefined {
    let socket: WebSocket;
    try {
      socket = new WebSocket(to[0]);
    } catch {
      // The browser forbids it, which to the core is a node that does not answer.
      return undefined;
    }
    const path: Path = { socket, early: [], heardAt: performance.now(), openedAt: Infinity, doubtedUntil: 0 };
    joinLine(socket, performance.now() - (this.#heardAt.get(to[0]) ?? -Infinity) < LEASE_MS);
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => {
      path.heardAt = path.openedAt = performance.now();
      for (const datagram of path.early.splice(0)) socket.send(datagram);
    };
    socket.onmessage = ({ data }) => {
      arrivals++;
      path.heardAt = performance.now();
      this.#heardAt.set(to[0], path.heardAt);
      if (data instanceof ArrayBuffer) this.receive(to, new Uint8Array(data));
    };
    this.#paths.set(to[0], [...(this.#paths.get(to[0]) ?? []), path]);
    return path;
  }

  #closeSilent(): void {
    for (const [url, paths] of this.#paths) {
      for (const { socket, heardAt } of paths) {
        const silence = performance.now() - heardAt;
        if (isOpening(socket) ? isOverdue(socket, silence) : silence > SILENT_MS) giveUp(socket);
      }
      const left = paths.filter(({ socket }) => socket.readyState <= WebSocket.OPEN);
      if (left.length > 0) this.#paths.set(url, left);
      else this.#paths.delete(url);
    }
    for (const [url, at] of this.#heardAt) if (performance.now() - at > LEASE_MS) this.#heardAt.delete(url);
    makeWay();
  }

  async close(): Promise<void> {
    clearInterval(this.#tidying);
    for (const paths of this.#paths.values()) for (const { socket } of paths) socket.close();
  }
}
