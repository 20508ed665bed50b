import { test } from 'node:test';
import { startCluster } from './cluster.js';
import { loops, runLoop } from './loops.js';

test('the socket is served amid', async (all) => {
  await using site = await startCluster();
  for (const name of Object.keys(loops)) await all.test(name, () => runLoop(name, site));
});
