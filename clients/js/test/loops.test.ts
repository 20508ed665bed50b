import { test } from 'node:test';
import { startCluster } from './cluster.js';
import { loops, outlastBurst, runLoop } from './loops.js';

test('the socket is served amid', async (all) => {
  await using site = await startCluster();
  for (const name of Object.keys(loops)) await all.test(name, () => runLoop(name, site));
  await all.test('timers that are due together', () => outlastBurst(site, (step) => setTimeout(step, 50)));
  await all.test('methods that await one promise', () => {
    const settings = new Promise((resolve) => setTimeout(resolve, 1000));
    return outlastBurst(site, (step) => settings.then(step));
  });
});
