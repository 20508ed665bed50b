// What can be done with a reference, apart from calling it. These are functions, so they hide none of its methods.
import { untilSureMs } from './clock.js';
import { type GranoError, Invalid, NotDelivered, OutcomeUnknown, Overloaded } from './errors.js';
import {
  CANCEL,
  call as callTarget,
  DISPOSE,
  ENGINE,
  Handle,
  Methods,
  Pending,
  STAND_IN,
  type Target,
  TRIES,
  targetOf,
  toBody,
} from './references.js';
import type { Caller, CallOptions, Identity, Ref, Reference, Reply, Sender } from './types.js';

/** Ends a share. */
export interface Revoker {
  /** Once this has resolved, no method starts through the share, or through anything that came out of it. */
  revoke(): Promise<void>;
}

/** The references whose break a one-way message has met too early to tell of it. */
const doubted = new WeakSet<object>();

function ask<T>(name: 'Settled' | 'Broken' | 'Ready' | 'Flush' | 'Identity', reference: Reference): Reply<T> {
  const target = targetOf(reference);
  return from(
    target,
    Pending.start(target[ENGINE], name, () => [target[STAND_IN]()]),
  );
}

/** What has come from a `retry`'s reference belongs to it too. */
function from<T>(origin: Target, made: Target): T {
  made[TRIES] = origin[TRIES];
  return made as T;
}

/** Lets go of a reference now, as `using` does. Otherwise that waits for the garbage collector. */
export function release(reference: Reference): void {
  targetOf(reference)[DISPOSE]();
}

/** Calls a method by its name, which may be one that JavaScript has a use for, such as `then`. */
export function call(reference: Reference, method: string, ...values: unknown[]): Promise<unknown> {
  return callTarget(targetOf(reference), method, values) as never;
}

/** As in `withOptions(index, { timeoutMs: 2000 }).search('grano')`. */
export function withOptions<T>(reference: Reference<T>, options: CallOptions): Caller<T> {
  const target = targetOf(reference);
  return new Methods((method, values) => callTarget(target, method, values, options)) as never;
}

/** Sends messages that have no reply, as in `oneway(doc).append('x')`. */
export function oneway<T>(reference: Reference<T>): Sender<T> {
  const target = targetOf(reference);
  const engine = target[ENGINE];
  return new Methods((method, values) => {
    try {
      engine.order('Send', target[STAND_IN](), method, toBody(engine, values));
    } catch (error) {
      const isBreak = error instanceof NotDelivered || error instanceof OutcomeUnknown;
      if (!isBreak || untilSureMs() === 0) throw error;
      doubted.add(target);
      throw new Overloaded('the clock has jumped, and earlier messages may yet start: await ready()');
    }
  }) as never;
}

/** A call that has not started fails with `Cancelled`. Otherwise its method is told, and answers as it likes. */
export function cancel(reply: Promise<unknown>): void {
  if (!(reply instanceof Pending)) throw new Invalid('expected the reply that a call returned');
  reply[CANCEL]();
}

/** Waits until a promised object is known, and gives a reference of its own to it. */
export function settled<T>(reference: Reference<T>): Reply<Ref<T>> {
  return ask('Settled', reference);
}

/** Waits until a reference breaks or is revoked, and says why. Watching does not keep the object alive. */
export function broken(reference: Reference): Promise<GranoError> {
  return ask<GranoError>('Broken', reference).catch((why: GranoError) => why);
}

/** Waits until there is room for a message. */
export function ready(reference: Reference): Promise<void> {
  if (!doubted.has(reference) || untilSureMs() === 0) return ask<void>('Ready', reference);
  return new Promise((resolve) => setTimeout(resolve, untilSureMs())).then(() => ready(reference));
}

/** Confirms that every message which was sent on the reference before has started. See `GranoError.lost`. */
export function flush(reference: Reference): Promise<void> {
  return ask<void>('Flush', reference);
}

/** Says which object a reference leads to, once it has settled. `key` is for comparing, and is never sent. */
export async function identity(reference: Reference): Promise<Identity & { readonly key: string }> {
  const found = await ask<Identity & { key: string }>('Identity', reference);
  return Object.defineProperty(found, 'key', { value: `${found.node}/${found.object}` });
}

/** A reference that allows only what this role does, as does whatever comes out of it. Its host checks. */
export function narrow<T>(reference: Reference<T>, role: string): Ref<T> {
  const target = targetOf(reference);
  return from(target, new Handle(target[ENGINE], target[ENGINE].make('Narrow', target[STAND_IN](), role)));
}

/** A reference that is revoked this long from now, with whatever has crossed it. Its host checks. */
export function expiresIn<T>(reference: Reference<T>, lifetimeMs: number): Ref<T> {
  const target = targetOf(reference);
  return from(
    target,
    new Handle(target[ENGINE], target[ENGINE].make('ExpiresIn', target[STAND_IN](), lifetimeMs)),
  );
}

/** Shares an object that this client hosts. Whatever crosses the share, either way, ends with it. */
export function revocable<T>(reference: Reference<T>): [Ref<T>, Revoker] {
  const target = targetOf(reference);
  const engine = target[ENGINE];
  const id = engine.newId();
  const shared = new Handle(engine, engine.make('Revocable', id, target[STAND_IN]()));
  const revoke = async () => void (await Pending.start(engine, 'Revoke', () => [id]));
  engine.dropWith(revoke, id);
  return [shared as never, { revoke }];
}
