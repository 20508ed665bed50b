// A page's dials, with a clock and a browser that the test moves. All names lead to one proxy.
import assert from 'node:assert/strict';
import { test } from 'node:test';

const HANDSHAKE_MS = 300;
let now = 0;
let sockets: Socket[] = [];

/** Its URL's path says what its handshake does. Only the oldest that is opening makes progress. */
class Socket extends EventTarget {
  static CONNECTING = 0;
  static OPEN = 1;
  readyState = Socket.CONNECTING;
  bufferedAmount = 0;
  onopen = () => {};
  onmessage = (_: { data: null }) => {};
  #spent = 0;

  constructor(readonly url: string) {
    super();
    sockets.push(this);
  }

  advance(ms: number): void {
    this.#spent += ms;
    if (this.#spent < (this.url.includes('slow') ? 3000 : HANDSHAKE_MS) || this.url.includes('hangs')) return;
    this.readyState = this.url.includes('fails') ? 3 : Socket.OPEN;
    if (this.readyState !== Socket.OPEN) return;
    this.dispatchEvent(new Event('open'));
    this.onopen();
    this.onmessage({ data: null });
  }

  send(): void {}

  close(): void {
    this.readyState = 3;
  }
}

Object.assign(globalThis, { WebSocket: Socket });
performance.now = () => now;
const { WebSockets } = await import(new URL('websockets.js', import.meta.resolve('grano')).href);

/** Sends to each of `others` and to `url` ten times a second, until that is open. Those in `live` have just been heard. */
function msToOpen(url: string, others: string[], live: string[]): number {
  const network = new WebSockets(() => {});
  const send = (to: string) => network.send([to, 0], new Uint8Array());
  sockets = [];
  live.forEach(send);
  for (const socket of sockets) {
    socket.dispatchEvent(new Event('open'));
    socket.onmessage({ data: null });
    socket.close();
  }
  const start = now;
  while (now - start < 20_000 && !sockets.some((it) => it.readyState === Socket.OPEN)) {
    [...others, url].forEach(send);
    now += 100;
    sockets.find((it) => it.readyState === Socket.CONNECTING)?.advance(100);
  }
  network.close();
  return now - start;
}

test('slow handshakes do not close each other', () => {
  assert(msToOpen('wss://g.test/slow', ['wss://g.test/slow1', 'wss://g.test/slow2'], []) <= 3000);
});

test('hung nodes under other names give way to one that has references', () => {
  const hung = ['b', 'c', 'd'].map((name) => `wss://${name}.test/hangs`);
  assert(msToOpen('wss://a.test/', hung, ['wss://a.test/']) < 2000);
});

test('a node that has just died does not keep a new one from being dialled', () => {
  for (const dead of ['wss://e.test/fails', 'wss://e.test/hangs'])
    assert(msToOpen('wss://e.test/', [dead], [dead]) < 2000);
});

test('nor does a cluster that hangs', () => {
  const hung = [1, 2, 3].map((node) => `wss://f.test/hangs${node}`);
  assert(msToOpen('wss://f.test/', hung, []) < 4000);
});

/** Whether a socket that falls silent gets a successor within a lease, though its handshake takes 3 s. */
function outlivesStall(url: string, firstHandshakeMs: number): boolean {
  const network = new WebSockets(() => {});
  sockets = [];
  network.send([url, 0], new Uint8Array());
  now += firstHandshakeMs;
  sockets[0]?.advance(3000);
  for (const end = now + 9000; now < end; now += 100) {
    network.send([url, 0], new Uint8Array());
    sockets.find((it) => it.readyState === Socket.CONNECTING)?.advance(100);
  }
  const isOpen = sockets.slice(1).some((it) => it.readyState === Socket.OPEN);
  network.close();
  return isOpen;
}

test("a stalled socket's successor gets the time that handshakes take", () => {
  assert(outlivesStall('wss://h.test/slow', 3000));
});

test('also once a dead node has made the browser put dials off', () => {
  for (const end = now + 100_000; now < end;) msToOpen('wss://i.test/fails', [], []);
  assert(outlivesStall('wss://j.test/slow', 0));
});

test("patience outlasts a proxy's queue, however many of its nodes are dialled", () => {
  for (const count of [1, 3]) {
    const network = new WebSockets(() => {});
    const urls = Array.from({ length: count }, (_, node) => `wss://k${count}.test/node${node}`);
    const dialledAt = new Map<Socket, number>();
    const start = now;
    sockets = [];
    while (!sockets.some((it) => it.readyState === Socket.OPEN)) {
      assert(now - start < 90_000, `none of ${sockets.length} dials got in`);
      for (const url of urls) network.send([url, 0], new Uint8Array());
      now += 100;
      for (const socket of sockets.filter((it) => it.readyState === Socket.CONNECTING)) {
        dialledAt.set(socket, dialledAt.get(socket) ?? now);
        if (now - (dialledAt.get(socket) ?? now) >= 20_000) socket.advance(HANDSHAKE_MS);
      }
    }
    assert(sockets.length <= 7 * count, `${sockets.length} dials`);
    network.close();
  }
});
