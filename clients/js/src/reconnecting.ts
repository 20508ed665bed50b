// A ticket that is kept open, and work that goes on through its breaks.
import type { Engine } from './engine.js';
import { Failed, GranoError, OutcomeUnknown } from './errors.js';
import { release } from './operations.js';
import { Reading } from './reading.js';
import { DISPOSE, Pending, TRIES, targetOf } from './references.js';
import { items, type Stream } from './streams.js';
import { Tries } from './tries.js';
import type { CallOptions, Ref, Reply } from './types.js';

type Options = Pick<CallOptions, 'signal'>;

/** A ticket that is kept open. */
export interface Reconnecting<T> extends Disposable {
  /** A reference that has not broken. It waits while there is none, and fails once the ticket is refused. */
  get(): Reply<Ref<T>>;
  /**
   * Runs `attempt` with such a reference, and again after each break, timeout or overload, for up to a day. So its
   * calls must be harmless to repeat, or have the same key each time. An error that `didNotRun` holds for every
   * attempt, and any other that ends it is the `cause` of an `OutcomeUnknown`. A stream of bytes fails unless it
   * begins as it did in the earlier attempts.
   */
  retry<R>(attempt: (opened: Ref<T>) => PromiseLike<R>, options?: Options): Promise<R>;
  /**
   * Follows a log through restarts and takeovers, with no gap and no repeat. `follow` is given the position of the
   * last item, at first `after`. A revocation or a failure ends it, and each later read gives that error again.
   */
  resuming<I>(
    after: string | 0,
    follow: (opened: Ref<T>, after: string | 0) => Stream<[position: unknown, item: I]>,
    options?: Options,
  ): AsyncGenerator<[position: string, item: I], void>;
  /** Stops reopening, as `using` does. Whatever waits for a reference fails. */
  close(): void;
}

const PASSING = ['NotDelivered', 'OutcomeUnknown', 'Overloaded', 'TimedOut', 'Cancelled', 'Interrupted'];
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 5000;
/** Far less than a host keeps a key for. */
const GIVE_UP_MS = 86_400_000;

/** The errors since the last success. */
class Setbacks {
  #pauseMs = FIRST_PAUSE_MS;
  #hasFailed = false;

  /** Pauses and returns true, if another attempt may fare better. */
  async outlast(error: unknown, signal: AbortSignal | undefined): Promise<boolean> {
    if (!(error instanceof GranoError) || signal?.aborted) return false;
    const isPassing = PASSING.includes(error.name) || error.isLostForward || error.awaitsKeepers;
    // It may be an undone save. The method's own error will come again.
    const hasFailed = error instanceof Failed && !isPassing;
    if (hasFailed ? this.#hasFailed : !isPassing) return false;
    this.#hasFailed = hasFailed;
    await new Promise((wake) => setTimeout(wake, (this.#pauseMs * (1 + Math.random())) / 2));
    this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    return true;
  }
}

export function keepOpen<T>(engine: Engine, ticket: string): Reconnecting<T> {
  const id = engine.make('KeepOpen', ticket);
  const current = (signal?: AbortSignal) =>
    Pending.start(engine, 'Current', () => [id], signal) as unknown as Promise<Ref<T>>;
  const close = () => engine.tell('Unkeep', id);
  engine.dropWith(current, id);
  return {
    get: () => current() as never,

    async retry(attempt, { signal } = {}) {
      const [setbacks, tries, end] = [new Setbacks(), new Tries(), Date.now() + GIVE_UP_MS];
      for (let mayHaveRun = false; ; tries.next()) {
        let opened: Ref<T> | undefined;
        try {
          opened = await current(signal);
          targetOf(opened)[TRIES] = tries;
          return await attempt(opened);
        } catch (error) {
          const didNotRun = error instanceof GranoError && error.didNotRun;
          if (opened && Date.now() < end && (await setbacks.outlast(error, signal)))
            mayHaveRun ||= !didNotRun;
          else if (!(mayHaveRun && didNotRun)) throw error;
          else
            throw new OutcomeUnknown(
              `an earlier attempt may have run, and the last did not: ${error.message}`,
              {
                cause: error,
              },
            );
        } finally {
          if (opened) release(opened);
        }
      }
    },

    resuming: (after, follow, options = {}) =>
      new Reading(async function* (closed) {
        const signal = options.signal ? AbortSignal.any([options.signal, closed]) : closed;
        for (let [last, setbacks] = [after, new Setbacks()]; ;) {
          const opened = await current(signal);
          try {
            for await (const item of items(follow(opened, last), { signal })) {
              [last, setbacks] = [item[0] as string, new Setbacks()];
              yield item as never;
            }
            return;
          } catch (error) {
            if (!(await setbacks.outlast(error, signal))) throw error;
          } finally {
            release(opened);
          }
        }
      }),

    close,
    [DISPOSE]: close,
  };
}
