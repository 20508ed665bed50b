// How many arguments a function can see. Its `length` stops at the first default, so its source is asked.
import { Invalid } from './errors.js';

export type Method = (...values: unknown[]) => unknown;

/** A comment, a literal, a word, a spread, or any other character. */
const TOKENS = new RegExp(
  [
    /\/\/.*|\/\*[\s\S]*?\*\//,
    /'(?:\\[\s\S]|[^'\\\n])*'|"(?:\\[\s\S]|[^"\\\n])*"|`(?:\\[\s\S]|[^`\\])*`/,
    // A slash that follows a value divides it.
    /(?<=(?:[=(,:[!&|?>]|return)\s*)\/(?:\\.|\[(?:\\.|[^\]\\\n])*]|[^/\\[\n])+\//,
    /[\w$]+|\.{3}|\S/,
  ]
    .map((kind) => kind.source)
    .join('|'),
  'g',
);

const counts = new WeakMap<Method, number>();

/** A newer caller may pass null for parameters that the method lacks. Anything else would be lost. */
export function checkCount(name: string, method: Method, values: unknown[]): void {
  if (values.length <= method.length) return;
  const count = counts.get(method) ?? countOf(method);
  counts.set(method, count);
  if (values.slice(count).every((value) => value === null)) return;
  const advice = isBound(method) ? ', as far as a bound function shows: use an arrow function' : '';
  throw new Invalid(`${name}: too many arguments: it takes ${count}, not ${values.length}${advice}`);
}

/** A bound function has no source, so only the parameters before its first default are sure. */
function countOf(method: Method): number {
  return isBound(method) ? method.length : countParameters(Function.prototype.toString.call(method));
}

function isBound(method: Method): boolean {
  return /^bound /.test(method.name);
}

/** A function that reads `arguments` takes any number, as with `...rest`. */
function countParameters(source: string): number {
  const tokens = (source.match(TOKENS) ?? []).filter((token) => !/^\/[/*]/.test(token));
  const readsAll = (token: string, at: number) =>
    /^arguments$|^`.*\$\{.*\barguments\b/s.test(token) && tokens[at - 1] !== '.';
  if (tokens.some(readsAll) || /\[native code]\s*}$/.test(source)) return Infinity;
  if (/^(async\s+)?[\p{ID_Continue}$]+\s*=>/u.test(source)) return 1;
  let [depth, count, isInList, isNew] = [0, 0, false, true];
  for (const token of tokens) {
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
