/** How many of a reference's one-way messages are not known to have started. All its others have. */
export interface Lost {
  /** These have not started, and never will. */
  readonly notStarted: number;
  /** These may or may not have. */
  readonly unconfirmed: number;
}

/** What is known about a call that failed. Each kind is a subclass. */
export abstract class GranoError extends Error {
  abstract override readonly name: ErrorKind;

  /** Whether a facet has forwarded the call on a reference that broke. It may have run, and a repeat may work. */
  isLostForward = false;

  /** Whether a host has failed the call only because it is waiting for its keepers. A repeat may work. */
  awaitsKeepers = false;

  /** The reference's totals, in an error from `broken`, `flush` or a one-way send after a break. Otherwise zeros. */
  lost: Lost = { notStarted: 0, unconfirmed: 0 };

  /** Whether the method has not started, and never will. */
  get didNotRun(): boolean {
    return !['OutcomeUnknown', 'TimedOut', 'Interrupted', 'Failed'].includes(this.name);
  }
}

/** The reference is broken. The message was not delivered, and never will be. */
export class NotDelivered extends GranoError {
  readonly name = 'NotDelivered';
}

/** The reference is broken. The method may have run, but will not start from now on. */
export class OutcomeUnknown extends GranoError {
  readonly name = 'OutcomeUnknown';
}

/** Whoever shared the reference has taken it back. */
export class Revoked extends GranoError {
  readonly name = 'Revoked';
}

/** The host does not honour the ticket or the hand-off. */
export class Refused extends GranoError {
  readonly name = 'Refused';
}

/** A queue or a quota is full. The message may be sent again. */
export class Overloaded extends GranoError {
  readonly name = 'Overloaded';
}

/** There is no such method, or the arguments do not fit or are too large. */
export class Invalid extends GranoError {
  readonly name = 'Invalid';
}

/** The method ran, and failed. */
export class Failed extends GranoError {
  readonly name = 'Failed';
}

/** The call was cancelled or late. It did not run, and never will. */
export class Cancelled extends GranoError {
  readonly name = 'Cancelled';
}

/** The caller stopped waiting. The call has run, or may yet. */
export class TimedOut extends GranoError {
  readonly name = 'TimedOut';
}

/** The call was running when its host moved. It may have done all, part or none of its work. The reference follows. */
export class Interrupted extends GranoError {
  readonly name = 'Interrupted';
}

export type ErrorKind =
  | 'NotDelivered'
  | 'OutcomeUnknown'
  | 'Revoked'
  | 'Refused'
  | 'Overloaded'
  | 'Invalid'
  | 'Failed'
  | 'Cancelled'
  | 'TimedOut'
  | 'Interrupted';

export type Failure = [
  kind: ErrorKind,
  message: string,
  isLostForward?: boolean,
  lost?: [notStarted: number, unconfirmed: number],
  awaitsKeepers?: boolean,
];

const KINDS = {
  NotDelivered,
  OutcomeUnknown,
  Revoked,
  Refused,
  Overloaded,
  Invalid,
  Failed,
  Cancelled,
  TimedOut,
  Interrupted,
};

export function toError(failure: Failure): GranoError {
  const [kind, message, isLostForward = false, [notStarted, unconfirmed] = [0, 0], awaitsKeepers = false] =
    failure;
  const lost = { notStarted, unconfirmed };
  return Object.assign(new KINDS[kind](message), { isLostForward, lost, awaitsKeepers });
}
