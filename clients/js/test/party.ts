// JavaScript's maker and reader for crossing.test.ts. It leaves itself in a drawer, and exits with its input.
import { Readable } from 'node:stream';
import { connect, type GranoError, items, release, type Stream } from 'grano';

const [relay = '', desk = '', name] = process.argv.slice(2);
const me = await connect({ relays: [relay] });

async function* numbers(then: string): AsyncGenerator<unknown> {
  yield* [1, 2];
  if (then === 'fails') throw new Error('a bad sector');
  if (then === 'is unsendable') yield* [new Date(), 4];
  if (then === 'dies')
    yield* new Readable({
      read() {
        this.destroy();
      },
    });
}

const party = {
  source(then: string) {
    let [isClosed, resume] = [false, () => {}];
    const waiting = new ReadableStream({
      start(queue) {
        for (const item of [1, 2]) queue.enqueue(item);
        resume = () => {
          queue.enqueue(3);
          queue.close();
        };
      },
      cancel() {
        [isClosed, resume] = [true, () => {}];
      },
    });
    const stream = me.stream(then === 'waits' ? waiting : () => numbers(then));
    return [stream, me.host({ resume: () => resume(), is_closed: () => isClosed })];
  },

  reader(stream: Stream<number>) {
    const patience = new AbortController();
    const each = items(stream, { signal: patience.signal });
    const read = () =>
      each.next().then(
        ({ done, value }) => (done ? 'end' : String(value)),
        (error: GranoError) => `${error.name}: ${error.message}`,
      );
    return me.host({
      read,
      async give_up() {
        setTimeout(() => patience.abort(), 300);
        await read();
      },
      async close() {
        await each.return();
        release(stream);
      },
    });
  },
};

await me.open(desk).put(name, me.host(party));
console.log('ready');
process.stdin.on('end', () => process.exit()).resume();
