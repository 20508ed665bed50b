// A document of the workspace, used through any number of breaks.
import { type Client, Invalid, type Reconnecting, type Ref, type Stream } from 'grano';

export type GrantId = Uint8Array;
export type Role = 'viewer' | 'commenter' | 'editor';

export interface Holder {
  share: { id: GrantId; label: string; roles: Role[] };
  /** These two are set for a folder's entry, and for those who reach the document through it. */
  saved_by: unknown;
  through: GrantId | null;
}

/** The owner's methods, from `objects.rs`. An editor lacks `who`, and a viewer has only `follow` and `roles`. */
export interface Doc {
  follow(after: string | 0): Stream<[position: string, line: string]>;
  append(key: string, line: string): number;
  invite(name: string, role: Role): string;
  who(): Holder[];
  unshare(grant: GrantId): boolean;
  roles(): Role[];
}

export interface Follower {
  /** It hears this every few seconds, with its ticket's roles. */
  live(roles: Role[]): void;
  reconnecting(): void;
  add(line: string): void;
  /** The document has been replaced, and its lines follow from the first. */
  clear(): void;
}

const WATCH_MS = 2000;

const sleep = (ms: number) => new Promise((wake) => setTimeout(wake, ms));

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
  insist<T>(use: (doc: Ref<Doc>) => Promise<T>): Promise<T> {
    return this.#kept.retry(use);
  }

  /** Every try has the same key, so the line is added once. */
  async append(line: string): Promise<void> {
    const key = crypto.randomUUID();
    await this.insist((doc) => doc.append(key, line));
  }

  /** Passes on each line once, in order, and says whether the host answers. It throws when access has ended. */
  follow(follower: Follower): Promise<unknown> {
    const end = new AbortController();
    return Promise.race([this.#read(follower), this.#watch(follower, end.signal)]).finally(() => end.abort());
  }

  async #read(follower: Follower): Promise<never> {
    for (;;) {
      let hasLines = false;
      try {
        for await (const [, line] of this.#kept.resuming(0, (doc, after) => doc.follow(after))) {
          hasLines = true;
          follower.add(line);
        }
      } catch (error) {
        if (!(error instanceof Invalid && hasLines)) throw error;
        follower.clear();
      }
    }
  }

  /** A reference breaks only once its host has been silent for 10 s, and a person wants to know sooner. */
  async #watch(follower: Follower, end: AbortSignal): Promise<void> {
    for (;;) {
      const overdue = setTimeout(() => end.aborted || follower.reconnecting(), WATCH_MS);
      const roles = await this.insist((doc) => doc.roles());
      clearTimeout(overdue);
      if (end.aborted) return;
      follower.live(roles);
      await sleep(WATCH_MS);
    }
  }
}
