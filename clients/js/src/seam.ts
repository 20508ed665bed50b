// What passes to and from the core. crates/grano-client/src/seam.rs says what each part means.
import type { ErrorKind, Failure } from './errors.js';

export type Id = number;
export type Body = [bytes: Uint8Array, references: Id[]];
export type Place = [host: string, port: number];
export type Result<T, E> = { Ok: T; Err?: undefined } | { Ok?: undefined; Err: E };
export type Found = Result<Place[], string>;
export type Outcome = Result<Body, Failure>;

export type Settings = [hints: string[], publicOnly: boolean, relays: readonly string[]];

/** The commands that make something, without its new id. */
export interface Makers {
  KeepOpen: [ticket: string];
  Pipe: [wait: Id];
  Unpiped: [kind: ErrorKind, why: string, isLostForward: boolean];
  Host: [
    name: string,
    methods: string[],
    withheld: string[],
    roles: [role: string, methods: readonly string[]][],
  ];
  Narrow: [reference: Id, role: string];
  ExpiresIn: [reference: Id, lifetimeMs: number];
  Revocable: [revoker: Id, reference: Id];
  Outright: [reference: Id];
}

/** The commands that end later, without the id of their wait. */
export interface Waits {
  Open: [ticket: string];
  Current: [kept: Id];
  Relayed: [];
  Call: [
    target: Id,
    method: string,
    values: Body,
    timeoutMs: number | undefined,
    startWithinMs: number | undefined,
  ];
  Settled: [reference: Id];
  Broken: [reference: Id];
  CutOff: [peer: string, node: string];
  Ready: [reference: Id];
  Flush: [reference: Id];
  Identity: [reference: Id];
  Revoke: [revoker: Id];
  Close: [];
}

export interface Orders {
  Send: [target: Id, method: string, values: Body];
  Cancel: [wait: Id];
  Answer: [call: Id, result: Outcome];
  WhileShared: [reference: Id];
  Read: [source: Id];
  Drop: [id: Id];
  Unkeep: [kept: Id];
  Resolved: [hint: string, places: Found];
  Receive: [from: Place, datagram: Uint8Array];
}

export type Delivery = [
  call: Id,
  object: Id,
  method: string,
  values: Body,
  wantsReply: boolean,
  caller: [peer: string, node: string] | null,
];

export type Event =
  | { Done: [wait: Id, outcome: Outcome] }
  | { Freed: [object: Id] }
  | { CallerGone: [call: Id, why: Failure] }
  | { Untold: [warning: string] }
  | { Resolve: [hint: string] }
  | { Unheard: [to: Place] }
  | { Transmit: [to: Place, datagram: Uint8Array<ArrayBuffer>] };

export type Turned = [events: Event[], afterMs: number];
