// A generator may hide a source that an earlier try has read. Only its bytes can tell, so an upload that `retry`
// repeats must begin as it did before.

/** So much of each upload is compared. */
const KEPT_BYTES = 1 << 16;

const NO_REPEAT =
  "this upload does not begin as an earlier try's did, so it may lack what that one took: open its source anew " +
  'for each try';

/** One character for each byte. */
const textOf = (bytes: Uint8Array) => Array.from(bytes, (byte) => String.fromCharCode(byte)).join('');

/** The first bytes that a stream has taken from its source. */
export class Beginning {
  #bytes = '';
  /** Those of the same call in earlier tries. They can still grow, by an item that was on its way. */
  earlier: readonly Beginning[] = [];

  /** It throws unless the stream can still be a repeat. */
  add(item: unknown): void {
    if (item instanceof ArrayBuffer) this.add(new Uint8Array(item));
    else if (item instanceof Uint8Array && this.#bytes.length < KEPT_BYTES) {
      this.#bytes += textOf(item.subarray(0, KEPT_BYTES - this.#bytes.length));
      this.#compare(this.#bytes.length);
    }
  }

  /** It throws unless the stream has been a repeat. */
  end(): void {
    this.#compare(KEPT_BYTES);
  }

  #compare(length: number): void {
    const differs = (other: Beginning) => !this.#bytes.startsWith(other.#bytes.slice(0, length));
    if (this.earlier.some(differs)) throw new Error(NO_REPEAT);
  }
}

/** The uploads of one `retry`, by their calls. */
export class Tries {
  /** One try may make the same call several times. */
  #current = new Map<string, Beginning[]>();
  readonly #earlier: Map<string, Beginning[]>[] = [];

  add(method: string, values: Uint8Array, beginning: Beginning): void {
    const call = method + textOf(values.subarray(0, KEPT_BYTES));
    const same = this.#current.get(call) ?? [];
    beginning.earlier = this.#earlier.flatMap((uploads) => uploads.get(call)?.[same.length] ?? []);
    same.push(beginning);
    this.#current.set(call, same);
  }

  /** A try has failed. */
  next(): void {
    if (this.#current.size > 0) this.#earlier.push(this.#current);
    this.#current = new Map();
  }
}
