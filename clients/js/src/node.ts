import { readFile } from 'node:fs/promises';
import { uptime } from 'node:os';
import { type Client, type CommonOptions, startClient } from './client.js';
import { trustUptime } from './clock.js';
import { watchForDiscards } from './discards.js';
import { Udp } from './udp.js';

export * from './common.js';

export interface Options extends CommonOptions {
  /** Dials only public addresses. Whoever hands this client a reference chooses where it dials. */
  readonly publicOnly?: boolean;
}

// A `readline` may give lines before the client has started.
watchForDiscards();

let module: WebAssembly.Module | undefined;

/** Starts a client, and waits for a relay if it has any. It keeps the process running until it is closed. */
export async function connect(options: Options = {}): Promise<Client> {
  trustUptime(() => uptime() * 1e3);
  module ??= await WebAssembly.compile(await readFile(new URL('./core.wasm', import.meta.url)));
  return startClient(module, options, Udp.open);
}
