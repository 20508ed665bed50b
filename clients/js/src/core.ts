// One instance of the WebAssembly module.
import { now } from './clock.js';
import { read } from './reader.js';
import type { Delivery, Settings } from './seam.js';
import { write } from './writer.js';

interface Exports {
  memory: WebAssembly.Memory;
  allocate(length: number): number;
  command(at: number, length: number): void;
}

/** Gives the core a command, and returns its answer. */
export type Core = (command: unknown) => unknown;

/** The core has panicked, and can take no more commands. */
export class Panic extends Error {}

/** `deliver` must not throw, since that would pass through the module's frames. */
export async function startCore(
  module: WebAssembly.Module,
  settings: Settings,
  deliver: (delivery: Delivery) => void,
): Promise<Core> {
  let output = new Uint8Array();
  const view = (at: number, length: number) => new Uint8Array(exports.memory.buffer, at >>> 0, length);
  const grano = {
    now,
    random: (at: number, length: number) => crypto.getRandomValues(view(at, length)),
    deliver: (at: number, length: number) => deliver(read(view(at, length).slice()) as Delivery),
    output(at: number, length: number) {
      output = view(at, length).slice();
    },
  };
  const exports = (await WebAssembly.instantiate(module, { grano })).exports as unknown as Exports;
  const core: Core = (command) => {
    const bytes = write(command);
    try {
      const at = exports.allocate(bytes.length);
      view(at, bytes.length).set(bytes);
      exports.command(at, bytes.length);
    } catch (cause) {
      throw new Panic(`the client has crashed: ${new TextDecoder().decode(output)}`, { cause });
    }
    return read(output);
  };
  core(settings);
  return core;
}
