import { test } from 'node:test';
import { startCluster } from './cluster.js';
import { awaitFenceAfterClockStep, outlastClockStep } from './scenario.js';

test('after a step of the wall clock', async (all) => {
  await using site = await startCluster();
  await all.test('no call starts late', () => outlastClockStep(site));
  await all.test('no break is told early', () =>
    awaitFenceAfterClockStep(site, () => process.kill(site.carolsPid, 'SIGSTOP')),
  );
});
