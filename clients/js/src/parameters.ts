// How many arguments a function can see. Its `length` stops at the first default, so its source is asked.
import { Invalid } from './errors.js';

export type Method = (...values: unknown[]) => unknown;

/** A comment, a literal with no code in it, a spread, or any other character. */
const TOKENS = /\/\/.*|\/\*[\s\S]*?\*\/|'(?:\\[\s\S]|[^'\\])*'|"(?:\\[\s\S]|[^"\\])*"|`[^`\\$]*`|\.{3}|\S/g;

const counts = new WeakMap<Method, number>();

/** A newer caller may pass null for parameters that the method lacks. Anything else would be lost. */
export function checkCount(name: string, method: Method, values: unknown[]): void {
  if (values.length <= method.length) return;
  const count = counts.get(method) ?? countParameters(Function.prototype.toString.call(method));
  counts.set(method, count);
  if (values.slice(count).some((value) => value !== null))
    throw new Invalid(`${name}: too many arguments: it takes ${count}, not ${values.length}`);
}

/** It is infinite wherever there is doubt. */
function countParameters(source: string): number {
  if (/\barguments\b|\[native code]/.test(source)) return Infinity;
  if (/^(async\s+)?[\p{ID_Continue}$]+\s*=>/u.test(source)) return 1;
  let [depth, count, isInList, isNew] = [0, 0, false, true];
  for (const [token] of source.matchAll(TOKENS)) {
    if (/^\/[/*]/.test(token)) continue;
    // A pattern or a template could hide brackets.
    if (token === '/' || token === '`' || (token === '=' && depth === 0)) return Infinity;
    if (isInList && depth === 1) {
      if (token === ')') return count;
      if (token === '...') return Infinity;
      if (isNew) count++;
      isNew = token === ',';
    }
    isInList ||= depth === 0 && token === '(';
    if ('([{'.includes(token)) depth++;
    else if (')]}'.includes(token)) depth--;
  }
  return Infinity;
}
