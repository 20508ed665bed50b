// Drives the core: gives it commands and turns, and passes its events on.
import { now } from './clock.js';
import { type Core, Panic, startCore } from './core.js';
import { type Failure, type GranoError, NotDelivered, toError } from './errors.js';
import type {
  Delivery,
  Event,
  Found,
  Id,
  Makers,
  Orders,
  Outcome,
  Place,
  Settings,
  Turned,
  Waits,
} from './seam.js';
import { askForTurn, type Driven, running } from './steps.js';
import { Unheard } from './unheard.js';

/** How long a command's turn may wait for those of other callers. */
const PATIENCE_MS = 10;

/** What carries datagrams. It may lose them. */
export interface Network {
  /** Where a node's hint leads. The answer needs no more of the event loop than a datagram does. */
  resolve(hint: string, answer: (found: Found) => void): void;
  send(to: Place, datagram: Uint8Array<ArrayBuffer>): void;
  /** What is sent there has gone unanswered. It is told so again while that lasts. */
  unheard?(to: Place): void;
  /** Receives what has come, without waiting for the event loop. */
  readNow?(): void;
  /** Runs `work` once the event loop has been to the sockets. A hidden tab would put off a timer. */
  afterPass(work: () => void): void;
  /** It resolves once the last datagrams have left. */
  close(): Promise<void>;
}

export type Receive = (from: Place, datagram: Uint8Array) => void;

export type Connect = (receive: Receive) => Promise<Network>;

/** What hears about hosted objects. None of its methods may throw. */
export interface Hosting {
  deliver(engine: Engine, delivery: Delivery): void;
  callerGone(call: Id, why: GranoError): void;
  free(object: Id): void;
  freeAll(): void;
}

export class Engine implements Driven {
  /** The unanswered call that the running code is part of. */
  within: { readonly id: Id; readonly isAnswered: boolean } | undefined;
  readonly unheard = new Unheard();
  readonly #core: Core;
  readonly #network: Network;
  readonly #hosting: Hosting;
  readonly #waits = new Map<Id, (outcome: Outcome) => void>();
  readonly #unreachable = new FinalizationRegistry<Id>((id) => this.tell('Drop', id));
  #lastId = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerAt = Number.POSITIVE_INFINITY;
  #whyStopped: string | undefined;

  static async start(
    module: WebAssembly.Module,
    settings: Settings,
    hosting: Hosting,
    connect: Connect,
  ): Promise<Engine> {
    const core = await startCore(module, settings, (delivery) => hosting.deliver(engine, delivery));
    const network = await connect((from, datagram) => engine.tell('Receive', from, datagram));
    const engine: Engine = new Engine(core, hosting, network);
    running.add(engine);
    return engine;
  }

  private constructor(core: Core, hosting: Hosting, network: Network) {
    this.#core = core;
    this.#hosting = hosting;
    this.#network = network;
  }

  newId(): Id {
    return ++this.#lastId;
  }

  /** Drops `id` once `owner` has been collected. */
  dropWith(owner: object, id: Id): void {
    this.#unreachable.register(owner, id);
  }

  order<Name extends keyof Orders>(name: Name, ...fields: Orders[Name]): void {
    this.#give(name, fields);
  }

  /** For an order that no longer matters once the client has stopped. */
  tell<Name extends keyof Orders>(name: Name, ...fields: Orders[Name]): void {
    if (this.#whyStopped === undefined) this.#give(name, fields);
  }

  make<Name extends keyof Makers>(name: Name, ...fields: Makers[Name]): Id {
    const id = this.newId();
    this.#give(name, [id, ...fields]);
    return id;
  }

  wait<Name extends keyof Waits>(done: (outcome: Outcome) => void, name: Name, fields: Waits[Name]): Id {
    const id = this.newId();
    this.#give(name, [id, ...fields]);
    this.#waits.set(id, done);
    return id;
  }

  /** Whatever still waits fails so. */
  async stop([kind, why]: Failure): Promise<void> {
    if (this.#whyStopped !== undefined) return;
    this.#whyStopped = why;
    clearTimeout(this.#timer);
    running.delete(this);
    this.#hosting.freeAll();
    for (const done of this.#waits.values()) done({ Err: [kind, why] });
    this.#waits.clear();
    this.unheard.close();
    await this.#network.close();
  }

  #give(name: string, fields: unknown[]): void {
    const command = { [name]: fields };
    const { within } = this;
    const failure = this.#command(within && !within.isAnswered ? { Within: [within.id, command] } : command);
    askForTurn(this, PATIENCE_MS);
    if (failure) throw toError(failure as Failure);
  }

  #command(command: unknown): unknown {
    if (this.#whyStopped !== undefined) throw new NotDelivered(this.#whyStopped);
    try {
      return this.#core(command);
    } catch (error) {
      // Calls that have left may yet start, which only this kind allows.
      if (error instanceof Panic) this.stop(['TimedOut', error.message]);
      throw error;
    }
  }

  afterPass(work: () => void): void {
    this.#network.afterPass(work);
  }

  serve(): void {
    if (this.within) return;
    this.#network.readNow?.();
    for (const event of this.#command('Serve') as Event[]) this.#handle(event);
  }

  turn(): void {
    if (this.#whyStopped !== undefined) return;
    const [events, afterMs] = this.#command('Turn') as Turned;
    if (afterMs > 0 && now() + afterMs < this.#timerAt - 1) {
      clearTimeout(this.#timer);
      this.#timerAt = now() + afterMs;
      this.#timer = setTimeout(() => {
        this.#timerAt = Number.POSITIVE_INFINITY;
        askForTurn(this, 0);
      }, Math.ceil(afterMs));
    }
    for (const event of events) this.#handle(event);
    if (afterMs === 0) askForTurn(this, 0);
  }

  /** It runs none of the user's code, which could otherwise meet a wait that has ended only in the core. */
  #handle(event: Event): void {
    if ('Done' in event) {
      const [wait, outcome] = event.Done;
      this.#waits.get(wait)?.(outcome);
      this.#waits.delete(wait);
    } else if ('Transmit' in event) this.#network.send(...event.Transmit);
    else if ('Unheard' in event) this.#network.unheard?.(...event.Unheard);
    else if ('Freed' in event) this.#hosting.free(...event.Freed);
    else if ('Untold' in event) queueMicrotask(() => console.warn('grano:', ...event.Untold));
    else if ('CallerGone' in event) {
      const [call, why] = event.CallerGone;
      queueMicrotask(() => this.#hosting.callerGone(call, toError(why)));
    } else {
      const [hint] = event.Resolve;
      this.#network.resolve(hint, (found) => this.tell('Resolved', hint, found));
    }
  }
}
