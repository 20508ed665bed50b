// Drives the core: gives it commands and turns, and passes its events on.
import { now } from './clock.js';
import { type Core, Panic, startCore } from './core.js';
import { type Failure, type GranoError, NotDelivered, toError } from './errors.js';
import { Pace } from './pace.js';
import type { Delivery, Event, Id, Makers, Orders, Outcome, Place, Settings, Turned, Waits } from './seam.js';

/** What carries datagrams. It may lose them. */
export interface Network {
  /** Where a node's hint leads. It rejects if this network cannot use the hint. */
  resolve(hint: string): Promise<Place[]>;
  send(to: Place, datagram: Uint8Array<ArrayBuffer>): void;
  /** What is sent there has gone unanswered. It is told so again while that lasts. */
  unheard?(to: Place): void;
  /** Runs `work` once the event loop has been to the sockets. A hidden tab would put off a timer. */
  afterPass(work: () => void): void;
  close(): void;
}

export type Receive = (from: Place, datagram: Uint8Array) => void;

/** What hears about hosted objects. None of its methods may throw. */
export interface Hosting {
  deliver(engine: Engine, delivery: Delivery): void;
  callerGone(call: Id, why: GranoError): void;
  free(object: Id): void;
  freeAll(): void;
}

export class Engine {
  /** The unanswered call that the running code is part of. */
  within: { readonly id: Id; readonly isAnswered: boolean } | undefined;
  /** All that wakes the program's code goes through it. */
  readonly pace = new Pace(
    (work) => this.#network.afterPass(work),
    () => this.#turnIfDue(),
  );
  readonly #core: Core;
  readonly #network: Network;
  readonly #hosting: Hosting;
  readonly #waits = new Map<Id, (outcome: Outcome) => void>();
  readonly #unreachable = new FinalizationRegistry<Id>((id) => this.tell('Drop', id));
  #lastId = 0;
  #isTurnDue = false;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerAt = Number.POSITIVE_INFINITY;
  #whyStopped: string | undefined;

  static async start(
    module: WebAssembly.Module,
    settings: Settings,
    hosting: Hosting,
    connect: (receive: Receive) => Network,
  ): Promise<Engine> {
    const core = await startCore(module, settings, (delivery) => hosting.deliver(engine, delivery));
    const engine: Engine = new Engine(core, hosting, connect);
    return engine;
  }

  private constructor(core: Core, hosting: Hosting, connect: (receive: Receive) => Network) {
    this.#core = core;
    this.#hosting = hosting;
    this.#network = connect((from, datagram) => {
      this.pace.heard();
      this.tell('Receive', from, datagram);
    });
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
  stop([kind, why]: Failure): void {
    if (this.#whyStopped !== undefined) return;
    this.#whyStopped = why;
    clearTimeout(this.#timer);
    this.#network.close();
    this.#hosting.freeAll();
    for (const done of this.#waits.values()) done({ Err: [kind, why] });
    this.#waits.clear();
  }

  #give(name: string, fields: unknown[]): void {
    const command = { [name]: fields };
    const { within } = this;
    const failure = this.#command(within && !within.isAnswered ? { Within: [within.id, command] } : command);
    this.#askForTurn();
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

  #askForTurn(): void {
    if (this.#isTurnDue) return;
    this.#isTurnDue = true;
    this.pace.admit(() => queueMicrotask(() => this.#turnIfDue()));
  }

  #turnIfDue(): void {
    if (this.#isTurnDue) this.#turn();
  }

  #turn(): void {
    if (this.#whyStopped !== undefined) return;
    this.#isTurnDue = true;
    const [events, afterMs] = this.#command('Turn') as Turned;
    this.#isTurnDue = false;
    if (afterMs > 0 && now() + afterMs < this.#timerAt - 1) {
      clearTimeout(this.#timer);
      this.#timerAt = now() + afterMs;
      this.#timer = setTimeout(() => {
        this.#timerAt = Number.POSITIVE_INFINITY;
        // In a hidden tab, timers that set each other fire only once a minute.
        this.#network.afterPass(() => this.#turn());
      }, Math.ceil(afterMs));
    }
    for (const event of events) this.#handle(event);
    if (afterMs === 0) this.#askForTurn();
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
    else if ('CallerGone' in event) {
      const [call, why] = event.CallerGone;
      queueMicrotask(() => this.#hosting.callerGone(call, toError(why)));
    } else {
      const [hint] = event.Resolve;
      this.#network.resolve(hint).then(
        (Ok) => this.tell('Resolved', hint, { Ok }),
        (error: Error) => this.tell('Resolved', hint, { Err: error.message }),
      );
    }
  }
}
