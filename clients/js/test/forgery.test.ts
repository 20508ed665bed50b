import assert from 'node:assert/strict';
import { test } from 'node:test';
import { connect, Extension, Failed, Invalid } from 'grano';
import { startCluster } from './cluster.js';
import { type Desk, upTo } from './scenario.js';

/** A value with no reference in it, and with much that looks like one. */
function untrusted(seed: number): unknown {
  let state = seed;
  const below = (limit: number) => {
    state = (Math.imul(state ^ (state >>> 15), 0x2c1b3c6d) + 0x9e3779b9) >>> 0;
    return (state >>> 8) % limit;
  };
  const oneOf = <T>(...makers: (() => T)[]) => (makers[below(makers.length)] as () => T)();
  const wrap = (type: number, inner: number[]) =>
    below(2) ? [0xc7, inner.length, type, ...inner] : [0xc8, 0, inner.length, type, ...inner];
  const index = () => [0, 0, 0, below(3)];
  const bytes = (): number[] =>
    oneOf(
      index,
      () => [0xc0],
      () => [0xd6, 0, ...index()],
      () => wrap(0, index()),
      () => wrap(6, bytes()),
      () => [below(2) ? 0x91 : 0xc0, ...bytes()],
      () => upTo(below(8)).map(() => below(256)),
    );
  const types = [0, 6, 6, 6, 256, 262, -256, 0.5, Number.NaN, 1, 4, 5];
  const extension = () => new Extension(types[below(types.length)] as number, Uint8Array.from(bytes()));
  const value = (): unknown =>
    oneOf<unknown>(
      extension,
      extension,
      extension,
      () => Uint8Array.from(bytes()),
      () => [value(), value()],
      () => ({ field: value() }),
      () => new Map([[value(), 1]]),
    );
  return value();
}

function countReferences(value: unknown): number {
  if (typeof value !== 'object' || value === null) return 0;
  if (Symbol.dispose in value) return 1;
  const parts: unknown[] = value instanceof Map ? [...value] : Object.values(value);
  return parts.reduce((sum: number, part) => sum + countReferences(part), 0);
}

test('whatever is passed on, a message names only the references that it was given', async () => {
  await using site = await startCluster();
  await using me = await connect();
  const [desk, secret] = [await me.open<Desk>(site.carol), me.host({})];
  const beside = (seed: number) => [secret, untrusted(seed), secret];
  const own = me.host({ echo: (value: unknown) => value, beside });
  const routes: ((seed: number) => Promise<unknown>)[] = [
    (seed) => desk.echo(beside(seed)),
    (seed) => own.echo(beside(seed)),
    (seed) => own.beside(seed),
  ];
  for (const route of routes) {
    let passed = 0;
    for (const [seed, end] of (await Promise.allSettled(upTo(1000).map(route))).entries()) {
      if (end.status === 'rejected') {
        assert(end.reason instanceof Invalid || end.reason instanceof Failed, end.reason);
        continue;
      }
      assert.deepEqual((end.value as unknown[]).map(countReferences), [1, 0, 1], `seed ${seed}`);
      passed++;
    }
    assert(passed > 100 && passed < 900, `${passed} passed`);
  }
});

test('the reader refuses a Some that holds anything but nil', async () => {
  // No client sends one, so this goes past the package's exports.
  const reader = './node_modules/grano/dist/reader.js';
  const { readValue } = await import(reader);
  const some = (...inner: number[]) => Uint8Array.of(0xc7, inner.length, 6, ...inner);
  assert(readValue(some(0xd4, 6, 0xc0), []) instanceof Extension);
  const first = [0xd6, 0, 0, 0, 0, 0];
  for (const bytes of [some(...first), some(...some(...first)), some(0xc0, ...first), some()])
    assert.throws(() => readValue(bytes, [{}]), RangeError);
});
