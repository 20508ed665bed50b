// A generator hides its source, and a Node stream or a `readline` that has been read shows only the rest, and then a
// clean end. So whichever of those a stream's source begins to listen to must be whole. Nothing changes for readers
// that feed no stream.
import { AsyncLocalStorage } from 'node:async_hooks';
import type { EventEmitter } from 'node:events';
import { Socket } from 'node:net';
import { Interface } from 'node:readline';
import { Readable } from 'node:stream';
import { NOT_WHOLE, type Owner, pullWithin } from './sources.js';

const DROPPED =
  'this `readline` has dropped lines before it was read: open it inside the generator, and read it at once';

const pulling = new AsyncLocalStorage<Owner>();
/** The stream whose source has asked for all that each has given. What flows to one listener is lost to a later one. */
const listeners = new WeakMap<EventEmitter, Owner>();

export function watchForDiscards(): void {
  pullWithin((owner, pull) => pulling.run(owner, pull));
  watchListeners(Readable.prototype, ['data', 'readable'], hasGiven, NOT_WHOLE);
  watchLines();
}

/** A socket that has been written to serves one request after another, and is no source itself. */
function hasGiven(stream: Readable): boolean {
  return stream.readableDidRead && !(stream instanceof Socket && stream.bytesWritten > 0);
}

/** No channel tells of a listener, so this wraps the class's `on`. */
function watchListeners<T extends EventEmitter>(
  shared: T,
  events: (string | symbol)[],
  hasGiven: (source: T) => boolean,
  why: string,
): void {
  const { on } = shared;
  shared.on = shared.addListener = function (this: T, event, listener) {
    const owner = events.includes(event) ? pulling.getStore() : undefined;
    if (owner) {
      if (listeners.get(this) !== owner && hasGiven(this)) owner(new Error(why));
      else if (event === 'readable' && this.listenerCount('data') === 0) listeners.set(this, owner);
      else listeners.delete(this);
    }
    return on.call(this, event, listener) as T;
  };
}

/** It does not say whether it has given a line, so this wraps `emit` in the class that both kinds of it share. */
function watchLines(): void {
  const shared: EventEmitter = Object.getPrototypeOf(Interface.prototype);
  const { emit } = shared;
  const begun = new WeakSet<EventEmitter>();
  shared.emit = function (event, ...values) {
    if (event === 'line') begun.add(this);
    return emit.call(this, event, ...values);
  };
  watchListeners(shared, ['line'], (lines) => begun.has(lines), DROPPED);
}
