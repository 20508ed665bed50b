// A stream is a reference whose `next` gives a list of items, or null at the end.
import { Failed, GranoError, Invalid, Overloaded } from './errors.js';
import { FREED } from './hosting.js';
import { release, withOptions } from './operations.js';
import { ENGINE, targetOf } from './references.js';
import type { CallOptions, Ref, Reference } from './types.js';

interface Source<T> {
  next(seen?: number): T[] | null;
}

/** What a method returns for a Rust `Stream`. Read it with `items`. */
export type Stream<T> = Ref<Source<T>>;

const PAUSE_MS = 200;
const TAKEN = 'items of this stream went to another reader, or to a call that was given up';

/** As in `for await (const line of items(doc.follow()))`. It releases the stream when the loop ends. `signal` ends a wait. */
export async function* items<T = unknown>(
  stream: Reference<Source<T>>,
  options: Pick<CallOptions, 'signal'> = {},
): AsyncGenerator<T, void> {
  const source = await stream;
  const { pace } = targetOf(source)[ENGINE];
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
      for (const item of batch) {
        if (pace.isSpent()) await new Promise<void>((wake) => pace.admit(wake));
        yield item;
      }
    }
  } finally {
    release(source);
  }
}

/** Gives an iterable's items to one reader. */
export class Maker<T> {
  readonly #items: AsyncGenerator<T>;
  #given = 0;
  /** Why no more can be given. A generator that has thrown would say that it is done. */
  #obstacle: { error: unknown } | undefined;

  constructor(items: Iterable<T> | AsyncIterable<T>) {
    this.#items = (async function* () {
      yield* items;
    })();
  }

  async next(seen?: number | null): Promise<T[] | null> {
    if (this.#obstacle) throw this.#obstacle.error;
    if ((seen ?? this.#given) !== this.#given) throw new Invalid(TAKEN);
    this.#obstacle = { error: TAKEN };
    const { done, value } = await this.#items.next().catch((error: unknown) => {
      this.#obstacle = { error };
      throw error;
    });
    this.#obstacle = undefined;
    if (done) return null;
    this.#given++;
    return [value];
  }

  [FREED](): void {
    this.#items.return(undefined).catch((error) => console.error('grano: a stream failed to close:', error));
  }
}
