import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { broken, connect, Invalid, NotDelivered, Refused } from 'grano';
import { CHECKOUT, GRANO, grano, startCluster, startClusterWithRelays } from './cluster.js';
import { checks, fails, followTakeover, handOffBetweenGuests, run, startGuest } from './scenario.js';

const exec = promisify(execFile);

test('in Node', { concurrency: true }, async (all) => {
  await using site = await startCluster();
  await Promise.all([
    ...Object.keys(checks).map((name) => all.test(name, () => run(name, site))),

    all.test('it follows a takeover', async () => {
      await using site = await startCluster();
      await followTakeover(site, () => process.kill(site.carolsPid, 'SIGKILL'));
    }),

    all.test('clients hand off to each other, and outlast a relay', async () => {
      await using site = await startClusterWithRelays();
      await using _carol = await startGuest(site, 'carol');
      await handOffBetweenGuests(site, () => process.kill(site.firstRelaysPid, 'SIGKILL'));
    }),

    all.test('it does not start with a bad relay', async () => {
      await fails(connect({ relays: ['relay.ticket'] }), Invalid, 'not a ticket');
      await fails(connect({ relays: [site.plan] }), Invalid, 'cannot attach to a relay');
      await fails(connect({ relays: site.plan as never }), Invalid, 'an array');
    }),

    all.test("a keyed call's repeat may come from another language", async () => {
      await using me = await connect();
      await exec(GRANO, ['call', site.carol, 'pay', 'café', '300.0']);
      assert.equal(await me.open(site.carol).pay('café', 300), 300);
      await fails(me.open(site.carol).pay('café', 301), Invalid, 'other arguments');
    }),

    all.test('it can keep to public addresses', async () => {
      await using me = await connect({ publicOnly: true });
      await fails(me.open(site.carol), NotDelivered, 'dial policy');
    }),

    all.test('the types that describe writes are precise', async () => {
      for (const name of ['carol', 'plan'] as const) {
        const { stdout } = await exec(GRANO, ['describe', site[name], '--types', 'typescript']);
        writeFileSync(`${name}.ts`, stdout);
      }
      writeFileSync(
        'user.ts',
        `import { connect, items } from 'grano';
        import type { Desk } from './carol.js';
        import type { Document } from './plan.js';
        await using me = await connect();
        const plan = me.open<Document>('');
        (await me.open<Desk>('').itself().fetch(1)) satisfies Uint8Array;
        me.open<Desk>('').put('plan', plan);
        plan.read_only().anything();
        for await (const [, line] of items(plan.follow())) line satisfies string;
        const kept = me.keepOpen<Document>('');
        (await kept.retry((doc) => doc.read())) satisfies string;
        for await (const [, line] of kept.resuming(0, (doc, after) => doc.follow(after))) line satisfies string;
        // @ts-expect-error
        plan.append(1);`,
      );
      const options = '--strict --noEmit --target es2022 --module nodenext user.ts';
      await exec(`${CHECKOUT}/clients/js/node_modules/.bin/tsc`, options.split(' '));
    }),

    all.test("the manual's example runs", async () => {
      const [, example = ''] =
        /```js\n(.*?)```/s.exec(readFileSync(`${CHECKOUT}/docs/clients.md`, 'utf8')) ?? [];
      writeFileSync('review.mjs', example);
      writeFileSync('plan.ticket', `${site.plan}\n`);
      writeFileSync('bot.ticket', `${site.bot}\n`);
      const { stdout } = await exec(process.execPath, ['review.mjs']);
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
