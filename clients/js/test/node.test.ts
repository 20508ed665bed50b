import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { broken, connect, NotDelivered, Refused } from 'grano';
import { CHECKOUT, grano, startCluster } from './cluster.js';
import { checks, fails, followTakeover, run } from './scenario.js';

test('in Node', { concurrency: true }, async (all) => {
  await using site = await startCluster();
  await Promise.all([
    ...Object.keys(checks).map((name) => all.test(name, () => run(name, site))),

    all.test('it follows a takeover', async () => {
      await using site = await startCluster();
      await followTakeover(site, () => process.kill(site.carolsPid, 'SIGKILL'));
    }),

    all.test('it can keep to public addresses', async () => {
      await using me = await connect({ publicOnly: true });
      await fails(me.open(site.carol), NotDelivered, 'dial policy');
    }),

    all.test("the manual's example runs", async () => {
      const [, example = ''] =
        /```js\n(.*?)```/s.exec(readFileSync(`${CHECKOUT}/docs/clients.md`, 'utf8')) ?? [];
      writeFileSync('review.mjs', example);
      writeFileSync('plan.ticket', `${site.plan}\n`);
      writeFileSync('bot.ticket', `${site.bot}\n`);
      const { stdout } = await promisify(execFile)(process.execPath, ['review.mjs']);
      assert.equal(stdout, 'Reviewed: lines 1, words 3.\n');
    }),
  ]);

  await all.test('a kept ticket ends with its revocation', async () => {
    await using me = await connect();
    using plan = me.keepOpen(site.plan);
    const broke = broken(await plan.get());
    grano('-c', site.carolsFolder, 'ticket', 'revoke', 'carol', site.plan);
    assert.equal((await broke).name, 'Revoked');
    await fails(plan.get(), Refused);
  });
});
