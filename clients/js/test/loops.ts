// Loops of short steps, which run both in Node and in a browser. None may keep a client from its socket.
import * as grano from 'grano';
import { type Desk, type Site, same, upTo } from './scenario.js';

/** Together they outlast a lease. */
const [STEPS, STEP_MS] = [600, 20];

type Loop = (step: () => void, me: grano.Client, desk: grano.Ref<Desk>) => Promise<unknown>;

let setOff = 0;

/** As async helpers do, it puts promises ahead of a step. No other step may be set off meanwhile. */
async function afterHelpers(step: () => void): Promise<void> {
  const place = ++setOff;
  for (const _ of upTo(STEPS)) await null;
  same(setOff, place);
  step();
}

export const loops: Record<string, Loop> = {
  async 'ready and oneway'(step, _, desk) {
    const log = await desk.new_log();
    for (const line of upTo(STEPS)) {
      step();
      await grano.ready(log);
      grano.oneway(log).append(line);
    }
    same(await log.read(), upTo(STEPS));
  },

  async "calls on the client's own object"(step, me) {
    const own = me.host({ step });
    for (const _ of upTo(STEPS)) await own.step();
  },

  async 'a burst to a hosted method'(step, me) {
    const own = me.host({ step });
    for (const _ of upTo(STEPS)) grano.oneway(own).step();
    await grano.flush(own);
  },

  async 'the items of one batch'(step, _, desk) {
    for await (const _ of grano.items(desk.count(STEPS))) step();
  },

  async 'replies that come together'(step, me) {
    const own = me.host({ answer() {} });
    await Promise.all(upTo(STEPS).map(() => own.answer().then(step)));
  },

  async 'a burst to a method that awaits first'(step, me) {
    const done: Promise<void>[] = [];
    const own = me.host({ step: () => done.push(afterHelpers(step)) });
    for (const _ of upTo(STEPS)) grano.oneway(own).step();
    await grano.flush(own);
    await Promise.all(done);
  },

  async 'replies that pass through helpers'(step, me) {
    const own = me.host({ answer() {} });
    await Promise.all(upTo(STEPS).map(() => own.answer().then(() => afterHelpers(step))));
  },

  async 'many waits for one reply'(step, _, desk) {
    const reply = desk.echo(0);
    await Promise.all(upTo(STEPS).map(() => reply.then(step)));
  },

  async 'items whose work is not awaited'(step, _, desk) {
    const done: Promise<void>[] = [];
    for await (const _ of grano.items(desk.count(STEPS))) done.push(afterHelpers(step));
    await Promise.all(done);
  },

  async 'replies that have come already'(step, _, desk) {
    const replies = upTo(STEPS).map((number) => desk.echo(number));
    await desk.echo(0);
    for (const reply of replies) await reply.then(step);
  },
};

/** A burst of methods, each of which leaves its step to `later`. Together the steps block for more than a lease. */
export async function outlastBurst(site: Site, later: (step: () => void) => unknown): Promise<void> {
  await using me = await grano.connect();
  const desk = await me.open<Desk>(site.carol);
  // The client has yet to dial that node.
  await using other = await grano.connect();
  const hers = await other.open<Desk>(site.carol);
  await hers.put('far', await other.open<Desk>(site.bob).new_log());
  let far: ReturnType<typeof desk.take> | undefined;
  const work = () => {
    far ??= desk.take('far');
    grano.oneway(far as grano.Ref).append(0);
    for (const end = performance.now() + 200; performance.now() < end;);
  };
  const own = me.host({ work: () => new Promise((done) => later(() => done(work()))) });
  await Promise.all(upTo(60).map(() => own.work()));
  same([await desk.echo(1), await hers.echo(1)], [1, 1]);
  same(await grano.call(far as grano.Ref, 'read'), Array(60).fill(0));
}

/** The first step asks a node to call back. The steps are slow until its reply or its call has come. */
export async function runLoop(name: string, site: Site): Promise<void> {
  await using me = await grano.connect();
  const desk = await me.open<Desk>(site.carol);
  let steps = 0;
  let heardAt: number | undefined;
  const hear = () => {
    heardAt ??= steps;
  };
  const step = () => {
    if (steps++ === 0) {
      // A reply waits behind other replies, and a call behind other calls.
      desk.echo(0).then(hear, () => {});
      desk.ask(me.host({ hear }), 'hear', []);
    }
    const end = performance.now() + STEP_MS;
    while (heardAt === undefined && performance.now() < end);
  };
  await loops[name]?.(step, me, desk);
  same([steps, await desk.echo(1)], [STEPS, 1]);
  if ((heardAt ?? STEPS) > STEPS / 3) throw new Error(`a round trip took ${heardAt ?? 'all the'} steps`);
}
