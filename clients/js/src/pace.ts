// Microtasks keep the event loop from its sockets, so a chain of short steps could outlast a lease.

/** After this long, no more of the program's code is woken until the sockets have been served. */
const SLICE_MS = 10;
/** A pass of the event loop reads only some datagrams. It gets more passes while they come, for so long. */
const READING_MS = 50;

export class Pace {
  readonly #afterPass: (work: () => void) => void;
  readonly #onServed: () => void;
  /** When the slice began, if one has. */
  #since: number | undefined;
  #hasHeard = false;
  #isStepping = false;
  /** One queue in two halves. The older is reversed. */
  #older: (() => void)[] = [];
  #newer: (() => void)[] = [];

  /** `onServed` goes ahead of all that waits. */
  constructor(afterPass: (work: () => void) => void, onServed: () => void) {
    this.#afterPass = afterPass;
    this.#onServed = onServed;
  }

  /** Calls `wake` in its order, once there is time for the code that it wakes. It must run none of that itself. */
  admit(wake: () => void): void {
    this.#newer.push(wake);
    if (!this.#isStepping) this.#step();
  }

  /** Whether the slice is over. If there is none, one begins. */
  isSpent(): boolean {
    if (this.#since === undefined) {
      this.#since = performance.now();
      this.#afterPass(() => this.#passed(this.isSpent() ? performance.now() + READING_MS : 0));
    }
    return performance.now() - this.#since > SLICE_MS;
  }

  heard(): void {
    this.#hasHeard = true;
  }

  #passed(readUntil: number): void {
    const mayHaveMore = this.#hasHeard;
    this.#hasHeard = false;
    if (mayHaveMore && performance.now() < readUntil) {
      this.#afterPass(() => this.#passed(readUntil));
      return;
    }
    try {
      this.#onServed();
    } finally {
      this.#since = undefined;
      this.#step();
    }
  }

  /** It takes a microtask for each, so that the clock shows what the earlier ones have woken. */
  readonly #step = (): void => {
    if (this.#older.length === 0) [this.#older, this.#newer] = [this.#newer.reverse(), this.#older];
    this.#isStepping = this.#older.length > 0 && !this.isSpent();
    if (!this.#isStepping) return;
    this.#older.pop()?.();
    Promise.resolve().then(this.#step);
  };
}
