import { type Client, type CommonOptions, startClient } from './client.js';
import { WebSockets } from './websockets.js';

export * from './common.js';

export type Options = CommonOptions;

let module: WebAssembly.Module | undefined;

/** Starts a client, and waits for a relay if it has any. */
export async function connect(options: Options = {}): Promise<Client> {
  module ??= await WebAssembly.compileStreaming(fetch(new URL('./core.wasm', import.meta.url)));
  return startClient(module, options, async (receive) => new WebSockets(receive));
}
