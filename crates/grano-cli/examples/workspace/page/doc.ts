// A document of the workspace, used through any number of breaks.
import {
  type Client,
  call,
  GranoError,
  Invalid,
  items,
  type Reconnecting,
  type Ref,
  type Stream,
} from 'grano';

export type GrantId = Uint8Array;

export interface Holder {
  share: { id: GrantId; label: string; type_name: string };
  /** These two are set for a folder's entry, and for those who reach the document through it. */
  saved_by: unknown;
  through: GrantId | null;
}

/** The owner's methods, from `objects.rs`. An editor lacks `who`, and a viewer has only `follow`. */
export interface Doc {
  follow(after: string | 0): Stream<[position: string, line: string]>;
  append(key: string, line: string): number;
  invite(name: string, mayEdit: boolean): string;
  who(): Holder[];
  unshare(grant: GrantId): boolean;
}

export interface Follower {
  live(methods: string[]): void;
  reconnecting(): void;
  add(line: string): void;
  /** The document has been replaced, and its lines follow from the first. */
  clear(): void;
}

const PASSING = ['NotDelivered', 'OutcomeUnknown', 'Overloaded'];
const PAUSE_MS = 250;

export const sleep = (ms: number) => new Promise((wake) => setTimeout(wake, ms));

export class OpenDoc {
  readonly #kept: Reconnecting<Doc>;

  constructor(me: Client, ticket: string) {
    this.#kept = me.keepOpen(ticket);
  }

  /** Waits for a connection, and tries once. */
  async once<T>(use: (doc: Ref<Doc>) => Promise<T>): Promise<T> {
    using doc = await this.#kept.get();
    return await use(doc);
  }

  /** Tries again after each break, so `use` must be safe to repeat. */
  async insist<T>(use: (doc: Ref<Doc>) => Promise<T>, onBreak?: () => void): Promise<T> {
    for (;;) {
      try {
        return await this.once(use);
      } catch (error) {
        if (!(error instanceof GranoError && PASSING.includes(error.name))) throw error;
      }
      onBreak?.();
      await sleep(PAUSE_MS);
    }
  }

  /** Every try has the same key, so the line is added once. */
  async append(line: string): Promise<void> {
    const key = crypto.randomUUID();
    await this.insist((doc) => doc.append(key, line));
  }

  /** Passes on each line once, in order. It throws when access has ended. */
  async follow(follower: Follower): Promise<never> {
    let last: string | 0 = 0;
    const read = async (doc: Ref<Doc>) => {
      const { methods } = (await call(doc, '$describe')) as { methods: { name: string }[] };
      follower.live(methods.map(({ name }) => name));
      try {
        for await (const [position, line] of items(doc.follow(last))) {
          last = position;
          follower.add(line);
        }
      } catch (error) {
        if (!(error instanceof Invalid && last)) throw error;
        last = 0;
        follower.clear();
      }
    };
    for (;;) await this.insist(read, follower.reconnecting);
  }
}
