// Datagrams in Node. Its event loop may run any number of callbacks before it next looks at a socket, so the links
// are served between those too.
import { createHook } from 'node:async_hooks';
import { once } from 'node:events';
import { MessageChannel, type MessagePort, receiveMessageOnPort, Worker } from 'node:worker_threads';
import type { Network, Receive } from './engine.js';
import type { Found, Place } from './seam.js';
import { serveIfDue } from './steps.js';
import type { Datagram, LookedUp, Lookup, Shared } from './udp-thread.js';

const betweenCallbacks = createHook({ before: serveIfDue });
let openCount = 0;

export class Udp implements Network {
  readonly #receive: Receive;
  readonly #port: MessagePort;
  readonly #unread: Int32Array;
  readonly #thread: Worker;
  readonly #lookups = new Map<number, (found: Found) => void>();
  #lastLookup = 0;

  static async open(receive: Receive): Promise<Udp> {
    const { port1, port2 } = new MessageChannel();
    const workerData: Shared = { port: port2, unread: new Int32Array(new SharedArrayBuffer(8)) };
    // The program's options and preloaded modules are not meant for it.
    const options = { workerData, transferList: [port2], execArgv: [], env: {} };
    const thread = new Worker(new URL('./udp-thread.js', import.meta.url), options);
    await once(thread, 'online');
    return new Udp(receive, port1, workerData.unread, thread);
  }

  private constructor(receive: Receive, port: MessagePort, unread: Int32Array, thread: Worker) {
    this.#receive = receive;
    this.#port = port.on('message', (message) => this.#take(message));
    this.#unread = unread;
    this.#thread = thread;
    if (openCount++ === 0) betweenCallbacks.enable();
  }

  resolve(hint: string, answer: (found: Found) => void): void {
    this.#lookups.set(++this.#lastLookup, answer);
    this.#port.postMessage({ id: this.#lastLookup, hint } satisfies Lookup);
  }

  send([host, port]: Place, datagram: Uint8Array): void {
    // A view would take its whole buffer along.
    this.#port.postMessage([host, port, datagram.slice()] satisfies Datagram);
  }

  readNow(): void {
    for (let left = Atomics.load(this.#unread, 0); left > 0; left--) {
      const next = receiveMessageOnPort(this.#port);
      if (next) this.#take(next.message);
    }
  }

  #take(message: Datagram | LookedUp): void {
    Atomics.sub(this.#unread, 0, 1);
    if (!Array.isArray(message)) {
      this.#lookups.get(message.id)?.(message.found);
      this.#lookups.delete(message.id);
      return;
    }
    const [host, port, bytes] = message;
    Atomics.sub(this.#unread, 1, bytes.length);
    this.#receive([host, port], bytes);
  }

  afterPass(work: () => void): void {
    setImmediate(work);
  }

  async close(): Promise<void> {
    if (--openCount === 0) betweenCallbacks.disable();
    this.#port.close();
    await once(this.#thread, 'exit');
  }
}
