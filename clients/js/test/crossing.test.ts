// Each language's maker of streams, with each language's reader.
import assert from 'node:assert/strict';
import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { dirname } from 'node:path';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { connect, type Ref, release, type Stream } from 'grano';
import { CHECKOUT, GRANO, startClusterWithRelays } from './cluster.js';

interface Feed {
  /** Gives 3, and the end. */
  resume(): void;
  is_closed(): boolean;
}

interface Reader {
  /** An item, "end", or an error's kind and text. */
  read(): string;
  /** Starts a read, and cancels it. */
  give_up(): void;
  close(): void;
}

/** What a source does after it has given 1 and 2. */
type Then = 'ends' | 'fails' | 'dies' | 'is unsendable' | 'waits';

/** The example `desk`, party.ts or party.py. */
interface Party {
  source(then: Then): [Stream<number>, Ref<Feed>];
  reader(stream: Stream<number>): Ref<Reader>;
}

interface Pair {
  reader: Ref<Reader>;
  feed: Ref<Feed>;
  /** Her rival, if the case has one. */
  second: Ref<Reader>;
  readsIn: string;
}

async function reads(reader: Ref<Reader>, ...patterns: string[]): Promise<void> {
  for (const pattern of patterns) assert.match(await reader.read(), new RegExp(`^(${pattern})`));
}

async function closes({ reader, feed }: Pair): Promise<void> {
  await reader.close();
  while (!(await feed.is_closed())) await setTimeout(50);
}

const twice = (pattern: string) => [pattern, pattern];

const cases: Record<string, [Then, (pair: Pair) => Promise<void>, readers?: number]> = {
  'an end': ['ends', ({ reader }) => reads(reader, '1', '2', ...twice('end'))],
  'an error, and a read after it': [
    'fails',
    ({ reader }) => reads(reader, '1', '2', ...twice('Failed: a bad sector')),
  ],
  "the producer's death": ['dies', ({ reader }) => reads(reader, '1', '2', ...twice('Failed'))],
  'an unsendable item': [
    'is unsendable',
    ({ reader }) => reads(reader, '1', '2', ...twice('.*(cannot be sent|could not be encoded)')),
  ],
  'a cancelled wait': [
    'waits',
    async ({ reader, feed, readsIn }) => {
      await reads(reader, '1', '2');
      await reader.give_up();
      await feed.resume();
      // A signal stays aborted.
      await reads(reader, ...(readsIn === 'JavaScript' ? twice('Cancelled') : ['3', 'end']));
    },
  ],
  'a drop while unread': ['waits', closes],
  'a drop while the source waits': [
    'waits',
    async (pair) => {
      await reads(pair.reader, '1', '2');
      await pair.reader.give_up();
      await closes(pair);
    },
  ],
  'a second reader': [
    'ends',
    async ({ reader, second }) => {
      await reads(reader, '1');
      await reads(second, ...twice('Invalid: .*another reader'));
      await reads(reader, '2', 'end');
    },
    2,
  ],
};

test('streams across languages', { concurrency: true, timeout: 120_000 }, async (all) => {
  const venv = `${dirname(GRANO)}/venv/bin`;
  const install = `install --quiet --no-index --no-deps --target crossing --find-links ${dirname(GRANO)} grano`;
  execFileSync(`${venv}/pip`, install.split(' '));
  await using site = await startClusterWithRelays();
  await using me = await connect();
  const children: ChildProcess[] = [];
  all.after(() => children.map((child) => child.kill()));

  const start = async (program: string, script: string) => {
    const name = `party ${children.length}`;
    const child = spawn(program, [script, site.firstRelay, site.alice, name], {
      env: { ...process.env, PYTHONPATH: 'crossing' },
      stdio: ['pipe', 'pipe', 'inherit'],
    });
    children.push(child);
    await once(child.stdout, 'data');
    return { party: (await me.open(site.alice).take(name)) as Ref<Party>, exit: () => child.stdin.end() };
  };
  const startEach = async (ticket: string) =>
    Object.entries({
      Rust: { party: await me.open<Party>(ticket), exit: () => process.kill(site.carolsPid, 'SIGTERM') },
      JavaScript: await start(process.execPath, 'party.js'),
      Python: await start(`${venv}/python`, `${CHECKOUT}/clients/python/tests/party.py`),
    });
  const [makers, readers] = [await startEach(site.carol), await startEach(site.bob)];
  const crossings = makers.flatMap(([madeIn, maker]) =>
    readers.map(([readsIn, { party }]) => ({
      title: `${madeIn} to ${readsIn}`,
      async pair(then: Then, count = 1): Promise<Pair> {
        const [stream, feed] = await maker.party.source(then);
        const reader = await party.reader(stream);
        const second = count > 1 ? await party.reader(stream) : reader;
        release(stream);
        return { reader, feed, second, readsIn };
      },
    })),
  );

  await Promise.all(
    Object.entries(cases).flatMap(([name, [then, check, count]]) =>
      crossings.map(({ title, pair }) =>
        all.test(`${title}: ${name}`, async () => check(await pair(then, count))),
      ),
    ),
  );

  await all.test("the program's exit", async () => {
    const pairs = await Promise.all(crossings.map(({ pair }) => pair('waits')));
    for (const { reader } of pairs) await reads(reader, '1', '2');
    for (const [, { exit }] of makers) exit();
    await Promise.all(
      pairs.map(({ reader }) => reads(reader, ...twice('NotDelivered|OutcomeUnknown|Failed'))),
    );
  });
});
