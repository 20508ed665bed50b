// Uploads from each kind of source, inside `retry`, beside kills, stops and moves. `SEED` picks bytes and times.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { createHash } from 'node:crypto';
import { createReadStream, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { PassThrough, Readable } from 'node:stream';
import { buffer } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { connect, GranoError, type Items, items, type Stream } from 'grano';
import { grano, startCluster } from './cluster.js';

interface Share {
  upload(path: string, bytes: Stream<Uint8Array>): null;
  download(path: string): Stream<Uint8Array>;
}

const SEED = process.env.SEED ?? '1';
const [CHUNKS, CHUNK_BYTES] = [30, 1000];

const drawn = (name: string, outputLength: number) =>
  createHash('shake128', { outputLength }).update(`${SEED} ${name}`).digest();

const chunksOf = (bytes: Buffer) =>
  Array.from({ length: CHUNKS }, (_, at) => bytes.subarray(at * CHUNK_BYTES, (at + 1) * CHUNK_BYTES));

const read = (file: string) => createReadStream(file, { highWaterMark: CHUNK_BYTES });

const KINDS: Record<string, (bytes: Buffer, file: string) => Items<Uint8Array>> = {
  array: chunksOf,
  iterator: (bytes) => chunksOf(bytes).values(),
  *generator(bytes) {
    yield* chunksOf(bytes);
  },
  file: (_, file) => read(file),
  pipe: (_, file) => read(file).pipe(new PassThrough()),
  web: (_, file) => Readable.toWeb(read(file)),
  child: (_, file) => spawn('cat', [file]).stdout,
  function: (_, file) =>
    async function* () {
      yield* read(file);
    },
  'function around a list': (bytes) => {
    const left = chunksOf(bytes);
    return function* () {
      while (left.length > 0) yield left.shift() as Buffer;
    };
  },
};

test('each upload stores exactly its bytes, or fails and leaves a whole file', { timeout: 240_000 }, async ({
  mock,
}) => {
  mock.method(console, 'error', () => {});
  await using site = await startCluster();
  grano('-c', site.carolsFolder, 'object', 'create', 'carol', 'share', 'files');
  const ticket = grano('-c', site.carolsFolder, 'ticket', 'mint', 'carol', 'share', 'files').trim();
  const folder = mkdtempSync(`${tmpdir()}/grano-uploads-`);
  using _folder = { [Symbol.dispose]: () => rmSync(folder, { recursive: true }) };
  await using me = await connect();
  using files = me.keepOpen<Share>(ticket);
  let [isOver, repeats] = [false, 0];

  const keepUploading = async (kind: string, open: (typeof KINDS)[string], isAnew: boolean) => {
    const path = `${kind} ${isAnew}`;
    let old = drawn(path, 10);
    await files.retry((share) => share.upload(path, me.stream([old])));
    for (let version = 0; !isOver; version++) {
      const [bytes, file] = [drawn(`${path} ${version}`, CHUNKS * CHUNK_BYTES), `${folder}/${path}`];
      writeFileSync(file, bytes);
      let [source, tries] = [undefined as Items<Uint8Array> | undefined, 0];
      const failure = await files
        .retry((share) => {
          if (tries++ === 0 || isAnew) source = open(bytes, file);
          return share.upload(path, me.stream(source as Items<Uint8Array>));
        })
        .catch((error: Error) => error);
      repeats += tries - 1;
      const stored = await files.retry((share) => buffer(items(share.download(path))));
      assert(stored.equals(bytes) || (failure && stored.equals(old)), `${path}: ${stored.length} bytes`);
      // A web stream that is locked cannot even be passed.
      const isRefusal = failure instanceof GranoError || /locked/.test(`${failure}`);
      assert(!failure || (isRefusal && !isAnew && tries > 1), `${path}: ${failure}`);
      old = stored;
    }
  };
  const causeFaults = async () => {
    for (const fault of ['kill', 'stop', 'move'] as const) {
      await setTimeout(1000 + drawn(fault, 1).readUint8() * 4);
      await site.cause(fault);
    }
    isOver = true;
  };
  const uploads = Object.entries(KINDS).flatMap(([kind, open]) =>
    [false, true].map((isAnew) => keepUploading(kind, open, isAnew)),
  );
  await Promise.all([causeFaults(), ...uploads]);
  assert(repeats > 0, 'no fault has met an upload');
});
