// What stands behind the types `Ref` and `Reply`. Their own members are symbols, so that any name can be a method's.
import { mayBeAheadMs, untilSureMs } from './clock.js';
import type { Engine } from './engine.js';
import { Cancelled, Failed, GranoError, Invalid, toError } from './errors.js';
import { readValue } from './reader.js';
import type { Body, Id, Outcome, Waits } from './seam.js';
import { admit } from './steps.js';
import type { Beginning, Tries } from './tries.js';
import type { CallOptions } from './types.js';
import { write } from './writer.js';

// Compilers use this symbol for `using` where the browser has none.
export const DISPOSE: typeof Symbol.dispose = Symbol.dispose ?? (Symbol.for('Symbol.dispose') as never);
export const ASYNC_DISPOSE: typeof Symbol.asyncDispose =
  Symbol.asyncDispose ?? (Symbol.for('Symbol.asyncDispose') as never);
export const ENGINE = Symbol('engine');
export const ID = Symbol('id');
export const CANCEL = Symbol('cancel');
export const STAND_IN = Symbol('stand-in');
export const TRIES = Symbol('tries');
export const CALL_FAILED = Symbol('call failed');
const HEARD = Symbol('heard');
const INVOKE = Symbol('invoke');

/** A stream that this client makes, as the calls that pass it see it. */
export interface Passed {
  readonly beginning: Beginning;
  [CALL_FAILED](why: GranoError): void;
}

export const makers = new WeakMap<Target, Passed>();

/** Each name that it does not have itself is a method. */
abstract class Callable {
  abstract [INVOKE](method: string, values: unknown[]): unknown;
}

Object.setPrototypeOf(
  Callable.prototype,
  new Proxy(
    {},
    {
      get(plain, name, receiver: Callable) {
        // The language calls these by itself.
        const isLocal = typeof name === 'symbol' || name in plain || name === 'then' || name === 'toJSON';
        return isLocal
          ? Reflect.get(plain, name, receiver)
          : (...values: unknown[]) => receiver[INVOKE](name, values);
      },
    },
  ),
);

export class Methods extends Callable {
  readonly [INVOKE]: (method: string, values: unknown[]) => unknown;

  constructor(invoke: (method: string, values: unknown[]) => unknown) {
    super();
    this[INVOKE] = invoke;
  }
}

export abstract class Target extends Callable {
  readonly #engine: Engine;
  #tries: Tries | undefined;

  constructor(engine: Engine) {
    super();
    this.#engine = engine;
  }

  get [ENGINE](): Engine {
    return this.#engine;
  }

  /** Those of the `retry` whose reference it is, or has come from. */
  get [TRIES](): Tries | undefined {
    return this.#tries;
  }

  set [TRIES](tries: Tries | undefined) {
    this.#tries = tries;
  }

  /** Its id in the core. It throws if there is none. */
  abstract [ID](): Id;
  abstract [DISPOSE](): void;

  /** The same, but a reply that has failed has one too, which is broken and counts its one-way messages. */
  [STAND_IN](): Id {
    return this[ID]();
  }

  [INVOKE](method: string, values: unknown[]): Pending {
    return call(this, method, values);
  }
}

/** A reference. */
export class Handle extends Target {
  #id: Id | undefined;

  constructor(engine: Engine, id: Id) {
    super(engine);
    this.#id = id;
    engine.dropWith(this, id);
  }

  [ID](): Id {
    if (this.#id === undefined) throw new Invalid('the reference has been released');
    return this.#id;
  }

  [DISPOSE](): void {
    if (this.#id !== undefined) this[ENGINE].tell('Drop', this.#id);
    this.#id = undefined;
  }
}

type Ending = { value: unknown } | { error: unknown };
type OnValue<T> = ((value: unknown) => T | PromiseLike<T>) | null;

/** A reply. It makes a promise only when asked, so one that nobody awaits is logged, and is no unhandled rejection. */
export class Pending extends Target {
  #wait = 0;
  #ending: Ending | undefined;
  readonly #waiters: ((ending: Ending) => void)[] = [];
  /** The reference to its result, until that has come and is a reference. */
  #piped: Handle | undefined;
  /** What to log its failure as, unless the program has shown that it will hear of it. */
  #method: string | undefined;
  #onHeard: (() => void) | undefined;
  #isReleased = false;
  /** Its success says that other nodes have stopped something, as an error may. */
  #isFenced = false;
  #cleanUp: (() => void) | undefined;
  /** The streams among its arguments. */
  #passed: Passed[] | undefined;

  /** An error in making `fields` becomes its result. */
  static start<Name extends keyof Waits>(
    engine: Engine,
    name: Name,
    fields: () => Waits[Name],
    signal?: AbortSignal,
    passed?: Passed[],
    method?: string,
  ): Pending {
    const pending = new Pending(engine);
    pending.#passed = passed;
    pending.#method = name === 'Flush' ? 'flush' : method;
    pending.#isFenced = name === 'Revoke' || name === 'Close';
    try {
      if (signal?.aborted) throw new Cancelled('its signal had been aborted');
      pending.#wait = engine.wait((outcome) => pending.#finish(outcome), name, fields());
    } catch (error) {
      pending.#ending = { error };
      pending.#noteFailure(error);
      return pending;
    }
    if (signal) {
      const cancel = () => pending[CANCEL]();
      signal.addEventListener('abort', cancel);
      pending.#cleanUp = () => signal.removeEventListener('abort', cancel);
    }
    return pending;
  }

  [ID](): Id {
    if (this.#isReleased) throw new Invalid('the reference has been released');
    if (!this.#ending) {
      this.#piped ??= new Handle(this[ENGINE], this[ENGINE].make('Pipe', this.#wait));
      return this.#piped[ID]();
    }
    if ('error' in this.#ending) throw this.#ending.error;
    if (this.#ending.value instanceof Handle) return this.#ending.value[ID]();
    throw new Invalid('the result is not a reference');
  }

  override [STAND_IN](): Id {
    try {
      return this[ID]();
    } catch (error) {
      if (this.#isReleased || !this.#ending || this.#result()) throw error;
      const why = error instanceof GranoError ? error : new Invalid(String(error));
      const engine = this[ENGINE];
      this.#piped ??= new Handle(engine, engine.make('Unpiped', why.name, why.message, why.isLostForward));
      return this.#piped[ID]();
    }
  }

  [CANCEL](): void {
    if (this.#ending) return;
    this[HEARD]();
    this[ENGINE].tell('Cancel', this.#wait);
  }

  /** Its failure will reach the program, by itself or as that of a call on it. */
  [HEARD](): void {
    this.#method = undefined;
    this.#onHeard?.();
  }

  #noteFailure(error: unknown): void {
    if (this.#method !== undefined) this.#onHeard = this[ENGINE].unheard.add(this, this.#method, error);
  }

  #result(): Handle | undefined {
    const value = this.#ending && 'value' in this.#ending && this.#ending.value;
    return value instanceof Handle ? value : undefined;
  }

  [DISPOSE](): void {
    this.#isReleased = true;
    if (this.#ending) (this.#result() ?? this.#piped)?.[DISPOSE]();
  }

  // biome-ignore lint/suspicious/noThenProperty: it is there to be awaited.
  then<T, E>(onValue?: OnValue<T>, onError?: OnValue<E>): Promise<T | E> {
    this[HEARD]();
    return new Promise((resolve, reject) => {
      const settle = (ending: Ending) => {
        const wake = () =>
          admit(this[ENGINE], () => ('error' in ending ? reject(ending.error) : resolve(ending.value)));
        const delay = 'error' in ending || this.#isFenced ? untilSureMs() : 0;
        if (delay > 0) setTimeout(wake, delay);
        else wake();
      };
      if (this.#ending) settle(this.#ending);
      else this.#waiters.push(settle);
    }).then(onValue, onError);
  }

  catch(...values: [OnValue<unknown>?]): Promise<unknown> {
    return this.then(null, handlerIn('catch', values));
  }

  finally(...values: [(() => void)?]): Promise<unknown> {
    const onEnd = handlerIn('finally', values);
    return this.then().finally(onEnd);
  }

  #finish({ Ok, Err }: Outcome): void {
    try {
      this.#ending = Ok ? { value: fromBody(this[ENGINE], Ok, this[TRIES]) } : { error: toError(Err) };
    } catch (cause) {
      this.#ending = { error: new Failed(`the result cannot be read: ${cause}`, { cause }) };
    }
    if (this.#result()) this.#piped?.[DISPOSE]();
    if ('error' in this.#ending) this.#noteFailure(this.#ending.error);
    // It runs the program's code, which must wait for the end of the core's turn.
    if (Err) for (const stream of this.#passed ?? []) queueMicrotask(() => stream[CALL_FAILED](toError(Err)));
    this.#passed = undefined;
    if (this.#isReleased) this[DISPOSE]();
    this.#cleanUp?.();
    for (const settle of this.#waiters.splice(0)) settle(this.#ending);
  }
}

/** With anything else, its caller meant the object's method of that name, and must not think that it has run. */
function handlerIn<T>(name: string, values: [T?]): T | undefined {
  const [handler] = values;
  if (values.length === 1 && (handler == null || typeof handler === 'function')) return handler;
  throw new Invalid(
    `a reply's ${name} takes a function: for the object's method, use call(reply, '${name}')`,
  );
}

export function call(target: Target, method: string, values: unknown[], options?: CallOptions): Pending {
  const [engine, tries] = [target[ENGINE], target[TRIES]];
  const passed: Passed[] = [];
  const fields = (): Waits['Call'] => {
    if (target instanceof Pending) target[HEARD]();
    const [id, body] = [target[ID](), toBody(engine, values, passed)];
    for (const { beginning } of passed) tries?.add(method, body[0], beginning);
    const startWithinMs = options?.startWithinMs && options.startWithinMs - mayBeAheadMs();
    return [id, method, body, options?.timeoutMs, startWithinMs];
  };
  const reply = Pending.start(engine, 'Call', fields, options?.signal, passed, method);
  reply[TRIES] = tries;
  return reply;
}

export function targetOf(reference: unknown): Target {
  if (reference instanceof Target) return reference;
  throw new Invalid('expected a reference');
}

/** The id under which `engine` knows a reference that is passed to it. */
export function idIn(engine: Engine, reference: Target): Id {
  if (reference[ENGINE] !== engine) throw new Invalid('the reference belongs to another client');
  try {
    return reference[ID]();
  } catch (cause) {
    // Its own kind is about another call.
    throw new Invalid(`a reference cannot be passed: ${(cause as Error).message}`, { cause });
  }
}

/** It adds this client's own streams to `passed`. */
export function toBody(engine: Engine, value: unknown, passed?: Passed[]): Body {
  const ids: Id[] = [];
  const indexOf = (item: object) => {
    if (!(item instanceof Target)) return undefined;
    const maker = makers.get(item);
    if (maker) passed?.push(maker);
    return ids.push(idIn(engine, item)) - 1;
  };
  return [write(value, indexOf).slice(), ids];
}

export function fromBody(engine: Engine, [bytes, ids]: Body, tries?: Tries): unknown {
  const references = ids.map((id) => new Handle(engine, id));
  for (const reference of references) reference[TRIES] = tries;
  return readValue(bytes, references);
}
