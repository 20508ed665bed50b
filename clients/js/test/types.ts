// The compiler checks this, and nothing runs it.
import { type Client, oneway, type Ref, withOptions } from 'grano';
import type { Desk, Log } from './scenario.js';

export async function misuse(me: Client, desk: Ref<Desk>): Promise<number[]> {
  // @ts-expect-error: there is no such method.
  desk.absent();
  // @ts-expect-error: the argument does not fit.
  desk.new_log().append('one');
  // @ts-expect-error: nor under options.
  withOptions(desk, {}).take(1);
  // @ts-expect-error: a list is no reference.
  desk.new_log().read().read();
  // @ts-expect-error: a one-way message has no reply.
  oneway(desk).new_log().read();
  // @ts-expect-error: a desk is no log.
  desk satisfies Ref<Log>;
  // @ts-expect-error: a field is no method.
  me.host({ size: 1 }).size;
  return (await me.host({ log: async () => desk.new_log() }).log()).read();
}
