// A browser opens one socket to an address at a time, and a proxy may serve many nodes under any names. So a
// handshake that hangs must give way to those behind it. None is forbidden to dial.
//
// But it may only be waiting in the proxy's queue, as after a restart under many pages. The proxy then works for each
// one that has been given up too, so a page can afford very few. Each URL gets one early turn, in case the others hang.
// From then on its patience grows with every miss of the page, since the queue is the same for all.

/** The least that one waits for those ahead, and how long before any has ended. */
const TURN_MS = 1000;
const FIRST_TURN_MS = 4000;
/** The same when none waits behind it. */
const ALONE_MS = 8000;
/** Every page's miss lengthens the queue, so a patience that only doubles is slow to overtake it. */
const GROWTH = 4;
const LONGEST_WAIT_MS = 60_000;
const MEMORY_MS = 2 * LONGEST_WAIT_MS;
/** Chromium puts each dial off by up to 5 s, once this many have lately been made for each that opened. */
const THROTTLED = { dials: 13, withinMs: 240_000, handshakeMs: 6000 };

interface Handshake {
  readonly socket: WebSocket;
  readonly url: URL;
  /** It has references to lose. */
  readonly isUrgent: boolean;
  waitsSince: number;
}

/** They are the page's, whichever client has made them. The oldest is first. */
let line: Handshake[] = [];
/** Twice what the last handshake took, and when the line last moved. */
let turnMs = FIRST_TURN_MS;
let movedAt = 0;
/** When each URL missed its turn, unless it has opened since. And how many turns they have missed between them. */
const missedAt = new Map<string, number>();
let misses = 0;
let dials: { at: number; hasOpened: boolean }[] = [];

export function joinLine(socket: WebSocket, isUrgent: boolean): void {
  line.push({ socket, url: new URL(socket.url), isUrgent, waitsSince: performance.now() });
  const dialledAt = performance.now();
  const dial = { at: dialledAt, hasOpened: false };
  dials = [...dials.filter(({ at }) => dialledAt - at < THROTTLED.withinMs), dial];
  socket.addEventListener('open', () => {
    dial.hasOpened = true;
    const now = performance.now();
    missedAt.delete(socket.url);
    const tookMs = now - Math.max(dialledAt, movedAt);
    // The proxy has no queue now.
    if (tookMs < TURN_MS) misses = Math.min(misses, 1);
    turnMs = Math.min(Math.max(2 * tookMs, TURN_MS, turnMs / 4), FIRST_TURN_MS);
    movedAt = now;
    for (const behind of line) behind.waitsSince = now;
  });
}

/** How long a sound handshake may take now. */
export function longestHandshakeMs(): number {
  const opened = dials.filter((it) => it.hasOpened).length;
  return dials.length > THROTTLED.dials * (opened + 1) ? THROTTLED.handshakeMs : turnMs;
}

/** Closes a socket that has taken too long. */
export function giveUp(socket: WebSocket): void {
  const { port } = new URL(socket.url);
  // Only the first on its port has surely had a turn.
  if (line.find((it) => isOpening(it.socket) && it.url.port === port)?.socket === socket) {
    misses = missedAt.size > 0 ? misses + 1 : 1;
    missedAt.set(socket.url, performance.now());
  }
  socket.close();
}

/** Whether a socket that has been opening for `ms` has taken too long. If it holds others up, they decide. */
export function isOverdue(socket: WebSocket, ms: number): boolean {
  if (ms <= patience(socket, ALONE_MS)) return false;
  const [own, ...behind] = line.slice(line.findIndex((it) => it.socket === socket));
  return !behind.some((it) => own && isOpening(it.socket) && mayHoldUp(own, it));
}

export function makeWay(): void {
  const now = performance.now();
  for (const [url, at] of missedAt) if (now - at > MEMORY_MS) missedAt.delete(url);
  line = line.filter(({ socket }) => isOpening(socket));
  for (const [place, waiter] of line.entries()) {
    const hasHadTurn = (it: Handshake) =>
      now - waiter.waitsSince >= patience(waiter.socket, waiter.isUrgent && !it.isUrgent ? TURN_MS : turnMs);
    const ahead = line
      .slice(0, place)
      .filter((it) => isOpening(it.socket) && mayHoldUp(it, waiter) && hasHadTurn(it));
    // Last first, or each would seem to have had a turn.
    for (const { socket } of ahead.reverse()) giveUp(socket);
    if (ahead.length === 0) continue;
    movedAt = now;
    for (const behind of line.slice(place + 1)) behind.waitsSince = now;
  }
}

/** Another name may as well be another machine, whose handshake is only slow. */
function mayHoldUp({ url, socket }: Handshake, waiter: Handshake): boolean {
  const isWorthIt = url.host === waiter.url.host || waiter.isUrgent || missedAt.has(socket.url);
  return url.port === waiter.url.port && isWorthIt;
}

function patience(socket: WebSocket, firstMs: number): number {
  return missedAt.has(socket.url) ? Math.min(firstMs * GROWTH ** misses, LONGEST_WAIT_MS) : firstMs;
}

export function isOpening(socket: WebSocket): boolean {
  return socket.readyState === WebSocket.CONNECTING;
}
