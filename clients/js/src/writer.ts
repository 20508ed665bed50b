// Writes MessagePack. The libraries for it change large integers and maps on the way: see journal/client-packages.md.
import { Invalid } from './errors.js';
import { BIG_INTEGER, Extension, MAX_DEPTH, REFERENCE } from './values.js';

const KEPT_BYTES = 1 << 17;
const utf8 = new TextEncoder();

/** Gives a reference its index in the message. Any other object has none. */
type IndexOf = (value: object) => number | undefined;

let spare: Writer | undefined;

/** The bytes are good until the next call. */
export function write(value: unknown, indexOf?: IndexOf): Uint8Array {
  // A getter in the value may make a call of its own.
  const writer = spare ?? new Writer();
  spare = undefined;
  writer.length = 0;
  writer.value(value, 0, indexOf);
  if (writer.bytes.length === KEPT_BYTES) spare = writer;
  return writer.bytes.subarray(0, writer.length);
}

class Writer {
  bytes = new Uint8Array(KEPT_BYTES);
  #view = new DataView(this.bytes.buffer);
  length = 0;

  value(value: unknown, depth: number, indexOf?: IndexOf): void {
    if (typeof value === 'number') this.#number(value);
    else if (typeof value === 'string') this.#text(value);
    else if (value === null || value === undefined) this.#begin(0xc0, 0);
    else if (typeof value === 'boolean') this.#begin(value ? 0xc3 : 0xc2, 0);
    else if (typeof value === 'bigint') this.#bigint(value);
    else if (typeof value !== 'object') throw new Invalid(`a ${typeof value} cannot be sent`);
    else if (depth > MAX_DEPTH) throw new Invalid(`the value nests over ${MAX_DEPTH} deep, or holds itself`);
    else if (Array.isArray(value)) {
      checkNoFields(value, Array);
      this.#count(0x90, 0xdc, value.length);
      for (const item of value) this.value(item, depth + 1, indexOf);
    } else if (value instanceof Uint8Array) {
      this.#sized(0xc4, value.length);
      this.#append(value);
    } else this.#object(value, depth, indexOf);
  }

  #object(value: object, depth: number, indexOf?: IndexOf): void {
    const index = indexOf?.(value);
    if (index !== undefined) {
      this.#append(Uint8Array.of(0xd6, REFERENCE, index >> 24, index >> 16, index >> 8, index));
    } else if (value instanceof Extension) this.#extension(value.type, value.bytes);
    else if (value instanceof ArrayBuffer) this.value(new Uint8Array(value), depth);
    else if (value instanceof Set) this.value([...checkNoFields(value, Set)], depth, indexOf);
    else {
      const entries = entriesOf(value);
      this.#count(0x80, 0xde, entries.length);
      for (const [key, item] of entries) {
        this.value(key, depth + 1, indexOf);
        this.value(item, depth + 1, indexOf);
      }
    }
  }

  #number(number: number): void {
    if (!Number.isSafeInteger(number) || Object.is(number, -0)) {
      const at = this.#begin(0xcb, 8);
      this.#view.setFloat64(at, number);
    } else if (number >= -32 && number < 128) this.#begin(number & 0xff, 0);
    else if (number === (number | 0)) {
      const at = this.#begin(0xd2, 4);
      this.#view.setInt32(at, number);
    } else this.#bigint(BigInt(number));
  }

  #bigint(number: bigint): void {
    if (number === BigInt.asUintN(64, number) || number === BigInt.asIntN(64, number)) {
      const at = this.#begin(number < 0n ? 0xd3 : 0xcf, 8);
      this.#view.setBigUint64(at, number);
      return;
    }
    const length = ((number < 0n ? ~number : number).toString(2).length >> 3) + 1;
    const hex = BigInt.asUintN(length * 8, number)
      .toString(16)
      .padStart(length * 2, '0');
    const byte = (_: unknown, index: number) => Number.parseInt(hex.slice(index * 2, index * 2 + 2), 16);
    this.#extension(BIG_INTEGER, Uint8Array.from({ length }, byte));
  }

  #text(text: string): void {
    if (text.length < 32 && this.#shortAscii(text)) return;
    if (!text.isWellFormed()) throw new Invalid('text with half of a surrogate pair cannot be sent');
    const bytes = utf8.encode(text);
    this.#sized(0xd9, bytes.length);
    this.#append(bytes);
  }

  /** Names are most of all text, and the encoder costs more to call than they do to copy. */
  #shortAscii(text: string): boolean {
    const at = this.#begin(0xa0 | text.length, text.length);
    for (let index = 0; index < text.length; index++) {
      const code = text.charCodeAt(index);
      if (code > 127) {
        this.length = at - 1;
        return false;
      }
      this.bytes[at + index] = code;
    }
    return true;
  }

  #extension(type: number, bytes: Uint8Array): void {
    if (type !== (type << 24) >> 24 || !(bytes instanceof Uint8Array))
      throw new Invalid('an Extension takes a type from -128 to 127, and a Uint8Array');
    this.#sized(0xc7, bytes.length);
    this.#begin(type, 0);
    this.#append(bytes);
  }

  #count(short: number, long: number, count: number): void {
    if (count < 16) this.#begin(short | count, 0);
    else this.#wide(long, count);
  }

  /** Three markers in a row stand for a length of one, two and four bytes. */
  #sized(marker: number, length: number): void {
    if (length < 1 << 8) {
      const at = this.#begin(marker, 1);
      this.bytes[at] = length;
    } else this.#wide(marker + 1, length);
  }

  #wide(marker: number, length: number): void {
    if (length < 1 << 16) {
      const at = this.#begin(marker, 2);
      this.#view.setUint16(at, length);
    } else {
      const at = this.#begin(marker + 1, 4);
      this.#view.setUint32(at, length);
    }
  }

  #append(bytes: Uint8Array): void {
    const at = this.#reserve(bytes.length);
    this.bytes.set(bytes, at);
  }

  /** Writes a marker, and returns the place of the bytes that follow it. */
  #begin(marker: number, following: number): number {
    const at = this.#reserve(1 + following);
    this.bytes[at] = marker;
    return at + 1;
  }

  #reserve(length: number): number {
    const at = this.length;
    this.length += length;
    if (this.length > this.bytes.length) {
      const larger = new Uint8Array(Math.max(this.length + KEPT_BYTES, this.bytes.length * 2));
      larger.set(this.bytes);
      this.bytes = larger;
      this.#view = new DataView(larger.buffer);
    }
    return at;
  }
}

/** A subclass's own fields would be lost. */
function checkNoFields<T extends object>(value: T, base: { prototype: object }): T {
  const isField = (key: string) => !(Array.isArray(value) && /^\d+$/.test(key));
  if (Object.getPrototypeOf(value) !== base.prototype && Object.keys(value).some(isField))
    throw notData(value);
  return value;
}

function notData(value: object): Invalid {
  return new Invalid(`a ${value.constructor.name} cannot be sent: send plain data, or host it`);
}

function entriesOf(value: object): [unknown, unknown][] {
  if (value instanceof Map) return [...checkNoFields(value, Map)];
  const prototype = Object.getPrototypeOf(value);
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null) throw notData(value);
  return Object.entries(value).filter(([, item]) => item !== undefined);
}
