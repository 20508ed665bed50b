"""14.3. clients.md: "a running `child.stdout` or `readline` drops what comes before the first read, which fails the stream."

A Node program uploads a child's output to a stock share, through a generator function. The child prints 1,000 lines.
`early`: it was spawned before grano was imported. `execFile`: it was started by `execFile`, after the import.
`logged`: it was spawned after the import, and a listener counts its bytes.

Expected: the upload fails, or the file is whole.
Got: it succeeds, and replaces the old file with an empty one.
CONTROL=1 uses a plain `spawn` after the import.
"""

from rig import *

PROGRAM = """
import { spawn, execFile } from 'node:child_process';
const [how, ticket] = process.argv.slice(2);
let child = how === 'early' && spawn('seq', ['1000']);
const { connect } = await import('grano');
child ||= how === 'execFile' ? execFile('seq', ['1000'], { encoding: 'buffer' }) : spawn('seq', ['1000']);
let bytes = 0;
if (how === 'logged') child.stdout.on('data', (it) => { bytes += it.length });
const me = await connect();
const upload = me.open(ticket).upload('dump', me.stream(async function* () { for await (const it of child.stdout) yield it }));
console.log(await upload.then(() => 'succeeded', (error) => `failed: ${error}`));
await me.close();
"""


def test():
    ticket, held = alone(0, os.environ["GRANO"]).make("carol", "share", "files"), True
    for how in ["spawn"] if CONTROL else ["early", "execFile", "logged"]:
        ok(os.environ["GRANO"], "call", ticket, "put", "dump", '{"$bytes": "b2xk"}')
        done = js(PROGRAM, how, ticket)
        assert done.returncode == 0, done.stderr
        ok(os.environ["GRANO"], "download", ticket, "dump", how)
        print(f"{how}: {done.stdout.strip()}; the file has {os.path.getsize(how)} of 3893 bytes")
        held &= done.stdout.startswith("failed") or os.path.getsize(how) == 3893
    return held


main(test)
