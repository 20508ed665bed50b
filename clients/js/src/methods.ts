// Which of a hosted object's functions its holders can call.
import { Invalid } from './errors.js';
import type { Method } from './parameters.js';

const exposed = new WeakSet<object>();

/** Lets the holders of a subclass's objects call the methods that this class defines. It returns the class. */
export function expose<T extends abstract new (...values: never[]) => object>(base: T): T {
  exposed.add(base.prototype);
  return base;
}

export class Callables {
  readonly offered = new Map<string, Method>();
  /** The inherited methods of classes that are not exposed. */
  readonly withheld: string[] = [];

  /** Its own functions, its class's and its exposed base classes', but for those that start with `_`. */
  constructor(object: object) {
    if (typeof object !== 'object')
      throw new Invalid(`a ${typeof object} cannot be hosted: give an object with methods`);
    const seen = new Set(['constructor']);
    for (let layer = object; layer && layer !== Object.prototype; layer = Object.getPrototypeOf(layer)) {
      const isOffered = layer === object || layer === Object.getPrototypeOf(object) || exposed.has(layer);
      for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(layer))) {
        if (typeof value === 'function' && !name.startsWith('_') && !seen.has(name)) {
          if (isOffered) this.offered.set(name, value);
          else this.withheld.push(name);
        }
        seen.add(name);
      }
    }
  }

  get(name: string): Method {
    const method = this.offered.get(name);
    if (method) return method;
    throw new Invalid(`${name} is inherited: to offer it, its host must override it or \`expose\` its class`);
  }
}
