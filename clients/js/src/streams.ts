// Reads a stream, which is a reference whose `next` gives a list of items, or null at the end.
import { Failed, GranoError, Invalid, Overloaded } from './errors.js';
import { release, withOptions } from './operations.js';
import type { CallOptions, Ref, Reference } from './types.js';

interface Source<T> {
  next(seen?: number): T[] | null;
}

/** What a method returns for a Rust `Stream`. Read it with `items`. */
export type Stream<T> = Ref<Source<T>>;

const PAUSE_MS = 200;

/** As in `for await (const line of items(doc.follow()))`. It releases the stream when the loop ends. `signal` ends a wait. */
export async function* items<T = unknown>(
  stream: Reference<Source<T>>,
  options: Pick<CallOptions, 'signal'> = {},
): AsyncGenerator<T, void> {
  const source = await stream;
  let seen = 0;
  const next = () => withOptions(source, options).next(seen) as Promise<T[] | null>;
  try {
    for (;;) {
      const batch = await next().catch(async (error: unknown) => {
        if (error instanceof Overloaded)
          return new Promise<T[]>((resolve) => setTimeout(resolve, PAUSE_MS, []));
        // A call that is revoked while it waits has only `Failed`. One more call tells whether that is why.
        const again = error instanceof Failed && (await next().catch((why: unknown) => why));
        const saysNoMore = again instanceof Overloaded || again instanceof Invalid;
        throw again instanceof GranoError && !saysNoMore ? again : error;
      });
      if (!batch) return;
      seen += batch.length;
      yield* batch;
    }
  } finally {
    release(source);
  }
}
