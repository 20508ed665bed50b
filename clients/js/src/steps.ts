// Shares the thread between the program and the links of all its clients.
//
// Nothing tells how much code a reply or a method sets off, or when. So each gets a pass of the event loop to itself.

/** The links are served between two steps once they have waited so long. */
const SERVE_MS = 100;

/** A client, as far as it matters here. */
export interface Driven {
  /** Keeps its links alive, and runs none of the program's code. */
  serve(): void;
  /** It may start a method. */
  turn(): void;
  afterPass(work: () => void): void;
}

export const running = new Set<Driven>();
const turns = new Set<Driven>();
/** One queue in two halves. The older is reversed. */
let older: (() => void)[] = [];
let newer: (() => void)[] = [];
/** From then on the turns no longer wait for that queue to empty, but alternate with it. */
let turnsDueAt = Number.POSITIVE_INFINITY;
let wasTurn = false;
let servedAt = 0;
let isPassDue = false;
let isInCore = false;

/** Calls `wake` in its order, in a pass of its own. */
export function admit(client: Driven, wake: () => void): void {
  newer.push(wake);
  askForPass(client);
}

/** For up to `patienceMs`, those who wait to be woken go first, so that their next calls leave together. */
export function askForTurn(client: Driven, patienceMs: number): void {
  if (patienceMs > 0 && turns.has(client)) return;
  turns.add(client);
  turnsDueAt = Math.min(turnsDueAt, performance.now() + patienceMs);
  askForPass(client);
}

/** Call it only between steps, since a program that is blocked must lose its links. */
export function serveIfDue(): void {
  if (isInCore || performance.now() - servedAt < SERVE_MS) return;
  inCore(() => {
    for (const client of running) client.serve();
  });
  servedAt = performance.now();
}

function inCore(work: () => void): void {
  isInCore = true;
  try {
    work();
  } finally {
    isInCore = false;
  }
}

function askForPass(client: Driven): void {
  if (isPassDue) return;
  isPassDue = true;
  client.afterPass(() => {
    try {
      serveIfDue();
      step();
    } finally {
      isPassDue = false;
      if (turns.size + older.length + newer.length > 0) askForPass(client);
    }
  });
}

function step(): void {
  if (older.length === 0) [older, newer] = [newer.reverse(), older];
  const [client] = turns;
  wasTurn = older.length === 0 || (!wasTurn && performance.now() >= turnsDueAt);
  if (client && wasTurn) {
    turns.delete(client);
    if (turns.size === 0) turnsDueAt = Number.POSITIVE_INFINITY;
    inCore(() => client.turn());
  } else older.pop()?.();
}
