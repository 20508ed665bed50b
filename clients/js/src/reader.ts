// Reads MessagePack, exactly.
import { BIG_INTEGER, Extension, MAX_DEPTH, REFERENCE, SOME } from './values.js';

const utf8 = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });
/** One byte can stand for a list or a map, which takes much more once it is read. */
const MAX_ITEMS = 8 << 20;

/** A value that cannot be read. If it is a list, `before` has its items up to that one. */
export class Unreadable extends RangeError {
  constructor(
    why: Error,
    readonly before: unknown[],
  ) {
    super(why.message);
  }
}

/** Reads a value of the user's, whose byte strings each get a buffer of their own. */
export function readValue(bytes: Uint8Array, references: readonly object[]): unknown {
  const reader = new Reader(bytes, references);
  try {
    return reader.whole();
  } catch (why) {
    throw new Unreadable(why as Error, reader.outermost);
  }
}

/** Reads what the core says. Its byte strings are views of `bytes`. */
export function read(bytes: Uint8Array): unknown {
  return new Reader(bytes).whole();
}

class Reader {
  /** The items of the value itself so far, if that is a list. */
  readonly outermost: unknown[] = [];
  #at = 0;
  #items = 0;

  constructor(
    readonly bytes: Uint8Array,
    readonly references?: readonly object[],
  ) {}

  whole(): unknown {
    const value = this.#value(0);
    if (this.#at < this.bytes.length) throw new RangeError('more follows the value');
    return value;
  }

  #value(depth: number): unknown {
    if (depth > MAX_DEPTH) throw new RangeError(`the value nests over ${MAX_DEPTH} deep`);
    const marker = this.#unsigned(1);
    if (marker < 0x80) return marker;
    if (marker < 0x90) return this.#map(marker & 15, depth);
    if (marker < 0xa0) return this.#list(marker & 15, depth);
    if (marker < 0xc0) return this.#text(marker & 31);
    if (marker === 0xc0) return null;
    if (marker === 0xc1) throw new RangeError('it is not MessagePack');
    if (marker <= 0xc3) return marker === 0xc3;
    if (marker <= 0xc6) return this.#bytes(this.#unsigned(1 << (marker - 0xc4)));
    const length = this.#extensionLength(marker);
    if (length !== undefined) return this.#extension(length);
    if (marker === 0xca) return this.#view(4).getFloat32(0);
    if (marker === 0xcb) return this.#view(8).getFloat64(0);
    if (marker <= 0xce) return this.#unsigned(1 << (marker - 0xcc));
    if (marker === 0xcf) return narrow(this.#view(8).getBigUint64(0));
    if (marker <= 0xd2) return this.#signed(1 << (marker - 0xd0));
    if (marker === 0xd3) return narrow(this.#view(8).getBigInt64(0));
    if (marker <= 0xdb) return this.#text(this.#unsigned(1 << (marker - 0xd9)));
    if (marker <= 0xdd) return this.#list(this.#unsigned(2 << (marker - 0xdc)), depth);
    if (marker <= 0xdf) return this.#map(this.#unsigned(2 << (marker - 0xde)), depth);
    return marker - 0x100;
  }

  #list(count: number, depth: number, items = depth === 0 ? this.outermost : []): unknown[] {
    this.#items += count;
    if (this.#items > MAX_ITEMS) throw new RangeError(`the value has over ${MAX_ITEMS} items`);
    while (items.length < count) items.push(this.#value(depth + 1));
    return items;
  }

  #map(count: number, depth: number): object {
    const items = this.#list(count * 2, depth, []);
    const object: Record<string, unknown> = {};
    for (let index = 0; index < items.length; index += 2) {
      const key = items[index];
      if (typeof key !== 'string' || key in object) return unusualMap(items);
      object[key] = items[index + 1];
    }
    return object;
  }

  #extension(length: number): unknown {
    const type = this.#signed(1);
    if (type === BIG_INTEGER) {
      const hex = Array.from(this.#take(length), (byte) => byte.toString(16).padStart(2, '0')).join('');
      return narrow(BigInt.asIntN(length * 8, BigInt(`0x0${hex}`)));
    }
    if (type === SOME) new Reader(this.bytes.subarray(this.#at, this.#at + length)).#checkSome();
    if (type !== REFERENCE) return new Extension(type, this.#bytes(length));
    const reference = length === 4 && this.references?.[this.#unsigned(4)];
    if (!reference) throw new RangeError('it names a reference that was not sent');
    return reference;
  }

  #extensionLength(marker: number): number | undefined {
    if (marker >= 0xc7 && marker <= 0xc9) return this.#unsigned(1 << (marker - 0xc7));
    return marker >= 0xd4 && marker <= 0xd8 ? 1 << (marker - 0xd4) : undefined;
  }

  /** The program may pass it on unopened, beside references of its own. */
  #checkSome(): void {
    for (;;) {
      const marker = this.#unsigned(1);
      if (marker === 0xc0 && this.#at === this.bytes.length) return;
      if (this.#extensionLength(marker) !== this.bytes.length - this.#at - 1 || this.#signed(1) !== SOME)
        throw new RangeError('an extension of type 6 may hold only nil, or another of its type');
    }
  }

  #text(length: number): string {
    return utf8.decode(this.#take(length));
  }

  #bytes(length: number): Uint8Array {
    return this.references ? this.#take(length).slice() : this.#take(length);
  }

  #signed(length: number): number {
    const unused = 32 - length * 8;
    return (this.#unsigned(length) << unused) >> unused;
  }

  #unsigned(length: number): number {
    let number = 0;
    for (let at = this.#skip(length); at < this.#at; at++) number = number * 256 + (this.bytes[at] as number);
    return number;
  }

  #view(length: number): DataView {
    return new DataView(this.bytes.buffer, this.bytes.byteOffset + this.#skip(length), length);
  }

  #take(length: number): Uint8Array {
    return this.bytes.subarray(this.#skip(length), this.#at);
  }

  /** Returns where it was. */
  #skip(length: number): number {
    this.#at += length;
    if (this.#at > this.bytes.length) throw new RangeError('the value is cut short');
    return this.#at - length;
  }
}

function narrow(number: bigint): number | bigint {
  return Number.isSafeInteger(Number(number)) ? Number(number) : number;
}

/** One with a key that cannot be assigned to an object. */
function unusualMap(items: unknown[]): object {
  const entries = Array.from(
    { length: items.length / 2 },
    (_, at) => [items[at * 2], items[at * 2 + 1]] as const,
  );
  const map = new Map(entries);
  if (map.size < entries.length) throw new RangeError('a map has keys that JavaScript takes for equal');
  return entries.every(([key]) => typeof key === 'string') ? Object.fromEntries(entries) : map;
}
