import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { buffer } from 'node:stream/consumers';
import { test } from 'node:test';
import { connect, items, type Stream } from 'grano';
import { grano, startCluster } from './cluster.js';

interface Share {
  upload(path: string, bytes: Stream<Uint8Array>): null;
  download(path: string): Stream<Uint8Array>;
}

test('a file that no save could hold comes back from a share', async () => {
  await using site = await startCluster();
  grano('-c', site.carolsFolder, 'object', 'create', 'carol', 'share', 'files');
  const ticket = grano('-c', site.carolsFolder, 'ticket', 'mint', 'carol', 'share', 'files').trim();
  await using me = await connect();
  const [share, film] = [me.open<Share>(ticket), randomBytes(9_000_000)];
  await share.upload('film', me.stream(new Blob([film]).stream()));
  assert(film.equals(await buffer(items(share.download('film')))));
});
