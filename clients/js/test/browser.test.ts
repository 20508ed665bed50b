import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import http from 'node:http';
import https from 'node:https';
import { type AddressInfo, connect, type Socket } from 'node:net';
import { type Duplex, pipeline } from 'node:stream';
import { test } from 'node:test';
import type { Browser, Page } from 'playwright-core';
import { launch, serveFile } from './chromium.js';
import { startCluster, startClusterWithRelays } from './cluster.js';
import type * as Loops from './loops.js';
import { loops } from './loops.js';
import type * as Scenario from './scenario.js';
import { checks, type RelayedSite, type Site, startGuest } from './scenario.js';

/** What the page has. */
declare const scenario: typeof Scenario;
declare const runLoop: typeof Loops.runLoop;
declare function killCarol(): Promise<void>;
declare function killRelay(): Promise<void>;
declare function drop(): Promise<void>;
declare function stall(): Promise<void>;

/** Serves the page over HTTPS, and passes `wss://HOST/PORT` on to the node at that port. */
function reverseProxy(site: Site, onlyPort?: number, others: 'fail' | 'hang' = 'fail'): http.Server {
  const request = 'req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout -';
  const pem = execFileSync('openssl', request.split(' '), { stdio: 'pipe' });
  const server = https.createServer({ key: pem, cert: pem }, (request, response) => {
    // Browsers excuse loopback from their own rule against ws:// there.
    serveFile(request, response.setHeader('content-security-policy', 'connect-src https: wss:'));
  });
  server.on('upgrade', ({ url = '', headers }, outside) => {
    const port = Number.parseInt(url.slice(1), 10);
    if (onlyPort && port !== onlyPort)
      return void (others === 'fail'
        ? outside.destroy()
        : outside
            .on('error', () => {})
            .on('end', outside.destroy)
            .resume());
    const inside = connect(port, site.host);
    const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
    inside.write(`GET ${url} HTTP/1.1\r\n${lines.join('')}\r\n`);
    pipeline(outside, inside, outside, () => {});
  });
  return server.listen(site.proxyPort, site.host);
}

async function visit(browser: Browser, scheme: string, server: http.Server): Promise<Page> {
  await once(server.unref(), 'listening');
  const { address, port } = server.address() as AddressInfo;
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${scheme}://${address}:${port}/`);
  return page;
}

/** Gives the page `drop`, which closes the sockets that the proxy has answered. */
async function visitDroppable(browser: Browser, proxy: http.Server): Promise<Page> {
  const sockets = new Set<Socket>();
  proxy.on('upgrade', ({ socket }) => sockets.add(socket));
  const page = await visit(browser, 'https', proxy);
  await page.exposeFunction('drop', () => {
    for (const socket of sockets) if (socket.bytesWritten > 0) socket.destroy();
  });
  return page;
}

test('in Chromium', { concurrency: true }, async (all) => {
  await using browser = await launch();
  await using site = await startCluster();
  const plainPage = () => visit(browser, 'http', http.createServer(serveFile).listen(0, '127.0.0.1'));
  const check = (page: Page, name: string) =>
    page.evaluate(([name, site]) => scenario.run(name, site), [name, site] as const);
  const page = await plainPage();
  await Promise.all([
    ...Object.keys(checks).map((name) => all.test(name, () => check(page, name))),

    all.test('the socket is served amid', { concurrency: false }, async (each) => {
      const page = await plainPage();
      for (const name of Object.keys(loops))
        await each.test(name, () =>
          page.evaluate(([name, site]) => runLoop(name, site), [name, site] as const),
        );
    }),

    all.test('after a step of the wall clock, no call starts late and no break is told early', async () => {
      await using site = await startCluster();
      const page = await plainPage();
      await page.exposeFunction('stall', () => process.kill(site.carolsPid, 'SIGSTOP'));
      await page.evaluate((site) => scenario.outlastClockStep(site), site as Site);
      await page.evaluate((site) => scenario.awaitFenceAfterClockStep(site, stall), site as Site);
    }),

    all.test('it follows a takeover', async () => {
      await using site = await startCluster();
      const page = await plainPage();
      await page.exposeFunction('killCarol', () => process.kill(site.carolsPid, 'SIGKILL'));
      await page.evaluate((site) => scenario.followTakeover(site, killCarol), site as Site);
    }),

    all.test('a page that is served over HTTPS hands off through a reverse proxy', async () => {
      await using site = await startCluster();
      const [proxy, paths] = [reverseProxy(site), new Set<string | undefined>()];
      proxy.on('upgrade', ({ url }) => paths.add(url));
      const page = await visit(browser, 'https', proxy);
      await page.evaluate(
        (site) => scenario.run('it gives a reference, behind its earlier messages', site),
        site as Site,
      );
      assert(paths.size >= 2);
    }),

    all.test('a page and Node hand off to each other, and outlast a relay', async () => {
      await using site = await startClusterWithRelays();
      await using _carol = await startGuest(site, 'carol');
      const page = await plainPage();
      await page.exposeFunction('killRelay', () => process.kill(site.firstRelaysPid, 'SIGKILL'));
      await page.evaluate((site) => scenario.handOffBetweenGuests(site, killRelay), site as RelayedSite);
    }),

    all.test('a page that can reach only its relay uses other nodes through it', async () => {
      await using site = await startClusterWithRelays();
      const page = await visit(browser, 'https', reverseProxy(site, site.firstRelaysPort));
      await page.evaluate((site) => scenario.useEachDesk(site), site as RelayedSite);
    }),

    all.test('a socket that has stalled is replaced well within the lease', async () => {
      await using site = await startCluster();
      const [proxy, sockets] = [reverseProxy(site), new Set<Duplex>()];
      proxy.on('upgrade', (_, socket) => sockets.add(socket));
      const page = await visit(browser, 'https', proxy);
      await page.exposeFunction('stall', () => {
        for (const socket of sockets) socket.unpipe().cork();
      });
      await page.evaluate((site) => scenario.outlastStall(site, stall), site as Site);
    }),

    all.test('a hidden tab replaces a socket that has closed', async () => {
      await using site = await startCluster();
      const page = await visitDroppable(browser, reverseProxy(site));
      await page.evaluate((site) => scenario.redialWhileHidden(site, drop), site as Site);
    }),

    all.test('hung nodes do not keep a page from a healthy one behind their proxy', async () => {
      await using site = await startClusterWithRelays();
      const page = await visitDroppable(browser, reverseProxy(site, site.firstRelaysPort, 'hang'));
      await page.evaluate((site) => scenario.redialPastHungNodes(site, drop), site as RelayedSite);
    }),

    all.test('so is one that goes on bringing data', async () => {
      await using site = await startCluster();
      const [proxy, sockets] = [reverseProxy(site), new Set<Duplex>()];
      proxy.on('upgrade', (_, socket) => sockets.add(socket));
      const page = await visit(browser, 'https', proxy);
      await page.exposeFunction('stall', () => {
        for (const socket of sockets) socket.unpipe();
      });
      await page.evaluate((site) => scenario.outlastStall(site, stall), site as Site);
    }),
  ]);
});
