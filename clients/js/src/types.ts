/// <reference lib="esnext.disposable" preserve="true" />

declare const methods: unique symbol;

/** The methods of an object whose type is not known. Any name can be called. */
export interface Any {
  readonly [methods]?: 'any';
}

/** What all references have. `T` is there so that one type of reference does not pass for another. */
export interface Reference<T = unknown> extends Disposable {
  readonly [methods]: T;
}

// biome-ignore lint/suspicious/noExplicitAny: an untyped reference leaves all checks to the object's host.
type Untyped = any;

type Calls<T> = typeof methods extends keyof T
  ? Record<string, Untyped>
  : {
      readonly [Name in keyof T as T[Name] extends (...values: never) => unknown
        ? Name
        : never]: T[Name] extends (...values: infer Values) => infer Result
        ? (...values: Values) => Reply<Awaited<Result>>
        : never;
    };

/** The permission to call one object, wherever it is. `T` lists the object's methods. */
export type Ref<T = Any> = Reference<T> & Calls<T>;

/**
 * A call that is under way. If its result is a reference, it can be called or passed on at once. That saves a round
 * trip if only calls have come between, and no `await`.
 */
export type Reply<T> = Promise<T> & ([T] extends [Reference<infer Methods>] ? Ref<Methods> : unknown);

/** A reference's methods, under options. */
export type Caller<T> = Calls<T>;

/** A reference's methods, as one-way messages. Each throws if it was not queued. */
export type Sender<T> = typeof methods extends keyof T
  ? Record<string, Untyped>
  : {
      readonly [Name in keyof Calls<T>]: Calls<T>[Name] extends (...values: infer Values) => unknown
        ? (...values: Values) => void
        : never;
    };

export interface CallOptions {
  /** Stops waiting after so long, with `TimedOut`, or with `Cancelled` if the call is known never to start. */
  readonly timeoutMs?: number;
  /** The call never starts later than this. A late one fails with `Cancelled`. */
  readonly startWithinMs?: number;
  /** Cancels the call. */
  readonly signal?: AbortSignal;
}

/** Which object a reference leads to. It is plain data, and grants nothing. */
export interface Identity {
  readonly node: Uint8Array;
  readonly object: readonly number[];
}
