// A stream is a reference whose `next` gives a list of items, or null at the end.
import { Failed, NotDelivered, OutcomeUnknown, Overloaded, Revoked } from './errors.js';
import { cancel, release, withOptions } from './operations.js';
import { Unreadable } from './reader.js';
import { Reading } from './reading.js';
import { ENGINE, ID, targetOf } from './references.js';
import { admit } from './steps.js';
import type { CallOptions, Ref, Reference } from './types.js';

interface Source<T> {
  next(seen?: number): T[] | null;
}

/** What a method returns for a Rust `Stream`. Read it with `items`. */
export type Stream<T> = Ref<Source<T>>;

type Options = Pick<CallOptions, 'signal'>;

const PAUSE_MS = 200;

/**
 * As in `for await (const line of items(doc.follow()))`. It releases the stream when the loop ends. `signal` ends a
 * wait. An error is final: each later read gives it again.
 */
export function items<T = unknown>(
  stream: Reference<Source<T>>,
  options: Options = {},
): AsyncGenerator<T, void> {
  return new Reading((closed) => read(stream, options, closed));
}

async function* read<T>(
  stream: Reference<Source<T>>,
  options: Options,
  closed: AbortSignal,
): AsyncGenerator<T, void> {
  const opened = await stream;
  let asking: Promise<T[] | null> | undefined;
  const stop = () => asking && cancel(asking);
  closed.addEventListener('abort', stop);
  try {
    const [source, engine] = [withOptions(opened, options), targetOf(opened)[ENGINE]];
    engine.tell('Read', targetOf(opened)[ID]());
    let seen = 0;
    const ask = async () => {
      closed.throwIfAborted();
      asking = source.next(seen);
      return asking;
    };
    for (;;) {
      let failure: Failed | undefined;
      const batch = await nextBatch(ask).catch((error: Failed) => {
        if (!(error.cause instanceof Unreadable)) throw error;
        failure = error;
        return error.cause.before as T[];
      });
      if (!batch) return;
      seen += batch.length;
      for (const item of batch) {
        await new Promise<void>((wake) => admit(engine, wake));
        yield item;
      }
      if (failure) throw failure;
    }
  } finally {
    closed.removeEventListener('abort', stop);
    release(opened);
  }
}

async function nextBatch<T>(ask: () => Promise<T[] | null>): Promise<T[] | null> {
  try {
    return await ask();
  } catch (error) {
    if (error instanceof Overloaded) return new Promise((resolve) => setTimeout(resolve, PAUSE_MS, []));
    // A call that is revoked while it waits has only `Failed`. One more call tells whether that is why.
    const again = error instanceof Failed && (await ask().catch((why: unknown) => why));
    throw [Revoked, NotDelivered, OutcomeUnknown].some((kind) => again instanceof kind) ? again : error;
  }
}
