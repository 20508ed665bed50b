// A stream is a reference whose `next` gives a list of items, or null at the end.
import { Failed, Invalid, NotDelivered, OutcomeUnknown, Overloaded, Revoked } from './errors.js';
import { cancel, release, withOptions } from './operations.js';
import { Unreadable } from './reader.js';
import { ASYNC_DISPOSE, ENGINE, ID, targetOf } from './references.js';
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
  return new Items(stream, options);
}

/** A bare generator would say that it is done after an error too, and could not be closed while it waits. */
class Items<T> implements AsyncGenerator<T, void> {
  readonly #each: AsyncGenerator<T, void>;
  #asking: Promise<T[] | null> | undefined;
  /** The first way in which it stopped. */
  #ending: 'whole' | { error: unknown } | undefined;

  constructor(stream: Reference<Source<T>>, options: Options) {
    this.#each = this.#read(stream, options);
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  async next(): Promise<IteratorResult<T, void>> {
    const result = await this.#each.next();
    if (result.done) this.#throwIfCut();
    return result;
  }

  return(): Promise<IteratorResult<T, void>> {
    this.#ending ??= { error: new Invalid('the stream was released before its end') };
    if (this.#asking) cancel(this.#asking);
    return this.#each.return();
  }

  async throw(error: unknown): Promise<never> {
    await this.return();
    throw error;
  }

  async [ASYNC_DISPOSE](): Promise<void> {
    await this.return();
  }

  #throwIfCut(): void {
    if (typeof this.#ending === 'object') throw this.#ending.error;
  }

  async *#read(stream: Reference<Source<T>>, options: Options): AsyncGenerator<T, void> {
    let opened: Reference | undefined;
    try {
      const settled = await stream;
      const [source, engine] = [withOptions(settled, options), targetOf(settled)[ENGINE]];
      opened = settled;
      engine.tell('Read', targetOf(settled)[ID]());
      for (let seen = 0; ;) {
        let failure: Failed | undefined;
        const batch = await this.#nextBatch(() => source.next(seen)).catch((error: Failed) => {
          if (!(error.cause instanceof Unreadable)) throw error;
          failure = error;
          return error.cause.before as T[];
        });
        if (!batch) break;
        seen += batch.length;
        for (const item of batch) {
          await new Promise<void>((wake) => admit(engine, wake));
          yield item;
        }
        if (failure) throw failure;
      }
      this.#ending ??= 'whole';
    } catch (error) {
      this.#ending ??= { error };
    } finally {
      if (opened) release(opened);
    }
  }

  async #nextBatch(next: () => Promise<T[] | null>): Promise<T[] | null> {
    const ask = async () => {
      this.#throwIfCut();
      this.#asking = next();
      return this.#asking;
    };
    try {
      return await ask();
    } catch (error) {
      if (error instanceof Overloaded) return new Promise((resolve) => setTimeout(resolve, PAUSE_MS, []));
      // A call that is revoked while it waits has only `Failed`. One more call tells whether that is why.
      const again = error instanceof Failed && (await ask().catch((why: unknown) => why));
      throw [Revoked, NotDelivered, OutcomeUnknown].some((kind) => again instanceof kind) ? again : error;
    }
  }
}
