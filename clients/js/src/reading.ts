import { Invalid } from './errors.js';
import { ASYNC_DISPOSE } from './references.js';

/** A bare generator would say that it is done after an error too, and could not be closed while it waits. */
export class Reading<T> implements AsyncGenerator<T, void> {
  readonly #each: AsyncGenerator<T, void>;
  readonly #closing = new AbortController();
  /** The first way in which it stopped. */
  #ending: 'whole' | { error: unknown } | undefined;

  /** `read` must stop waiting once its signal aborts. */
  constructor(read: (closed: AbortSignal) => AsyncGenerator<T, void>) {
    this.#each = read(this.#closing.signal);
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  async next(): Promise<IteratorResult<T, void>> {
    try {
      const result = await this.#each.next();
      if (!result.done) return result;
      this.#ending ??= 'whole';
    } catch (error) {
      this.#ending ??= { error };
    }
    if (this.#ending !== 'whole') throw this.#ending.error;
    return { done: true, value: undefined };
  }

  return(): Promise<IteratorResult<T, void>> {
    this.#ending ??= { error: new Invalid('the stream was released before its end') };
    this.#closing.abort();
    return this.#each.return();
  }

  async throw(error: unknown): Promise<never> {
    await this.return();
    throw error;
  }

  async [ASYNC_DISPOSE](): Promise<void> {
    await this.return();
  }
}
