// What a page needs of a login, against the workspace on three nodes.
import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import http from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { resolve } from 'node:path';
import { createInterface } from 'node:readline';
import { test } from 'node:test';
import type * as Grano from 'grano';
import { launch } from './chromium.js';
import { CHECKOUT } from './cluster.js';

/** What the page has. */
declare const grano: typeof Grano;

interface Doc {
  append(key: string, line: string): number;
  comment(key: string, text: string): number;
  follow(after: 0): Grano.Stream<[position: string, line: string]>;
  invite(name: string, role: string): string;
  roles(): string[];
  unshare(grant: Uint8Array): boolean;
  who(): { share: { id: Uint8Array; label: string } }[];
}

interface Dir {
  get(name: string): Grano.Ref<Doc>;
  invite(name: string, role: string): string;
  new_doc(name: string): null;
  put(name: string, item: Grano.Ref<Doc>): null;
}

interface Users {
  add(name: string): null;
  inbox(name: string): string;
  log_in(name: string, seconds: number): string;
}

const PROGRAM = resolve(CHECKOUT, process.env.CARGO_TARGET_DIR ?? 'target', 'debug/examples/workspace');
const PAGE = `<script type="module">
  window.grano = await import('/node_modules/grano/dist/browser.js');
</script>`;

function serveFile(request: http.IncomingMessage, response: http.ServerResponse): void {
  const file = /^\/node_modules\/grano\/dist\/[\w-]+\.(js|wasm)$/.exec(request.url ?? '');
  const type = file?.[1] === 'js' ? 'text/javascript' : 'application/wasm';
  response.setHeader('content-type', file ? type : 'text/html');
  response.end(file ? readFileSync(`.${file[0]}`) : PAGE);
}

/** Gives the tickets for the users of two tenants, each on a node of its own. */
async function startWorkspace() {
  const cwd = mkdtempSync(`${tmpdir()}/logins-`);
  const words = ['cluster', 'up', '--nodes', '3', '--json'];
  const child = spawn(PROGRAM, words, { cwd, stdio: ['ignore', 'pipe', 'inherit'] });
  const exited = once(child, 'exit');
  await once(createInterface(child.stdout), 'line');
  return {
    usersOf(tenant: string, node: number): string {
      const run = (...words: string[]) =>
        execFileSync(PROGRAM, ['-c', `grano-cluster/node${node}`, ...words], { cwd, encoding: 'utf8' });
      run('tenant', 'add', tenant);
      run('object', 'create', tenant, 'users', 'all');
      return run('ticket', 'mint', tenant, 'users', 'all').trim();
    },
    async [Symbol.asyncDispose]() {
      child.kill();
      await exited;
      rmSync(cwd, { recursive: true });
    },
  };
}

/** Runs in the page. Alice shares a document of her own, and one that Dave has let her edit. */
async function useLogins([acmeTicket, otherTicket]: readonly [string, string]) {
  const me = await grano.connect();
  const [acme, other] = [me.open<Users>(acmeTicket), me.open<Users>(otherTicket)];
  const outcome = (call: PromiseLike<unknown>) => Promise.resolve(call).then(String, (error) => error.name);
  await Promise.all([acme.add('alice'), other.add('bob'), other.add('dave')]);
  const logIn = async (users: typeof acme, name: string, seconds = 600) =>
    me.open<Dir>(await users.log_in(name, seconds));
  const [dave, bob] = [await logIn(other, 'dave'), await logIn(other, 'bob')];
  await dave.new_doc('plan');
  const plan = await dave.get('plan');
  await me.open<Dir>(await acme.inbox('alice')).put('plan', grano.narrow(plan, 'editor'));
  const setUp = await logIn(acme, 'alice');
  await setUp.new_doc('notes');

  const first = await logIn(acme, 'alice', 10);
  const inbox = me.open<Dir>(await other.inbox('bob'));
  const shared: { name: string; hers: Grano.Ref<Doc>; ticket: string }[] = [];
  for (const name of ['notes', 'plan']) {
    const hers = await first.get(name);
    await hers.comment('first', 'Hello.');
    await inbox.put(name, grano.narrow(hers, 'commenter'));
    shared.push({ name, hers, ticket: await hers.invite('eve', 'commenter') });
  }
  const readOnly = me.open<Dir>(await first.invite('frank', 'viewer'));
  // This is when the login ends, whatever the page's clock shows.
  while ((await outcome(first.get('notes').roles())) === '') await new Promise((it) => setTimeout(it, 100));

  const [next, table] = [await logIn(acme, 'alice'), {} as Record<string, unknown>];
  for (const { name, hers, ticket } of shared) {
    const [eves, owners] = [me.open<Doc>(ticket), name === 'plan' ? plan : await next.get(name)];
    const outlasts = [
      await outcome(eves.comment('a', 'Fine.')),
      await outcome(bob.get(name).comment('a', 'Yes.')),
    ];
    const eve = (await owners.who()).find((it) => it.share.label === 'eve');
    const revoked = eve && (await next.get(name).unshare(eve.share.id));
    const { value } = await grano.items(owners.follow(0)).next();
    table[name] = {
      signed: value?.[1],
      outlasts,
      revokes: [revoked, await outcome(eves.comment('b', 'No.'))],
      stops: await outcome(hers.append('c', 'Late.')),
      readOnly: [
        await outcome(readOnly.get(name).roles()),
        await outcome(readOnly.get(name).append('d', 'No.')),
      ],
    };
  }
  return table;
}

test('her shares outlast her login, her next one revokes them, and her open documents stop', async () => {
  await using workspace = await startWorkspace();
  await using browser = await launch();
  const server = http.createServer(serveFile).listen(0, '127.0.0.1').unref();
  await once(server, 'listening');
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  await page.waitForFunction('window.grano');
  const table = await page.evaluate(useLogins, [
    workspace.usersOf('acme', 0),
    workspace.usersOf('other', 1),
  ] as const);
  const row = (user: string, roles: string) => ({
    signed: `${user}: Hello.`,
    outlasts: ['2', '3'],
    revokes: [true, 'Revoked'],
    stops: 'Revoked',
    readOnly: [roles, 'Invalid'],
  });
  assert.deepEqual(table, { notes: row('alice', 'viewer'), plan: row('A guest', 'editor,viewer') });
});
