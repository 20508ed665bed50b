// All that the package exports, but for `connect`.
export type { Client } from './client.js';
export {
  Cancelled,
  type ErrorKind,
  Failed,
  GranoError,
  Interrupted,
  Invalid,
  type Lost,
  NotDelivered,
  OutcomeUnknown,
  Overloaded,
  Refused,
  Revoked,
  TimedOut,
} from './errors.js';
export { type Call, currentCall, type Roles } from './hosting.js';
export { expose } from './methods.js';
export * from './operations.js';
export type { Reconnecting } from './reconnecting.js';
export type { Items } from './sources.js';
export { items, type Stream } from './streams.js';
export type * from './types.js';
export { Extension } from './values.js';
