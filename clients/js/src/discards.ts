// Node discards the output of a child that exits before anybody reads it, and the lines of a `readline` that nobody
// listens to, and then shows a clean end. A generator around either starts only when its stream is first read, so it
// must fail instead. Nothing changes for readers that feed no stream.
import { AsyncLocalStorage } from 'node:async_hooks';
import type { ChildProcess } from 'node:child_process';
import { subscribe } from 'node:diagnostics_channel';
import type { EventEmitter } from 'node:events';
import { Interface } from 'node:readline';
import type { Readable } from 'node:stream';
import { pullWithin } from './sources.js';

const DISCARDED =
  "Node has discarded a child's output before it was read: give me.stream the output itself, at once";
const DROPPED =
  'this `readline` has dropped lines before it was read: open it inside the generator, and read it at once';

const isPulling = new AsyncLocalStorage<true>();

export function watchForDiscards(): void {
  pullWithin((pull) => isPulling.run(true, pull));
  subscribe('child_process', (message) => {
    const child = (message as { process: ChildProcess }).process;
    child.once('exit', () => {
      for (const output of [child.stdout, child.stderr]) if (output) watchOutput(output);
    });
  });
  watchLines();
}

function watchOutput(output: Readable): void {
  if (output.listenerCount('data') + output.listenerCount('readable') > 0) return;
  let isCut: boolean | undefined;
  output.on('newListener', (event) => {
    if (event !== 'data' && event !== 'readable') return;
    isCut ??= output.readableDidRead;
    if (isCut && isPulling.getStore()) throw new Error(DISCARDED);
  });
}

/** No channel tells of a `readline`, so this wraps `emit` in the class that both kinds of it share. */
function watchLines(): void {
  const shared: EventEmitter = Object.getPrototypeOf(Interface.prototype);
  const { emit } = shared;
  const cut = new WeakSet<EventEmitter>();
  shared.emit = function (event, ...values) {
    const isHeard = emit.call(this, event, ...values);
    if (event === 'line' && !isHeard && !cut.has(this)) {
      cut.add(this);
      this.on('newListener', (event) => {
        if (event === 'line' && isPulling.getStore()) throw new Error(DROPPED);
      });
    }
    return isHeard;
  };
}
