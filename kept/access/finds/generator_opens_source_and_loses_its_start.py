"""14.1190. J14, and clients: Streams: "A stream fails ... if anybody has read its Node stream"; 14.3 is said to be closed.

Steps: no fault. As the manual says, a generator opens its source inside itself. It pipes the file into a hash (or counts
its bytes, or got it from `execFile`), yields a title, and then yields the source.
Expected: the whole file is stored, or the upload fails. Got: it succeeds with a tail or only the title, and nothing is logged.
Cause: discards.ts checks a Node stream only at an owner's first listener. The hash's listener is added within the pull, so
the stream is noted as that owner's, flows away, and the iterator's later listener is not checked.
CONTROL=1: nobody else listens to the source.
"""

from rig import *

PROGRAM = """
import { execFile, spawn } from 'node:child_process';
import { createHash } from 'node:crypto';
import { createReadStream } from 'node:fs';
import { connect } from 'grano';
const isControl = process.env.CONTROL === '1';
const sources = {
  hashed() {
    const file = createReadStream('report');
    if (!isControl) file.pipe(createHash('sha256'));
    return file;
  },
  counted() {
    let bytes = 0;
    return isControl ? createReadStream('report') : createReadStream('report').on('data', (it) => (bytes += it.length));
  },
  child: () => (isControl ? createReadStream('report') : execFile('cat', ['report'], { encoding: 'buffer' }).stdout),
};
const me = await connect();
for (const [name, open] of Object.entries(sources)) {
  const stream = me.stream(async function* () {
    const source = open();
    yield Buffer.from('title\\n');
    if (process.env.PAUSE) await new Promise((wake) => setTimeout(wake, Number(process.env.PAUSE)));
    yield* source;
  });
  console.log(name, await me.open(process.env.TICKET).upload(name, stream).then(() => 'stored', () => 'failed'));
}
await me.close();
"""


async def test(rig: Rig, me: grano.Client) -> bool:
    rig.up(1)
    ticket, content = rig.make(0, "carol", "share", "files"), os.urandom(500_000)
    (rig.dir / "report").write_bytes(content)
    # The pause stands for a round trip that is longer than loopback's.
    program = node_js(rig, PROGRAM, TICKET=ticket, PAUSE=os.environ.get("PAUSE", "20"))
    lines, has_held = (await asyncio.to_thread(program.communicate))[0].splitlines(), True
    assert len(lines) == 3
    for name, result in map(str.split, lines):
        if result == "stored":
            stored = b"".join([it async for it in grano.items(me.open(ticket).download(name))])
            if stored != b"title\n" + content:
                print(f"BUG: the upload '{name}' succeeded with {len(stored)} of {len(content) + 6} bytes")
                has_held = False
    return has_held


main(test)
