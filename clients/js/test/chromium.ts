import { execFileSync } from 'node:child_process';
import { existsSync, readFileSync } from 'node:fs';
import type http from 'node:http';
import { type Browser, chromium } from 'playwright-core';

const PAGE = `<script type="importmap">{"imports": {"grano": "/node_modules/grano/dist/browser.js"}}</script>
<script type="module">import * as scenario from '/scenario.js'; window.scenario = scenario;</script>
<script type="module">import { runLoop } from '/loops.js'; window.runLoop = runLoop;</script>`;

export function serveFile(request: http.IncomingMessage, response: http.ServerResponse): void {
  const file = `.${new URL(request.url ?? '/', 'http://localhost').pathname}`;
  const type = file.endsWith('.wasm') ? 'application/wasm' : 'text/javascript';
  if (file === './') response.setHeader('content-type', 'text/html').end(PAGE);
  else if (existsSync(file)) response.setHeader('content-type', type).end(readFileSync(file));
  else response.writeHead(404).end();
}

/** Starts the system's Chromium, which can then reach only loopback. Any `name` leads there. */
export function launch(name?: string): Promise<Browser> {
  const executablePath = execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim();
  const rules = `${name ? `MAP ${name} 127.0.0.1, ` : ''}MAP * ~NOTFOUND, EXCLUDE 127.*`;
  const args = ['--js-flags=--expose-gc', `--host-resolver-rules=${rules}`];
  return chromium.launch({ executablePath, args });
}
