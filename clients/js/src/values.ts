/** A value that JavaScript has no form for, such as an OCapN symbol or Rust's `Some(None)`. It can be sent on. */
export class Extension {
  constructor(
    readonly type: number,
    readonly bytes: Uint8Array,
  ) {}
}

/** The types of the extensions that do have a form. */
export const REFERENCE = 0;
export const BIG_INTEGER = 2;

/** It holds nil, or another of its type. */
export const SOME = 6;

export const MAX_DEPTH = 128;
