// The checks that run both in Node and in a browser.

import type { Client, ErrorKind, Identity, Ref, Reference } from 'grano';
import * as grano from 'grano';

/** What clients/cluster.py prints. The first three are the tickets of desks, each on a node of its own. */
export interface Site {
  alice: string;
  bob: string;
  carol: string;
  plan: string;
  bot: string;
  carolsPid: number;
  carolsFolder: string;
  host: string;
  proxyPort: number;
}

/** What it prints with `--relays`. */
export interface RelayedSite extends Site {
  firstRelay: string;
  secondRelay: string;
  firstRelaysPid: number;
  firstRelaysPort: number;
}

export interface Log {
  append(line: number): void;
  read(): number[];
  stall(): string;
}

interface Plan {
  append(line: string): number;
  read(): string;
  follow(after: string | 0): grano.Stream<[string, string]>;
}

export interface Desk {
  echo(value: unknown): unknown;
  typed(sample: object): object;
  count(to: number): grano.Stream<number>;
  put(name: string, item: Reference): void;
  take(name: string): Ref<Log>;
  ask(target: Reference, method: string, values: unknown[]): { Ok?: unknown; Err?: [ErrorKind, string] };
  is_named(item: Reference, identity: Identity): boolean;
  new_log(): Ref<Log>;
  itself(): Ref<Desk>;
}

/** Text that differs for any two values that do. */
function show(value: unknown): string {
  if (typeof value !== 'object' || value === null)
    return `${typeof value} ${Object.is(value, -0) ? '-0' : value}`;
  if (value instanceof Uint8Array) return `bytes ${value}`;
  const entries = value instanceof Map ? [...value] : Object.entries(value);
  return `${value.constructor.name}(${entries.map(([key, item]) => `${show(key)}: ${show(item)}`)})`;
}

export function same(actual: unknown, expected: unknown): void {
  if (show(actual) !== show(expected))
    throw new Error(`got ${show(actual).slice(0, 500)}, not ${show(expected).slice(0, 500)}`);
}

export async function fails(reply: Promise<unknown>, kind: new () => Error, words = ''): Promise<void> {
  const ending = await reply.then(
    (value) => `the value ${show(value)}`,
    (error: unknown) => error,
  );
  if (!(ending instanceof kind && ending.message.includes(words)))
    throw new Error(`got ${ending}, not ${kind.name}: ${words}`);
}

export function latch<T = void>(): [Promise<T>, (value: T) => void] {
  let open = (_: T) => {};
  return [
    new Promise<T>((resolve) => {
      open = resolve;
    }),
    (value) => open(value),
  ];
}

export const upTo = (length: number) => Array.from({ length }, (_, index) => index);

class Folder {
  read(): number[] {
    return [7];
  }

  _hidden(): void {}
}

export const checks: Record<string, (me: Client, site: Site) => Promise<void>> = {
  async 'values come back as they went'(me, site) {
    const desk = me.open<Desk>(site.carol);
    const edges = [7n, 8n, 15n, 16n, 31n, 32n, 53n, 63n, 64n, 127n, 128n, 200n].flatMap((bits) => [
      (1n << bits) - 1n,
      1n << bits,
      -(1n << bits),
      -(1n << bits) - 1n,
    ]);
    const sizes = [0, 15, 16, 31, 32, 255, 256, 65535, 65536, 200_000];
    for (const value of [
      [null, true, false, 0, -1, -32, -33, -0, 0.1, 1e300, Number.NaN, Number.NEGATIVE_INFINITY],
      edges.map((edge) => (Number.isSafeInteger(Number(edge)) ? Number(edge) : edge)),
      ['é', '😀', '\ufeffmarked', `\ufeff${'x'.repeat(300)}`],
      ...sizes.map((size) => ['x'.repeat(size), Uint8Array.from(upTo(size))]),
      [upTo(16), upTo(65536), Object.fromEntries(upTo(20).map((key) => [`k${key}`, key]))],
      [
        new Map<unknown, unknown>([
          [1, 'one'],
          [[2], 'list'],
          ['3', 'text'],
        ]),
        JSON.parse('{"__proto__": {"a": 1}}'),
      ],
      [new grano.Extension(1, Uint8Array.of(97)), new grano.Extension(6, Uint8Array.of(0xc0))],
    ])
      same(await desk.echo(value), value);

    const sample = {
      count: 1.8e12,
      ratio: 2,
      big: -(1n << 100n),
      data: Uint8Array.of(1),
      by_number: new Map([[1, 'one']]),
    };
    same(await desk.typed({ ...sample, note: undefined }), { ...sample, note: null });
  },

  async 'what cannot be sent is refused, and harms nothing'(me, site) {
    const desk = await me.open<Desk>(site.carol);
    await using other = await grano.connect();
    const [cycle, released] = [[] as unknown[], me.host({})];
    cycle.push(cycle);
    grano.release(released);
    for (const value of [
      new Date(),
      () => {},
      Symbol(),
      '\ud800',
      cycle,
      new Folder(),
      released,
      other.host({}),
    ]) {
      await fails(desk.echo(value), grano.Invalid);
    }
    await fails(grano.call(desk, 'absent'), grano.Invalid);
    await fails(desk.typed({ count: 0.5 }), grano.Invalid);
    await fails(me.open('no ticket').read(), grano.Invalid);
    await fails(desk.take('nothing'), grano.Failed, 'the drawer is empty');
    same([await desk.echo(1), JSON.stringify(desk)], [1, '{}']);
  },

  async 'a reply is a reference at once, and keeps the order'(me, site) {
    const desk = me.open<Desk>(site.carol);
    for (const pause of [() => {}, () => grano.oneway(desk).echo(0)]) {
      const log = desk.itself().new_log();
      pause();
      log.append(0);
      const asked = desk.ask(log, 'read', []);
      same(await asked, { Ok: [0] });
      log.append(1);
      (await log).append(2);
      same(await log.read(), [0, 1, 2]);
    }
    await fails(desk.take('nothing').read(), grano.Failed, 'the drawer is empty');
  },

  async 'a reply keeps its result though it was taken for a reference'(me, site) {
    for (const desk of [me.open<Desk>(site.carol), me.host({ echo: (value: unknown) => value })]) {
      for (const value of [null, 7]) {
        const found = desk.echo(value);
        await fails(grano.call(found as never, 'read'), grano.GranoError as never, 'not a reference');
        same(await found, value);
      }
    }
  },

  async 'a hosted method takes no extra argument but null'(me) {
    const older = me.host({
      plain: (path: string) => path,
      defaults(path = ['),', `(`][0], /* , */ _depth = Math.max(1, 2)) {
        return path;
      },
      rest: (...all: unknown[]) => all.length,
      bound: ((path: string) => path).bind(null),
      wordy: (path: string) => path || 'no arguments',
      tricky: (path = `${1 / 2})`.replace(/[/)]/, '')) => path,
      old() {
        // biome-ignore lint/complexity/noArguments: compilers write this.
        return arguments.length;
      },
    });
    same(await grano.call(older, 'plain', 'a', null), 'a');
    await fails(grano.call(older, 'plain', 'a', true), grano.Invalid, 'it takes 1, not 2');
    same(await grano.call(older, 'defaults', 'a', 1, null), 'a');
    await fails(grano.call(older, 'defaults', 'a', 1, false), grano.Invalid, 'it takes 2, not 3');
    for (const name of ['rest', 'old']) same(await grano.call(older, name, 'a', true), 2);
    for (const name of ['bound', 'wordy', 'tricky']) {
      same(await grano.call(older, name, 'a', null), 'a');
      await fails(grano.call(older, name, 'a', true), grano.Invalid, 'it takes 1, not 2');
    }
  },

  async 'no item is missing before one that cannot be read'(me) {
    const merging = new Map([1, 1n].map((key) => [key, null]));
    const reading = grano.items(me.host({ next: (_seen?: number) => [1, 2, merging, 4] }));
    for (const item of [1, 2]) same((await reading.next()).value, item);
    for (const _ of upTo(2)) await fails(reading.next(), grano.Failed, 'cannot be read');
  },

  async 'nothing is dropped in silence'(me, site) {
    const desk = me.open<Desk>(site.carol);
    for (const Base of [Array, Map, Set] as (new () => object)[]) {
      await desk.echo(new (class extends Base {})());
      await fails(
        desk.echo(
          new (class extends Base {
            unit = 'kg';
          })(),
        ),
        grano.Invalid,
        'cannot be sent',
      );
    }
    await fails(
      desk.echo(
        new Map<unknown, string>([
          [1, 'number'],
          [1n, 'bigint'],
        ]),
      ),
      grano.Failed,
      'for equal',
    );
    await fails((async () => desk.catch('trout' as never))(), grano.Invalid, 'use call');
    await fails((async () => desk.finally())(), grano.Invalid, 'use call');
  },

  async 'a one-way message that fits no method fails the next flush'(me, site) {
    const lostBy = (reference: Reference) =>
      grano.flush(reference).catch((why: grano.GranoError) => why.lost);
    for (const target of [await me.open<Desk>(site.carol).new_log(), me.host({ append(_line: number) {} })]) {
      const sender = grano.oneway(target) as unknown as { append(...lines: number[]): void };
      for (const line of upTo(3)) sender.append(line, line);
      sender.append(3);
      same(await lostBy(target), { notStarted: 3, unconfirmed: 0 });
      await grano.flush(target);
    }
  },

  async 'a break says how many one-way messages were lost'(me) {
    const [shared, revoker] = grano.revocable(me.host({ append(_line: number) {} }));
    for (const line of upTo(3)) grano.oneway(shared).append(line);
    await revoker.revoke();
    const { lost } = await grano.broken(shared);
    same(lost.notStarted + lost.unconfirmed, 3);
    // A later count may be surer, but never less so.
    const counts = [
      '3 one-way messages may not have started',
      '1 one-way message did not start, and 2 more may not have',
      '2 one-way messages did not start, and 1 more may not have',
      '3 one-way messages did not start',
    ].slice(lost.notStarted);
    const late = (async () => grano.oneway(shared).append(3))();
    const said = await late.then(String, String);
    await fails(late, grano.Revoked, counts.find((it) => said.includes(it)) ?? counts.join(' or '));
  },

  async 'it gives a reference, behind its earlier messages'(me, site) {
    using log = await me.open<Desk>(site.carol).new_log();
    for (const line of upTo(200)) grano.oneway(log).append(line);
    same(await me.open<Desk>(site.bob).ask(log, 'read', []), { Ok: upTo(200) });
  },

  async 'it receives a reference from a giver who has closed'(me, site) {
    const [name, alice] = [String(Math.random()), await grano.connect()];
    const given = await alice.open<Desk>(site.carol).new_log();
    const identity = await grano.identity(given);
    await alice.open<Desk>(site.alice).put(name, given);
    const log = await me.open<Desk>(site.alice).take(name);
    same((await grano.identity(log)).key, identity.key);
    same(await me.open<Desk>(site.carol).is_named(log, identity), true);
    for (const line of upTo(200)) grano.oneway(given).append(line);
    await alice.close();
    same(await log.read(), upTo(200));
    await fails(given.read(), grano.NotDelivered, 'closed');
  },

  async 'its object is handed on to a node that it has dialled, and to no other'(me, site) {
    await using giver = await grano.connect();
    const [name, folder] = [String(Math.random()), me.host(new Folder())];
    const alice = await me.open<Desk>(site.alice);
    using bobs = await me.open<Desk>(site.bob);
    same(await alice.ask(bobs, 'ask', [folder, 'read', []]), { Ok: { Ok: [7] } });
    await alice.put(name, folder);
    await fails(
      giver
        .open<Desk>(site.alice)
        .take(name)
        .then((taken) => taken.read()),
      grano.NotDelivered,
      'only dials out',
    );
  },

  async 'only its public methods can be called'(me, site) {
    const [alice, folder] = [me.open<Desk>(site.alice), me.host(new Folder())];
    for (const method of ['_hidden', 'constructor', 'toString', '__proto__']) {
      same((await alice.ask(folder, method, [])).Err?.[0], 'Invalid');
    }
    const faulty = me.host({
      now() {
        throw new Error('no');
      },
      later: () => Promise.reject(Object.create(null)),
      unsendable: async () => new Date(),
      whose: () => grano.currentCall().caller?.peer.length,
    });
    same(await alice.ask(faulty, 'now', []), { Err: ['Failed', 'no'] });
    await fails(faulty.later(), grano.Failed, 'no text');
    await fails(faulty.unsendable(), grano.Failed, 'Date');
    same(await alice.ask(faulty, 'whose', []), { Ok: 64 });
  },

  async 'an inherited method can be called only if its class is exposed'(me) {
    class Board extends EventTarget {
      read() {
        return 7;
      }
    }
    class Room extends Board {
      say() {
        return 'said';
      }
    }
    same(await me.host(new Room()).say(), 'said');
    await fails(me.host(new Room()).read(), grano.Invalid, '`expose` its class');
    grano.expose(Board);
    same(await me.host(new Room()).read(), 7);
    await fails(me.host(new Room()).removeEventListener('closed', null), grano.Invalid, 'inherited');
  },

  async 'a revocation ends what was answered late, but not what was given outright'(me, site) {
    const [shared, revoker] = grano.revocable(
      me.host({
        async children() {
          const call = grano.currentCall();
          await me.open<Desk>(site.carol).echo(0);
          return [me.host(new Folder()), call.outright(me.host(new Folder()))];
        },
      }),
    );
    const alice = me.open<Desk>(site.alice);
    const [lent, given] = (await alice.ask(shared, 'children', [])).Ok as [Ref<Folder>, Ref<Folder>];
    same(await alice.ask(lent, 'read', []), { Ok: [7] });
    await revoker.revoke();
    same((await alice.ask(lent, 'read', [])).Err?.[0], 'Revoked');
    same(await alice.ask(given, 'read', []), { Ok: [7] });
    same((await grano.broken(shared)).name, 'Revoked');
  },

  async 'no method starts after a revocation'(me) {
    let starts = 0;
    const [shared, revoker]: [Ref<{ enter(): void }>, grano.Revoker] = grano.revocable(
      me.host({
        async enter() {
          starts += 1;
          await revoker.revoke();
        },
      }),
    );
    shared.enter();
    await fails(shared.enter(), grano.Revoked);
    same(starts, 1);
  },

  async 'calls are cancelled and time out'(me, site) {
    const log = await me.open<Desk>(site.carol).new_log();
    const stalled = log.stall();
    await log.read();
    const controller = new AbortController();
    const queued = grano.withOptions(log, { signal: controller.signal }).append(1);
    controller.abort();
    const late = grano.withOptions(log, { startWithinMs: 0 }).append(2);
    await fails(queued, grano.Cancelled);
    await fails(late, grano.Cancelled);
    grano.cancel(stalled);
    same([await stalled, await log.read()], ['gone', []]);

    const [told, tell] = latch();
    const silent = me.host({
      wait: () => new Promise(() => grano.currentCall().signal.addEventListener('abort', () => tell())),
    });
    await fails(grano.withOptions(silent, { timeoutMs: 2000 }).wait(), grano.TimedOut);
    await told;
  },

  async 'using and the collector both release'(me) {
    const host = () => {
      const object = new Folder();
      return [me.host(object), new WeakRef(object)] as const;
    };
    const [kept, released] = host();
    {
      using folder = kept;
      same(await folder.read(), [7]);
    }
    for (const object of [released, host()[1]]) {
      while (object.deref()) {
        await new Promise((resolve) => setTimeout(resolve, 50));
        globalThis.gc?.();
      }
    }
    await fails(kept.read(), grano.Invalid, 'released');
  },
};

export async function run(name: string, site: Site): Promise<void> {
  await using me = await grano.connect();
  await checks[name]?.(me, site);
}

/** `kill` ends Carol's node. */
export async function followTakeover(site: Site, kill: () => unknown): Promise<void> {
  await using me = await grano.connect();
  using plan = me.keepOpen<Plan>(site.plan);
  const before = await plan.get();
  await before.append('Saved.');
  const lines = plan.resuming(0, (doc, after) => doc.follow(after));
  same((await lines.next()).value?.[1], 'Saved.');
  const second = lines.next();
  await kill();
  let attempts = 0;
  const retried = plan.retry((doc) => (attempts++ > 0 ? doc : before).read());
  same((await grano.broken(before)).name, 'NotDelivered');
  await fails(before.append('Lost.'), grano.NotDelivered);
  same(await plan.get().read(), 'Saved.\n');
  await using newcomer = await grano.connect();
  same(await newcomer.open(site.plan).read(), 'Saved.\n');
  same([await retried, attempts > 1], ['Saved.\n', true]);
  await plan.retry((doc) => doc.append('Later.'));
  same((await second).value?.[1], 'Later.');
  await lines.return();
  await fails(
    plan.retry((doc) => grano.call(doc, 'no_such_method')),
    grano.Invalid,
  );
}

class Greeter {
  name(): string {
    return 'greeter';
  }

  async greet(other: Ref<Pick<Greeter, 'name'>>): Promise<string> {
    return `Hello, ${await other.name()}.`;
  }
}

/** Starts a client with both relays, which leaves an object of its own at Alice's desk. */
export async function startGuest(site: RelayedSite, name: string): Promise<Client> {
  const me = await grano.connect({ relays: [site.firstRelay, site.secondRelay] });
  await me.open<Desk>(site.alice).put(name, me.host(new Greeter()));
  return me;
}

/** The guest `carol` has started. `kill` ends the first relay. */
export async function handOffBetweenGuests(site: RelayedSite, kill: () => unknown): Promise<void> {
  await using bob = await startGuest(site, 'bob');
  await using alice = await grano.connect();
  const [desk, bobsDesk] = [alice.open(site.alice), await bob.open<Desk>(site.bob)];
  const [bobs, carols] = [await desk.take('bob'), await desk.take('carol')];
  same(await bobs.greet(carols), 'Hello, greeter.');
  await kill();
  same(await Promise.all([carols.greet(bobs), bobsDesk.echo(1)]), ['Hello, greeter.', 1]);
}

export async function useEachDesk(site: RelayedSite): Promise<void> {
  await using me = await grano.connect({ relays: [site.firstRelay] });
  const large = Uint8Array.from(upTo(300_000));
  for (const desk of [site.alice, site.bob, site.carol]) same(await me.open<Desk>(desk).echo(large), large);
}

/** The wall clock steps ahead, which must not give a call more time to start. No other client may be running. */
export async function outlastClockStep(site: Site): Promise<void> {
  await using me = await grano.connect();
  const log = await me.open<Desk>(site.carol).new_log();
  const stalled = log.stall();
  await log.read();
  const wall = Date.now;
  Date.now = () => wall() + 3000;
  const late = grano.withOptions(log, { startWithinMs: 200 }).append(1);
  await new Promise((resolve) => setTimeout(resolve, 1000));
  grano.cancel(stalled);
  await fails(late, grano.Cancelled);
  same(await log.read(), []);
}

/** After `cut`, the host hears nothing more, and may go on starting this client's calls for most of a lease. */
export async function awaitFenceAfterClockStep(site: Site, cut: () => unknown): Promise<void> {
  await using me = await grano.connect();
  const desk = await me.open<Desk>(site.carol);
  await cut();
  const [wall, start] = [Date.now, performance.now()];
  Date.now = () => wall() + 60_000;
  const send = async () => {
    for (;;) {
      try {
        grano.oneway(desk).echo(0);
      } catch (error) {
        if (!(error instanceof grano.Overloaded)) return;
      }
      await grano.ready(desk);
    }
  };
  const ways = [grano.broken(desk), send()];
  await Promise.race(ways);
  const waited = performance.now() - start;
  if (waited < 5000) throw new Error(`the break was told after ${waited} ms`);
  await Promise.all(ways);
}

/** Timers that set each other are put off, as in a tab that has long been hidden. `drop` closes the sockets. */
export async function redialWhileHidden(site: Site, drop: () => unknown): Promise<void> {
  const prompt = globalThis.setTimeout;
  let depth = 0;
  globalThis.setTimeout = ((work: () => void, ms: number) => {
    const level = depth + 1;
    const nested = () => {
      depth = level;
      work();
      depth = 0;
    };
    return prompt(nested, level > 1 ? 60_000 : ms);
  }) as never;
  await using me = await grano.connect();
  const desk = await me.open<Desk>(site.carol);
  await new Promise((resolve) => prompt(resolve, 1000));
  await drop();
  await new Promise((resolve) => prompt(resolve, 11_000));
  same(await desk.echo(1), 1);
}

/** Only the first relay's handshakes end. `drop` closes its socket. */
export async function redialPastHungNodes(site: RelayedSite, drop: () => unknown): Promise<void> {
  await using me = await grano.connect();
  const healthy = await me.open(site.firstRelay);
  using _carol = me.keepOpen(site.carol);
  using _alice = me.keepOpen(site.alice);
  using _bob = me.keepOpen(site.bob);
  await new Promise((resolve) => setTimeout(resolve, 300));
  await drop();
  await grano.withOptions(healthy, { timeoutMs: 7000 }).$describe();
}

/** After `stall`, the sockets that are open carry nothing more. */
export async function outlastStall(site: Site, stall: () => unknown): Promise<void> {
  await using me = await grano.connect();
  const desk = await me.open<Desk>(site.carol);
  await stall();
  same(await grano.withOptions(desk, { timeoutMs: 7500 }).echo(1), 1);
}

/** A load balancer deals their sockets among three nodes, so most land on the wrong one. */
export async function shareBehindOneUrl(site: Site, restartProxy: () => unknown): Promise<void> {
  await using clients = new AsyncDisposableStack();
  const logs: Ref<Log>[] = [];
  for (const line of upTo(4)) {
    const me = clients.use(await grano.connect());
    const log = await me.open<Desk>(site.carol).new_log();
    grano.oneway(log).append(line);
    same(await me.open<Desk>(site.bob).ask(log, 'read', []), { Ok: [line] });
    logs.push(log);
  }
  await restartProxy();
  same(await Promise.all(logs.map((log) => log.read())), [[0], [1], [2], [3]]);
}
