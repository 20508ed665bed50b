import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import type { RelayedSite, Site } from './scenario.js';

function setting(name: string): string {
  const value = process.env[name];
  if (!value) throw new Error(`${name} is not set: run the tests with .ci/clients`);
  return value;
}

export const CHECKOUT = setting('CHECKOUT');
export const GRANO = setting('GRANO');

/** Runs a command. The event loop stands still meanwhile. */
export function grano(...words: string[]): string {
  return execFileSync(GRANO, words, { encoding: 'utf8' });
}

export const startCluster = () => start<Site>();
export const startClusterWithRelays = () => start<RelayedSite>('--relays');
export const startClusterBehind = (url: string) => start<Site>('--url', url);

interface Cluster extends AsyncDisposable {
  /** Does that to Carol's home, and resolves once it is over. */
  cause(fault: 'kill' | 'stop' | 'move'): Promise<void>;
}

async function start<S>(...options: string[]): Promise<S & Cluster> {
  const child = spawn('python3', [`${CHECKOUT}/clients/cluster.py`, ...options], {
    stdio: ['pipe', 'pipe', 'inherit'],
  });
  const exited = once(child, 'exit');
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const answer = async (): Promise<string> =>
    (await lines.next()).value ?? assert.fail('the cluster has ended');
  const site = {
    ...JSON.parse(await answer()),
    [Symbol.asyncDispose]: async () => void (child.stdin.end() && (await exited)),
  };
  // A page is given the site's enumerable members, which must be data.
  const value = async (fault: string) => void (child.stdin.write(`${fault}\n`) && (await answer()));
  return Object.defineProperty(site, 'cause', { value });
}
