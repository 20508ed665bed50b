"""14.1191. 14.921 is listed as open only for "the program's own retry loop". These three are inside grano's `retry`.
clients: Streams: a stream fails "if anybody has read its Node stream", and "in `retry`, a stream of bytes also fails unless ...".

Steps: a Node program opens a file outside `retry`, and wraps it anew in each attempt. The node is killed during the first try.
  gzip:  `file.pipe(createGzip())`, and the kill comes before the first item, so there are no bytes to compare.
  text:  a generator over a descriptor, whose chunks are strings. A stock share stores them, and only bytes are compared.
  other: a generator over a descriptor, sent on a reference that did not come from the attempt's. Python does check that.
Expected: the upload fails, or is whole. Got: it succeeds with a tail or nothing, and replaces the old file.
CONTROL=1: each attempt opens the file.
"""

import gzip

from rig import *

PROGRAM = """
import { once } from 'node:events';
import { createReadStream, openSync, readSync } from 'node:fs';
import { createGzip } from 'node:zlib';
import { connect } from 'grano';
const { KIND, TICKET, CONTROL } = process.env;
const me = await connect();
const kept = me.keepOpen(TICKET);
const open = () => (KIND === 'gzip' ? createReadStream('report') : openSync('report'));
let [file, tries, count] = [open(), 0, 0];
const kill = () => (console.log('kill'), once(process.stdin, 'data'));
function* chunks(fd) {
  for (let n, chunk; (n = readSync(fd, (chunk = Buffer.alloc(50_000)))); ) yield KIND === 'text' ? chunk.toString('utf8', 0, n) : chunk.subarray(0, n);
}
const killing = (source) => async function* () {
  for await (const item of source) { if (++count === 3) await kill(); yield item; }
};
const result = await kept.retry(async (share) => {
  if (tries++ > 0 && CONTROL === '1') file = open();
  if (KIND === 'other') return me.open(TICKET).upload(KIND, me.stream(killing(chunks(file))));
  if (KIND === 'text') return share.upload(KIND, me.stream(killing(chunks(file))));
  const stream = me.stream(file.pipe(createGzip()));
  if (tries === 1) await kill();
  return share.upload(KIND, stream);
}).then(() => 'stored', (error) => `failed: ${error}`);
console.log(result);
await me.close();
process.exit();
"""


async def test(rig: Rig, me: grano.Client) -> bool:
    rig.up(1)
    ticket, has_held = rig.make(0, "carol", "share", "files"), True
    for kind in "gzip", "text", "other":
        content = b"".join(os.urandom(1000).hex().encode() + b"\n" for _ in range(5 if kind == "gzip" else 300))
        (rig.dir / "report").write_bytes(content)
        program = node_js(rig, PROGRAM, TICKET=ticket, KIND=kind)
        assert await asyncio.to_thread(program.stdout.readline) == "kill\n"
        await asyncio.to_thread(rig.restart, 0, signal.SIGKILL)
        result = (await asyncio.to_thread(program.communicate, "\n", 40))[0].strip()
        say(kind, result)
        if result == "stored":
            stored = b"".join([it async for it in grano.items((await me.keep_open(ticket).retry(lambda it: it.download(kind))))])
            stored = gzip.decompress(stored) if kind == "gzip" else stored
            if stored != content:
                print(f"BUG: the upload '{kind}' succeeded with {len(stored)} of {len(content)} bytes")
                has_held = False
    return has_held


main(test)
