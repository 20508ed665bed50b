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

async function start<S>(...options: string[]): Promise<S & AsyncDisposable> {
  const child = spawn('python3', [`${CHECKOUT}/clients/cluster.py`, ...options], {
    stdio: ['pipe', 'pipe', 'inherit'],
  });
  const exited = once(child, 'exit');
  for await (const line of createInterface(child.stdout)) {
    return {
      ...JSON.parse(line),
      [Symbol.asyncDispose]: async () => void (child.stdin.end() && (await exited)),
    };
  }
  throw new Error('the cluster did not start');
}
