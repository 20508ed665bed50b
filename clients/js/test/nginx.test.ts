// The manual's example as it is written. So it needs its addresses, and gets a network of its own.
import assert from 'node:assert/strict';
import { execFileSync, spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import https from 'node:https';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { test } from 'node:test';
import { launch, serveFile } from './chromium.js';
import { CHECKOUT, startClusterBehind } from './cluster.js';
import type * as Scenario from './scenario.js';
import type { Site } from './scenario.js';

declare const scenario: typeof Scenario;
declare function restartProxy(): Promise<void>;
declare function killCarol(): Promise<void>;

const MANUAL = readFileSync(`${CHECKOUT}/docs/network.md`, 'utf8');
const MACHINE = `ip link set lo up
for node in 1 2 3; do ip address add 10.0.0.$node dev lo; done
mount -t tmpfs none /var/lib/nginx
mount -t tmpfs none /var/log/nginx
exec "$@"`;

function inManual(pattern: RegExp): string {
  return MANUAL.match(pattern)?.[1] ?? assert.fail(`the manual has no ${pattern}`);
}

/** Returns what stops it. */
function startNginx(folder: string): () => Promise<unknown> {
  const settings = `daemon off; user root; pid ${folder}/nginx.pid;`;
  const nginx = spawn('nginx', ['-c', `${folder}/nginx.conf`, '-e', 'stderr', '-g', settings], {
    stdio: ['ignore', 'ignore', 'inherit'],
  });
  const exited = once(nginx, 'exit');
  return () => {
    nginx.kill();
    return exited;
  };
}

async function useFleet(): Promise<void> {
  const folder = mkdtempSync(`${tmpdir()}/grano-nginx-`);
  using _folder = { [Symbol.dispose]: () => rmSync(folder, { recursive: true }) };
  writeFileSync(`${folder}/nginx.conf`, inManual(/```nginx\n(.*?)```/s));
  const request = 'req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test';
  execFileSync('openssl', `${request} -keyout key.pem -out cert.pem`.split(' '), {
    cwd: folder,
    stdio: 'pipe',
  });
  let stopNginx = startNginx(folder);
  await using _nginx = { [Symbol.asyncDispose]: async () => void (await stopNginx()) };

  const url = inManual(/"(wss:.*?)"/);
  await using site = await startClusterBehind(url);
  await using browser = await launch(new URL(url).hostname);
  const [key, cert] = ['key', 'cert'].map((name) => readFileSync(`${folder}/${name}.pem`));
  const server = https.createServer({ key, cert }, serveFile).listen(0, '127.0.0.1').unref();
  await once(server, 'listening');
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`https://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  await page.exposeFunction('restartProxy', async () => {
    await stopNginx();
    stopNginx = startNginx(folder);
  });
  await page.exposeFunction('killCarol', () => process.kill(site.carolsPid, 'SIGKILL'));
  await page.evaluate((site) => scenario.shareBehindOneUrl(site, restartProxy), site as Site);
  await page.evaluate((site) => scenario.followTakeover(site, killCarol), site as Site);

  // Her machine loses power too. A new proxy has yet to hear of that.
  const wall = 'table inet wall { chain in { type filter hook input priority 0; ip daddr 10.0.0.1 drop; }; }';
  execFileSync('nft', [wall]);
  await stopNginx();
  stopNginx = startNginx(folder);
  await page.evaluate(async (url) => {
    const opens = () =>
      new Promise<boolean>((resolve, reject) => {
        const socket = new WebSocket(url);
        [socket.onopen, socket.onerror] = [() => resolve(true), () => resolve(false)];
        setTimeout(reject, 20_000, new Error('the proxy has held a socket for a dead machine'));
      });
    for (let opened = 0; opened < 12;) opened += Number(await opens());
  }, url);
}

if (process.argv.includes('--inside')) await useFleet();
else
  test('one URL at nginx serves a fleet, through a restart of the proxy, a kill and a loss of power', () => {
    const unshare = ['--map-root-user', '--net', '--mount', 'sh', '-ec', MACHINE, 'sh'];
    const { status, stderr } = spawnSync(
      'unshare',
      [...unshare, process.execPath, import.meta.filename, '--inside'],
      { encoding: 'utf8', env: { ...process.env, PATH: `${process.env.PATH}:/usr/sbin:/sbin` } },
    );
    assert.equal(status, 0, stderr);
  });
