import { readFile } from 'node:fs/promises';
import { type Client, startClient } from './client.js';
import { Udp } from './udp.js';

export * from './common.js';

export interface Options {
  /** Dials only public addresses. Whoever hands this client a reference chooses where it dials. */
  readonly publicOnly?: boolean;
}

let module: WebAssembly.Module | undefined;

/** Starts a client. It keeps the process running until it is closed. */
export async function connect({ publicOnly = false }: Options = {}): Promise<Client> {
  module ??= await WebAssembly.compile(await readFile(new URL('./core.wasm', import.meta.url)));
  return startClient(module, publicOnly, (receive) => new Udp(receive));
}
