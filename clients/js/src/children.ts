// Node discards the output of a child that exits before anybody reads it, and then shows a clean end. A generator
// around that output starts only when its stream is first read, so it must fail instead.
import { AsyncLocalStorage } from 'node:async_hooks';
import type { ChildProcess } from 'node:child_process';
import { subscribe } from 'node:diagnostics_channel';
import type { Readable } from 'node:stream';
import { pullWithin } from './sources.js';

const DISCARDED =
  "Node has discarded a child's output before it was read: give me.stream the output itself, at once";

const isPulling = new AsyncLocalStorage<true>();

/** It changes nothing for readers that feed no stream. */
export function watchChildren(): void {
  pullWithin((pull) => isPulling.run(true, pull));
  subscribe('child_process', (message) => {
    const child = (message as { process: ChildProcess }).process;
    child.once('exit', () => {
      for (const output of [child.stdout, child.stderr]) if (output) watch(output);
    });
  });
}

function watch(output: Readable): void {
  if (output.listenerCount('data') + output.listenerCount('readable') > 0) return;
  let isCut: boolean | undefined;
  output.on('newListener', (event) => {
    if (event !== 'data' && event !== 'readable') return;
    isCut ??= output.readableDidRead;
    if (isCut && isPulling.getStore()) throw new Error(DISCARDED);
  });
}
