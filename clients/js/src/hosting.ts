// The objects that a client hosts, and the calls on them.
import type { Engine, Hosting } from './engine.js';
import { type GranoError, Invalid } from './errors.js';
import { Callables } from './methods.js';
import { checkCount } from './parameters.js';
import { fromBody, Handle, idIn, targetOf, toBody } from './references.js';
import type { Delivery, Id, Outcome } from './seam.js';
import type { Ref, Reference } from './types.js';

/** An object's method of this name is called once nothing refers to the object. */
export const FREED = Symbol('freed');

/** A method of the package's own returns this, and then answers through its `Serving`. */
export const LATER = Symbol('later');

/** The methods that each role allows. Every role allows those of `any`. */
export type Roles<Method extends string = string> = Readonly<Record<string, readonly Method[]>>;

interface Hosted {
  object: { [FREED]?(): void };
  methods: Callables;
}

/** A call that a hosted object is serving. */
export interface Call {
  /** The keys of the peer and the node that sent it, unless that is this client. A caller may act for another. */
  readonly caller: { readonly peer: string; readonly node: string } | undefined;
  /** Aborts when the caller cancels, times out, is cut off or is revoked. */
  readonly signal: AbortSignal;
  /** A reference to give or keep for good, though the share that this call came through may end. */
  outright<T>(reference: Reference<T>): Ref<T>;
  /** Keeps a borrowed argument for as long as the share lasts. */
  whileShared(reference: Reference): void;
  /** Runs `work` as part of this call, which a method is by itself only until its first `await`. */
  run<T>(work: () => T): T;
}

let current: Serving | undefined;

/** The call that the running method serves. Take it before the method's first `await`. */
export function currentCall(): Call {
  return serving();
}

export function serving(): Serving {
  if (!current)
    throw new Invalid("no call is being served: use currentCall() before the method's first await");
  return current;
}

export class Serving implements Call {
  isAnswered = false;
  readonly #engine: Engine;
  readonly #onEnd: (outcome: Outcome) => void;
  #controller: AbortController | undefined;

  constructor(
    engine: Engine,
    readonly id: Id,
    readonly caller: Call['caller'],
    readonly wantsReply: boolean,
    onEnd: (outcome: Outcome) => void,
  ) {
    this.#engine = engine;
    this.#onEnd = onEnd;
  }

  /** It throws if the value cannot be sent, and the call then still needs its answer. */
  answer(value: unknown): void {
    this.#end({ Ok: toBody(this.#engine, this.wantsReply ? value : null) });
  }

  /** For whatever a method throws. */
  fail(error: unknown): void {
    this.#end({ Err: ['Failed', textOf(error)] });
  }

  /** For a call that has done nothing. */
  refuse(why: GranoError): void {
    this.#end({ Err: [why.name, why.message] });
  }

  #end(outcome: Outcome): void {
    this.#engine.tell('Answer', this.id, outcome);
    this.isAnswered = true;
    this.#onEnd(outcome);
  }

  get controller(): AbortController {
    this.#controller ??= new AbortController();
    return this.#controller;
  }

  get signal(): AbortSignal {
    return this.controller.signal;
  }

  outright<T>(reference: Reference<T>): Ref<T> {
    return new Handle(
      this.#engine,
      this.run(() => this.#engine.make('Outright', this.#idOf(reference))),
    ) as never;
  }

  whileShared(reference: Reference): void {
    this.run(() => this.#engine.order('WhileShared', this.#idOf(reference)));
  }

  run<T>(work: () => T): T {
    if (this.isAnswered) throw new Invalid('the call has ended');
    const outer = [current, this.#engine.within] as const;
    [current, this.#engine.within] = [this, this];
    try {
      return work();
    } finally {
      [current, this.#engine.within] = outer;
    }
  }

  #idOf(reference: Reference): Id {
    return idIn(this.#engine, targetOf(reference));
  }
}

export class Objects implements Hosting {
  readonly #objects = new Map<Id, Hosted>();
  readonly #calls = new Map<Id, Serving>();

  host(
    engine: Engine,
    object: object,
    roles: Roles = {},
    name = object?.constructor?.name ?? 'Object',
  ): Handle {
    const methods = new Callables(object);
    const id = engine.make(
      'Host',
      name,
      [...methods.offered.keys()],
      methods.withheld,
      Object.entries(roles),
    );
    this.#objects.set(id, { object, methods });
    return new Handle(engine, id);
  }

  /** The method starts here and now. One that was queued could start after a revocation. */
  deliver(engine: Engine, [id, hosted, name, body, wantsReply, caller]: Delivery): void {
    const from = caller ? { peer: caller[0], node: caller[1] } : undefined;
    const call = new Serving(engine, id, from, wantsReply, (outcome) => this.#ended(engine, id, outcome));
    const answer = (value: unknown) => call.answer(value);
    let hasStarted = false;
    const fail = (error: unknown) => {
      if (hasStarted) call.fail(error);
      else call.refuse(new Invalid(textOf(error)));
      // Nobody else would hear of it.
      if (!wantsReply) queueMicrotask(() => console.error('grano: a one-way message failed:', name, error));
    };
    try {
      const { object, methods } = this.#objects.get(hosted) as Hosted;
      const [method, values] = [methods.get(name), listIn(fromBody(engine, body))];
      checkCount(name, method, values);
      hasStarted = true;
      const result = call.run(() => Reflect.apply(method, object, values));
      if (result === LATER) {
        if (!call.isAnswered) this.#calls.set(id, call);
      } else if (typeof (result as PromiseLike<unknown> | undefined)?.then === 'function') {
        this.#calls.set(id, call);
        Promise.resolve(result).then(answer).catch(fail);
      } else answer(result);
    } catch (error) {
      fail(error);
    }
  }

  /** A stream moves with the answer. Its method could not release it, and the collector may take any time. */
  #ended(engine: Engine, call: Id, { Ok }: Outcome): void {
    this.#calls.delete(call);
    for (const id of Ok?.[1] ?? []) if (this.#objects.get(id)?.object[FREED]) engine.tell('Drop', id);
  }

  callerGone(call: Id, why: GranoError): void {
    this.#calls.get(call)?.controller.abort(why);
  }

  free(id: Id): void {
    const { object } = this.#objects.get(id) ?? {};
    this.#objects.delete(id);
    queueMicrotask(() => object?.[FREED]?.());
  }

  freeAll(): void {
    for (const id of this.#objects.keys()) this.free(id);
  }
}

function listIn(values: unknown): unknown[] {
  if (Array.isArray(values)) return values;
  throw new Invalid('the arguments are not a list');
}

/** Anything can be thrown, and this must not throw in its turn. */
function textOf(error: unknown): string {
  try {
    return String(error instanceof Error ? error.message : error).toWellFormed();
  } catch {
    return 'the method threw something that has no text';
  }
}
