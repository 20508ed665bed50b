// Many pages behind one proxy, on a clock that the test moves.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

const STEP_MS = 100;
const [CONNECTING, OPEN, CLOSED] = [0, 1, 3];
const [HOME, KEEPER, OTHER_KEEPER] = ['wss://a.test/0', 'wss://a.test/1', 'wss://a.test/2'];

/** The line of handshakes is a module's state, and each page needs its own. So the code is run once for each. */
const source = ['handshakes.js', 'websockets.js']
  .map((name) => readFileSync(new URL(name, import.meta.resolve('grano')), 'utf8'))
  .join('\n')
  .replace(/^(import .*$|export )/gm, '');
const load = new Function('WebSocket', 'performance', 'setInterval', `${source}\nreturn WebSockets;`);

class Socket extends EventTarget {
  static CONNECTING = CONNECTING;
  static OPEN = OPEN;
  readyState = CONNECTING;
  bufferedAmount = 0;
  isAtProxy = false;
  onopen = () => {};
  onmessage = (_: { data: null }) => {};

  constructor(readonly url: string) {
    super();
  }

  open(): void {
    if (this.readyState !== CONNECTING) return;
    this.readyState = OPEN;
    this.dispatchEvent(new Event('open'));
    this.onopen();
  }

  send(): void {
    this.onmessage({ data: null });
  }

  close(): void {
    this.readyState = CLOSED;
  }
}

/** It does its handshakes in order, and cannot tell which have been abandoned. */
class Front {
  now = 0;
  dials = 0;
  pausedUntil = 0;
  readonly queue: Socket[] = [];
  readonly hung = new Set<string>();
  #spentMs = 0;

  constructor(readonly handshakeMs: number) {}

  step(): void {
    this.now += STEP_MS;
    if (this.now < this.pausedUntil) return;
    this.#spentMs = this.queue.length > 0 ? this.#spentMs + STEP_MS : 0;
    for (; this.#spentMs >= this.handshakeMs; this.#spentMs -= this.handshakeMs) {
      const socket = this.queue.shift();
      if (socket && !this.hung.has(socket.url)) socket.open();
    }
  }
}

class Page {
  #sockets: Socket[] = [];
  #tidy = () => {};
  readonly #network: { send(to: [string, number], datagram: Uint8Array): void };

  constructor(readonly front: Front) {
    const add = (socket: Socket) => this.#sockets.push(socket);
    class Own extends Socket {
      constructor(url: string) {
        super(url);
        add(this);
      }
    }
    const WebSockets = load(Own, { now: () => front.now }, (tidy: () => void) => {
      this.#tidy = tidy;
    });
    this.#network = new WebSockets(() => {});
  }

  /** As a browser does, it has one handshake at the proxy at a time. */
  step(urls: string[]): void {
    for (const url of urls) this.#network.send([url, 0], new Uint8Array());
    if (this.front.now % 1000 === 0) this.#tidy();
    this.#sockets = this.#sockets.filter((it) => it.readyState !== CLOSED);
    const first = this.#sockets.find((it) => it.readyState === CONNECTING);
    if (!first || first.isAtProxy) return;
    first.isAtProxy = true;
    this.front.dials++;
    this.front.queue.push(first);
  }

  has(url: string): boolean {
    return this.#sockets.some((it) => it.url === url && it.readyState === OPEN);
  }

  /** Sends to `urls` until `goal` is open, for `limitMs` at most. Returns how long that took. */
  run(urls: string[], goal: string, limitMs = 120_000): number {
    const start = this.front.now;
    while (!this.has(goal) && this.front.now - start < limitMs) {
      this.step(urls);
      this.front.step();
    }
    return this.front.now - start;
  }

  drop(): void {
    for (const socket of this.#sockets) socket.close();
  }
}

/** A page that has used its home, and so knows that handshakes are quick, until the proxy closed its socket. */
function droppedPage(front: Front): Page {
  const page = new Page(front);
  page.run([HOME], HOME);
  page.step([HOME]);
  page.drop();
  return page;
}

/** The proxy restarts, and needs `workMs` for one handshake of each page. A page asks its keepers while it is out. */
function storm(workMs: number, keepersAfterMs: number): { ms: number; dialsEach: number } {
  const count = 100;
  const front = new Front(workMs / count);
  const pages = Array.from({ length: count }, () => droppedPage(front));
  const start = front.now;
  front.dials = 0;
  while (pages.some((it) => !it.has(HOME)) && front.now - start < 300_000) {
    const wanted = front.now - start < keepersAfterMs ? [HOME] : [HOME, KEEPER, OTHER_KEEPER];
    for (const page of pages) page.step(page.has(HOME) ? [HOME] : wanted);
    front.step();
  }
  return { ms: front.now - start, dialsEach: front.dials / count };
}

for (const workMs of [4000, 8500, 15_000])
  for (const keepersAfterMs of [500, 5500])
    test(`pages outlast ${workMs} ms of handshakes, and ask keepers after ${keepersAfterMs} ms`, (it) => {
      const { ms, dialsEach } = storm(workMs, keepersAfterMs);
      it.diagnostic(`${ms} ms, ${dialsEach} dials each`);
      // Each URL is tried once in case the others hang, and the next handshake must be the last.
      assert(ms <= 4.5 * workMs, `the last was back after ${ms} ms`);
    });

test('a home that has long hung delays a keeper by one turn', () => {
  const front = new Front(STEP_MS);
  const page = droppedPage(front);
  front.hung.add(HOME).add(OTHER_KEEPER);
  page.run([HOME, OTHER_KEEPER], HOME, 100_000);
  assert(page.run([HOME, OTHER_KEEPER, KEEPER], KEEPER) <= 1500);
});

test('and by a few if the keeper has missed its own', () => {
  const front = new Front(STEP_MS);
  const page = droppedPage(front);
  front.hung.add(HOME).add(KEEPER);
  page.run([KEEPER, HOME], KEEPER, 1500);
  front.hung.delete(KEEPER);
  assert(page.run([KEEPER, HOME], KEEPER) <= 4500);
});

test('or if it missed many in an outage that is over', () => {
  const front = new Front(STEP_MS);
  const page = droppedPage(front);
  front.hung.add(HOME).add(KEEPER).add(OTHER_KEEPER);
  page.run([HOME, KEEPER, OTHER_KEEPER], HOME, 30_000);
  front.hung.clear();
  page.drop();
  page.run([HOME], HOME);
  page.drop();
  front.hung.add(HOME);
  assert(page.run([HOME, KEEPER], KEEPER) <= 4500);
});

test('a home that hangs while the proxy is paused does not take the long turn', () => {
  for (const pauseMs of [4000, 10_000, 16_000]) {
    const front = new Front(STEP_MS);
    const page = droppedPage(front);
    front.hung.add(HOME);
    front.pausedUntil = front.now + pauseMs;
    assert(page.run([HOME, KEEPER, OTHER_KEEPER], OTHER_KEEPER) <= pauseMs + 1000);
  }
});
