import assert from 'node:assert/strict';
import { test } from 'node:test';

const { Pending } = await import(new URL('references.js', import.meta.resolve('grano')).href);

test('an error keeps its mark of a lost forward', async () => {
  const engine = {
    wait: (done: (outcome: object) => void) => done({ Err: ['Failed', 'broken reference', true] }),
    afterPass: setImmediate,
  };
  await assert.rejects(async () => Pending.start(engine, 'Call', () => []), { isLostForward: true });
});
