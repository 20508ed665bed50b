// Which of a hosted object's functions its holders can call.
import { Invalid } from './errors.js';
import type { Method } from './parameters.js';

const exposed = new WeakSet<object>();

/**
 * Lets the holders of a subclass's objects call the methods that this class defines. It returns the class.
 *
 * Nothing says which constructor has filled a field. So they can call the functions in an object's fields only if its
 * class and all its base classes are exposed.
 */
export function expose<T extends abstract new (...values: never[]) => object>(base: T): T {
  exposed.add(base.prototype);
  return base;
}

export class Callables {
  readonly offered = new Map<string, Method>();
  /** The inherited methods and the fields of classes that are not exposed. */
  readonly withheld: string[] = [];

  /** A plain object's functions, or those of an instance's class and exposed base classes, but for those that start with `_`. */
  constructor(object: object) {
    if (typeof object !== 'object')
      throw new Invalid(`a ${typeof object} cannot be hosted: give an object with methods`);
    const classes = prototypesOf(object);
    const offering = classes.filter((layer, depth) => depth === 0 || exposed.has(layer));
    const offersFields = classes.every((layer) => exposed.has(layer));
    const seen = new Set(['constructor']);
    for (const layer of [object, ...classes]) {
      for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(layer))) {
        if (typeof value === 'function' && !name.startsWith('_') && !seen.has(name)) {
          // A field may bind or wrap a method, and then counts as that.
          const definer = classes.find((it) => Object.hasOwn(it, name));
          const isOffered = (layer === object && offersFields) || (definer && offering.includes(definer));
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
    throw new Invalid(
      `${name} is inherited, or in a field: to offer it, its host must define it as a method or \`expose\` its classes`,
    );
  }
}

function prototypesOf(object: object): object[] {
  const next: object | null = Object.getPrototypeOf(object);
  return next && next !== Object.prototype ? [next, ...prototypesOf(next)] : [];
}
