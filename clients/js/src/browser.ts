import { type Client, startClient } from './client.js';
import { WebSockets } from './websockets.js';

export * from './common.js';

let module: WebAssembly.Module | undefined;

/** Starts a client. */
export async function connect(): Promise<Client> {
  module ??= await WebAssembly.compileStreaming(fetch(new URL('./core.wasm', import.meta.url)));
  return startClient(module, false, (receive) => new WebSockets(receive));
}
